#include "slices/link.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr std::size_t kBatchBytes = 1250;

// Most acknowledgements find a frame to ride on within this.
constexpr Duration kAcknowledgementDelay = 20ms;

constexpr std::size_t kMaxRepeatedFrames = 8;

// On a path that loses more, every frame is sent twice: a repeat would come too late for waiting packets.
constexpr double kLossy = 0.012;
constexpr double kLossMemory = 1.0 / 128;

}  // namespace

wire::SliceBatch& Link::batch(std::size_t bytes) {
  // Entries are usually far smaller than their bound, so measure before starting another batch.
  if (outgoing_.size() > sent_ && open_bytes_ + bytes > kBatchBytes) {
    open_bytes_ = outgoing_.back().frame.batch().ByteSizeLong();
  }
  if (outgoing_.size() == sent_ || !batch_open_ || open_bytes_ + bytes > kBatchBytes) {
    outgoing_.emplace_back().frame.set_sequence(++last_sequence_);
    open_bytes_ = 0;
    batch_open_ = true;
  }
  open_bytes_ += bytes;
  return *outgoing_.back().frame.mutable_batch();
}

void Link::flush(Instant now, Send send) {
  if (now >= repeat_at_) {
    if (!outgoing_.front().repeated) loss_ += kLossMemory;
    for (std::size_t i = 0; i < std::min(sent_, kMaxRepeatedFrames); ++i) {
      outgoing_[i].repeated = true;
      transmit(now, outgoing_[i].frame, send);
    }
    repeat_at_ = now + timeout();
  }
  for (; can_send(); ++sent_) {
    outgoing_[sent_].first_sent = now;
    transmit(now, outgoing_[sent_].frame, send);
    if (loss_ > kLossy) send(outgoing_[sent_].frame);
    loss_ *= 1 - kLossMemory / (loss_ > kLossy ? 8 : 1);
    repeat_at_ = std::min(repeat_at_, now + timeout());
  }
  if (now >= acknowledge_at_) {
    wire::SliceFrame bare;
    transmit(now, bare, send);
  }
}

void Link::receive(Instant now, const wire::SliceFrame& frame, Deliver deliver) {
  acknowledge(now, frame);
  if (frame.sequence() == 0) return;
  acknowledge_at_ = std::min(acknowledge_at_, now + kAcknowledgementDelay);
  if (frame.sequence() <= delivered_ || frame.sequence() > delivered_ + kWindowFrames) return;
  if (frame.sequence() > delivered_ + 1) {
    early_.try_emplace(frame.sequence(), frame.batch());
    return;
  }
  ++delivered_;
  delivered_at_ = now;
  deliver(frame.batch());
  for (; !early_.empty() && early_.begin()->first == delivered_ + 1; early_.erase(early_.begin())) {
    ++delivered_;
    deliver(early_.begin()->second);
  }
  if (delivered_ % (kWindowFrames / 4) == 0) acknowledge_at_ = now;
}

Instant Link::next_deadline() const { return can_send() ? kLongAgo : std::min(repeat_at_, acknowledge_at_); }

Instant Link::overdue_at() const {
  return sent_ == 0 ? kNever : outgoing_.front().first_sent + timeout() + 15ms;
}

void Link::transmit(Instant now, wire::SliceFrame& frame, Send send) {
  frame.set_acknowledged(delivered_);
  const Duration delay = delivered_ == 0 ? 0s : std::min<Duration>(now - delivered_at_, 1s);
  frame.set_acknowledgement_delay_us(static_cast<std::uint32_t>(to_micros(delay)));
  acknowledge_at_ = kNever;
  send(frame);
}

void Link::acknowledge(Instant now, const wire::SliceFrame& frame) {
  bool clean = true;
  Instant newest_sent = kNever;
  for (; sent_ > 0 && outgoing_.front().frame.sequence() <= frame.acknowledged(); --sent_) {
    clean = clean && !outgoing_.front().repeated;
    newest_sent = outgoing_.front().first_sent;
    outgoing_.pop_front();
  }
  if (newest_sent == kNever) return;
  // After a repeat the sample may include the loss, so it may only raise the estimate, and not by much.
  Duration sample = std::max<Duration>(0s, now - newest_sent - micros(frame.acknowledgement_delay_us()));
  if (!clean) sample = std::clamp<Duration>(sample, round_trip_, 2 * round_trip_ + 2ms);
  spread_ += (std::chrono::abs(sample - round_trip_) - spread_) / 8;
  round_trip_ += (sample - round_trip_) / 8;
  repeat_at_ = sent_ == 0 ? kNever : std::max(now, outgoing_.front().first_sent + timeout());
}

Duration Link::timeout() const {
  return std::min<Duration>(slow_round_trip() + kAcknowledgementDelay + 5ms, 200ms);
}

}  // namespace tidegate

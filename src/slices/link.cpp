#include "slices/link.h"

#include <algorithm>
#include <cmath>

namespace tidegate {
namespace {

constexpr std::size_t kBatchBytes = 1250;

// Most acknowledgements find a frame to ride on within this.
constexpr Duration kAcknowledgementDelay = 30ms;

// Frames that nothing hurries leave at most this often, after a burst.
constexpr auto kFrameGap = from_seconds(0.030);
constexpr Duration kFrameBurst = 300ms;

constexpr std::size_t kMaxRepeatedFrames = 8;

// On a path that loses more, every frame is sent twice: a repeat would come too late for waiting packets.
constexpr double kLossy = 0.012;
constexpr double kLossMemory = 1.0 / 128;

}  // namespace

Instant news_due(Instant now, double bytes_per_second, bool full) {
  const double affordable_bytes = full ? 300 : 3000;
  return now + from_seconds(std::min(1.0, affordable_bytes / std::max(1.0, std::abs(bytes_per_second))));
}

wire::SliceBatch& Link::batch(std::size_t bytes, Instant due) {
  due_ = std::min(due_, due);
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
  const bool departs = now >= next_departure();
  for (; departs && can_send(); ++sent_) {
    paced_until_ = std::clamp(paced_until_ + kFrameGap, now + kFrameGap, now + kFrameGap + kFrameBurst);
    outgoing_[sent_].first_sent = now;
    transmit(now, outgoing_[sent_].frame, send);
    if (loss_ > kLossy) send(outgoing_[sent_].frame);
    loss_ *= 1 - kLossMemory / (loss_ > kLossy ? 8 : 1);
    repeat_at_ = std::min(repeat_at_, now + timeout());
  }
  if (sent_ == outgoing_.size()) due_ = kNever;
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

Instant Link::next_departure() const { return std::min({due_, acknowledge_at_, paced_until_ - kFrameBurst}); }

Instant Link::next_deadline() const {
  return std::min(repeat_at_, can_send() ? next_departure() : acknowledge_at_);
}

Instant Link::overdue_at() const {
  return sent_ == 0 ? kNever : outgoing_.front().first_sent + timeout() + 10ms;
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
  // One stall says little about the path. After a repeat, the sample may include the loss or belong to either
  // copy.
  Duration sample = std::max<Duration>(0s, now - newest_sent - micros(frame.acknowledgement_delay_us()));
  sample = std::min<Duration>(sample, clean ? 2 * round_trip_ + 20ms : round_trip_ * 3 / 2 + 2ms);
  spread_ += (std::chrono::abs(sample - round_trip_) - spread_) / 8;
  round_trip_ += (sample - round_trip_) / 8;
  repeat_at_ = sent_ == 0 ? kNever : std::max(now, outgoing_.front().first_sent + timeout());
}

Duration Link::timeout() const {
  return std::min<Duration>(slow_round_trip() + kAcknowledgementDelay + 5ms, 200ms);
}

}  // namespace tidegate

#include "slices/link.h"

#include <algorithm>
#include <cmath>

#include "slices/codec.h"

namespace tidegate {
namespace {

constexpr std::size_t kBatchBytes = 1250;
constexpr std::size_t kFullBatchBytes = 900;

// Most acknowledgements find a frame to ride on within this.
constexpr Duration kAcknowledgementDelay = 30ms;

// Frames that nothing hurries leave at most this often, after a burst.
constexpr Duration kFrameGap = 30ms;
constexpr Duration kFrameBurst = 300ms;

// A gap that stays open this long is a loss, and is reported at once.
constexpr Duration kReorderWait = 4ms;

// A path that is slower than this is more likely queued than lossy, and repeats would only add to the queue.
constexpr std::size_t kMaxRepeatedFrames = 8;
constexpr Duration kSlowPath = 60ms;

// What the other end spends on a frame, counted in entries.
constexpr std::int64_t kFrameWork = 4;

// The work in flight times the round trip stays under this, down to a least amount.
constexpr Duration kWorkTime = 1500ms;
constexpr std::int64_t kLeastWork = 24;

// This much is acknowledged at once.
constexpr std::int64_t kAcknowledgedWork = 80;

// For this long after a loss, every frame is sent twice: a repeat comes too late for waiting packets.
constexpr Duration kLossMemory = 5s;

// Stamps fit two bytes on the wire, and wrap after two seconds.
constexpr Duration kStampTick = 128us;
constexpr std::uint32_t kStamps = 1 << 14;

[[nodiscard]] std::uint32_t stamp_of(Instant time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / kStampTick) % kStamps;
}

// Tokens may have waited for their frame.
void update_spans(Instant now, TokensEntry& entry) {
  const Duration waited = age_of(now, std::exchange(entry.as_of, now));
  entry.tokens.wait -= std::min(entry.tokens.wait, waited);
  entry.tokens.debt -= std::min(entry.tokens.debt, waited);
}

}  // namespace

Instant news_due(Instant now, double bytes_per_second, bool full) {
  const double affordable_bytes = full ? 300 : 3000;
  return now + from_seconds(std::min(1.0, affordable_bytes / std::max(1.0, std::abs(bytes_per_second))));
}

SliceBatch& Link::batch(std::size_t bytes, Instant due) {
  due_ = std::min(due_, due);
  // Entries are usually far smaller than their bound, so measure before starting another batch.
  if (outgoing_.size() > sent_ && batch_open_ && open_bytes_ + bytes > kBatchBytes) {
    open_bytes_ = written_bytes(outgoing_.back().frame, spelling_);
    batch_open_ = open_bytes_ < kFullBatchBytes;
  }
  if (outgoing_.size() == sent_ || !batch_open_ || open_bytes_ + bytes > kBatchBytes) {
    outgoing_.emplace_back().frame.sequence = ++last_sequence_;
    std::swap(outgoing_.back().frame.batch, spare_);
    outgoing_.back().work = kFrameWork;
    outgoing_work_ += kFrameWork;
    open_bytes_ = 0;
    batch_open_ = true;
  }
  open_bytes_ += bytes;
  ++outgoing_.back().work;
  ++outgoing_work_;
  return outgoing_.back().frame.batch;
}

void Link::flush(Instant now, Send send) {
  if (now >= repeat_at_) {
    for (std::size_t i = 0; i < std::min(sent_, round_trip_ > kSlowPath ? 1 : kMaxRepeatedFrames); ++i) {
      outgoing_[i].frame.repeated = true;
      transmit(now, outgoing_[i].frame, send);
      // Everything else waits at the other end for this one.
      if (i == 0 && gap_reported_) send(outgoing_[i].frame);
    }
    repeat_at_ = now + timeout();
  }
  const bool departs = now >= next_departure();
  for (; departs && can_send(); ++sent_) {
    paced_until_ = std::clamp(paced_until_ + kFrameGap, now + kFrameGap, now + kFrameGap + kFrameBurst);
    outgoing_[sent_].first_sent = now;
    transmit(now, outgoing_[sent_].frame, send);
    if (now < double_until_ || outgoing_[sent_].twice) send(outgoing_[sent_].frame);
    repeat_at_ = std::min(repeat_at_, now + timeout());
  }
  if (sent_ == outgoing_.size()) due_ = kNever;
  if (now >= acknowledge_at_) {
    SliceFrame bare;
    transmit(now, bare, send);
  }
}

void Link::receive(Instant now, const SliceFrame& frame, Deliver deliver) {
  stamp_offset_ = frame.stamp - stamp_of(now);
  acknowledge(now, frame);
  gap_reported_ = frame.gap;
  if (frame.lossy) double_until_ = now + kLossMemory / 5;
  if (frame.gap && sent_ > 0 && !outgoing_.front().frame.repeated &&
      outgoing_.front().frame.sequence == frame.acknowledged + 1) {
    repeat_at_ = std::min(repeat_at_, std::max(now, outgoing_.front().first_sent + slow_round_trip()));
  }
  if (frame.sequence == 0) return;
  acknowledge_at_ = std::min(acknowledge_at_, frame.repeated ? now : now + kAcknowledgementDelay);
  if (frame.sequence <= delivered_ || frame.sequence > delivered_ + kWindowFrames) return;
  if (frame.sequence > delivered_ + 1) {
    acknowledge_at_ = std::min(acknowledge_at_, now + kReorderWait);
    const auto [kept, is_new] = early_.try_emplace(frame.sequence, frame.batch);
    // Tokens would expire waiting for their turn, and need none.
    if (is_new && !kept->second.tokens.empty()) deliver({.tokens = std::exchange(kept->second.tokens, {})});
    return;
  }
  if (frame.repeated) lossy_until_ = now + kLossMemory;
  const auto deliver_next = [&](const SliceBatch& batch) {
    ++delivered_;
    unacknowledged_work_ +=
        kFrameWork + std::ssize(batch.reports) + std::ssize(batch.holdings) + std::ssize(batch.grants);
    deliver(batch);
  };
  deliver_next(frame.batch);
  for (; !early_.empty() && early_.begin()->first == delivered_ + 1; early_.erase(early_.begin()))
    deliver_next(early_.begin()->second);
  if (unacknowledged_work_ >= kAcknowledgedWork) acknowledge_at_ = now;
}

// The owner's queue is what all servers have in flight. Each allows itself less as that queue lengthens the
// round trip, which keeps it short however much they have to say.
bool Link::congested() const {
  return outgoing_work_ >= std::max(kLeastWork, kWorkTime / (round_trip_ + 2ms));
}

Instant Link::next_departure() const { return std::min({due_, acknowledge_at_, paced_until_ - kFrameBurst}); }

Instant Link::next_deadline() const {
  return std::min(repeat_at_, can_send() ? next_departure() : acknowledge_at_);
}

Instant Link::overdue_at() const {
  return sent_ == 0 ? kNever : outgoing_.front().first_sent + timeout() + 10ms;
}

void Link::transmit(Instant now, SliceFrame& frame, Send send) {
  frame.acknowledged = delivered_;
  unacknowledged_work_ = 0;
  frame.gap = !early_.empty();
  frame.lossy = now < lossy_until_;
  frame.stamp = stamp_of(now);
  if (stamp_offset_) frame.echo = (stamp_of(now - tardiness_) + *stamp_offset_) % kStamps;
  acknowledge_at_ = kNever;
  for (TokensEntry& entry : frame.batch.tokens) update_spans(now, entry);
  send(frame);
}

void Link::acknowledge(Instant now, const SliceFrame& frame) {
  const std::size_t before = sent_;
  for (; sent_ > 0 && outgoing_.front().frame.sequence <= frame.acknowledged; --sent_) {
    outgoing_work_ -= outgoing_.front().work;
    spare_ = std::move(outgoing_.front().frame.batch);
    spare_.clear();
    outgoing_.pop_front();
  }
  if (sent_ == before) return;
  repeat_at_ = sent_ == 0 ? kNever : std::max(now, outgoing_.front().first_sent + timeout());

  // Clocks drift, so only an answer to something recent times the path. And one stall says little about it.
  if (!frame.echo) return;
  const std::uint32_t ticks = (stamp_of(now) - *frame.echo) % kStamps;
  const Duration sample =
      std::min<Duration>(ticks > kStamps - 64 ? 0s : ticks * kStampTick, 2 * round_trip_ + 20ms);
  spread_ += (std::max<Duration>(0s, sample - round_trip_) - spread_) / (sample < round_trip_ / 2 ? 4 : 8);
  round_trip_ += (sample - round_trip_) / (sample < round_trip_ / 2 ? 2 : 8);
}

Duration Link::timeout() const {
  return std::min<Duration>(slow_round_trip() + kAcknowledgementDelay + 5ms, 200ms);
}

}  // namespace tidegate

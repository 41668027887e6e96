#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "base/time.h"
#include "policy/tuning.h"
#include "session/loss_gauge.h"
#include "wire/slice.pb.h"

namespace tidegate {

// The low bits of a clock, in microseconds, rounded down.
using Stamp = std::uint32_t;

[[nodiscard]] constexpr Stamp stamp_of(Instant time) { return static_cast<Stamp>(to_micros(time)); }

// The time nearest to `now` that has this stamp.
[[nodiscard]] constexpr Instant instant_of(Stamp stamp, Instant now) {
  return instant_at_micros(to_micros(now) + static_cast<std::int32_t>(stamp - stamp_of(now)));
}

// One end of a session's stream: each batch arrives once and in order, over datagrams that may take different
// routes. TCP cannot be relayed by a replica, and waits far too long after a loss.
class OrderedStream {
 public:
  using Send = absl::FunctionRef<void(wire::SliceFrame&)>;
  // `due` is when the batch would have come if nothing had held it up; kLongAgo if that is not known.
  using Deliver = absl::FunctionRef<void(const wire::SliceBatch&, Instant due)>;

  // Copies of frames make them rarer, so that there are at most two datagrams in each `frame_gap`.
  explicit OrderedStream(Duration round_trip, Duration frame_gap = {})
      : frame_gap_(frame_gap), round_trip_(round_trip), spread_(round_trip / 4) {}

  // The batch to which to add an entry of at most `bytes`, which must leave by `due`. A batch fits a
  // datagram.
  wire::SliceBatch& batch(std::size_t bytes, Instant due = kLongAgo);
  void close_batch() { batch_open_ = false; }
  void acknowledge_by(Instant time) { acknowledge_at_ = std::min(acknowledge_at_, time); }

  // The round trip without any backlog. The end that knows it chooses the number of copies for both.
  void set_path(Duration round_trip) { path_ = round_trip; }

  // Frames may lie unread at the owner for so long. That is neither loss nor silence.
  void set_backlog(Duration backlog) { backlog_ = backlog; }

  // Sends new batches, repeats lost ones, and acknowledges, as each is due.
  void flush(Instant now, Send send);
  void receive(Instant now, const wire::SliceFrame& frame, Deliver deliver);
  [[nodiscard]] Instant next_deadline() const;

  // When a frame will leave anyway.
  [[nodiscard]] Instant next_departure() const {
    return paced(std::min(std::max(due_, departed_at_ + leeway()), acknowledge_at_));
  }

  // Whether so much is unacknowledged that the sender should keep its news until later.
  [[nodiscard]] bool congested() const;

  [[nodiscard]] std::uint64_t last_sequence() const { return last_sequence_; }
  [[nodiscard]] std::uint64_t acknowledged() const { return last_sequence_ - outgoing_.size(); }
  [[nodiscard]] bool drained() const { return outgoing_.empty(); }

  // From when the other end counts as not answering; kNever if nothing awaits an answer.
  [[nodiscard]] Instant overdue_at() const;

  [[nodiscard]] Duration round_trip() const { return round_trip_; }

  // Whether the path loses so much, either way, that the stream stalls in spite of the copies.
  [[nodiscard]] bool is_failing() const {
    return std::max(gauge_.loss(), others_lost_ / tuning::kLossDatagrams) > tuning::kFailingLoss;
  }

  // How much longer than the path's recent best the last frame took, with what it answered.
  [[nodiscard]] Duration delay() const { return delay_; }

  // Nearly every round trip is shorter.
  [[nodiscard]] Duration slow_round_trip() const { return round_trip_ + 4 * spread_; }

  // The other end's clock reads at least this at `time`. Requires that a frame has been received.
  [[nodiscard]] Stamp other_clock(Instant time) const;

  // The other end's clock had passed `stamp`, which it has sent, by then: even if it has stood still before
  // or since, and however often the frame was repeated. Requires that a frame has been received.
  [[nodiscard]] Instant passed_by(Stamp stamp) const;

 private:
  struct Outgoing {
    wire::SliceFrame frame;
    Instant first_sent;
    Instant last_sent;
  };
  struct Heard {
    Stamp stamp = 0;
    Instant at;
  };

  void transmit(Instant now, wire::SliceFrame& frame, Send send);
  void measure_delay(Instant now, Duration round_trip);
  void acknowledge(Instant now, const wire::SliceFrame& frame);
  [[nodiscard]] Duration timeout() const;

  // More frames would fill the window on a long path, and each is one more chance of a loss.
  [[nodiscard]] Instant paced(Instant due) const {
    return std::max(due, departed_at_ + std::max<Duration>(round_trip_ / (2 * tuning::kFramesPerRoundTrip),
                                                           (copies_ - 1) * frame_gap_));
  }

  [[nodiscard]] Duration leeway() const { return tuning::leeway(frame_gap_); }

  std::deque<Outgoing> outgoing_;  // Unacknowledged, oldest first. The first `sent_` have been sent.
  std::size_t sent_ = 0;
  wire::SliceFrame spare_;  // The memory of an acknowledged one.
  bool batch_open_ = false;
  std::size_t open_bytes_ = 0;
  std::uint64_t last_sequence_ = 0;
  Instant due_ = kNever;  // Of the batches not yet sent.
  Instant departed_at_ = kLongAgo;
  Instant repeat_at_ = kNever;
  std::uint32_t datagrams_ = 0;
  std::uint32_t others_lost_ = 0;  // See SliceFrame.
  std::uint32_t copies_ = 1;
  std::optional<Duration> path_;
  Duration frame_gap_;
  Duration round_trip_;
  Duration spread_;
  Duration backlog_{};
  Duration best_round_trip_{};
  Duration delay_{};
  Instant delay_measured_at_ = kLongAgo;

  std::map<std::uint64_t, std::pair<wire::SliceBatch, Instant>> early_;
  std::uint64_t delivered_ = 0;
  std::optional<Heard> heard_;
  Instant acknowledge_at_ = kNever;
  Instant lossy_until_ = kLongAgo;
  LossGauge gauge_;
};

}  // namespace tidegate

#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"
#include "slices/batch.h"

namespace tidegate {

// Over a slower path, tokens would cost a cap too much of each second.
inline constexpr Duration kLongestTokenRoundTrip = 90ms;

// When news of a change of `bytes_per_second` in a share or a demand is due. On a full cap, what is late is
// lost; otherwise it only waits.
[[nodiscard]] Instant news_due(Instant now, double bytes_per_second, bool full);

// One end of a session's stream: each batch arrives once and, but for its tokens, in order, over datagrams
// that may take different routes. TCP cannot be relayed by a replica, and waits far too long after a loss.
class Link {
 public:
  using Send = absl::FunctionRef<void(SliceFrame&)>;  // The caller fills in the session.
  using Deliver = absl::FunctionRef<void(const SliceBatch&)>;

  Link(Duration round_trip, Spelling spelling)
      : spelling_(spelling), round_trip_(round_trip), spread_(std::min<Duration>(round_trip / 2, 6ms)) {}

  [[nodiscard]] Spelling spelling() const { return spelling_; }

  // The batch to which to add an entry of at most `bytes`. Each batch fits one datagram. A quiet link sends
  // it at once. A busy one gathers entries until one of them is due, because a datagram costs more than ten
  // entries.
  SliceBatch& batch(std::size_t bytes, Instant due = kLongAgo);

  // When a batch started now would leave.
  [[nodiscard]] Instant next_departure() const;

  // This end acts so much later than it hears, which the other end is to count as part of the round trip.
  void set_tardiness(Duration span) { tardiness_ = span; }

  // Call after batch(). A repeat would come too late.
  void send_batch_twice() { outgoing_.back().twice = true; }

  void close_batch() { batch_open_ = false; }
  void acknowledge_soon(Instant now) { acknowledge_at_ = now; }

  // Sends new batches, repeats lost ones, and acknowledges, as each is due.
  void flush(Instant now, Send send);
  void receive(Instant now, const SliceFrame& frame, Deliver deliver);
  [[nodiscard]] Instant next_deadline() const;

  // Whether so much is unacknowledged that the sender should keep its news until later.
  [[nodiscard]] bool congested() const;

  [[nodiscard]] std::uint64_t last_sequence() const { return last_sequence_; }
  [[nodiscard]] bool drained() const { return outgoing_.empty(); }

  // From when the other end counts as not answering; kNever if nothing awaits an answer.
  [[nodiscard]] Instant overdue_at() const;

  // Nearly every round trip is shorter.
  [[nodiscard]] Duration slow_round_trip() const { return round_trip_ + 5 * spread_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }

 private:
  static constexpr std::size_t kWindowFrames = 64;

  struct Outgoing {
    SliceFrame frame;
    Instant first_sent;
    std::int64_t work = 0;
    bool twice = false;
  };

  void transmit(Instant now, SliceFrame& frame, Send send);
  void acknowledge(Instant now, const SliceFrame& frame);
  [[nodiscard]] bool can_send() const { return sent_ < std::min(outgoing_.size(), kWindowFrames); }
  [[nodiscard]] Duration timeout() const;

  Spelling spelling_;
  SliceBatch spare_;               // The memory of an acknowledged batch.
  std::deque<Outgoing> outgoing_;  // Unacknowledged, oldest first. The first `sent_` have been sent.
  std::size_t sent_ = 0;
  std::int64_t outgoing_work_ = 0;
  bool batch_open_ = false;
  std::size_t open_bytes_ = 0;
  std::uint64_t last_sequence_ = 0;
  Instant due_ = kNever;  // Of the batches not yet sent.
  Instant paced_until_ = kLongAgo;
  Instant repeat_at_ = kNever;
  bool gap_reported_ = false;
  Duration tardiness_{};
  Duration round_trip_;
  Duration spread_;
  Instant double_until_ = kLongAgo;

  absl::btree_map<std::uint64_t, SliceBatch> early_;
  std::uint64_t delivered_ = 0;
  std::int64_t unacknowledged_work_ = 0;       // Of the frames delivered.
  std::optional<std::uint32_t> stamp_offset_;  // From this clock to the other, less the time on the way.
  Instant acknowledge_at_ = kNever;
  Instant lossy_until_ = kLongAgo;
};

}  // namespace tidegate

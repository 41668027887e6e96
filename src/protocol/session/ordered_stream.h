#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "base/shard_map.h"
#include "session/links.h"

namespace tidegate {

// One end of a session's stream: each batch arrives once and in order, over datagrams that may take different
// routes. TCP would not do, as a replica cannot relay it, and it waits far too long after a loss. The
// stream's Link sends its frames.
class OrderedStream {
 public:
  // `due` is when the batch would have come if nothing had held it up; kLongAgo if that is not known.
  using Deliver = absl::FunctionRef<void(const wire::SliceBatch&, Instant due)>;

  explicit OrderedStream(Link& link, ShardId shard = 0, std::uint64_t channel = 0);
  OrderedStream(const OrderedStream&) = delete;
  OrderedStream& operator=(const OrderedStream&) = delete;
  ~OrderedStream();

  [[nodiscard]] Link& link() const { return *link_; }
  [[nodiscard]] std::uint64_t channel() const { return channel_; }

  // Goes on over the link that another thread's `links` have to the same node.
  void move_to(Links& links);

  // Frames name the session for as long as the other end may not know of it.
  void name_session(std::optional<std::int64_t> session) { session_ = session; }

  // The batch to which to add an entry of at most `bytes`, which must leave by `due`. A batch fits a
  // datagram.
  wire::SliceBatch& batch(std::size_t bytes, Instant due = kLongAgo);
  void close_batch() { batch_open_ = false; }
  void acknowledge_by(Instant time);

  // Frames may lie unread at the owner for so long. That is neither loss nor silence.
  void set_backlog(Duration backlog) { backlog_ = backlog; }

  // `frame` is one of those in `bundle`.
  void receive(Instant now, const wire::SliceBundle& bundle, const wire::SliceFrame& frame, Deliver deliver);

  // Starts to load its oldest and newest batch.
  void prefetch_batches() const;

  // Whether so much is unacknowledged that the sender should keep its news until later.
  [[nodiscard]] bool congested() const { return outgoing_.size() >= tuning::kMostFramesInFlight; }

  [[nodiscard]] std::uint64_t last_sequence() const { return last_sequence_; }
  [[nodiscard]] std::uint64_t acknowledged() const { return last_sequence_ - outgoing_.size(); }
  [[nodiscard]] bool drained() const { return outgoing_.empty(); }

  // From when the other end counts as not answering; kNever if nothing awaits an answer.
  [[nodiscard]] Instant overdue_at() const;

  [[nodiscard]] Duration round_trip() const { return link_->path().round_trip(); }
  [[nodiscard]] Duration slow_round_trip() const { return link_->path().slow_round_trip(); }

  // The other end's clock reads at least this at `time`. Requires that a frame has been received.
  [[nodiscard]] Stamp other_clock(Instant time) const { return heard_->reading(time); }

  // A time by which the other end's clock had surely passed `stamp`, which that end has sent. It holds even
  // if that clock has stood still, and however often the frame was repeated. Requires that a frame has been
  // received.
  [[nodiscard]] Instant passed_by(Stamp stamp) const;

 private:
  friend class Link;

  static constexpr std::size_t kWindowFrames = 64;

  struct Outgoing {
    std::unique_ptr<BatchMessage> message;
    Instant first_sent;
    Instant last_sent;

    [[nodiscard]] wire::SliceFrame& frame() const { return message->frame; }
  };

  // These add to the datagram that is leaving: the oldest frames again, and then new batches and the
  // acknowledgement. flush() returns whether the stream's first frame is among them.
  void repeat(Instant now);
  bool flush(Instant now);
  void send(Instant now, Outgoing& outgoing);
  void label(wire::SliceMessage& message);
  bool acknowledge(Instant now, const wire::SliceFrame& frame);  // Returns whether that is news.
  [[nodiscard]] bool has_work() const { return !drained() || acknowledge_at_ != kNever; }
  void leave_link();
  void list_if_busy();
  void tell_link();  // That a deadline has changed.
  [[nodiscard]] Duration timeout() const;

  Link* link_;
  bool is_busy_ = false;  // The link has it on its list.
  Instant due_ = kNever;  // Of the batches not yet sent.
  Instant repeat_at_ = kNever;
  Instant acknowledge_at_ = kNever;
  // Unacknowledged, oldest first. The first `sent_` have been sent.
  absl::InlinedVector<Outgoing, 2> outgoing_;
  std::size_t sent_ = 0;

  ShardId shard_;
  std::uint64_t channel_;
  std::optional<std::int64_t> session_;
  bool batch_open_ = false;
  std::size_t open_bytes_ = 0;
  std::uint64_t last_sequence_ = 0;
  Duration backlog_{};

  std::uint64_t delivered_ = 0;
  // Only from this session's frames. The link may also hear an earlier run of the other node, on another
  // clock.
  std::optional<Heard> heard_;
  std::map<std::uint64_t, std::pair<wire::SliceBatch, Instant>> early_;
};

}  // namespace tidegate

#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/timers.h"
#include "session/backlog_gauge.h"
#include "session/bundler.h"
#include "session/frame_gap.h"
#include "session/joint_sender.h"
#include "session/path_gauge.h"

namespace tidegate {

class Links;
class OrderedStream;

// One end of all streams between a server and an allocator. Their frames leave together, in one datagram, and
// are paced and timed as one. So many shards need no more datagrams than one.
//
// Each thread of an allocator has its own Link for its shards' streams, and a JointSender joins their frames.
class Link {
 public:
  Link(Links& links, NodeId other, std::size_t place) : links_(links), other_(other), place_(place) {}

  // Where to send: the other node, or a replica that passes datagrams on.
  void set_route(NodeId route) { route_ = route; }

  [[nodiscard]] PathGauge& path() { return path_; }
  [[nodiscard]] const PathGauge& path() const { return path_; }

  [[nodiscard]] Duration frame_gap() const { return gap_.get(); }

  // In a large region, whatever a link has to send waits this long after its last datagram: urgent news,
  // repeats and acknowledgements too. Only an owner's answers leave at once. On a path that loses, it is a
  // whole gap.
  [[nodiscard]] Duration spacing() const;

  // When the next datagram will leave, so that news can join it for free. Datagrams are spaced out, as more
  // of them would fill a stream's window on a long path, and each could be lost.
  [[nodiscard]] Instant next_departure() const;

  // How many streams have something unsent or unacknowledged.
  [[nodiscard]] std::size_t busy_streams() const { return busy_.size(); }

  // A server's news waits until then, unless a datagram leaves sooner.
  Instant next_news = kLongAgo;

 private:
  friend class Links;
  friend class OrderedStream;

  void hear(Instant now, const wire::SliceBundle& bundle, bool is_first_of_stream);
  void note_answer(Instant now);  // The datagram just heard acknowledges something.

  // One is due after any change of a busy stream's deadlines. A datagram changes those of many streams, so
  // the second leaves it until the next deadline is asked for.
  void review();
  void review_later();
  void flush(Instant now);
  void hand_over(Instant now);
  // Gives the Bundler all frames that are due, which will have left by `leave_by`. Returns how many copies.
  [[nodiscard]] std::uint32_t gather(Instant now, Instant leave_by);
  [[nodiscard]] bool may_copy(Instant now);
  [[nodiscard]] bool has_heard_since_sending(const OrderedStream& stream) const;

  [[nodiscard]] Duration whole_gap() const;  // In a large region, and otherwise 0.
  [[nodiscard]] bool is_spaced() const { return gap_.longest() > tuning::kAcknowledgementDelay; }
  // The other end may have another gap, so timeouts allow for this much more.
  [[nodiscard]] Duration leeway() const { return is_spaced() ? gap_.longest() : 0s; }

  Links& links_;
  NodeId other_;
  std::size_t place_;
  NodeId route_ = other_;
  FrameGap gap_;
  PathGauge path_;
  std::size_t streams_ = 0;
  std::vector<OrderedStream*> busy_;
  bool awaits_review_ = false;
  Instant departed_at_ = kLongAgo;
  Instant heard_at_ = kLongAgo;
  bool is_lossy_ = false;
  Instant heavy_until_ = kLongAgo;  // It has had much to say, and sends no copies until then.
  std::uint64_t heard_in_round_ = 0;
  // A silent node may be swamped. So one stream at a time repeats to it, and the others wait for its answer.
  Instant next_probe_ = kLongAgo;
  Instant news_due_ = kNever;  // The earliest of the streams', at the last review.
  Instant next_departure_ = kNever;
  Instant repeat_at_ = kNever;
  Instant wake_at_ = kNever;  // The earlier of those two.
};

// All links of a server, or of one thread of an allocator. It must outlive their streams. Idle ones cost no
// time.
class Links {
 public:
  enum class Sending : std::uint8_t { kAlone, kJointly };

  Links(NodeId self, Outbox& outbox) : self_(self), bundler_(outbox) {}
  Links(const Links&) = delete;
  Links& operator=(const Links&) = delete;

  // Other threads have links to the same servers. Call it before any other.
  void share_paths(JointSender& joint, Sending sending) {
    joint_ = &joint;
    sends_jointly_ = sending == Sending::kJointly;
  }

  // For a new stream. If the link has no other, it forgets its path, and starts from this `round_trip`.
  [[nodiscard]] Link& open(NodeId other, Duration round_trip, Duration longest_gap = {});

  // Adds a message that belongs to no stream. It leaves once, with the next flush().
  wire::SliceMessage& post(NodeId other, NodeId route);

  // Sends whatever is due.
  void flush(Instant now);
  [[nodiscard]] Instant next_deadline() const {
    if (!posted_.empty()) return kLongAgo;
    review_links();
    return timers_.empty() ? kNever : timers_.top().first;
  }

  [[nodiscard]] const BacklogGauge& backlog() const { return backlog_; }

 private:
  friend class Link;
  friend class OrderedStream;

  void address(NodeId other, wire::SliceBundle& bundle) const;
  void review_links() const;
  void wake(Link& link, Instant at);

  NodeId self_;
  Bundler bundler_;
  JointSender* joint_ = nullptr;
  bool sends_jointly_ = false;
  std::uint64_t round_ = 1;  // Each flush() ends one.
  BacklogGauge backlog_;
  std::vector<std::unique_ptr<Link>> links_;
  mutable std::vector<Link*> unreviewed_;
  std::map<NodeId, std::size_t> places_;  // In `links_`.
  TimeQueue<std::size_t> timers_;         // Its top is always that link's `wake_at_`.
  std::map<std::pair<NodeId, NodeId>, std::vector<wire::SliceMessage>> posted_;  // By other node and route.
};

}  // namespace tidegate

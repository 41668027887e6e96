#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <string_view>
#include <utility>

#include "base/node_id.h"
#include "base/timers.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// Packs sealed slice datagrams, as *passengers*, into few larger ones, and unpacks those. Every transport has
// one, so any server can be a *concentrator*: it joins its cell's datagrams to an allocator, and hands out
// the answers. It reads no passenger and remembers nobody, so it can only delay or lose them.
// session/concentrators.h chooses the way.
class Joiner {
 public:
  // Between an allocator and a concentrator, a datagram that is not full leaves this long after the last.
  static constexpr Duration kGap = 1ms;

  using Send = std::function<void(NodeId to, const wire::Envelope& message)>;

  Joiner(NodeId self, Send send) : self_(self), send_(std::move(send)) {}

  // Both fill the same datagrams from now on, each on its own thread.
  void share_with(const Joiner& other) { loads_ = other.loads_; }

  // `sealed` is `message`, sealed for `to`. Returns false if it is to go directly.
  [[nodiscard]] bool carry(Instant now, NodeId to, const wire::Envelope& message, std::string_view sealed);

  // Gives `take` the passengers that are for this node, and passes on the others.
  void receive(Instant now, NodeId from, const wire::SliceBundle& bundle,
               absl::FunctionRef<void(std::string_view)> take);

  // Whether it is a concentrator, on which a whole cell waits.
  [[nodiscard]] bool is_in_use(Instant now) const { return now < passed_on_at_ + 10 * kGap; }

  void flush(Instant now);
  [[nodiscard]] Instant next_deadline() const { return due_.empty() ? kNever : due_.top().first; }

 private:
  struct Load {
    wire::Envelope envelope;
    std::size_t bytes = 0;
    Instant due = kNever;
    Instant left_at = kLongAgo;
  };

  struct Loads {
    std::mutex mutex;
    absl::flat_hash_map<NodeId, Load> by_hop;
  };

  bool add(Instant now, NodeId hop, NodeId to, std::string_view passenger);
  void depart(Instant now, Load& load);  // Into `leaving_`.
  void send_leaving(NodeId hop);

  NodeId self_;
  Send send_;
  std::shared_ptr<Loads> loads_ = std::make_shared<Loads>();
  TimeQueue<NodeId> due_;  // The loads that this thread began.
  wire::Envelope leaving_;
  Instant passed_on_at_ = kLongAgo;
};

}  // namespace tidegate

#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <memory>

#include "absl/status/statusor.h"
#include "base/region.h"
#include "daemon/gauges.h"
#include "daemon/moves.h"
#include "daemon/name_lookups.h"
#include "daemon/region_file.h"
#include "daemon/turn_meter.h"
#include "http/watched_file.h"
#include "net/clock.h"
#include "net/transport.h"

namespace tidegate {

// Only the nodes of a loopback cluster have link faults, and only theirs are the reserved ports.
[[nodiscard]] inline PortUse port_use(const Faults* faults) {
  return faults == nullptr ? PortUse::kExclusive : PortUse::kReserved;
}

// A node's transport, kept in step with the key file and with the addresses in the region's configuration.
class ControlPort {
 public:
  static constexpr Duration kKeyCheckInterval = 500ms;

  using KeyFile = http::WatchedFile<Keyring>;
  [[nodiscard]] static absl::StatusOr<KeyFile> open_keys(const RegionFile& file, NodeId self);

  // `faults` is null outside a loopback cluster. A process that takes over has its keys already, and may have
  // its sockets.
  [[nodiscard]] static absl::StatusOr<ControlPort> open(EventLoop& loop, const RegionFile& file, NodeId self,
                                                        const Faults* faults, Transport::Receiver receiver,
                                                        std::optional<KeyFile> key_file = {},
                                                        Transport::Sockets sockets = {});

  [[nodiscard]] Transport& transport() const { return *transport_; }

  // `others`, with the counters of control messages and of long turns filled in. `branches` are those of
  // other threads.
  [[nodiscard]] NodeCounters with_own_counters(NodeCounters others, TransportCounters branches = {}) const;

  // Lines for an operator about nodes of another release or history, or that take no connection.
  template <typename Node>
  [[nodiscard]] std::vector<std::string> problems(Instant now, const Node& node) const {
    std::vector<std::string> lines = transport_->problems(now);
    std::ranges::move(node.problems(now), std::back_inserter(lines));
    return lines;
  }

  // Delivers the messages that have waited, and does the node's timed work. Call it after the loop has served
  // the sockets, so that a node that was delayed does not act on the lack of what has in fact come.
  template <typename Node>
  void drive(Node& node) {
    take_lookups();
    take_keys();
    // Tokens go before new packets, which would only ask for more. Turns are counted and not timed, so that a
    // wait for a core does not end them.
    transport_->deliver_waiting();
    for (int turn = 1; turn < kMostTurns && transport_->next_deadline() <= local_now(); ++turn)
      transport_->deliver_waiting();
    if (node.region_changes() != region_changes_) {
      region_changes_ = node.region_changes();
      learn_addresses(node.region());
      log_ignored_limits(node.region());
      if constexpr (requires { node.introduced(); }) learn_addresses(node.introduced());
    }
    const Instant now = local_now();
    if (now >= node.next_deadline()) node.tick(now);
    if (now >= next_key_check_) {
      look_at_keys(now);
      log_problems(problems(now, node));
      count_failing_paths(now);
      follow_moves(node.region());
    }
  }

  // Sends what the node has queued, and returns when to drive it again at the latest.
  template <typename Node>
  [[nodiscard]] Instant flush(const Node& node) {
    transport_->flush();
    turns_.end_turn(local_now() - loop_->time_asleep());
    return std::min(node.next_deadline(), transport_->next_deadline());
  }

 private:
  static constexpr int kMostTurns = 10;

  ControlPort(const EventLoop& loop, std::unique_ptr<Transport> transport, KeyFile key_file, Moves moves)
      : loop_(&loop),
        transport_(std::move(transport)),
        key_file_(std::move(key_file)),
        moves_(std::move(moves)) {}

  void look_up_nodes(const RegionFile& file);
  void take_lookups();
  void follow_moves(const Region& region);
  void learn_addresses(const Region& region);
  void learn_addresses(const std::vector<ReplicaEntry>& replicas);
  void log_ignored_limits(const Region& region);
  void look_at_keys(Instant now);
  void count_failing_paths(Instant now);
  void take_keys();
  void log_problems(std::vector<std::string> problems);

  const EventLoop* loop_;
  std::unique_ptr<Transport> transport_;
  KeyFile key_file_;
  Moves moves_;
  std::optional<NameLookups> lookups_;
  // Whose address each of its names is, and that node's second.
  std::vector<std::pair<NodeId, std::optional<Endpoint>>> looked_up_;
  std::array<std::uint64_t, kNetworks> failing_paths_{};
  TurnMeter turns_;
  Instant next_key_check_ = kLongAgo;
  std::uint64_t region_changes_ = 0;
  std::vector<std::string> problems_;                 // As last logged.
  std::map<std::string, std::string> stated_limits_;  // Until they have been compared with the region's.
};

}  // namespace tidegate

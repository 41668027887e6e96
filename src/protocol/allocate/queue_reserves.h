#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "allocate/fleet_view.h"

namespace tidegate {

// A server that has lost its lease may be dead, or behind a link that has stalled. Linux empties the queue of
// a neighbour that does not answer after 3 s, and most drivers reset a card that has sent nothing for 5 s.
inline constexpr Duration kLongestKernelStall = 10s;

// What an owner is to keep unused of a cap if it does not hear from that server.
struct KeptReserve {
  CapId cap = 0;
  ServerIndex server = 0;
  Share share = 0;
  Instant until = kLongAgo;
};

// What the servers have asked the owner to keep unused of one cap.
class QueueReserves {
 public:
  void set(ServerIndex server, QueueReserve reserve) {
    if (reserve == QueueReserve{}) {
      if (by_server_.erase(server) > 0) ended_.push_back(server);
    } else {
      by_server_[server] = reserve;
    }
  }

  [[nodiscard]] QueueReserve of(ServerIndex server) const {
    const auto found = by_server_.find(server);
    return found == by_server_.end() ? QueueReserve{} : found->second;
  }

  [[nodiscard]] bool empty() const { return by_server_.empty(); }

  // Forgets the servers that have long been gone, and returns the sum for the others.
  [[nodiscard]] Share update(Instant now, const FleetView& fleet) {
    std::int64_t sum = 0;
    absl::erase_if(by_server_, [&](const auto& entry) {
      const ServerView& server = fleet.servers[entry.first];
      if (server.gone && now > server.lease_ended_by + kLongestKernelStall) return true;
      sum += server.reach == Reach::kSilent || server.lapsed ? entry.second.if_silent : entry.second.now;
      return false;
    });
    return static_cast<Share>(std::min<std::int64_t>(sum, kLedgerLimit));
  }

  // Appends them all, and an empty one for each that has ended since the last call.
  void list(Instant now, CapId cap, const FleetView& fleet, std::vector<KeptReserve>& kept) {
    for (const ServerIndex server : std::exchange(ended_, {})) kept.push_back({cap, server, 0, now});
    for (const auto& [server, reserve] : by_server_) {
      const ServerView& view = fleet.servers[server];
      kept.push_back(
          {cap, server, reserve.if_silent, (view.gone ? view.lease_ended_by : now) + kLongestKernelStall});
    }
  }

 private:
  absl::btree_map<ServerIndex, QueueReserve> by_server_;
  std::vector<ServerIndex> ended_;
};

}  // namespace tidegate

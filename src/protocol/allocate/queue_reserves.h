#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

#include "allocate/fleet_view.h"

namespace tidegate {

// A server that has lost its lease may be dead, or behind a link that has stalled. Linux empties the queue of
// a neighbour that does not answer after 3 s, and most drivers reset a card that has sent nothing for 5 s.
inline constexpr Duration kLongestKernelStall = 10s;

// What the servers have asked the owner to keep unused of one cap.
class QueueReserves {
 public:
  void set(ServerIndex server, QueueReserve reserve) {
    if (reserve == QueueReserve{}) {
      by_server_.erase(server);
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

 private:
  absl::btree_map<ServerIndex, QueueReserve> by_server_;
};

}  // namespace tidegate

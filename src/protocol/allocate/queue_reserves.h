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

  // The server's process may have ended, and its packets outlive it. Its next one knows nothing of them.
  void orphan(Instant now, ServerIndex server, const ServerView& view) {
    const auto found = by_server_.find(server);
    if (found == by_server_.end()) return;
    adopt({.server = server, .share = found->second.if_silent, .until = end_of(now, view)});
    by_server_.erase(found);
  }

  void adopt(const KeptReserve& orphan) {
    KeptReserve& known = orphans_[orphan.server];
    known.share = std::max(known.share, orphan.share);
    known.until = std::max(known.until, orphan.until);
  }

  void claim_orphan(ServerIndex server) { orphans_.erase(server); }

  [[nodiscard]] QueueReserve of(ServerIndex server) const {
    const auto found = by_server_.find(server);
    return found == by_server_.end() ? QueueReserve{} : found->second;
  }

  [[nodiscard]] bool empty() const { return by_server_.empty() && orphans_.empty(); }

  // Forgets the servers that have long been gone, and returns the sum for the others.
  [[nodiscard]] Share update(Instant now, const FleetView& fleet) {
    std::int64_t sum = 0;
    absl::erase_if(orphans_, [&](const auto& entry) { return now > entry.second.until; });
    for (const auto& [server, orphan] : orphans_) sum += orphan.share;
    absl::erase_if(by_server_, [&](const auto& entry) {
      const ServerView& server = fleet.servers[entry.first];
      if (now > end_of(now, server)) return true;
      sum += server.reach == Reach::kSilent || server.lapsed ? entry.second.if_silent : entry.second.now;
      return false;
    });
    return static_cast<Share>(std::min<std::int64_t>(sum, kLedgerLimit));
  }

  // Appends them all, and an empty one for each that has ended since the last call. A server's last one
  // counts.
  void list(Instant now, CapId cap, const FleetView& fleet, std::vector<KeptReserve>& kept) {
    for (const ServerIndex server : std::exchange(ended_, {})) kept.push_back({cap, server, 0, now});
    for (const auto& [server, orphan] : orphans_) kept.push_back({cap, server, orphan.share, orphan.until});
    for (const auto& [server, reserve] : by_server_) {
      const Share both = reserve.if_silent + (orphans_.contains(server) ? orphans_[server].share : 0);
      kept.push_back({cap, server, std::min(kWholeCap, both), end_of(now, fleet.servers[server])});
    }
  }

 private:
  [[nodiscard]] static Instant end_of(Instant now, const ServerView& server) {
    return (server.gone ? server.lease_ended_by : now) + kLongestKernelStall;
  }

  absl::btree_map<ServerIndex, KeptReserve> orphans_;
  absl::btree_map<ServerIndex, QueueReserve> by_server_;
  std::vector<ServerIndex> ended_;
};

}  // namespace tidegate

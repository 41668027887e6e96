#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "allocate/fleet_view.h"

namespace tidegate {

// A server that has lost its lease may be dead, or behind a link that has stalled. Linux empties the queue of
// a neighbour that does not answer after 3 s, and most drivers reset a card that has sent nothing for 5 s.
inline constexpr Duration kLongestKernelStall = 10s;

// What an owner is to keep unused of a cap if it does not hear from that server.
struct KeptReserve {
  using Key = std::tuple<CapId, ServerIndex, ProcessMark>;

  CapId cap = 0;
  ServerIndex server = 0;
  Share share = 0;
  Instant until = kLongAgo;
  ProcessMark process = 0;
  bool is_orphan = false;  // Its process is out of touch, so `until` no longer moves.

  [[nodiscard]] Key key() const { return {cap, server, process}; }
};

// What the servers have asked the owner to keep unused of one cap.
class QueueReserves {
 public:
  void set(ServerIndex server, QueueReserve reserve) {
    if (reserve != QueueReserve{}) {
      by_server_[server] = reserve;
      orphans_.erase({server, reserve.process});
    } else if (const auto last = by_server_.extract(server)) {
      ended_.emplace_back(server, last.mapped().process);
    }
  }

  // The server's process may have ended, and its packets outlive it. Its next one knows nothing of them, so
  // only word from the same process ends an orphan early.
  void orphan(Instant now, ServerIndex server, const ServerView& view) {
    const auto last = by_server_.extract(server);
    if (!last) return;
    const QueueReserve& its = last.mapped();
    adopt({.server = server, .share = its.if_silent, .until = end_of(now, view), .process = its.process});
  }

  void adopt(const KeptReserve& orphan) { orphans_.try_emplace({orphan.server, orphan.process}, orphan); }

  [[nodiscard]] QueueReserve of(ServerIndex server) const {
    const auto found = by_server_.find(server);
    return found == by_server_.end() ? QueueReserve{} : found->second;
  }

  [[nodiscard]] bool empty() const { return by_server_.empty() && orphans_.empty(); }

  // Forgets the servers that have long been gone, and returns the sum for the others.
  [[nodiscard]] Share update(Instant now, const FleetView& fleet) {
    std::int64_t sum = 0;
    absl::erase_if(orphans_, [&](const auto& entry) {
      const KeptReserve& orphan = entry.second;
      const bool is_back =
          fleet.servers.size() > orphan.server && fleet.servers[orphan.server].process == orphan.process;
      if (is_back) ended_.push_back(entry.first);
      return is_back || now > orphan.until;
    });
    for (const auto& [whose, orphan] : orphans_) sum += orphan.share;
    absl::erase_if(by_server_, [&](const auto& entry) {
      const ServerView& server = fleet.servers[entry.first];
      if (now > end_of(now, server)) return true;
      sum += server.reach == Reach::kSilent || server.lapsed ? entry.second.if_silent : entry.second.now;
      return false;
    });
    return static_cast<Share>(std::min<std::int64_t>(sum, kLedgerLimit));
  }

  // Appends them all, and an empty one for each that has ended since the last call. A process's last one
  // counts.
  void list(Instant now, CapId cap, const FleetView& fleet, std::vector<KeptReserve>& kept) {
    for (const auto& [server, process] : std::exchange(ended_, {}))
      kept.push_back({cap, server, 0, now, process});
    for (const auto& [whose, orphan] : orphans_)
      kept.push_back({cap, orphan.server, orphan.share, orphan.until, orphan.process, true});
    for (const auto& [server, reserve] : by_server_) {
      const ServerView& view = fleet.servers[server];
      kept.push_back({cap, server, reserve.if_silent, end_of(now, view), reserve.process, view.gone});
    }
  }

 private:
  using Whose = std::pair<ServerIndex, ProcessMark>;

  [[nodiscard]] static Instant end_of(Instant now, const ServerView& server) {
    return (server.gone ? server.lease_ended_by : now) + kLongestKernelStall;
  }

  absl::btree_map<Whose, KeptReserve> orphans_;
  absl::btree_map<ServerIndex, QueueReserve> by_server_;
  std::vector<Whose> ended_;
};

}  // namespace tidegate

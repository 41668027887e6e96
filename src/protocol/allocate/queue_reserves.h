#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <optional>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "allocate/fleet_view.h"

namespace tidegate {

// A server that has lost its lease may be dead, or behind a link that has stalled. Linux empties the queue of
// a neighbour that does not answer after 3 s, and most drivers reset a card that has sent nothing for 5 s.
inline constexpr Duration kLongestKernelStall = 10s;

// A shaper can hold packets for longer. But that server may be dead, and the floor is owed for good. So only
// this much of a cap is kept from then on, until the server is heard or removed.
inline constexpr Share kMostKeptForGood = to_share(0.08);

// A smaller backlog is neither kept for good nor told to the whole roster. A few fit in the promised 1%.
inline constexpr Share kSmallReserve = kWholeCap / 400;

// What an owner is to keep unused of a cap if it does not hear from that server.
struct KeptReserve {
  using Key = std::tuple<CapId, ServerIndex, ProcessMark>;

  CapId cap = 0;
  ServerIndex server = 0;
  Share share = 0;  // Of the cap as its server knew it.
  Instant until = kLongAgo;
  ProcessMark process = 0;
  bool is_orphan = false;  // Its process is out of touch, so `until` no longer moves.
  QueuedBytes bytes;

  [[nodiscard]] Key key() const { return {cap, server, process}; }

  // Of a cap of so many bytes a second, or 0 for none. A cut enlarges it only for a queue that had stalled,
  // as that can take the whole cap.
  [[nodiscard]] Share share_of(double cap_bytes, Instant now) const {
    const auto part = [&](double amount) {
      return cap_bytes > 0 ? to_share(std::min(1.0, amount / cap_bytes)) : share;
    };
    const bool is_for_good = bytes.seen > 0 && part(bytes.seen) > kSmallReserve;
    if (now > until) return is_for_good ? std::min(part(bytes.most), kMostKeptForGood) : 0;
    if (bytes.most == 0) return share;
    return bytes.is_stalled ? part(bytes.most) : std::min(share, part(bytes.most));
  }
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
    if (const auto last = by_server_.extract(server)) adopt(if_silent(now, server, view, last.mapped()));
  }

  void adopt(const KeptReserve& orphan) {
    orphans_.try_emplace({orphan.server, orphan.process}, orphan).first->second.is_orphan = true;
  }

  // The cap's slot has gone to another group.
  void keep_none_for_good() {
    for (auto& [whose, orphan] : orphans_) orphan.bytes.seen = 0;
    for (auto& [server, reserve] : by_server_) reserve.bytes.seen = 0;
  }

  [[nodiscard]] QueueReserve of(ServerIndex server) const {
    const auto found = by_server_.find(server);
    return found == by_server_.end() ? QueueReserve{} : found->second;
  }

  [[nodiscard]] bool empty() const { return by_server_.empty() && orphans_.empty(); }

  // Forgets those that are over, and returns the sum of the others.
  [[nodiscard]] Share update(Instant now, const FleetView& fleet, double cap_bytes) {
    std::int64_t sum = 0;
    absl::erase_if(by_server_, [&](const auto& entry) {
      const ServerView& server = fleet.servers[entry.first];
      const KeptReserve kept = if_silent(now, entry.first, server, entry.second);
      if (server.gone) {
        adopt(kept);
      } else {
        sum += server.reach == Reach::kSilent || server.lapsed ? kept.share_of(cap_bytes, now)
                                                               : entry.second.now;
      }
      return server.gone;
    });
    std::int64_t for_good = 0;
    absl::erase_if(orphans_, [&](const auto& entry) {
      const KeptReserve& orphan = entry.second;
      const Share share = orphan.share_of(cap_bytes, now);
      const std::optional<ProcessMark> heard =
          fleet.servers.size() > orphan.server ? fleet.servers[orphan.server].process : std::nullopt;
      const bool is_old = now > orphan.until;
      if (heard == orphan.process ||
          (is_old && (heard || share == 0 || std::ranges::count(fleet.roster, orphan.server) == 0))) {
        ended_.push_back(entry.first);
        return true;
      }
      (is_old ? for_good : sum) += share;
      return false;
    });
    sum += std::min<std::int64_t>(for_good, kMostKeptForGood);
    return static_cast<Share>(std::min<std::int64_t>(sum, kLedgerLimit));
  }

  // Appends them all, and an empty one for each that has ended since the last call. A process's last one
  // counts.
  void list(Instant now, CapId cap, const FleetView& fleet, std::vector<KeptReserve>& kept) {
    for (const auto& [server, process] : std::exchange(ended_, {}))
      kept.push_back({cap, server, 0, now, process});
    const std::size_t first = kept.size();
    for (const auto& [whose, orphan] : orphans_) kept.push_back(orphan);
    for (const auto& [server, reserve] : by_server_)
      kept.push_back(if_silent(now, server, fleet.servers[server], reserve));
    for (KeptReserve& one : std::span(kept).subspan(first)) one.cap = cap;
  }

 private:
  using Whose = std::pair<ServerIndex, ProcessMark>;

  [[nodiscard]] static KeptReserve if_silent(Instant now, ServerIndex server, const ServerView& view,
                                             const QueueReserve& reserve) {
    return {.server = server,
            .share = reserve.if_silent,
            .until = (view.gone ? view.lease_ended_by : now) + kLongestKernelStall,
            .process = reserve.process,
            .bytes = reserve.bytes};
  }

  absl::btree_map<Whose, KeptReserve> orphans_;
  absl::btree_map<ServerIndex, QueueReserve> by_server_;
  std::vector<Whose> ended_;
};

}  // namespace tidegate

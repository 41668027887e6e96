#include "session/peer_reserves.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tidegate {

void PeerReserves::follow(Instant now, const Region& region, bool is_leased) {
  tell(now, region, is_leased);
  GateTable::KeptBack parts;
  if (!is_leased) {
    notes_.prolong(now);
    // The server that has the backlog may be using all its own share, unless it has long been lost.
    const double servers = std::max(2.0, static_cast<double>(region.servers.size()));
    std::map<CapId, Share> for_good;
    for (const KeptReserve& kept : notes_.of(now, Shard{{.count = 1}})) {
      if (kept.server == self_.index) continue;
      const Share share = kept.share_of(bytes_per_second(kWholeCap, gates_.rate_of(kept.cap)), now);
      if (now <= kept.until) parts[kept.cap] += to_fraction(share) * servers / (servers - 1);
      if (now > kept.until) for_good[kept.cap] = std::min(for_good[kept.cap] + share, kMostKeptForGood);
    }
    for (const auto& [cap, share] : for_good) parts[cap] += to_fraction(share);
  }
  gates_.keep_back(now, std::move(parts));
}

void PeerReserves::tell(Instant now, const Region& region, bool is_leased) {
  for (auto& [cap, share] : told_) share = 0;
  if (!is_leased) {
    gates_.queued().for_each_reserve(now, gates_, [&](CapId cap, Share share) {
      if (share > kSmallReserve) told_[cap] = share;
    });
  }
  std::vector<KeptReserve> own;
  own.reserve(told_.size());
  for (const auto& [cap, share] : told_)
    own.push_back({cap, self_.index, share, now + kLongestKernelStall, gates_.queued().process()});
  notes_.share(now, region, own);
  std::erase_if(told_, [](const auto& entry) { return entry.second == 0; });
}

}  // namespace tidegate

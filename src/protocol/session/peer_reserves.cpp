#include "session/peer_reserves.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tidegate {
namespace {

constexpr Share kLeastTold = kWholeCap / 400;  // Each notice goes to the whole roster.

}  // namespace

void PeerReserves::follow(Instant now, const Region& region, bool is_leased) {
  tell(now, region, is_leased);
  GateTable::KeptBack parts;
  if (!is_leased) {
    // The server that has the backlog may be using all its own share.
    const double servers = std::max(2.0, static_cast<double>(region.servers.size()));
    for (const KeptReserve& kept : notes_.of(now, Shard{{.count = 1}}))
      parts[kept.cap] += kept.server == self_.index ? 0 : to_fraction(kept.share) * servers / (servers - 1);
  }
  gates_.keep_back(now, std::move(parts));
}

void PeerReserves::tell(Instant now, const Region& region, bool is_leased) {
  for (auto& [cap, share] : told_) share = 0;
  if (!is_leased) {
    gates_.queued().for_each_reserve(now, gates_, [&](CapId cap, Share share) {
      if (share > kLeastTold) told_[cap] = share;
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

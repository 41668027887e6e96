#include "session/owner_ways.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

constexpr Duration kLongestDetour = 4min;

}  // namespace

bool OwnerWays::review(Instant now, const OwnerRoute& usual, std::span<const NodeId> ways, Instant awaited) {
  Way& way = by_owner_[owner_of(usual.ballot)];
  if (way.via && (way.via == usual.via || std::ranges::count(ways, *way.via) == 0)) {
    way.via.reset();
    way.trusted_at = now;
  }
  const auto in_use = std::ranges::find(ways, way.via.value_or(usual.via.value_or(owner_of(usual.ballot))));
  // An owner waits for a lease and its grace before it has the lease ended.
  const Duration patience = kLeaseLength + (usual.is_lossy ? kGraceLength : 0s);
  if (in_use == ways.end()) {
    way.trusted_at = now;
  } else if (std::max(awaited, way.trusted_at) <= now - patience) {
    if (!way.via) way.began = now;
    if (way.ended < way.began - kLongestDetour) way.length = 0s;
    way.via = in_use + 1 == ways.end() ? ways.front() : in_use[1];
    way.trusted_at = now;
  }
  return way.via && usual.via && now >= way.began + way.length;
}

void OwnerWays::note_invite(Instant now, const OwnerRoute& usual, NodeId via) {
  Way& way = by_owner_[owner_of(usual.ballot)];
  way.trusted_at = now;
  if (!way.via || via != usual.via) return;
  way.via.reset();
  way.ended = now;
  way.length = std::clamp<Duration>(4 * way.length, 1s, kLongestDetour);
}

LeaseTerms OwnerWays::apply(LeaseTerms terms) const {
  for (OwnerRoute& route : terms.owners) {
    const auto found = by_owner_.find(owner_of(route.ballot));
    if (found != by_owner_.end() && found->second.via) route.via = found->second.via;
  }
  return terms;
}

}  // namespace tidegate

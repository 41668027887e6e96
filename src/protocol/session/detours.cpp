#include "session/detours.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

constexpr Duration kLongestDetour = 4min;

}  // namespace

bool Detours::review(Instant now, const OwnerRoute& usual, std::span<const NodeId> ways, Instant awaited) {
  Detour& detour = by_owner_[owner_of(usual.ballot)];
  if (detour.via && (detour.via == usual.via || std::ranges::count(ways, *detour.via) == 0)) {
    detour.via.reset();
    detour.trusted_at = now;
  }
  const auto in_use =
      std::ranges::find(ways, detour.via.value_or(usual.via.value_or(owner_of(usual.ballot))));
  // An owner waits for a lease and its grace before it has the lease ended.
  const Duration patience = kLeaseLength + (usual.is_lossy ? kGraceLength : 0s);
  if (in_use == ways.end()) {
    detour.trusted_at = now;
  } else if (std::max(awaited, detour.trusted_at) <= now - patience) {
    if (!detour.via) detour.began = now;
    if (detour.ended < detour.began - kLongestDetour) detour.length = 0s;
    detour.via = in_use + 1 == ways.end() ? ways.front() : in_use[1];
    detour.trusted_at = now;
  }
  return detour.via && usual.via && now >= detour.began + detour.length;
}

void Detours::note_invite(Instant now, const OwnerRoute& usual, NodeId via) {
  Detour& detour = by_owner_[owner_of(usual.ballot)];
  detour.trusted_at = now;
  if (!detour.via || via != usual.via) return;
  detour.via.reset();
  detour.ended = now;
  detour.length = std::clamp<Duration>(4 * detour.length, 1s, kLongestDetour);
}

LeaseTerms Detours::apply(LeaseTerms terms) const {
  for (OwnerRoute& route : terms.owners) {
    const auto found = by_owner_.find(owner_of(route.ballot));
    if (found != by_owner_.end() && found->second.via) route.via = found->second.via;
  }
  return terms;
}

}  // namespace tidegate

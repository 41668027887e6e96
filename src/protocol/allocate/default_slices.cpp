#include "allocate/default_slices.h"

namespace tidegate {

// Recalling the default slices gives every server a claim, though a small cap's traffic is on only a few. The
// claims of servers that hold and want nothing change no plan, so they are left out. But one that gets no
// tokens needs a slice for its very first packet.
void DefaultSlices::set_empty_claims_aside(Instant now, ClaimTable& claims, const Ledger& ledger,
                                           const FleetView& fleet) {
  if (ledger.unlisted() > 0) return;
  for (std::size_t i = claims.size(); i-- > 0;) {
    const Claim& claim = claims[i];
    const ServerIndex server = claims.server(i);
    if (claim.demand.rate > 0 || claim.slice > 0 || claim.awaits_slice || ledger.charged(server) > 0)
      continue;
    if (fleet.gets_no_tokens(now, server) || !claims.claimant(i).history.is_spent(now)) continue;
    claims.set_aside(i);
    has_claims_aside_ = true;
  }
}

// An empty claim matters again when its default slice is to return.
void DefaultSlices::prepare(Instant now, ClaimTable& claims, const FleetView& fleet) {
  if (now > busy_at_ + tuning::kQuietTime) stand_ = true;
  if (!has_claims_aside_) return;
  for (const ServerIndex server : fleet.roster) {
    if (stand_ || fleet.gets_no_tokens(now, server)) claims.open(server);
  }
  has_claims_aside_ = !stand_;
}

}  // namespace tidegate

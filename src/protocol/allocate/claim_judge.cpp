#include "allocate/claim_judge.h"

#include <algorithm>

namespace tidegate {
namespace {

// `load` is that of its cap, which is full.
[[nodiscard]] bool has_lulls(const Claim& claim, double load) {
  const double lull = tuning::kErrors * claim.demand.noise / (claim.slice > 0 ? 1 : tuning::kStillDense);
  return lull > std::max(tuning::kFairnessChange, load - 1);
}

}  // namespace

Share ClaimJudge::update(Instant now, bool defaults_stand) {
  const bool vouched = now < fleet_.terms.vouched_until;
  cap_.stranded = 0;
  Share recoverable = 0;
  const std::optional<double> steady_load = judge_steadiness(now);
  judge_moves(now);
  pool_.find_sole_carrier(now, claims_, vouched && !defaults_stand);
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    const ServerIndex server = claims_.server(i);
    Claim& claim = claims_[i];
    claim.slice = ledger_.granted(server);
    claim.has_own_slice = ledger_.is_listed(server);
    claim.reach = fleet_.servers[server].lapsed ? Reach::kSilent : fleet_.servers[server].reach;
    claim.frame_wait = fleet_.spacing;
    claim.round_trip = fleet_.servers[server].usual_round_trip + claim.frame_wait;
    if (!vouched && claim.reach != Reach::kSilent) claim.reach = Reach::kFar;
    // What is stranded will come back, so it makes no flow thin. Nor does unsteady demand.
    const double load = claim.is_steady() ? steady_load.value_or(cap_.offered) : cap_.offered;
    if (const double rate = claim.demand.rate; rate > 0) {
      // A pool can underestimate a flood, and the chances are then too high. No flow passes over the whole
      // cap.
      const double passing = std::max(cap_.fairness.passing(claim.demand), rate / std::max(1.0, load));
      claim.passing = std::min(passing, std::max(1.0, cap_.bytes_a_second())) / rate;
    }
    claim.has_lulls = cap_.was_full_lately(now) && has_lulls(claim, load);
    claims_.follow_advance(now, i, fleet_.frame_gap);
    pool_.follow_source(now, claims_.claimant(i), claim);
    if (claim.reach != Reach::kSilent) continue;
    cap_.stranded += ledger_.charged(server);
    if (!fleet_.servers[server].gone) recoverable += ledger_.charged(server);
  }
  cap_.stranded += std::min(ledger_.reserve(), std::max(0, kLedgerLimit - cap_.stranded));
  return recoverable;
}

// Returns the steady claims' demand over the cap, unless that is all of it.
std::optional<double> ClaimJudge::judge_steadiness(Instant now) {
  double steady = 0;
  double unsteady = 0;
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    Claim& claim = claims_[i];
    claim.surges = claims_.claimant(i).history.surges(now);
    claim.flaps = now < fleet_.servers[claims_.server(i)].flaps_until;
    (claim.is_steady() ? steady : unsteady) += claim.demand.rate;
  }
  // With room, or nobody to protect, asks are the better measure of a server that flaps.
  cap_.shuns_flapping = steady > 0 && cap_.was_full_lately(now);
  if (!cap_.shuns_flapping) {
    for (Claim& claim : claims_.all()) claim.flaps = false;
  }
  if (unsteady == 0 || steady == 0) return std::nullopt;
  return steady / std::max(1.0, cap_.bytes_a_second());
}

// Demand that keeps moving on, before a slice has paid for its move, is better served by the pool.
void ClaimJudge::judge_moves(Instant now) {
  double hopped = 0;
  double staying = 0;
  double trips = 0;
  Duration stay{};
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    const FlowHistory::Hop hop = claims_.claimant(i).history.hop(now);
    hopped += hop.rate;
    stay = std::max(stay, hop.stay);
    staying += claims_[i].demand.rate;
    trips += claims_[i].demand.rate * to_seconds(fleet_.servers[claims_.server(i)].usual_round_trip);
  }
  churn_.follow(now, cap_.is_full() && cap_.offered > tuning::kFullLoad, cap_.was_full_lately(now),
                from_seconds(trips / std::max(1.0, staying)));
  const bool hops =
      cap_.was_full_lately(now) && hopped > tuning::kHoppingPart * std::max(staying, cap_.bytes_a_second());
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    // A newcomer may have been given a crumb just before the old flow's end showed.
    const double held = bytes_per_second(ledger_.granted(claims_.server(i)), cap_.rate);
    claims_[i].may_hop = hops && now < claims_.claimant(i).history.began_at() + stay &&
                         held <= tuning::kQuietLoad * claims_[i].demand.rate;
  }
}

}  // namespace tidegate

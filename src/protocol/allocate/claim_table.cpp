#include "allocate/claim_table.h"

#include <algorithm>

#include "base/prefetch.h"

namespace tidegate {

Standing ClaimTable::standing(Instant now, ServerIndex server) const {
  const std::optional<std::size_t> place = find(server);
  if (!place) return {};
  const Claimant& claimant = claimants_[*place];
  const Claim& claim = claims_[*place];
  return {.demand_is_reported = claimant.demand_is_reported,
          .surges = claimant.history.surges(now),
          .flaps = claim.flaps,
          .has_slice = claimant.demand_is_reported && claim.slice > 0,
          .slice_is_all = claimant.slice_is_all};
}

void ClaimTable::note_ask(Instant now, ServerIndex server) {
  if (const std::optional<std::size_t> place = find(server)) claimants_[*place].live_at = now;
}

void ClaimTable::follow_advance(Instant now, std::size_t place, Duration frame_gap) {
  Claim& claim = claims_[place];
  Claimant& claimant = claimants_[place];
  const double missed = claim.demand.arrivals() * to_seconds(now - claimant.live_at - frame_gap);
  // A flood's first reports are too low, and slices that it had for a moment would leave holes a second
  // later.
  const bool is_young = now < claimant.history.began_at() + tuning::kLongestPlanGap;
  claim.is_live = claim.demand.rate > 0 && !is_young && missed < tuning::kFallLumps;
  const bool has_slice = claim.has_own_slice && claim.slice > 0;
  if (!has_slice) claimant.sliceless_at = now;
  claim.has_new_slice = has_slice && now < claimant.sliceless_at + tuning::kLongestPlanGap;
}

void ClaimTable::prefetch(ServerIndex server) const {
  const std::optional<std::size_t> place = find(server);
  if (!place) return;
  prefetch_object(claimants_[*place]);
  prefetch_object(claims_[*place].flaps);
}

void ClaimTable::prefetch_first() const {
  prefetch_array(claimants_);
  prefetch_array(claims_);
}

std::size_t ClaimTable::open(ServerIndex server) {
  if (const std::optional<std::size_t> place = find(server)) return *place;
  const std::ptrdiff_t place = std::ranges::lower_bound(servers_, server) - servers_.begin();
  const auto told = told_versions_.extract(server);
  servers_.insert(servers_.begin() + place, server);
  claimants_.insert(claimants_.begin() + place, {.told_version = told ? told.mapped() : kNoFairness});
  claims_.emplace(claims_.begin() + place);
  return place;
}

void ClaimTable::erase(ServerIndex server) {
  told_versions_.erase(server);
  if (const std::optional<std::size_t> place = find(server)) remove(*place);
}

void ClaimTable::set_aside(std::size_t place) {
  if (const FairnessVersion told = claimants_[place].told_version; told != kNoFairness)
    told_versions_[servers_[place]] = told;
  remove(place);
  if (size() >= claims_.capacity() / 4) return;
  servers_.shrink_to_fit();
  claimants_.shrink_to_fit();
  claims_.shrink_to_fit();
}

std::optional<std::size_t> ClaimTable::find(ServerIndex server) const {
  if (last_found_ < size() && servers_[last_found_] == server) return last_found_;
  // No search is needed while every server has a claim.
  if (server < size() && servers_[server] == server) return server;
  const auto* const found = std::ranges::lower_bound(servers_, server);
  if (found == servers_.end() || *found != server) return std::nullopt;
  return last_found_ = found - servers_.begin();
}

void ClaimTable::remove(std::size_t place) {
  const auto offset = static_cast<std::ptrdiff_t>(place);
  servers_.erase(servers_.begin() + offset);
  claimants_.erase(claimants_.begin() + offset);
  claims_.erase(claims_.begin() + offset);
}

}  // namespace tidegate

#include "allocate/account.h"

#include <algorithm>

#include "base/prefetch.h"
#include "lease/terms.h"

namespace tidegate {

void Account::set_limits(const GroupLimits& limits) {
  cap_.rate = limits.cap(direction_of(cap_.id));
  if (cap_.rate == kUnlimited || cap_.rate == kBlocked) cap_.rate = {};
  cap_.price = Price(cap_.rate);
  mode_ = limits.mode;
  if (const auto last = std::exchange(serial_, limits.serial); last != 0 && last != serial_)
    reserves_.keep_none_for_good();
  touch();
}

void Account::report(Instant now, ServerIndex server, const Report& report) {
  const std::size_t place = claim(server);
  const double before = std::exchange(claims_[place].demand, report.demand).rate;
  Claimant& claimant = claims_.claimant(place);
  if (report.demand.rate > before) claimant.live_at = now;
  if (claimant.history.follow(now, {.before = before,
                                    .after = report.demand.rate,
                                    .cap = cap_.bytes_a_second(),
                                    .is_full = is_full(),
                                    .round_trip = fleet_.servers[server].usual_round_trip}))
    surges_until_ = now + tuning::kLoadProof;
  if (report.fairness == kStaleFairness) claimant.told_version = kStaleFairness;
  reserves_.set(server, report.reserve);
  touch();
}

void Account::count_addresses(Instant now, ServerIndex server, const AddressList& piece) {
  if (addresses_.count(now, server, piece, claims_)) touch();
}

void Account::confirm(Instant now, ServerIndex server, Instant free_from) {
  ledger_.confirm(now, server, free_from);
  touch();
}

void Account::forget(Instant now, ServerIndex server, Share default_slice) {
  if (ledger_.is_listed(server)) ledger_.adopt(now, server, default_slice);
  reserves_.orphan(now, server, fleet_.servers[server]);
  report(now, server, {.fairness = kStaleFairness});
  claims_.claimant(claim(server)).slice_is_all = false;
}

void Account::adopt(Instant now, ServerIndex server, const Holding& holding) {
  if (holding.owed_until > now) ledger_.adopt_debt(now, holding.owed, holding.owed_until);
  // Once the books are open, any such tokens are this owner's own.
  if (holding.tokens_paid_by > now && now < fleet_.terms.known_since)
    ledger_.adopt_pool_debt(holding.tokens_paid_by);
  if (holding.has_own_slice) ledger_.adopt(now, server, holding.slice);
  if (holding.has_own_slice && holding.slice < fleet_.terms.default_slice) defaults_.recall(now);
  report(now, server, holding.report);
}

bool Account::has_room_for_defaults(Instant now) {
  double demand = 0;
  for (const Claim& claim : claims_.all()) demand += claim.demand.rate;
  if (demand > bytes_per_second(to_share(kDefaultPart), cap_.rate)) defaults_.recall(now);
  return defaults_.stand() && ledger_.fits(now);
}

void Account::adopt_short_default(Instant now, ServerIndex server, Share held) {
  if (ledger_.is_listed(server)) return;
  claim(server);
  fleet_.servers[server].gone ? reclaim(now, server, true) : ledger_.adopt(now, server, held);
}

void Account::adopt_outline(Instant now, std::span<const ServerIndex> empty, Share withheld) {
  for (const ServerIndex server : empty) {
    claim(server);
    ledger_.adopt(now, server, 0);
  }
  ledger_.limit_withheld(withheld);
  if (!empty.empty()) defaults_.recall(now);
}

void Account::restate(Instant now, ServerIndex server) {
  if (const std::optional<Grant> grant = ledger_.restate(now, server)) fleet_.send(now, cap_.id, *grant);
  touch();
}

void Account::reclaim(Instant now, ServerIndex server, bool even_unlisted) {
  if (even_unlisted || ledger_.is_listed(server))
    ledger_.reclaim(now, server, fleet_.servers[server].lease_ended_by, kGraceLength);
  report(now, server, {.reserve = reserves_.of(server)});
}

void Account::reclaim_excess(Instant now, ServerIndex server, Instant ended_by) {
  if (const std::optional<Grant> cut = ledger_.reclaim_excess(now, server, ended_by))
    fleet_.send(now, cap_.id, *cut);
  touch();
}

void Account::admit(ServerIndex server) {
  ledger_.admit(server);
  claim(server);
  touch();
}

void Account::dismiss(Instant now, ServerIndex server) {
  ledger_.dismiss(now, server);
  reserves_.orphan(now, server, fleet_.servers[server]);
  erase_claim(server);
  touch();
}

void Account::note_ask(Instant now, ServerIndex server, const Ask& ask, const Ask::Part& part) {
  const Standing standing = standing_of(now, server);
  claims_.note_ask(now, server);
  if (pool_.note_ask(now, server, standing, ask, part)) touch();
  adviser_.note_ask(now, server, part.fairness, standing.slice_is_all);
}

Standing Account::standing_of(Instant now, ServerIndex server) const {
  if (claims_.has(server)) return claims_.standing(now, server);
  const bool flaps = cap_.shuns_flapping && now < fleet_.servers[server].flaps_until;
  return {.demand_is_reported = flaps, .flaps = flaps};
}

void Account::prefetch_turn() const {
  ledger_.pool().prefetch_guard();
  for (std::uint32_t i = 0; i < std::min(2U, queue.waiters.size()); ++i) prefetch_object(queue.waiters[i]);
}

void Account::prefetch_ask(ServerIndex server) const {
  ledger_.pool().prefetch_guard();
  claims_.prefetch(server);
  if (queue.waiters.empty()) return;
  prefetch_object(queue.waiters[0]);
  prefetch_object(queue.waiters[queue.waiters.size()]);
}

void Account::prefetch_plan() const {
  ledger_.prefetch_entries();
  claims_.prefetch_first();
}

std::size_t Account::claim(ServerIndex server) {
  const std::size_t before = claims_.size();
  const std::size_t place = claims_.open(server);
  if (claims_.size() > before) fleet_.servers[server].claims.insert(cap_.id);
  return place;
}

void Account::erase_claim(ServerIndex server) {
  fleet_.servers[server].claims.erase(cap_.id);
  claims_.erase(server);
}

}  // namespace tidegate

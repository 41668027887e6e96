#include "allocate/account.h"

#include <algorithm>

#include "allocate/bounded_plan.h"
#include "lease/terms.h"

namespace tidegate {

void Account::set_limits(const GroupLimits& limits) {
  rate_ = limits.cap(direction_of(cap_));
  if (rate_ == kUnlimited) rate_ = {};
  price_ = Price(rate_);
  mode_ = limits.mode;
  touch();
}

void Account::report(ServerIndex server, const Report& report) {
  const std::size_t place = claim(server);
  claims_[place].demand = report.demand;
  if (report.fairness == kStaleFairness) holders_[place].told_version = kStaleFairness;
  touch();
}

void Account::confirm(Instant now, ServerIndex server, Instant free_from) {
  ledger_.confirm(now, server, free_from);
  touch();
}

void Account::forget(Instant now, ServerIndex server) {
  if (ledger_.is_listed(server)) ledger_.adopt(now, server, 0);
  ledger_.adopt_hosted(now, server, 0);
  if (server == host_) host_told_at_ = kLongAgo;
  report(server, {.fairness = kStaleFairness});
}

void Account::adopt(Instant now, ServerIndex server, const Holding& holding) {
  if (holding.owed_until > now) ledger_.adopt_debt(now, holding.owed, holding.owed_until);
  // Once the books are open, any such tokens are this owner's own.
  if (holding.tokens_paid_by > now && now < fleet_.terms.known_since)
    ledger_.adopt_pool_debt(holding.tokens_paid_by);
  if (holding.has_own_slice) ledger_.adopt(now, server, holding.slice);
  if (holding.has_own_slice && holding.slice < fleet_.terms.default_slice) {
    defaults_stand_ = false;
    busy_at_ = now;
  }
  report(server, holding.report);
}

bool Account::has_room_for_defaults(Instant now) {
  double demand = 0;
  for (const Claim& claim : claims_) demand += claim.demand.rate;
  if (demand > bytes_per_second(to_share(kDefaultPart), rate_)) {
    defaults_stand_ = false;
    busy_at_ = now;
  }
  return defaults_stand_ && ledger_.fits(now);
}

void Account::adopt_short_default(Instant now, ServerIndex server, Share held) {
  if (ledger_.is_listed(server)) return;
  claim(server);
  fleet_.servers[server].gone ? reclaim(now, server, true) : ledger_.adopt(now, server, held);
}

void Account::restate(Instant now, ServerIndex server) {
  if (const std::optional<Grant> grant = ledger_.restate(now, server)) fleet_.send(now, cap_, *grant);
  if (server != host_ && ledger_.hosted(server).charged > 0) fleet_.send(now, server, cap_, std::nullopt);
  if (const std::optional<Grant> grant = ledger_.restate_hosted(now, server)) fleet_.send(now, cap_, *grant);
  touch();
}

void Account::reclaim(Instant now, ServerIndex server, bool even_unlisted) {
  if (even_unlisted || ledger_.is_listed(server))
    ledger_.reclaim(now, server, fleet_.servers[server].lease_ended_by, kGraceLength);
  if (ledger_.reclaim_hosted(now, server, fleet_.servers[server].lease_ended_by))
    ledger_.confirm_hosted(now, server, now);
  report(server, {});
}

void Account::reclaim_excess(Instant now, ServerIndex server, Instant ended_by) {
  if (const std::optional<Grant> cut = ledger_.reclaim_excess(now, server, ended_by))
    fleet_.send(now, cap_, *cut);
  if (const std::optional<Grant> cut = ledger_.reclaim_hosted(now, server, ended_by))
    fleet_.send(now, cap_, *cut);
  touch();
}

void Account::admit(ServerIndex server) {
  ledger_.admit(server);
  claim(server);
  touch();
}

void Account::dismiss(Instant now, ServerIndex server) {
  ledger_.dismiss(now, server);
  if (server == host_) move_pool(now, kAtOwner);
  if (const std::ptrdiff_t place = place_of(server); place >= 0) erase(place);
  touch();
}

void Account::replan(Instant now, std::vector<Stranded>& stranded) {
  has_news_ = false;
  planned_at_ = now;
  const PoolLoad own = measure(now);
  if (host_ == kAtOwner && now >= moved_at_ + tuning::kHostWarmUp) load_ = own;
  if (!defaults_stand_ && now > busy_at_ + tuning::kQuietTime) defaults_stand_ = true;
  Plan plan = make_plan(now, stranded);
  if (std::exchange(load_.pressed, false) || plan.needs_defaults) {
    busy_at_ = now;
    defaults_stand_ = false;
  }
  if (plan.load > tuning::kQuietLoad) busy_at_ = now;
  if (!defaults_stand_ && ledger_.unlisted() > 0) {
    recall_defaults(now);
    plan = make_plan(now, stranded);
  }
  loaded_since_ = plan.is_loaded ? std::min(loaded_since_, now) : kNever;
  hand_over(now, plan);
  choose_host(now);
  if (host_ != kAtOwner && place_of(host_) < 0) {
    claim(host_);
    plan = make_plan(now, stranded);
  }
  carry_out(now, plan);
  advise(now, plan);
  if (host_ != kAtOwner && host_lacks_terms()) tell_host(now);
  if (defaults_stand_) retire_idle(now);
}

Instant Account::next_plan(Instant now) const {
  const Duration gap = std::max(tuning::kShortestPlanGap, tuning::kPlanTimePerServer * std::ssize(claims_));
  if (has_news_) return planned_at_ + gap;
  Instant next = std::min(planned_at_ + 2 * kWindow, ledger_.next_change(planned_at_));
  if (ledger_.is_cutting_pool() || (wants_share_ && ledger_.free(now) > 0)) next = planned_at_;
  if (!terms_.fairness.full) next = std::min(next, loaded_since_ + tuning::kFullProof);
  if (host_ != kAtOwner || now < moved_at_ + tuning::kHostWarmUp)
    return std::max(std::min(next, planned_at_ + (host_ == kAtOwner ? tuning::kHostWarmUp : kWindow)),
                    planned_at_ + gap);
  if (pooled_.rate() > tuning::kQuietLoad * bytes_per_second(kWholeCap, rate_) ||
      terms_.version != kNoFairness)
    next = std::min({next, planned_at_ + tuning::kLongestPlanGap, pooled_.silent_at()});
  return std::max(next, planned_at_ + gap);
}

bool Account::at_rest(Instant now) const {
  return holders_.empty() && !shaper_.has_queue() && now > asked_.last_arrival() + kWindow &&
         ledger_.at_rest(now);
}

Pool::Standing Account::standing(ServerIndex server, const Ask::Part& /*part*/) const {
  const std::ptrdiff_t place = place_of(server);
  return place < 0 ? Standing{} : Standing{holders_[place].speaks_for_itself, claims_[place].slice > 0};
}

void Account::advise(Instant now, ServerIndex server) {
  const std::ptrdiff_t place = place_of(server);
  advise(now, server, place >= 0 && holders_[place].slice_is_all);
  // The server may have given up on the host. Only a message to that shows whether it is silent.
  if (host_ != kAtOwner && now > host_told_at_ + tuning::kOverdue) tell_host(now);
}

std::ptrdiff_t Account::place_of(ServerIndex server) const {
  const auto holder = std::ranges::lower_bound(holders_, server, {}, &Holder::server);
  return holder != holders_.end() && holder->server == server ? holder - holders_.begin() : -1;
}

std::size_t Account::claim(ServerIndex server) {
  const auto holder = std::ranges::lower_bound(holders_, server, {}, &Holder::server);
  const std::ptrdiff_t place = holder - holders_.begin();
  if (holder == holders_.end() || holder->server != server) {
    holders_.insert(holder, {server});
    claims_.emplace(claims_.begin() + place);
    fleet_.servers[server].claims.insert(cap_);
  }
  return place;
}

void Account::erase(std::size_t place) {
  fleet_.servers[holders_[place].server].claims.erase(cap_);
  holders_.erase(holders_.begin() + static_cast<std::ptrdiff_t>(place));
  claims_.erase(claims_.begin() + static_cast<std::ptrdiff_t>(place));
}

Plan Account::make_plan(Instant now, std::vector<Stranded>& stranded) {
  const LedgerTerms& terms = fleet_.terms;
  const bool vouched = now < terms.vouched_until;
  Share unclaimed = ledger_.unlisted();
  Share recoverable = 0;
  stranded_ = 0;
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    const ServerIndex server = holders_[i].server;
    Claim& claim = claims_[i];
    claim.slice = ledger_.granted(server);
    claim.has_own_slice = ledger_.is_listed(server);
    claim.reach = fleet_.servers[server].lapsed ? Reach::kSilent : fleet_.servers[server].reach;
    claim.round_trip = fleet_.servers[server].sound_round_trip;
    if (!vouched && claim.reach != Reach::kSilent) claim.reach = Reach::kFar;
    holders_[i].speaks_for_itself = claim.speaks_for_itself();
    if (!claim.has_own_slice) unclaimed -= terms.default_slice;
    if (claim.reach != Reach::kSilent) continue;
    stranded_ += ledger_.charged(server);
    if (!fleet_.servers[server].gone) recoverable += ledger_.charged(server);
  }
  for (const Ledger::Entry& host : ledger_.hosts()) {
    const ServerView& view = fleet_.servers[host.server];
    if (view.reach != Reach::kSilent) continue;
    stranded_ += host.charged;
    if (!view.gone) recoverable += host.charged;
  }
  Demand pooled = load_.pooled;
  if (now < handed_over_until_) pooled.rate = std::max(pooled.rate, handed_over_);
  const Plan plan = fleet_.planner(
      {.cap = rate_,
       .claims = claims_,
       .pooled = pooled,
       .asked = load_.asked,
       .capacity = std::max(0, kLedgerLimit - stranded_),
       .overdraft = ledger_.overdraft(),
       .unclaimed = defaults_stand_ ? unclaimed : 0,
       .least_slice = defaults_stand_ ? terms.default_slice : 0,
       .largest_slice = vouched ? kLedgerLimit : terms.even,
       .round_trip = load_.round_trip,
       .huge_trains = load_.huge_trains,
       .swamped = load_.asked.rate > bytes_per_second(planned_pool_ + ledger_.overdraft(), rate_) &&
                  planned_pool_ > to_share(tuning::kFinestChange) && load_.strained,
       .was_full = terms_.fairness.full,
       .may_be_full = now >= loaded_since_ + tuning::kFullProof});
  for (std::size_t i = 0; i < claims_.size() && recoverable > 0 && plan.load > tuning::kFullLoad; ++i) {
    const Share held = ledger_.charged(holders_[i].server);
    if (claims_[i].reach == Reach::kSilent && held > terms.alone)
      stranded.push_back({cap_, holders_[i].server, to_fraction(held)});
  }
  recoverable_ = recoverable;
  return bounded(plan, claims_.size());
}

// A flow that loses its slice of a full cap stops being reported before the pool has measured it.
void Account::hand_over(Instant now, const Plan& plan) {
  if (!plan.fairness.full) return;
  double rate = 0;
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    if (claims_[i].slice > 0 && plan.slices[i].share == 0) rate += claims_[i].demand.rate;
  }
  if (rate == 0) return;
  handed_over_ = rate + (now < handed_over_until_ ? handed_over_ : 0);
  handed_over_until_ = now + tuning::kHandOver;
}

// Gives every server a claim, so that its default slice can be cut like any other.
void Account::recall_defaults(Instant now) {
  for (const ServerIndex server : fleet_.roster) {
    claim(server);
    if (fleet_.servers[server].gone && !ledger_.is_listed(server)) reclaim(now, server, true);
  }
}

// Cuts go first, and then the pool, which serves everyone. Slices are raised with what is left.
void Account::carry_out(Instant now, const Plan& plan) {
  const auto propose = [&](std::size_t i) {
    const std::optional<Grant> grant = ledger_.propose(now, holders_[i].server, plan.slices[i].share);
    if (grant) fleet_.send(now, cap_, *grant);
  };
  std::int64_t rest = kLedgerLimit - ledger_.unlisted();
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    const ServerIndex server = holders_[i].server;
    if (claims_[i].reach != Reach::kSilent && plan.slices[i].share < claims_[i].slice) propose(i);
    const Share planned = claims_[i].reach == Reach::kSilent ? ledger_.charged(server) : plan.slices[i].share;
    rest -= planned - (ledger_.is_listed(server) ? 0 : fleet_.terms.default_slice);
  }
  const bool is_short = plan.load * to_fraction(kLedgerLimit - stranded_ + ledger_.overdraft()) >
                        to_fraction(kLedgerLimit - stranded_);
  const Share overdraft = is_short && recoverable_ > to_share(tuning::kFinestChange) ? recoverable_ : 0;
  for (const Ledger::Entry& host : ledger_.hosts())
    rest -= fleet_.servers[host.server].reach == Reach::kSilent ? host.charged : 0;
  planned_pool_ = static_cast<Share>(std::max<std::int64_t>(0, rest));
  place_pool(now, overdraft);
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    if (claims_[i].reach == Reach::kSilent || plan.slices[i].share <= claims_[i].slice) continue;
    propose(i);
    const ServerIndex server = holders_[i].server;
    wants_share_ |=
        ledger_.granted(server) < plan.slices[i].share && ledger_.charged(server) == ledger_.granted(server);
  }
  shaper_.follow(now, ledger_.pool(), rate_);
  shaper_.set_limits(plan.pool);
  terms_.limits = plan.pool;
  terms_.capacity = kLedgerLimit - stranded_ + ledger_.overdraft();
}

// Servers with slices are told of a change. The others hear of it when they next ask.
void Account::advise(Instant now, const Plan& plan) {
  if (plan.fairness.differs_from(terms_.fairness)) {
    terms_.fairness = plan.fairness;
    last_version_ = last_version_ % (kStaleFairness - 1) + 1;
    terms_.version = terms_.fairness == Fairness{} ? kNoFairness : last_version_;
  }
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    Holder& holder = holders_[i];
    const Share slice = ledger_.granted(holder.server);
    if (slice == 0) holder.slice_is_all = false;
    if (claims_[i].reach == Reach::kSilent || slice == 0 || claims_[i].demand.rate == 0) continue;
    const bool is_all = plan.slices[i].is_all && slice >= plan.slices[i].share * (1 - tuning::kFinestChange);
    if (holder.told_version == terms_.version && holder.slice_is_all == is_all) continue;
    holder.told_version = terms_.version;
    holder.slice_is_all = is_all;
    advise(now, holder.server, is_all);
  }
}

void Account::advise(Instant now, ServerIndex server, bool slice_is_all) {
  fleet_.send(now, server, Advice{cap_, terms_.version, terms_.fairness, slice_is_all, host_});
}

void Account::retire_idle(Instant now) {
  for (std::size_t i = claims_.size(); i-- > 0;) {
    const ServerIndex server = holders_[i].server;
    const ServerView& view = fleet_.servers[server];
    if (server == host_ || ledger_.hosted(server).charged > 0) continue;
    if (claims_[i].demand.rate > 0 || (view.reach == Reach::kSilent && !view.gone)) continue;
    // A server that is gone will be welcomed back with the default slice.
    if (view.gone && now > view.lease_ended_by + tuning::kQuietTime && ledger_.is_listed(server))
      std::ignore = ledger_.propose(now, server, fleet_.terms.default_slice);
    const std::optional<Grant> grant = ledger_.propose_default(now, server);
    if (grant && !view.gone) fleet_.send(now, cap_, *grant);
    if (!ledger_.is_listed(server)) erase(i);
  }
}

}  // namespace tidegate

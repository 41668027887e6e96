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

void Account::report(Instant now, ServerIndex server, const Report& report) {
  const std::size_t place = claim(server);
  const double before = std::exchange(claims_[place].demand, report.demand).rate;
  Claimant& claimant = claimants_[place];
  if (claimant.history.follow(now, {.before = before,
                                    .after = report.demand.rate,
                                    .cap = bytes_per_second(kWholeCap, rate_),
                                    .is_full = fairness_.full,
                                    .round_trip = fleet_.servers[server].usual_round_trip}))
    surges_until_ = now + tuning::kSurgeProof;
  if (report.fairness == kStaleFairness) claimant.told_version = kStaleFairness;
  touch();
}

void Account::confirm(Instant now, ServerIndex server, Instant free_from) {
  ledger_.confirm(now, server, free_from);
  touch();
}

void Account::forget(Instant now, ServerIndex server) {
  if (ledger_.is_listed(server)) ledger_.adopt(now, server, 0);
  report(now, server, {.fairness = kStaleFairness});
  claimants_[claim(server)].slice_is_all = false;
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
  report(now, server, holding.report);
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
  touch();
}

void Account::reclaim(Instant now, ServerIndex server, bool even_unlisted) {
  if (even_unlisted || ledger_.is_listed(server))
    ledger_.reclaim(now, server, fleet_.servers[server].lease_ended_by, kGraceLength);
  report(now, server, {});
}

void Account::reclaim_excess(Instant now, ServerIndex server, Instant ended_by) {
  if (const std::optional<Grant> cut = ledger_.reclaim_excess(now, server, ended_by))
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
  if (const std::ptrdiff_t place = place_of(server); place >= 0) erase(place);
  touch();
}

void Account::replan(Instant now, std::vector<Stranded>& stranded) {
  has_news_ = false;
  planned_at_ = now;
  for (DemandEstimator* const estimator : {&pooled_, &asked_}) {
    estimator->set_grain(grain(fleet_));
    estimator->update(now);
  }
  if (!defaults_stand_ && now > busy_at_ + tuning::kQuietTime) defaults_stand_ = true;
  Plan plan = make_plan(now, stranded);
  if (std::exchange(pressed_, false) || plan.needs_defaults) {
    busy_at_ = now;
    defaults_stand_ = false;
  }
  if (plan.load > tuning::kQuietLoad) busy_at_ = now;
  if (!defaults_stand_ && ledger_.unlisted() > 0) {
    recall_defaults(now);
    plan = make_plan(now, stranded);
  }
  // Servers must go on holding the packets that the long queue has taken in, though the trains have ended.
  if (const Duration queue = shaper_.limits().queue; queue > tuning::kLongestHold)
    long_waits_until_ = now + std::min(shaper_.wait(now, shaper_.rate()), queue) + round_trip_;
  plan.fairness.huge_trains |= now < long_waits_until_;
  loaded_since_ = plan.is_loaded ? std::min(loaded_since_, now) : kNever;
  if (plan.fairness.full || fairness_.full) full_at_ = now;
  churn_.spend(now, plan.churn);
  carry_out(now, plan);
  advise(now, plan);
  if (defaults_stand_) retire_idle(now);
}

Instant Account::next_plan(Instant now) const {
  const Duration gap = std::max({tuning::kShortestPlanGap, tuning::kPlanTimePerServer * std::ssize(claims_),
                                 tuning::kPlanGapBacklogs * fleet_.lasting_backlog});
  if (has_news_) return planned_at_ + gap;
  Instant next = std::min(planned_at_ + 2 * kWindow, ledger_.next_change(planned_at_));
  if (ledger_.is_cutting_pool() || (wants_share_ && ledger_.free(now) > 0)) next = planned_at_;
  if (!fairness_.full) next = std::min(next, loaded_since_ + tuning::kFullProof);
  for (const Instant end : {handed_over_until_, surges_until_, leaps_.proved_at()}) {
    if (planned_at_ < end) next = std::min(next, end);
  }
  if (pooled_.rate() > tuning::kQuietLoad * bytes_per_second(kWholeCap, rate_) || version_ != kNoFairness)
    next = std::min({next, planned_at_ + tuning::kLongestPlanGap, pooled_.silent_at()});
  return std::max(next, planned_at_ + gap);
}

bool Account::at_rest(Instant now) const {
  return claimants_.empty() && !shaper_.has_queue() && now > asked_.last_arrival() + kWindow &&
         ledger_.at_rest(now);
}

std::ptrdiff_t Account::place_of(ServerIndex server) const {
  // A busy cap has a claim of every server, and each ask comes here twice.
  if (server < claimants_.size() && claimants_[server].server == server) return server;
  const auto claimant = std::ranges::lower_bound(claimants_, server, {}, &Claimant::server);
  return claimant != claimants_.end() && claimant->server == server ? claimant - claimants_.begin() : -1;
}

std::size_t Account::claim(ServerIndex server) {
  const auto claimant = std::ranges::lower_bound(claimants_, server, {}, &Claimant::server);
  const std::ptrdiff_t place = claimant - claimants_.begin();
  if (claimant == claimants_.end() || claimant->server != server) {
    claimants_.insert(claimant, {server});
    claims_.emplace(claims_.begin() + place);
    fleet_.servers[server].claims.insert(cap_);
  }
  return place;
}

void Account::erase(std::size_t place) {
  fleet_.servers[claimants_[place].server].claims.erase(cap_);
  claimants_.erase(claimants_.begin() + static_cast<std::ptrdiff_t>(place));
  claims_.erase(claims_.begin() + static_cast<std::ptrdiff_t>(place));
}

Plan Account::make_plan(Instant now, std::vector<Stranded>& stranded) {
  const LedgerTerms& terms = fleet_.terms;
  const bool vouched = now < terms.vouched_until;
  Share unclaimed = ledger_.unlisted();
  Share recoverable = 0;
  stranded_ = 0;
  const std::optional<double> steady_load = judge_steadiness(now);
  judge_moves(now);
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    const ServerIndex server = claimants_[i].server;
    Claim& claim = claims_[i];
    claim.slice = ledger_.granted(server);
    claim.has_own_slice = ledger_.is_listed(server);
    claim.reach = fleet_.servers[server].lapsed ? Reach::kSilent : fleet_.servers[server].reach;
    claim.round_trip = fleet_.servers[server].usual_round_trip + tuning::leeway(fleet_.frame_gap);
    if (!vouched && claim.reach != Reach::kSilent) claim.reach = Reach::kFar;
    // What is stranded will come back, so it makes no flow thin. Nor does unsteady demand.
    const double load = claim.is_steady() ? steady_load.value_or(offered_) : offered_;
    if (claim.demand.rate > 0)
      claim.passing = std::max(fairness_.passing(claim.demand) / claim.demand.rate, 1 / std::max(1.0, load));
    follow_source(now, claimants_[i], claim);
    if (!claim.has_own_slice) unclaimed -= terms.default_slice;
    if (claim.reach != Reach::kSilent) continue;
    stranded_ += ledger_.charged(server);
    if (!fleet_.servers[server].gone) recoverable += ledger_.charged(server);
  }
  const Demand pooled =
      leaps_.steady(now, {.pooled = pooled_demand(now),
                          .asked_at = std::max(pooled_.last_arrival(), handed_over_until_),
                          .handed_over = now < handed_over_until_ ? handed_over_ : 0,
                          .has_long_queue = shaper_.wait(now, shaper_.rate()) > tuning::kOverdue,
                          .claims = claims_,
                          .cap = bytes_per_second(kWholeCap, rate_),
                          .is_full = fairness_.full});
  const Plan plan =
      fleet_.planner({.cap = rate_,
                      .claims = claims_,
                      .pooled = pooled,
                      .asked = asked_.demand(),
                      .capacity = std::max(0, kLedgerLimit - stranded_),
                      .pool = ledger_.pool_share(),
                      .overdraft = ledger_.overdraft(),
                      .unclaimed = defaults_stand_ ? unclaimed : 0,
                      .least_slice = defaults_stand_ ? terms.default_slice : 0,
                      .largest_slice = vouched ? kLedgerLimit : terms.even,
                      .round_trip = round_trip_,
                      .churn = churn_.allowance(now, bridge_.is_long(now)),
                      .huge_trains = has_huge_trains(now),
                      .swamped = judge_pool(now),
                      .has_light = has_light(now),
                      .was_full_lately = was_full_lately(now),
                      .was_full = fairness_.full,
                      .may_be_full = was_full_lately(now) || now >= loaded_since_ + tuning::kFullProof});
  for (std::size_t i = 0; i < claims_.size() && recoverable > 0 && plan.load > tuning::kFullLoad; ++i) {
    const Share held = ledger_.charged(claimants_[i].server);
    if (claims_[i].reach == Reach::kSilent && held > terms.alone)
      stranded.push_back({cap_, claimants_[i].server, to_fraction(held)});
  }
  recoverable_ = recoverable;
  return bounded(plan, claims_.size());
}

// Returns the steady claims' demand over the cap, unless that is all of it.
std::optional<double> Account::judge_steadiness(Instant now) {
  double steady = 0;
  double unsteady = 0;
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    Claim& claim = claims_[i];
    claim.surges = claimants_[i].history.surges(now);
    claim.flaps = now < fleet_.servers[claimants_[i].server].flaps_until;
    (claim.is_steady() ? steady : unsteady) += claim.demand.rate;
  }
  // With room, or nobody to protect, asks are the better measure of a server that flaps.
  if (steady == 0 || !was_full_lately(now)) {
    for (Claim& claim : claims_) claim.flaps = false;
  }
  if (unsteady == 0 || steady == 0) return std::nullopt;
  return steady / std::max(1.0, bytes_per_second(kWholeCap, rate_));
}

// Demand that keeps moving on, before a slice has paid for its move, is better served by the pool.
void Account::judge_moves(Instant now) {
  double hopped = 0;
  double staying = 0;
  double trips = 0;
  Duration stay{};
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    const FlowHistory::Hop hop = claimants_[i].history.hop(now);
    hopped += hop.rate;
    stay = std::max(stay, hop.stay);
    staying += claims_[i].demand.rate;
    trips += claims_[i].demand.rate * to_seconds(fleet_.servers[claimants_[i].server].usual_round_trip);
  }
  churn_.follow(now, fairness_.full && offered_ > tuning::kFullLoad, was_full_lately(now),
                from_seconds(trips / std::max(1.0, staying)));
  const bool hops = was_full_lately(now) &&
                    hopped > tuning::kHoppingPart * std::max(staying, bytes_per_second(kWholeCap, rate_));
  for (std::size_t i = 0; i < claims_.size(); ++i)
    claims_[i].may_hop =
        hops && now < claimants_[i].history.began_at() + stay && ledger_.granted(claimants_[i].server) == 0;
}

// A flood looks like huge trains too, when its server reads a backlog. But only long pauses need a long
// queue.
bool Account::has_huge_trains(Instant now) const {
  const double seconds = asked_.lump() / std::max(1.0, bytes_per_second(kWholeCap, rate_));
  return seconds > std::max(tuning::kHugeLump, (offered_ - 1) * to_seconds(tuning::kHugePause)) &&
         now < huge_at_.front() + 3 * tuning::kLongestMemory;
}

// Returns whether it is swamped in a way that tells more than the reports do. Servers also ask while shares
// are on their way to them, and for a backlog that their slices will carry. Neither makes a cap full.
bool Account::judge_pool(Instant now) {
  const bool is_short = planned_pool_ > to_share(tuning::kFinestChange) &&
                        now < unreported_at_ + tuning::kLongestPlanGap &&
                        asked_.rate() > bytes_per_second(planned_pool_ + ledger_.overdraft(), rate_) &&
                        (shaper_.has_queue() || now < refused_at_ + tuning::kLongestPlanGap);
  swamped_since_ = is_short ? std::min(swamped_since_, now) : kNever;
  return is_short && (fairness_.full || now >= swamped_since_ + tuning::kMoveRoundTrips * round_trip_);
}

// A flow is measured either by its reports or by its asks. It takes its demand along when that changes, or a
// full cap would count it twice, or not at all, until the pool's estimate has followed.
void Account::follow_source(Instant now, Claimant& claimant, const Claim& claim) {
  const bool speaks = claim.demand_is_reported(bytes_per_second(kWholeCap, rate_));
  const bool spoke = std::exchange(claimant.demand_is_reported, speaks);
  const double pooled = std::exchange(claimant.pooled_rate, speaks ? 0 : claim.demand.rate);
  // A hand-over must not keep up the demand of a flow that has ended meanwhile.
  if (!speaks && !spoke) handed_over_ -= std::max(0.0, pooled - claim.demand.rate);
  if (speaks == spoke || !was_full_lately(now)) return;
  if (speaks && pooled > 0) {
    pooled_.subtract(pooled);
    handed_over_ -= pooled;
  } else if (!speaks && claim.reach != Reach::kSilent && claim.demand.rate > 0 &&
             !claimant.history.surges(now - tuning::kHandOver)) {  // A pulse's report can outlast it.
    handed_over_ = pooled_demand(now).rate + claim.demand.rate;
    handed_over_until_ = now + tuning::kHandOver;
  }
}

Demand Account::pooled_demand(Instant now) const {
  Demand pooled = pooled_.demand();
  if (now < handed_over_until_) pooled.rate = std::max(pooled.rate, handed_over_);
  return pooled;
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
    const std::optional<Grant> grant = ledger_.propose(now, claimants_[i].server, plan.slices[i].share);
    if (grant) fleet_.send(now, cap_, *grant);
  };
  std::int64_t rest = kLedgerLimit - ledger_.unlisted();
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    const ServerIndex server = claimants_[i].server;
    if (claims_[i].reach != Reach::kSilent && plan.slices[i].share < claims_[i].slice) propose(i);
    claims_[i].awaits_slice = claims_[i].slice == 0 && plan.slices[i].share > 0;
    if (plan.fairness.full && plan.slices[i].share > to_share(tuning::kWatchedSlice))
      fleet_.servers[server].watched_until = now + 2 * tuning::kLongestPlanGap;
    const Share planned = claims_[i].reach == Reach::kSilent ? ledger_.charged(server) : plan.slices[i].share;
    rest -= planned - (ledger_.is_listed(server) ? 0 : fleet_.terms.default_slice);
  }
  offered_ = plan.load * to_fraction(kLedgerLimit - stranded_ + ledger_.overdraft());
  const bool is_short = offered_ > to_fraction(kLedgerLimit - stranded_);
  const Share overdraft = is_short && recoverable_ > to_share(tuning::kFinestChange) ? recoverable_ : 0;
  ledger_.propose_pool(now, static_cast<Share>(std::max<std::int64_t>(0, rest)), overdraft, mode_);
  planned_pool_ = static_cast<Share>(std::max<std::int64_t>(0, rest));
  wants_share_ = ledger_.pool_share() < rest;
  const auto is_thinned = [&](const Claim& claim) {
    return claim.slice > 0 && claim.passing < tuning::kWellUsed;
  };
  pool_should_be_busy_ = plan.fairness.full && planned_pool_ > to_share(2 * tuning::kSmallPool) &&
                         std::ranges::any_of(claims_, is_thinned);
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    if (claims_[i].reach == Reach::kSilent || plan.slices[i].share <= claims_[i].slice) continue;
    propose(i);
    const ServerIndex server = claimants_[i].server;
    wants_share_ |=
        ledger_.granted(server) < plan.slices[i].share && ledger_.charged(server) == ledger_.granted(server);
  }
  shaper_.follow(now, ledger_.pool(), rate_, bridge_.has_old_debt(now, ledger_.pool()));
  Limits limits = plan.pool;
  // A backlog is no demand, so its cap may only seem to have room. Its burst would return as a hole.
  if (!plan.fairness.full && !has_huge_trains(now) && now < backlog_at_ + tuning::kLongestHold &&
      shaper_.wait(now, shaper_.rate()) > 2 * tuning::kLongestBurst) {
    limits.burst = std::min(limits.burst, shaper_.rate() * to_seconds(tuning::kLongestCatchUp));
    limits.most_ahead = tuning::kLongestCatchUp;
  }
  shaper_.set_limits(plan.fairness.full ? bridge_.widen(now, ledger_.pool(), round_trip_, limits) : limits);
}

// Servers with slices are told of a change. The others hear of it when they next ask.
void Account::advise(Instant now, const Plan& plan) {
  // New chances go to every server that asks, and stale ones cost little but fairness.
  const bool can_wait = plan.fairness.full == fairness_.full &&
                        plan.fairness.huge_trains == fairness_.huge_trains &&
                        now < fairness_since_ + tuning::kAdviceGapBacklogs * fleet_.lasting_backlog;
  if (!can_wait && plan.fairness.differs_from(fairness_)) {
    fairness_since_ = now;
    fairness_ = plan.fairness;
    last_version_ = last_version_ % (kStaleFairness - 1) + 1;
    version_ = fairness_ == Fairness{} ? kNoFairness : last_version_;
  }
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    Claimant& claimant = claimants_[i];
    const Share slice = ledger_.granted(claimant.server);
    if (slice == 0) claimant.slice_is_all = false;
    if (claims_[i].reach == Reach::kSilent || slice == 0 || claims_[i].demand.rate == 0) continue;
    // While a raise waits for other slices' cuts, the pool has nothing to give either.
    const bool is_all =
        plan.slices[i].is_all &&
        (claimant.slice_is_all || slice >= plan.slices[i].share * (1 - tuning::kFinestChange));
    if (claimant.told_version == version_ && claimant.slice_is_all == is_all) continue;
    claimant.told_version = version_;
    claimant.slice_is_all = is_all;
    advise(now, claimant.server, is_all);
  }
}

void Account::advise(Instant now, ServerIndex server, bool slice_is_all) {
  fleet_.send(now, server, Advice{cap_, version_, fairness_, slice_is_all});
}

void Account::retire_idle(Instant now) {
  for (std::size_t i = claims_.size(); i-- > 0;) {
    const ServerIndex server = claimants_[i].server;
    const ServerView& view = fleet_.servers[server];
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

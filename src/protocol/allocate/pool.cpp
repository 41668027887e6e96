// A pool's part in the plans for its cap.
#include "allocate/pool.h"

#include <algorithm>

namespace tidegate {
namespace {

// Asks may reach the pool in batches this far apart.
[[nodiscard]] Duration grain(const FleetView& fleet) {
  return fleet.frame_gap + tuning::kPoolQueue + fleet.backlog;
}

void shorten_burst(Limits& limits, double rate) {
  limits.burst = std::min(limits.burst, rate * to_seconds(tuning::kUsualStall));
  limits.most_ahead = tuning::kUsualStall;
}

}  // namespace

Pool::Pool(const CapState& cap, const Ledger& ledger, const FleetView& fleet)
    : cap_(cap), ledger_(ledger), fleet_(fleet), asked_(grain(fleet)), pooled_(grain(fleet)) {}

void Pool::update_demand(Instant now) {
  for (DemandEstimator* const estimator : {&pooled_, &asked_}) {
    estimator->set_grain(grain(fleet_));
    estimator->update(now);
  }
}

// Huge trains need the long hold, which only an ask brings. And a packet that waited long at a slice would
// lose its other caps' tokens.
void Pool::find_sole_carrier(Instant now, ClaimTable& claims, bool may_give_all) {
  for (std::size_t i = 0; i < claims.size(); ++i) {
    if (claims[i].demand.rate > 0) carrier_.note(now, claims.server(i));
  }
  has_sole_carrier_ = false;
  for (std::size_t i = 0; i < claims.size(); ++i) {
    Claim& claim = claims[i];
    const ServerView& view = fleet_.servers[claims.server(i)];
    // The silence of a thin flow, or of TCP, is often only a pause.
    const bool has_traffic =
        claim.demand.rate > 0 || (claim.is_alone && (claim.demand.is_tcp || cap_.was_full_lately(now)));
    const bool pauses = claim.demand.is_tcp || may_be_thin(claim.demand.arrivals());
    // The cap lies idle while it changes hands, for two round trips and until the pool's debt is paid. If
    // either is long, that would cost a full one its floor.
    const bool is_quick = view.usual_round_trip <= tuning::kCheapRoundTrip &&
                          ledger_.pool().debt(now) <= tuning::kLongestBurst + tuning::kCheapRoundTrip;
    const bool may_move = claim.is_alone || is_quick || !cap_.was_full_lately(now);
    claim.is_alone = may_give_all && may_move && has_traffic && pauses &&
                     carrier_.is(now, claims.server(i)) && view.reach == Reach::kNear && !view.lapsed &&
                     !claim.demand.pays_other_caps &&
                     claim.demand.lump < tuning::kHugeLump * cap_.bytes_a_second() && !has_huge_trains(now);
    has_sole_carrier_ |= claim.is_alone;
  }
}

void Pool::follow_source(Instant now, Claimant& claimant, const Claim& claim) {
  const bool speaks = claim.demand_is_reported(cap_.bytes_a_second());
  const bool spoke = std::exchange(claimant.demand_is_reported, speaks);
  const double pooled = std::exchange(claimant.pooled_rate, speaks ? 0 : claim.demand.rate);
  // A hand-over must not keep up the demand of a flow that has ended meanwhile.
  if (!speaks && !spoke) handed_over_ -= std::max(0.0, pooled - claim.demand.rate);
  if (speaks == spoke) return;
  if (!cap_.was_full_lately(now)) {
    // A flow asks before its first report. Counted twice, it would make a cap with room look full.
    if (!speaks) return;
    pooled_.subtract(std::max(pooled, claim.demand.rate));
    unreported_at_ = kLongAgo;
  } else if (speaks && pooled > 0) {
    pooled_.subtract(pooled);
    handed_over_ -= pooled;
  } else if (!speaks && claim.reach != Reach::kSilent && claim.demand.rate > 0 &&
             !claimant.history.surges(now - tuning::kHandOver)) {  // A pulse's report can outlast it.
    handed_over_ = pooled_demand(now).rate + claim.demand.rate;
    handed_over_until_ = now + tuning::kHandOver;
    // The estimate would take half a second to find a flow that does not double it.
    pooled_.subtract(-claim.demand.rate);
  }
}

void Pool::describe(Instant now, Situation& situation) {
  situation.pooled =
      leaps_.steady(now, {.pooled = pooled_demand(now),
                          .asked_at = std::max(pooled_.last_arrival(), handed_over_until_),
                          .handed_over = now < handed_over_until_ ? handed_over_ : 0,
                          .has_long_queue = shaper_.wait(now, shaper_.rate()) > tuning::kOverdue,
                          .claims = situation.claims,
                          .cap = cap_.bytes_a_second(),
                          .is_full = cap_.is_full()});
  // If the only server with traffic speaks for itself, this is what is left of its own asks.
  const auto speaks = [&](const Claim& claim) {
    return claim.demand.rate > 0 && claim.demand_is_reported(cap_.bytes_a_second());
  };
  if (has_sole_carrier_ || (carrier_.is(now, last_asker_) && std::ranges::any_of(situation.claims, speaks)))
    situation.pooled = {};
  situation.pooled.rate =
      situation.pooled.rate * tcp_.pressure() + std::min(tcp_backlog_.rate(now), cap_.bytes_a_second());
  situation.pooled_is_remnant = pooled_.arrival() == 0;
  situation.asked = asked_.demand();
  situation.evenness = evenness_;
  situation.round_trip = round_trip_;
  const auto is_near = [](const Claim& claim) { return claim.reach == Reach::kNear; };
  if (now < tied_until_ && ledger_.pool().reserved_time() > 0s &&
      !std::ranges::all_of(situation.claims, is_near))
    situation.pool_tied_for = tied_until_ - now;
  situation.huge_trains = has_huge_trains(now);
  situation.swamped = judge_swamped(now);
  situation.has_light = has_light(now);
}

bool Pool::judge_long_waits(Instant now) {
  if (const Duration queue = shaper_.limits().queue; queue > tuning::kLongestHold)
    long_waits_until_ = now + std::min(shaper_.wait(now, shaper_.rate()), queue) + round_trip_;
  return now < long_waits_until_;
}

void Pool::follow(Instant now, const Plan& plan, Share share, std::span<const Claim> claims) {
  planned_share_ = share;
  // On a long path, a flow that pays another full cap too would use a slice no better than the pool.
  const auto wants_more = [&](const Claim& claim) {
    return claim.slice > 0 && claim.passing < tuning::kFullLoad &&
           (claim.demand.limit == 0 || round_trip_ < tuning::kOverdue);
  };
  should_be_busy_ =
      plan.fairness.full && share > to_share(tuning::kFloorMargin) && std::ranges::any_of(claims, wants_more);
  const Meter& meter = ledger_.pool();
  const bool repays =
      fleet_.is_moving ? meter.debt(now) > meter.reserved_time() : bridge_.has_old_debt(now, meter);
  shaper_.follow(now, meter, cap_.rate, repays);
  Limits limits = plan.pool;
  limits.receipt_wait = tuning::leeway(fleet_.frame_gap);
  limits.is_crowded = plan.fairness.is_shared && 3 * plan.fairness.fair_rate < cap_.bytes_a_second();
  if (cap_.was_full_lately(now)) tcp_.adapt(limits, shaper_.rate(), cap_.bytes_a_second());
  // A backlog is no demand, so its cap may only seem to have room. Its burst would return as a hole.
  if (!plan.fairness.full && !has_huge_trains(now) && now < backlog_at_ + tuning::kLongestHold &&
      shaper_.wait(now, shaper_.rate()) > 2 * tuning::kLongestBurst)
    shorten_burst(limits, shaper_.rate());
  // The next owner would have to wait out a burst, so its packets queue instead.
  if (fleet_.is_moving && !has_huge_trains(now) && shaper_.rate() > 0) {
    const double burst = limits.burst;
    shorten_burst(limits, cap_.bytes_a_second());
    limits.queue = std::min(limits.queue + from_seconds((burst - limits.burst) / cap_.bytes_a_second()),
                            tuning::kLongestHold);
  }
  // A token that misses the answer to its frame would wait far longer for the next datagram.
  if (limits.has_brief_queue() && fleet_.spacing > limits.queue)
    limits.burst += shaper_.rate() * to_seconds(std::exchange(limits.queue, {}));
  shaper_.set_limits(plan.fairness.full ? bridge_.widen(now, ledger_.pool(), round_trip_, limits) : limits);
}

Instant Pool::next_plan(bool advised) const {
  Instant next = kNever;
  for (const Instant end : {handed_over_until_, leaps_.proved_at()}) {
    if (cap_.planned_at < end) next = std::min(next, end);
  }
  // Only a report or an ask can change the plan for a full cap that one server has to itself.
  const bool has_moved = has_sole_carrier_ && planned_share_ <= to_share(2 * tuning::kLeastPool);
  if (has_moved && cap_.is_full() && cap_.offered > 1) return next;
  if (advised || pooled_.rate() > tuning::kQuietLoad * cap_.bytes_a_second())
    next = std::min({next, cap_.planned_at + tuning::kLongestPlanGap, pooled_.silent_at()});
  return next;
}

// A flood looks like huge trains too, when its server reads a backlog. But only long pauses need a long
// queue.
bool Pool::has_huge_trains(Instant now) const {
  const double seconds = asked_.lump() / std::max(1.0, cap_.bytes_a_second());
  return seconds > std::max(tuning::kHugeLump, (cap_.offered - 1) * to_seconds(tuning::kShortQueue)) &&
         now < huge_at_.front() + 3 * tuning::kLongestMemory;
}

// Returns whether it is swamped in a way that tells more than the reports do. Servers also ask while shares
// are on their way to them, and for a backlog that their slices will carry. Neither makes a cap full.
bool Pool::judge_swamped(Instant now) {
  const bool is_short = planned_share_ > to_share(tuning::kFinestChange) &&
                        now < unreported_at_ + tuning::kLongestPlanGap &&
                        asked_.rate() > bytes_per_second(planned_share_ + ledger_.overdraft(), cap_.rate) &&
                        (shaper_.has_queue() || now < refused_at_ + tuning::kLongestPlanGap);
  swamped_since_ = is_short ? std::min(swamped_since_, now) : kNever;
  return is_short && (cap_.is_full() || now >= swamped_since_ + tuning::kMoveRoundTrips * round_trip_);
}

Demand Pool::pooled_demand(Instant now) const {
  Demand pooled = pooled_.demand();
  if (now < handed_over_until_) pooled.rate = std::max(pooled.rate, handed_over_);
  return pooled;
}

}  // namespace tidegate

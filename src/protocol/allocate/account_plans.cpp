// How an account makes a plan for its cap, and carries it out.
#include <algorithm>

#include "allocate/account.h"
#include "allocate/bounded_plan.h"
#include "allocate/claim_judge.h"

namespace tidegate {

void Account::replan(Instant now, std::vector<Stranded>& stranded) {
  has_news_ = false;
  cap_.planned_at = now;
  const Share reserve = reserves_.update(now, fleet_, cap_.bytes_a_second());
  ledger_.set_reserve(now, mode_ == Mode::kLoose ? 0 : reserve);
  pool_.update_demand(now);
  defaults_.prepare(now, claims_, fleet_);
  if (pressed_) pressed_at_ = now;
  Plan plan = make_plan(now, stranded);
  if (std::exchange(pressed_, false) || plan.needs_defaults) defaults_.recall(now);
  defaults_.note_load(now, plan.load);
  if (!defaults_.stand() && ledger_.unlisted() > 0) {
    recall_defaults(now);
    plan = make_plan(now, stranded);
  }
  // Servers must go on holding the packets that the long queue has taken in, though the trains have ended.
  plan.fairness.huge_trains |= pool_.judge_long_waits(now);
  addresses_.follow(now, plan.fairness);
  load_.follow(now, plan);
  if (plan.fairness.full || is_full()) cap_.full_at = now;
  churn_.spend(now, plan.churn);
  carry_out(now, plan);
  ledger_.review_outline(now);
  adviser_.follow(now, plan, claims_, ledger_);
  defaults_.stand() ? retire_idle(now) : defaults_.set_empty_claims_aside(now, claims_, ledger_, fleet_);
}

void Account::inherit(Instant now, const KeptReserve& kept) {
  reserves_.orphan(now, kept.server, fleet_.servers[kept.server]);  // That of another of its processes.
  report(now, kept.server, {.reserve = {kept.share, kept.share, kept.process, kept.bytes}});
}

Instant Account::next_plan(Instant now) const {
  const std::ptrdiff_t servers =
      defaults_.has_claims_aside() ? std::ssize(fleet_.roster) : std::ssize(claims_);
  const Duration gap = std::max(tuning::kShortestFrameGap, tuning::kPlanTimePerServer * servers);
  if (has_news_) return cap_.planned_at + gap;
  Instant next = std::min({cap_.planned_at + 2 * kWindow, ledger_.next_change(cap_.planned_at),
                           pool_.next_plan(adviser_.has_advice())});
  if (ledger_.is_cutting_pool() || (wants_share_ && ledger_.free(now) > 0)) next = cap_.planned_at;
  if (!is_full()) next = std::min(next, load_.proved_full_at());
  if (cap_.planned_at < surges_until_) next = std::min(next, surges_until_);
  return std::max(next, cap_.planned_at + gap);
}

bool Account::at_rest(Instant now) const {
  return claims_.size() == 0 && reserves_.empty() && pool_.at_rest(now) && ledger_.at_rest(now);
}

Plan Account::make_plan(Instant now, std::vector<Stranded>& stranded) {
  addresses_.describe_claims(now, claims_);
  recoverable_ = ClaimJudge(cap_, claims_, pool_, churn_, ledger_, fleet_).update(now, defaults_.stand());
  const LedgerTerms& terms = fleet_.terms;
  Share unclaimed = ledger_.unlisted();
  for (const Claim& claim : claims_.all()) unclaimed -= claim.has_own_slice ? 0 : terms.default_slice;
  Situation situation{.cap = cap_.rate,
                      .claims = claims_.all(),
                      .capacity = std::max(0, kLedgerLimit - cap_.stranded),
                      .pool = ledger_.pool_share(),
                      .overdraft = ledger_.overdraft(),
                      .unclaimed = defaults_.stand() ? unclaimed : 0,
                      .default_slice = terms.default_slice,
                      .least_slice = defaults_.stand() ? terms.default_slice : 0,
                      .largest_slice = now < terms.vouched_until ? kLedgerLimit : terms.even,
                      .churn = churn_.allowance(now, pool_.bridges_long_hole(now)),
                      .was_pressed_lately = now < pressed_at_ + tuning::kFullMemory,
                      .was_full_lately = cap_.was_full_lately(now),
                      .was_full = is_full(),
                      .may_be_full = cap_.was_full_lately(now) || now >= load_.proved_full_at()};
  pool_.describe(now, situation);
  addresses_.describe_pooled(now, claims_, pool_.discounts_asks(now), situation.pooled);
  Plan plan = fleet_.planner(situation);
  for (std::size_t i = 0; i < claims_.size() && recoverable_ > 0 && plan.load > tuning::kFullLoad; ++i) {
    const Share held = ledger_.charged(claims_.server(i));
    if (claims_[i].reach == Reach::kSilent && held > terms.alone)
      stranded.push_back({cap_.id, claims_.server(i), to_fraction(held)});
  }
  plan = bounded(std::move(plan), claims_.size());
  if (ledger_.reserve() > 0) cut_to_capacity(plan, situation);
  return plan;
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
    const std::optional<Grant> grant = ledger_.propose(now, claims_.server(i), plan.slices[i].share);
    if (grant) fleet_.send(now, cap_.id, *grant);
  };
  const auto watch = [&](ServerIndex server, Instant next_plan) {
    fleet_.servers[server].watched_until = std::max(fleet_.servers[server].watched_until, next_plan);
  };
  std::int64_t rest = kLedgerLimit - ledger_.unlisted() - ledger_.reserve();
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    const ServerIndex server = claims_.server(i);
    if (claims_[i].reach != Reach::kSilent && plan.slices[i].share < claims_[i].slice) propose(i);
    claims_[i].awaits_slice = claims_[i].slice == 0 && plan.slices[i].share > 0;
    if (plan.fairness.full && plan.slices[i].share > to_share(tuning::kFloorMargin))
      watch(server, now + (claims_[i].is_alone ? 3 * kWindow : 2 * tuning::kLongestPlanGap));
    const Share planned = claims_[i].reach == Reach::kSilent ? ledger_.charged(server) : plan.slices[i].share;
    rest -= planned - (ledger_.is_listed(server) ? 0 : fleet_.terms.default_slice);
  }
  cap_.offered = plan.load * to_fraction(kLedgerLimit - cap_.stranded + ledger_.overdraft());
  const bool is_short = cap_.offered > to_fraction(kLedgerLimit - cap_.stranded);
  const Share overdraft = is_short && recoverable_ > to_share(tuning::kFinestChange) ? recoverable_ : 0;
  const auto pool_share = static_cast<Share>(std::max<std::int64_t>(0, rest));
  ledger_.propose_pool(now, pool_share, overdraft, mode_);
  wants_share_ = ledger_.pool_share() < rest;
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    if (claims_[i].reach == Reach::kSilent || plan.slices[i].share <= claims_[i].slice) continue;
    propose(i);
    const ServerIndex server = claims_.server(i);
    wants_share_ |=
        ledger_.granted(server) < plan.slices[i].share && ledger_.charged(server) == ledger_.granted(server);
  }
  pool_.follow(now, plan, pool_share, claims_.all());
}

void Account::retire_idle(Instant now) {
  for (std::size_t i = claims_.size(); i-- > 0;) {
    const ServerIndex server = claims_.server(i);
    const ServerView& view = fleet_.servers[server];
    if (claims_[i].demand.rate > 0 || (view.reach == Reach::kSilent && !view.gone)) continue;
    // A server that is gone will be welcomed back with the default slice.
    if (view.gone && now > view.lease_ended_by + tuning::kQuietTime && ledger_.is_listed(server))
      std::ignore = ledger_.propose(now, server, fleet_.terms.default_slice);
    const std::optional<Grant> grant = ledger_.propose_default(now, server);
    if (grant && !view.gone) fleet_.send(now, cap_.id, *grant);
    if (!ledger_.is_listed(server)) erase_claim(server);
  }
}

}  // namespace tidegate

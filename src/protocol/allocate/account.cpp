#include "allocate/account.h"

#include <algorithm>

#include "allocate/bounded_plan.h"
#include "allocate/claim_judge.h"
#include "base/prefetch.h"
#include "lease/terms.h"

namespace tidegate {
namespace {

// A flow that moves counts twice until its old server has noticed, if it had a slice there.
[[nodiscard]] Duration time_to_prove_full(const Plan& plan) {
  const bool may_be_move = plan.load <= 2 && std::ranges::any_of(plan.slices, [](const Plan::Slice& slice) {
                             return slice.share > 0;
                           });
  return tuning::kLoadProof * (may_be_move ? 2 : 1);
}

}  // namespace

void Account::set_limits(const GroupLimits& limits) {
  cap_.rate = limits.cap(direction_of(cap_.id));
  if (cap_.rate == kUnlimited || cap_.rate == kBlocked) cap_.rate = {};
  cap_.price = Price(cap_.rate);
  mode_ = limits.mode;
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
  for (const AddressList::Entry& entry : piece.entries) {
    const MemberKey before = std::exchange(last_listed_, entry.key);
    if (before != 0 && before != entry.key) shared_until_ = now + tuning::kAddressMemory;
  }
  if (now >= shared_until_) return;
  if (census_ == nullptr) {
    census_ = std::make_unique<Census>();
    touch();
  }
  const std::optional<Census::Counted> counted = census_->count(
      now, server, piece, fleet_.minimums == nullptr ? nullptr : fleet_.minimums->find(cap_.id));
  if (!counted) return;
  fleet_.send(now, server, counted->answer);
  if (counted->is_news && claims_.standing(now, server).demand_is_reported) touch();
}

void Account::confirm(Instant now, ServerIndex server, Instant free_from) {
  ledger_.confirm(now, server, free_from);
  touch();
}

void Account::forget(Instant now, ServerIndex server, Share default_slice) {
  if (ledger_.is_listed(server)) ledger_.adopt(now, server, default_slice);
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
  reserves_.set(server, {});
  erase_claim(server);
  touch();
}

void Account::replan(Instant now, std::vector<Stranded>& stranded) {
  has_news_ = false;
  cap_.planned_at = now;
  const Share reserve = reserves_.update(now, fleet_);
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
  if (plan.fairness == Fairness{}) census_.reset();
  plan.fairness.is_shared = plan.fairness != Fairness{} && now < shared_until_;
  loaded_since_ = plan.is_loaded ? std::min(loaded_since_, now) : kNever;
  full_proof_ = time_to_prove_full(plan);
  if (plan.fairness.full || is_full()) cap_.full_at = now;
  churn_.spend(now, plan.churn);
  carry_out(now, plan);
  adviser_.follow(now, plan, claims_, ledger_);
  defaults_.stand() ? retire_idle(now) : defaults_.set_empty_claims_aside(now, claims_, ledger_, fleet_);
}

Instant Account::next_plan(Instant now) const {
  const std::ptrdiff_t servers =
      defaults_.has_claims_aside() ? std::ssize(fleet_.roster) : std::ssize(claims_);
  const Duration gap = std::max(tuning::kShortestFrameGap, tuning::kPlanTimePerServer * servers);
  if (has_news_) return cap_.planned_at + gap;
  Instant next = std::min({cap_.planned_at + 2 * kWindow, ledger_.next_change(cap_.planned_at),
                           pool_.next_plan(adviser_.has_advice())});
  if (ledger_.is_cutting_pool() || (wants_share_ && ledger_.free(now) > 0)) next = cap_.planned_at;
  if (!is_full()) next = std::min(next, loaded_since_ + full_proof_);
  if (cap_.planned_at < surges_until_) next = std::min(next, surges_until_);
  return std::max(next, cap_.planned_at + gap);
}

bool Account::at_rest(Instant now) const {
  return claims_.size() == 0 && reserves_.empty() && pool_.at_rest(now) && ledger_.at_rest(now);
}

void Account::note_ask(Instant now, ServerIndex server, const Ask& ask, const Ask::Part& part) {
  const Standing standing = claims_.standing(now, server);
  claims_.note_ask(now, server);
  if (pool_.note_ask(now, server, standing, ask, part)) touch();
  adviser_.note_ask(now, server, part.fairness, standing.slice_is_all);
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

void Account::update_census(Instant now) {
  if (now >= shared_until_) census_.reset();
  if (census_ != nullptr)
    census_->expire(now, [&](ServerIndex server) { return fleet_.servers[server].reach == Reach::kSilent; });
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    Demand& demand = claims_[i].demand;
    demand.bands = census_ == nullptr ? std::span<const AddressBand>() : census_->bands_of(claims_.server(i));
    demand.guaranteed = census_ == nullptr ? 0 : census_->guaranteed_on(claims_.server(i));
  }
}

Plan Account::make_plan(Instant now, std::vector<Stranded>& stranded) {
  update_census(now);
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
                      .may_be_full = cap_.was_full_lately(now) || now >= loaded_since_ + full_proof_};
  pool_.describe(now, situation);
  if (census_ != nullptr) {
    const auto is_pooled = [&](ServerIndex server) {
      return fleet_.servers[server].reach != Reach::kFar && !claims_.standing(now, server).demand_is_reported;
    };
    situation.pooled.guaranteed = census_->guaranteed_on_all(is_pooled);
    situation.pooled.bands = census_->bands_of_all(
        is_pooled, pool_.discounts_asks(now) ? std::optional(situation.pooled.rate) : std::nullopt);
  }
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

#include "slices/rebalance.h"

#include <algorithm>

#include "slices/shares.h"

namespace tidegate {
namespace {

// Less than this is not worth a message.
constexpr double kCrumb = 0.0005;

// Holders are probed when claims that have under half their due lack this much in all.
constexpr double kProbeWorth = 0.04;
constexpr Duration kProbeGap = 60ms;

// A claim with less than this part of its due has had traffic move to it.
constexpr double kStarvedBelow = 0.7;

// A cap whose load was below this can catch up on what waits through a move.
constexpr double kCatchesUpBelow = 1.03;

// Loose mode: an episode's worth, at the whole cap, keeps the worst second under 140%. The pause keeps the
// windows that two episodes spoil apart, so no excess lasts 3 s.
constexpr Duration kOverdraftLength = 380ms;
constexpr Duration kOverdraftPause = 2s;
constexpr double kSmallestOverdraft = 0.02;
constexpr double kOverdraftHeadroom = 1.15;

constexpr Duration kHousekeepingGap = 4s;

// Thin servers are forgotten by time alone, and on a crowded cap their share is wanted.
constexpr Duration kCrowdedReviewGap = 300ms;
constexpr double kQuietLoad = 0.25;

}  // namespace

Account::Rebalance::Rebalance(Account& account, Instant now, const GroupLimits& limits)
    : account_(account),
      peers_(account.peers_),
      now_(now),
      cap_(limits.cap(direction_of(account.id_))),
      cap_bytes_(std::max(1.0, bytes_per_second(kWholeCap, cap_))),
      loose_(limits.mode == Mode::kLoose),
      tokens_allowed_(now < peers_.vouched_until && cap_.bits_per_second > 0) {}

Instant Account::Rebalance::run(Instant overdrafts_from, std::vector<Stranded>& stranded) {
  gather();
  choose_thin_level();
  if (sort_out_thin()) gather();
  if (defaults_ > 0 && !is_roomy(pressure_, budget_)) {
    account_.recall_defaults(now_);
    gather();
  }
  account_.regime_ = choose_regime(pressure_, budget_, account_.regime_);
  account_.overload_.observe(now_, pressure_.demand);

  cut(divide(claims_, pressure_, budget_, account_.regime_));
  raise();
  if (loose_ && now_ >= overdrafts_from) overdraw();
  publish();

  if (pressure_.demand > budget_ && stuck_ > kCrumb) account_.list_stranded(stranded);
  if (account_.regime_ == Regime::kRoomy) {
    if (pressure_.demand + pressure_.margin <= kQuietLoad * (budget_ + defaults_)) account_.retire_idle(now_);
    wake_at(now_ + kHousekeepingGap);
  } else {
    wake_at(now_ + kCrowdedReviewGap);
  }
  wake_at(account_.overload_.review_at(now_));
  wake_at(account_.ledger_.next_release(now_));
  return next_;
}

// The claims for which `gap` is positive, widest first.
template <typename Gap>
std::vector<std::pair<double, std::size_t>> Account::Rebalance::ranked(Gap gap) const {
  constexpr double kRounding = 1e-7;
  std::vector<std::pair<double, std::size_t>> order;
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    if (const double width = gap(claims_[i]); width > kRounding && may_change(i))
      order.emplace_back(width, i);
  }
  std::ranges::sort(order, std::greater{});
  return order;
}

// Cuts no more than is needed to bring every starved claim to its target and to leave `reserve` free.
void Account::Rebalance::cut(double reserve) {
  FairnessTrend& fairness = account_.fairness_;
  if (full()) {
    const auto astray = [](const Claim& claim) { return claim.held < claim.low || claim.held > claim.high; };
    fairness.observe(now_, std::ranges::none_of(claims_, astray), pressure_.demand);
    wake_at(fairness.review_at());
  }
  const bool takes_used = !full() || fairness.due(now_);
  const auto spares = [&](const Claim& claim) {
    return takes_used || claim.held > claim.demand * (1 - claim.error / 2);
  };

  double missing = reserve - budget_;
  double starved = 0;
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    const Claim& claim = claims_[i];
    const Holder* holder = outcomes_[i].holder;
    // A server that has a slice of a full cap does not ask for tokens.
    const bool in_the_way = full() && holder != nullptr && holder->thin && holder->rate > 0;
    if (may_change(i) && (in_the_way || (claim.held > claim.high && spares(claim)))) {
      set(i, std::min(outcomes_[i].slice, to_share(claim.target)));
    }
    missing += claim.held < claim.low ? claim.target : claim.held;
    if (claim.held < claim.target / 2) starved += claim.target - claim.held;
  }

  if (missing > kCrumb) {
    for (const auto& [excess, i] :
         ranked([&](const Claim& claim) { return spares(claim) ? claim.held - claim.target : 0; })) {
      // What the desk holds is as good as kept in reserve.
      if (i != desk_claim() || missing > reserve + kCrumb) set(i, to_share(claims_[i].target));
      missing -= excess;
      if (missing <= 0) break;
    }
    if (full() && takes_used) fairness.restart();
    if (!takes_used && std::min(missing, starved) > kProbeWorth) probe();
  }
  set_desk(outcomes_.back().slice);
}

// New demand that finds every share in use often means that traffic has moved. The holders are asked to say
// soon if theirs has gone; one that does not even acknowledge is soon known to be silent.
void Account::Rebalance::probe() {
  if (now_ < account_.probed_at_ + kProbeGap) return;
  probing_ = true;
  account_.probed_at_ = now_;
  if (account_.fairness_.fair_load() < kCatchesUpBelow) account_.overload_.restart(now_);
  if (!account_.desk_) return;
  account_.desk_->demand().suspect_move(now_);
  wake_at(std::max(now_ + 1ms, account_.desk_->demand().silence_due(account_.regime_)));
}

void Account::Rebalance::raise() {
  auto free =
      static_cast<Share>(std::clamp<std::int64_t>(account_.ledger_.free_since(now_), 0, kLedgerLimit));

  // Packets that wait at the desk come first, if there is room: their servers have nothing else.
  if (!full() && tokens_allowed_ && account_.desk_ && account_.desk_->has_waiting()) {
    give(desk_claim(), std::min(free / 2, account_.desk_->share_wanted(cap_) - account_.desk_slice_), free);
  }
  const auto starved = [](const Claim& claim) {
    return claim.held < claim.low ? claim.target - claim.held : 0;
  };
  for (const auto& [gap, i] : ranked(starved)) {
    if (free > to_share(std::min(kCrumb, gap / 4))) give(i, to_share(gap), free);
  }

  // Whatever stays free of a full cap is lost.
  if (!full() || free < to_share(2 * kCrumb)) return;
  for (const auto& [gap, i] : ranked([](const Claim& claim) { return claim.target - claim.held; })) {
    if (free > to_share(kCrumb / 2) && outcomes_[i].since == now_) give(i, to_share(gap), free);
  }
}

void Account::Rebalance::give(std::size_t claim, Share amount, Share& free) {
  amount = std::min(amount, free);
  if (amount <= 0) return;
  free -= amount;
  if (claims_[claim].held < claims_[claim].target * kStarvedBelow) refilled_ += to_fraction(amount);
  set(claim, outcomes_[claim].slice + amount);
  if (claim == desk_claim()) {
    set_desk(outcomes_[claim].slice);
  } else {
    outcomes_[claim].since = account_.ledger_.take(now_, amount);
  }
}

// Lends what silent servers hold, outside the ledger, for one episode.
void Account::Rebalance::overdraw() {
  const double amount = std::min({stuck_, 1.0, kOverdraftHeadroom * pressure_.demand - budget_});
  Instant& until = account_.overdraft_until_;
  if (amount < kSmallestOverdraft || pressure_.demand < budget_) return;
  if (now_ >= until + kOverdraftPause) until = now_ + kOverdraftLength;
  if (now_ >= until) return;
  wake_at(until);
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    outcomes_[i].overdraft = to_share(amount * claims_[i].demand / pressure_.demand);
  }
}

void Account::Rebalance::set(std::size_t claim, Share slice) {
  outcomes_[claim].slice = slice;
  claims_[claim].held = to_fraction(slice);
}

// The desk is in this process, so its cuts and raises take effect at once.
void Account::Rebalance::set_desk(Share slice) {
  if (!account_.desk_) return;
  // Its overdraft stays until publish(): lowering that and raising it again would lose the desk's savings.
  const Share overdraft =
      now_ < account_.overdraft_until_ ? account_.desk_->share() - account_.desk_slice_ : 0;
  account_.set_desk_share(now_, slice, overdraft);
}

}  // namespace tidegate

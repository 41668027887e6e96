#include <algorithm>
#include <cmath>

#include "slices/rebalance.h"
#include "slices/shares.h"

namespace tidegate {
namespace {

// A share that becomes free sooner than this is planned with.
constexpr Duration kSoon = 30ms;

// Servers on a bad path count only as far as sound ones fall short of this load, or else for a small part.
constexpr double kSoundLoad = 1.1;
constexpr double kShakyPart = 0.03;
constexpr double kFewestShakyLumps = 4;  // A second. A smaller slice would be mostly wasted.

// Too few arrivals say little. Such a server is taken to get up to this many lumps a second.
constexpr std::uint16_t kFewArrivals = 3;
constexpr double kNewcomerLumps = 60;
constexpr double kNewcomerGaps = 2;  // Its silence since has been no more gaps than this.
constexpr double kHighestDeskLoad = 8;

// The desk's demand stays within these parts of what its servers report.
constexpr double kLeastOfReported = 0.8;
constexpr double kMostOfReported = 1.1;

// Asks come in waves, which hide a step down from the estimate. A desk that idles on a full cap shows one.
constexpr Duration kTellingIdleness = 50ms;
constexpr Duration kIdleDeskMemory = 500ms;

// The desk's share is given up this long before its queue runs dry.
constexpr Duration kDeskHandOverTime = 25ms;

// No slice carries lumps well that are this part of a second's cap.
constexpr double kLargestSlicedLump = 0.01;

// Tokens cost the cap their whole life. Past this round trip, slices that are so many times thinner waste
// less.
constexpr Duration kLongPath = 40ms;
constexpr double kLongPathFactor = 4;

// Bytes a second. However few lumps they come in, they are too many packets to ask for one by one.
constexpr double kMostAskedRate = 3e6;

// Kept back from the spare room when deciding who is thin.
constexpr double kThinReserve = 0.04;

// A server without a slice does not report silence. It is forgotten after this many of its gaps, and the
// time that an ask may wait.
constexpr double kForgottenGaps = 5;
constexpr double kForgottenSeconds = 0.05;

}  // namespace

void Account::Rebalance::gather() {
  claims_.clear();
  outcomes_.clear();
  claims_.reserve(account_.holders_.size() + 1);
  outcomes_.reserve(account_.holders_.size() + 1);
  stuck_ = 0;
  account_.passed_over_ = false;
  for (Holder& holder : account_.holders_) {
    if (!peers_[holder.server].answering()) {
      stuck_ += to_fraction(holder.charged);
      account_.passed_over_ = true;
    } else if (holder.rate > 0 || holder.charged > 0 || holder.overdraft > 0) {
      claims_.push_back(holder.thin ? Claim{.held = to_fraction(holder.granted)} : claim_of(holder));
      outcomes_.push_back({&holder, holder.granted, 0, now_});
    }
  }
  gather_desk();
  discount_shaky();
  pressure_ = measure(claims_);

  const Ledger& ledger = account_.ledger_;
  owed_ = static_cast<double>(ledger.free_since(kNever) - ledger.free_since(now_ + kSoon)) / kWholeCap;
  stuck_ += owed_;
  defaults_ = to_fraction(peers_.default_slice) *
              static_cast<double>(peers_.roster().size() - account_.holders_.size());
  budget_ = std::max(0.0, to_fraction(kLedgerLimit) - stuck_ - defaults_);
}

void Account::Rebalance::gather_desk() {
  double muted = 0;
  for (const Holder& holder : account_.holders_) {
    if (holder.is_muted() && peers_[holder.server].answering()) muted += holder.rate;
  }
  Demand demand;
  if ((account_.desk_ || muted > 0) && tokens_allowed_) {
    DemandWatch& watch = account_.desk().demand();
    if (full() && account_.desk_->idled(now_) > kTellingIdleness) watch.forget_before(now_ - kIdleDeskMemory);
    watch.note_busy(full() ? account_.desk_->busy_until() - kDeskHandOverTime : kLongAgo);
    demand = watch.report(now_, account_.regime_);
    // A figure that has just risen can make the silence so far long enough already.
    wake_at(std::max(now_ + 1ms, watch.silence_due(account_.regime_)));
    demand.rate = std::max(muted, desk_rate(demand.rate));
  }
  claims_.push_back(claim_of(demand, account_.desk_slice_));
  if (account_.desk_) claims_.back().backlog = account_.desk_->least_rate() / cap_bytes_;
  outcomes_.push_back({nullptr, account_.desk_slice_, 0, now_});
}

// The desk sees its traffic start and stop sooner than any one server does. But asks come in waves, so on a
// full cap its figure is kept near the sum of its servers' own, and a fall is believed only once it is out of
// work.
double Account::Rebalance::desk_rate(double measured) {
  double sure = 0;
  double possible = 0;
  for (const Holder& holder : account_.holders_) {
    if (!holder.thin || holder.rate == 0) continue;
    const bool known = holder.arrivals >= kFewArrivals;
    const double silence = to_seconds(now_ - holder.heard_at);
    if (known && silence < to_seconds(kLongestHold)) sure += holder.rate;
    const double lumps = std::min(kNewcomerLumps, kNewcomerGaps / std::max(silence, 1e-3));
    possible += known ? holder.rate * (1 + 1 / std::sqrt(holder.arrivals))
                      : std::max<double>(holder.rate, lumps * holder.lump);
  }
  const TokenDesk& desk = *account_.desk_;
  double most = kHighestDeskLoad * cap_bytes_;
  if (full() && !has_joint_traffic()) most = std::min(most, kMostOfReported * possible);
  double least = desk.least_rate();
  if (full() ? desk.busy(now_) : desk.has_waiting()) least = std::max(least, kLeastOfReported * sure);
  const double rate = std::min(measured, most);
  if (least > rate) wake_at(now_ + 12ms);
  return std::max(rate, least);
}

// A share given to a server on a bad path may well be stuck there, so it gets little while others can fill
// the cap.
void Account::Rebalance::discount_shaky() {
  double sound = claims_.back().demand;
  double shaky = 0;
  const auto peer = [&](std::size_t claim) -> const Peer& { return peers_[outcomes_[claim].holder->server]; };
  for (std::size_t i = 0; i < desk_claim(); ++i) (peer(i).shaky(now_) ? shaky : sound) += claims_[i].demand;
  const double counted = std::max(kShakyPart * sound, kSoundLoad - sound);
  if (shaky <= counted) return;
  for (std::size_t i = 0; i < desk_claim(); ++i) {
    if (!peer(i).shaky(now_)) continue;
    claims_[i].demand *= counted / shaky;
    if (sound > 1 && claims_[i].demand < kFewestShakyLumps * claims_[i].lump) claims_[i].demand = 0;
    wake_at(std::max(now_ + 100ms, peer(i).shaky_until));
  }
}

Claim Account::Rebalance::claim_of(const Demand& demand, Share held) const {
  return {.demand = cap_.bits_per_second == 0 ? 0 : demand.rate / cap_bytes_,
          .lump = std::max(1.0, demand.lump) / cap_bytes_,
          .error = 1 / std::sqrt(std::max(1.0, demand.arrivals)),
          .held = to_fraction(held)};
}

Claim Account::Rebalance::claim_of(const Holder& holder) const {
  Claim claim = claim_of({holder.rate, holder.lump, static_cast<double>(holder.arrivals)}, holder.granted);
  claim.coupled = holder.coupled;
  return claim;
}

void Account::Rebalance::choose_thin_level() {
  ThinMargins margins{};
  for (std::size_t i = 0; i < desk_claim(); ++i) add_margin(claim_of(*outcomes_[i].holder), margins);
  account_.thin_.observe(now_, margins, budget_ + defaults_ + owed_ - pressure_.demand - kThinReserve);
  wake_at(account_.thin_.review_at());
}

// Moves servers between slices and the token desk. Returns whether any moved.
bool Account::Rebalance::sort_out_thin() {
  double reported = 0;
  for (const Holder& holder : account_.holders_) reported += holder.rate / cap_bytes_;
  account_.thin_below_ = fewest_lumps(account_.thin_.level()) * std::max(1.0, reported);

  double moved = 0;
  bool changed = false;
  bool any_thin = false;
  for (std::size_t i = 0; i < desk_claim(); ++i) {
    Holder& holder = *outcomes_[i].holder;
    const double silence = to_seconds(now_ - holder.heard_at) - kForgottenSeconds;
    const bool only_asks =
        (holder.thin && holder.granted == 0) || is_tiny_default(holder.regime, holder.granted, cap_);
    if (only_asks && silence * holder.rate > kForgottenGaps * holder.lump) holder.rate = 0;
    const bool thin = belongs_at_desk(holder, reported);
    any_thin = any_thin || (thin && holder.rate > 0);
    if (std::exchange(holder.thin, thin) == thin) continue;
    moved += (thin ? holder.rate : -holder.rate) / cap_bytes_;
    changed = true;
  }
  if (const double before = claims_.back().demand; changed && before > 0 && !has_joint_traffic()) {
    account_.desk_->demand().rescale(any_thin ? std::max(0.05, 1 + moved / before) : 0);
  }
  return changed;
}

bool Account::Rebalance::belongs_at_desk(const Holder& holder, double reported) const {
  if (!tokens_allowed_ || !peers_[holder.server].prompt() || holder.bridged) return false;
  if (holder.arrivals >= kFewArrivals && holder.rate > kMostAskedRate * (holder.thin ? 1 : 0.7)) return false;
  Claim claim = claim_of(holder);
  if (peers_[holder.server].link->slow_round_trip() > (holder.thin ? kLongPath : kLongPath / 2))
    claim.lump /= kLongPathFactor;
  if (claim.lump > kLargestSlicedLump * (holder.thin ? 0.8 : 1) && claim.demand > 0) return true;
  // One server that carries it all is a central policer already.
  if (holder.arrivals >= kFewArrivals && claim.demand > (holder.thin ? 0.97 : 0.85) * reported) return false;
  return is_thin(claim, reported, account_.thin_.level(), holder.thin);
}

}  // namespace tidegate

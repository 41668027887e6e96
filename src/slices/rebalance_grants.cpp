#include <algorithm>
#include <cmath>

#include "slices/codec.h"
#include "slices/rebalance.h"

namespace tidegate {
namespace {

// A packet at the desk has waited about this long for its ask to leave.
constexpr Duration kUsualAskWait = 15ms;

// A share that follows its traffic lies idle for about this long.
constexpr Duration kMoveTime = 20ms;

// One server could hold no longer a queue, so a fast cap has no lag.
constexpr double kMostQueuedBytes = 6e6;

// A longer wait is news if it keeps this much of the whole cap from being dropped.
constexpr double kTellingLagMs = 2;

constexpr Duration kLongestWave = 40ms;

[[nodiscard]] std::uint8_t tenths(float load) {
  return static_cast<std::uint8_t>(std::min(255U, encode_load(load)));
}

}  // namespace

void Account::Rebalance::publish() {
  lag_ = find_lag();
  if (account_.desk_) {
    account_.set_desk_share(now_, outcomes_.back().slice, outcomes_.back().overdraft);
    account_.desk_->set_manner(now_, {cap_, patience(claims_.back()), lag_, load(), desk_lump()});
  }
  for (std::size_t i = 0; i < desk_claim(); ++i) {
    Holder& holder = *outcomes_[i].holder;
    if (may_change(i)) publish(holder, outcomes_[i], holder.coupled ? kLongestHold : patience(claims_[i]));
  }
}

// Sends a grant only if the server would act differently for it.
void Account::Rebalance::publish(Holder& holder, const Outcome& outcome, Duration patience) {
  const bool new_slice = outcome.slice != holder.granted;
  const bool new_overdraft =
      outcome.overdraft < holder.overdraft || outcome.overdraft > holder.overdraft + holder.overdraft / 4;
  const bool listens = holder.granted > 0 && holder.rate > 0 && (!holder.thin || holder.is_muted());
  if (!new_slice && !new_overdraft && !(listens && (probing_ || manner_changed(holder, patience)))) return;

  Reply reply = probing_ && !new_slice ? Reply::kIfSilent : Reply::kNone;
  if (outcome.slice < holder.granted) reply = Reply::kRelease;
  const Share at_stake =
      outcome.slice + outcome.overdraft - holder.overdraft - (probing_ ? 0 : holder.granted);
  const Terms terms{outcome.slice,     account_.regime_,          patience, load(),
                    outcome.overdraft, account_.overdraft_until_, lag_};
  peers_.grant(now_, holder.server, account_.id_, terms, outcome.since, reply,
               news_due(now_, bytes_per_second(at_stake, cap_), full()));

  holder.granted = outcome.slice;
  holder.charged = std::max(holder.charged, outcome.slice);
  holder.overdraft = outcome.overdraft;
  holder.regime = account_.regime_;
  holder.patience_ms = static_cast<std::uint16_t>(patience / 1ms);
  holder.wait_ms = static_cast<std::uint16_t>((patience + lag_) / 1ms);
  holder.load_tenths = tenths(load());
}

bool Account::Rebalance::manner_changed(const Holder& holder, Duration patience) const {
  // To a server with few lumps a second, all regimes are alike on each side of a full cap.
  const bool new_regime =
      holder.thick() ? holder.regime != account_.regime_ : (holder.regime >= Regime::kFull) != full();
  const bool new_patience =
      patience / 1ms > 2L * holder.patience_ms || holder.patience_ms > 2 * (patience / 1ms);
  const auto added_ms = static_cast<double>((patience + lag_) / 1ms - holder.wait_ms);
  const bool new_lag = added_ms * to_fraction(holder.granted) > kTellingLagMs;
  const bool new_load =
      holder.coupled && std::abs(tenths(load()) - holder.load_tenths) > 2 + tenths(load()) / 5;
  return new_regime || new_patience || new_lag || new_load;
}

Duration Account::Rebalance::patience(const Claim& claim) const {
  if (!full() || claim.target <= 0 || !account_.overload_.overloaded(now_)) return kLongestHold;
  return overload_patience(claim.lump, claim.target, pressure_.demand);
}

Duration Account::Rebalance::find_lag() {
  if (!full() || !account_.overload_.overloaded(now_)) return 0s;
  double needed = claims_.back().target * to_seconds(kUsualAskWait);
  for (const Claim& claim : claims_)
    needed += claim.target / std::max(budget_, 1e-3) * to_seconds(patience(claim));
  return account_.delay_.observe(now_, from_seconds(needed), from_seconds(refilled_ * to_seconds(kMoveTime)),
                                 from_seconds(std::min(1.0, kMostQueuedBytes / cap_bytes_)));
}

// Asks come in waves, which look like trains if the load is high.
double Account::Rebalance::desk_lump() const {
  const Claim& desk = claims_.back();
  return desk.lump > desk.demand * to_seconds(kLongestWave) ? desk.lump : 0;
}

float Account::Rebalance::load() const {
  return full() ? static_cast<float>(std::max(1.0, pressure_.demand)) : 0;
}

}  // namespace tidegate

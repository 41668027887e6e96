#include <algorithm>
#include <cmath>

#include "slices/codec.h"
#include "slices/rebalance.h"

namespace tidegate {
namespace {

[[nodiscard]] std::uint8_t tenths(float load) {
  return static_cast<std::uint8_t>(std::min(255U, encode_load(load)));
}

}  // namespace

void Account::Rebalance::publish() {
  if (account_.desk_) {
    account_.set_desk_share(now_, outcomes_.back().slice, outcomes_.back().overdraft);
    account_.desk_->set_manner({cap_, patience(claims_.back()), load()});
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
  const Terms terms{outcome.slice, account_.regime_,  patience,
                    load(),        outcome.overdraft, account_.overdraft_until_};
  peers_.grant(now_, holder.server, account_.id_, terms, outcome.since, reply,
               news_due(now_, bytes_per_second(at_stake, cap_), full()));

  holder.granted = outcome.slice;
  holder.charged = std::max(holder.charged, outcome.slice);
  holder.overdraft = outcome.overdraft;
  holder.regime = account_.regime_;
  holder.patience_ms = static_cast<std::uint16_t>(patience / 1ms);
  holder.load_tenths = tenths(load());
}

bool Account::Rebalance::manner_changed(const Holder& holder, Duration patience) const {
  // To a server with few lumps a second, all regimes are alike on each side of a full cap.
  const bool new_regime =
      holder.thick() ? holder.regime != account_.regime_ : (holder.regime >= Regime::kFull) != full();
  const bool new_patience =
      patience / 1ms > 2L * holder.patience_ms || holder.patience_ms > 2 * (patience / 1ms);
  const bool new_load =
      holder.coupled && std::abs(tenths(load()) - holder.load_tenths) > 2 + tenths(load()) / 5;
  return new_regime || new_patience || new_load;
}

Duration Account::Rebalance::patience(const Claim& claim) const {
  if (!full() || claim.held <= 0 || !account_.overload_.overloaded(now_)) return kLongestHold;
  return overload_patience(claim.lump, claim.held, pressure_.demand);
}

float Account::Rebalance::load() const {
  return full() ? static_cast<float>(std::max(1.0, pressure_.demand)) : 0;
}

}  // namespace tidegate

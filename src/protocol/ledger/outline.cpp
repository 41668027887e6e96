#include "ledger/outline.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

[[nodiscard]] bool has(const Outline::Holders& holders, std::uint16_t server) {
  return !holders || std::ranges::binary_search(*holders, server);
}

// Returns whether that changes them.
bool add(Outline::Holders& holders, std::uint16_t server) {
  if (!holders || has(holders, server)) return false;
  holders->insert(std::ranges::lower_bound(*holders, server), server);
  if (holders->size() > Outline::kMostHolders) holders.reset();
  return true;
}

}  // namespace

void OutlineBook::apply(const OutlineEntry& entry) {
  if (entry.cap == OutlineEntry::kFloor) {
    floor = entry.outline;
  } else if (entry.outline == Outline{}) {
    caps.erase(entry.cap);
  } else {
    caps[entry.cap] = entry.outline;
  }
}

// With half as much again, a long burst needs few records.
bool OutlineKeeper::allows_debt(Instant now, Duration debt) {
  const Duration wish = debt * 3 / 2;
  debt_watch_ends_ = std::min(debt_watch_ends_, now + kTokenPaidWithin);
  if (debt > wanted_.token_debt) {
    wanted_.token_debt = wish;
    is_changed_ = true;
  }
  observed_.token_debt = std::max(observed_.token_debt, std::min(wish, wanted_.token_debt));
  return debt <= allowed_.token_debt;
}

bool OutlineKeeper::allows_holder(std::uint16_t server) {
  add(observed_.holders, server);
  is_changed_ |= add(wanted_.holders, server);
  return has(allowed_.holders, server);
}

void OutlineKeeper::review_debt(Instant now) {
  if (now < debt_watch_ends_ || !is_settled()) return;
  is_changed_ = wanted_.token_debt != observed_.token_debt;
  allowed_.token_debt = wanted_.token_debt = std::exchange(observed_.token_debt, {});
  debt_watch_ends_ = wanted_.token_debt > 0s ? now + kTokenPaidWithin : kNever;
}

bool OutlineKeeper::review_holders(Instant now) {
  if (!observed_.holders) {
    holder_watch_ends_ = kNever;
  } else if (now >= holder_watch_ends_ && !is_called_ && allowed_.holders == wanted_.holders) {
    is_changed_ |= wanted_.holders != observed_.holders;
    allowed_.holders = wanted_.holders = std::exchange(observed_.holders, {});
    holder_watch_ends_ = kNever;
  }
  return holder_watch_ends_ == kNever;
}

void OutlineKeeper::watch_holders(Instant now, std::vector<std::uint16_t> holders, Instant paid_by) {
  if (holders.size() > Outline::kMostHolders) return;
  observed_.holders = std::move(holders);
  // A slice that comes and goes would otherwise wait for the replicas each time.
  holder_watch_ends_ = std::max(paid_by, now + kLeaseLength);
}

void OutlineKeeper::forget_holders() { is_changed_ |= std::exchange(wanted_.holders, {}).has_value(); }

bool OutlineKeeper::take_call() { return is_changed_ && !std::exchange(is_called_, true); }

Outline OutlineKeeper::take() {
  is_changed_ = false;
  return sent_ = wanted_;
}

void OutlineKeeper::note_recorded() {
  allowed_ = sent_;
  is_called_ = false;
}

Instant OutlineKeeper::next_review() const {
  return is_settled() ? std::min(debt_watch_ends_, holder_watch_ends_) : kNever;
}

bool OutlineKeeper::at_rest() const { return is_settled() && wanted_ == Outline{}; }

}  // namespace tidegate

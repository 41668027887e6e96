#include "slices/ledger.h"

#include <algorithm>

#include "base/check.h"
#include "slices/shares.h"

namespace tidegate {
namespace {

// Releases this close together are booked as one, at the later time. That bounds the list.
constexpr Duration kMergeSpan = 1ms;

[[nodiscard]] std::int64_t slot(Instant time) { return time.time_since_epoch() / kMergeSpan; }

}  // namespace

void Ledger::release(Instant now, Share amount, Instant free_from) {
  charged_ -= amount;
  check(amount >= 0 && charged_ >= 0, "only what is charged is released");
  releases_.erase(releases_.begin(),
                  std::ranges::upper_bound(releases_, now - kWindow, {}, &Release::free_from));
  if (amount == 0 || free_from <= now - kWindow) return;
  auto* const place =
      std::ranges::find_if(releases_, [&](const Release& r) { return slot(r.free_from) >= slot(free_from); });
  if (place != releases_.end() && slot(place->free_from) == slot(free_from)) {
    *place = {std::max(place->free_from, free_from), place->amount + amount};
  } else {
    releases_.insert(place, {free_from, amount});
  }
}

std::int64_t Ledger::free_since(Instant since) const {
  std::int64_t free = kLedgerLimit - charged_;
  for (auto later = releases_.rbegin(); later != releases_.rend() && later->free_from > since; ++later) {
    free -= later->amount;
  }
  return free;
}

Instant Ledger::take(Instant now, Share amount) {
  charged_ += amount;
  std::int64_t free = kLedgerLimit - charged_;
  Instant since = now - kWindow;
  for (auto later = releases_.rbegin(); later != releases_.rend() && later->free_from > since; ++later) {
    if (free < later->amount) {
      since = later->free_from;
      break;
    }
    free -= later->amount;
  }
  check(free >= 0 && since <= now, "only what is free is handed out");
  return since;
}

Instant Ledger::next_release(Instant now) const {
  const auto* const next = std::ranges::upper_bound(releases_, now, {}, &Release::free_from);
  return next == releases_.end() ? kNever : next->free_from;
}

}  // namespace tidegate

#pragma once

#include <algorithm>

#include "enforce/share.h"
#include "policy/tuning.h"

namespace tidegate {

// How many seconds of a cap may be lost to moving shares that are in use.
//
// On a long path, small steps take seconds, in which the pool costs its round trip and the guard repeats its
// holes. So a cap that has just turned full, or whose paths have just grown long, settles at once.
class ChurnBudget {
 public:
  // Call it before each plan. `round_trip` is to the servers that have demand, or 0 if none has.
  void follow(Instant now, bool is_full, bool was_full_lately, Duration round_trip) {
    is_full_ = is_full;
    if (!was_full_lately) unsettled_at_ = kNever;
    if (!is_full || round_trip == 0s) return;
    const bool has_settled = now >= unsettled_at_ + tuning::kSettledAfter;
    if (unsettled_at_ == kNever ||
        (has_settled && round_trip > 2 * (settled_trip_ + tuning::kCheapRoundTrip)))
      unsettled_at_ = now;
    settled_trip_ =
        now >= unsettled_at_ + tuning::kSettledAfter ? std::min(settled_trip_, round_trip) : round_trip;
  }

  // A pool that `bridges` a long hole has packets that would be dropped for blocking a new slice.
  [[nodiscard]] double allowance(Instant now, bool bridges) const {
    if (is_settling(now)) return 1;
    return bridges ? 0 : tuning::kChurn * to_seconds(std::min<Duration>(now - spent_until_, kWindow));
  }

  void spend(Instant now, double seconds) {
    if (!is_settling(now))
      spent_until_ = std::max(spent_until_, now - kWindow) + from_seconds(seconds / tuning::kChurn);
  }

 private:
  [[nodiscard]] bool is_settling(Instant now) const {
    return is_full_ && now >= unsettled_at_ && now < unsettled_at_ + tuning::kSettledAfter;
  }

  Instant spent_until_ = kLongAgo;  // Past moves have used the allowance up to then.
  Instant unsettled_at_ = kNever;
  bool is_full_ = false;
  Duration settled_trip_{};
};

}  // namespace tidegate

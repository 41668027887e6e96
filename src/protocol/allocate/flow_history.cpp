#include "allocate/flow_history.h"

#include <algorithm>

namespace tidegate {

bool FlowHistory::follow(Instant now, const Change& change) {
  const double rate = change.after;
  const Duration stay = tuning::kStayRoundTrips * change.round_trip;
  if (change.before == 0 && rate > 0) {
    began_at_ = now;
    hop_ = {};
  } else if (change.before > 0 && rate == 0 && now > began_at_ + 2 * tuning::kLoadProof &&
             now < began_at_ + stay) {
    hop_ = {change.before, stay};
    hopped_at_ = now;
  }

  // It was a pulse, so more may follow, and their first asks will come before their reports.
  if (now < surged_at_ + tuning::kLongestPulse && tuning::kSurgeRise * rate < change.before)
    surges_until_ = now + tuning::kPulseMemory;
  if (!change.is_full ||
      rate <= std::max(tuning::kSurgeRise * change.before, tuning::kSurgeLoad * change.cap))
    return false;
  surged_at_ = now;
  surges_until_ = std::max(surges_until_, now + tuning::kLoadProof);
  return true;
}

}  // namespace tidegate

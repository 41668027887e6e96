#include "policy/guard_pace.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "policy/tuning.h"

namespace tidegate {
namespace {

// Measuring walks the meter's log, which is too slow for every packet.
constexpr Duration kMeasuringGap = tuning::kLongestPlanGap / 4;

// The seconds of the share that can be spent at once, if it runs slowed down from then on.
[[nodiscard]] double seconds_saved(Instant now, const Meter& meter) {
  const auto slowdown = static_cast<Share>(tuning::kHarmlessHole * meter.share());
  return to_seconds(Duration{meter.savings(now, slowdown) / meter.share()} - meter.reserved_time());
}

// A share that is half idle is far from its guard. On a long path, the tokens on their way cost each second
// so much already that slowing down could cost the floor.
[[nodiscard]] bool is_worth_pacing(Instant now, const Meter& meter, Duration receipt_wait) {
  return meter.share() > 0 && !meter.guard_allows(now, area(meter.share(), kWindow / 2)) &&
         to_seconds(meter.reserved_time() - receipt_wait) < tuning::kHarmlessHole / 2;
}

}  // namespace

double GuardPace::room(Instant now, const Meter& meter, double rate, double depth, Duration receipt_wait) {
  if (!is_worth_pacing(now, meter, receipt_wait)) {
    room_ = depth;
    return std::numeric_limits<double>::infinity();
  }
  room_ += (1 - tuning::kHarmlessHole) * rate * to_seconds(now - std::exchange(filled_at_, now));
  if (now >= measured_at_ + kMeasuringGap || meter.share() / 2 > measured_share_) {
    room_ = std::max(rate * seconds_saved(now, meter), std::min(room_, depth));
    measured_at_ = now;
    measured_share_ = meter.share();
  }
  return room_;
}

}  // namespace tidegate

#include "police/demand_watch.h"

#include <algorithm>
#include <cmath>

namespace tidegate {
namespace {

constexpr Duration kReviewGap = 1ms;
constexpr Duration kReportGap = 3ms;
constexpr Duration kLongestFullSilence = 300ms;
constexpr double kSurgeLumps = 60;
constexpr double kDenseRate = 30'000;  // Bytes a second.
constexpr double kKnownArrivals = 12;

// A silence that chance gives once in 150 arrivals is enough while others want the share.
constexpr double kSuspectGaps = 5;
constexpr Duration kShortestSuspectSilence = 3ms;

// The error in a reported rate that the owner's slices can absorb.
[[nodiscard]] double dead_band(Regime regime) {
  switch (regime) {
    case Regime::kQuiet:
    case Regime::kRoomy:
      return 0.5;
    case Regime::kTight:
      return 0.06;
    case Regime::kFull:
      return 0.015;
    case Regime::kOver:
      break;
  }
  return 0.06;
}

[[nodiscard]] Duration shortest_silence(Regime regime) {
  if (regime <= Regime::kRoomy) return 250ms;
  return regime == Regime::kTight ? 50ms : 12ms;
}

}  // namespace

Demand DemandWatch::current(Instant now, Regime regime) {
  Demand demand = estimator_.estimate(now);
  demand.rate *= part_;
  if (now >= silence_due(regime) || estimator_.last_arrival() < silent_since_) demand.rate = 0;
  if (demand.rate == 0 && now < busy_until_) demand = {reported_, demand.lump, reported_arrivals_};
  return demand;
}

bool DemandWatch::has_news(Instant now, Regime regime, double slice_rate, bool strained) {
  if (now < next_review_) return false;
  next_review_ = now + kReviewGap;
  const Demand demand = current(now, regime);
  const double noise = 1.5 / std::sqrt(std::max(demand.arrivals, 0.25));
  const bool outgrown = strained || (demand.arrivals >= 3 && demand.rate * (1 - noise) > slice_rate * 0.8);
  if (outgrown && demand.rate > reported_ * 1.2) return true;
  if (regime == Regime::kQuiet && reported_ == 0) return false;
  if (reported_ == 0) return demand.arrivals >= 1 && regime != Regime::kRoomy;
  const double ratio = std::max(demand.rate, reported_) / std::max(1.0, std::min(demand.rate, reported_));
  return ratio - 1 > dead_band(regime) * (1 + noise) + noise;
}

bool DemandWatch::has_surged(Instant now) {
  if (now < next_review_) return false;
  const Demand demand = estimator_.estimate(now);
  return demand.arrivals >= 1.5 && demand.rate > kSurgeLumps * demand.lump &&
         (demand.rate * part_ > 3 * reported_ ||
          (reported_arrivals_ < kKnownArrivals && demand.arrivals >= 2 * reported_arrivals_));
}

bool DemandWatch::is_dense() const { return reported_arrivals_ >= 2 && reported_ > kDenseRate; }

Instant DemandWatch::silence_due(Regime regime) const {
  return reported_ == 0 ? kNever : std::max(busy_until_, silence_shows(regime));
}

Instant DemandWatch::silence_shows(Regime regime) const {
  const Instant last = estimator_.last_arrival();
  const Instant latest = regime >= Regime::kFull ? last + kLongestFullSilence : kNever;
  // Suspicion lasts until traffic is seen to go on. A packet or two may have been on their way.
  if (last < suspected_at_ + kShortestSuspectSilence) {
    return std::max(std::min(latest, estimator_.silent_from(reported_, kSuspectGaps)),
                    last + kShortestSuspectSilence);
  }
  return std::max(std::min(latest, estimator_.silent_from(reported_, DemandEstimator::kSureGaps)),
                  last + shortest_silence(regime));
}

Demand DemandWatch::report(Instant now, Regime regime) {
  const Demand demand = current(now, regime);
  reported_ = demand.rate;
  reported_arrivals_ = demand.arrivals;
  if (demand.rate == 0) silent_since_ = now;
  next_review_ = now + (demand.rate > 0 ? kReportGap : 0ms);
  return demand;
}

}  // namespace tidegate

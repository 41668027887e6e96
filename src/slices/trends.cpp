#include "slices/trends.h"

#include <algorithm>

namespace tidegate {
namespace {

// A sender that adapts, such as TCP, never offers much more than it gets, so overload starts just under the
// cap.
constexpr double kOverloadStarts = 0.97;
constexpr double kOverloadEnds = 0.94;
constexpr Duration kOverloadProof = 200ms;
constexpr Duration kLongestDip = 150ms;

constexpr Duration kUnfairnessProof = 200ms;

constexpr double kDelayMemorySeconds = 0.5;

// A lower thin level must fit into this part of the spare room, for this long.
constexpr double kRoomForLowerLevel = 0.6;
constexpr Duration kLowerLevelProof = 1s;

}  // namespace

void OverloadTrend::observe(Instant now, double load) {
  if (now >= dip_since_ + kLongestDip) since_ = dip_since_ = kNever;
  if (load >= (since_ == kNever ? kOverloadStarts : kOverloadEnds)) {
    since_ = std::min(since_, now);
    dip_since_ = kNever;
  } else if (since_ != kNever) {
    dip_since_ = std::min(dip_since_, now);
  }
}

bool OverloadTrend::overloaded(Instant now) const {
  return std::min(now, dip_since_) >= since_ + kOverloadProof;
}

Instant OverloadTrend::review_at(Instant now) const {
  const Instant proved_at = since_ + kOverloadProof;
  return std::min({kNever, dip_since_ + kLongestDip, proved_at > now ? proved_at : kNever});
}

void FairnessTrend::observe(Instant now, bool fair, double load) {
  unfair_since_ = fair ? kNever : std::min(unfair_since_, now);
  if (fair) fair_load_ = load;
}

Instant FairnessTrend::review_at() const { return std::min(kNever, unfair_since_ + kUnfairnessProof); }

Duration DelayTrend::observe(Instant now, Duration needed, Duration idled, Duration longest) {
  const double weight = std::min(1.0, to_seconds(now - observed_at_) / kDelayMemorySeconds);
  observed_at_ = now;
  usual_seconds_ += (to_seconds(needed) - usual_seconds_) * weight;
  delay_.set(now, std::min(longest, std::max(delay_.at(now), from_seconds(usual_seconds_)) + idled));
  return std::max<Duration>(0s, delay_.at(now) - needed);
}

void ThinTrend::observe(Instant now, const ThinMargins& margins, double spare) {
  level_ = std::max(level_, thin_level(margins, spare));
  const int enough = thin_level(margins, kRoomForLowerLevel * spare);
  if (enough >= level_) needed_at_ = now;
  if (now >= needed_at_ + kLowerLevelProof) level_ = enough;
  review_at_ = enough < level_ ? needed_at_ + kLowerLevelProof : kNever;
}

}  // namespace tidegate

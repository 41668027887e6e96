#include "allocate/leap_filter.h"

#include <algorithm>
#include <utility>

namespace tidegate {

Demand LeapFilter::steady(Instant now, const News& news) {
  double sliced = 0;
  for (const Claim& claim : news.claims)
    sliced += claim.slice > 0 && claim.reach == Reach::kNear ? claim.demand.rate : 0;
  const bool was_in_doubt = std::exchange(is_in_doubt_, false);
  if (!news.is_full || sliced <= news.cap) return steady_ = news.pooled;

  steady_.rate = std::max(steady_.rate, news.handed_over);
  if (news.pooled.rate > steady_.rate + tuning::kSurgeLoad * news.cap) {
    if (!was_in_doubt) leapt_at_ = news.asked_at;
    is_in_doubt_ = now < proved_at();
    const bool has_lasted = was_in_doubt && news.asked_at > leapt_at_ + tuning::kLoadProof * 2 / 3;
    if (is_in_doubt_ || !has_lasted) return steady_;
  }
  // The estimate of large lumps is slow to find that they have ended.
  const bool is_over = news.pooled.rate > tuning::kModestPool * news.cap && !news.has_long_queue &&
                       now > news.asked_at + tuning::kLongestPlanGap;
  return steady_ = is_over ? Demand{} : news.pooled;
}

}  // namespace tidegate

#include "allocate/leap_filter.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

constexpr double kCap = 1e6;

// One slice could fill the cap. Returns the pooled demand that is planned for after it has leapt from
// nothing.
double after_a_leap(double pooled, double handed_over) {
  const std::array claims = {Claim{.demand = {.rate = 2 * kCap}, .slice = kWholeCap / 2}};
  const Instant now{100s};
  LeapFilter filter;
  LeapFilter::News news{.asked_at = now, .claims = claims, .cap = kCap, .is_full = true};
  std::ignore = filter.steady(now, news);
  news.pooled.rate = pooled;
  news.handed_over = handed_over;
  return filter.steady(now + 1ms, news).rate;
}

TEST(LeapFilter, DoubtsAsksThatLeap) { EXPECT_EQ(after_a_leap(80 * kCap, 0), 0); }

// Or the cap would look hardly full, its flows would look dense again, and each plan would undo the last.
TEST(LeapFilter, BelievesDemandThatTheReportsHandOver) {
  EXPECT_EQ(after_a_leap(80 * kCap, 80 * kCap), 80 * kCap);
}

}  // namespace
}  // namespace tidegate

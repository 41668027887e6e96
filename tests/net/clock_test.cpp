#include "net/clock.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

TEST(UnslewedClock, IgnoresASlewAndCountsASuspend) {
  UnslewedClock clock;
  const Duration start = clock.combine(100s, 90s, 80s);
  EXPECT_EQ(clock.combine(113s, 103s, 92s) - start, 12s) << "a twelfth fast, as chrony does";
  EXPECT_EQ(clock.combine(173s, 103s, 92s) - start, 72s) << "a minute's suspend";
}

TEST(UnslewedClock, APauseBetweenReadingsNeitherAddsTimeNorLosesIt) {
  UnslewedClock clock;
  const Duration start = clock.combine(100s, 90s, 80s);
  EXPECT_EQ(clock.combine(100s, 95s, 85s) - start, 5s);
  EXPECT_EQ(clock.combine(105s, 95s, 90s) - start, 10s);
}

TEST(Clock, ABootTimeDeadlineAllowsForTheSlowestSlew) {
  const Duration deadline = to_duration(to_boot_time(local_now() + 1000s));
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  EXPECT_LT(deadline - to_duration(now), 899s);
  EXPECT_GT(deadline - to_duration(now), 800s);
}

}  // namespace
}  // namespace tidegate

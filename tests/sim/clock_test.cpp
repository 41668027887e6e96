#include "sim/clock.h"

#include <gtest/gtest.h>

namespace tidegate::sim {
namespace {

TEST(Clock, DriftsAtItsRate) {
  EXPECT_EQ(Clock(Instant{5s}, 500).read(1000s), Instant{1005s + 500ms});
  EXPECT_EQ(Clock(Instant{5s}, -500).read(1000s), Instant{1004s + 500ms});
}

TEST(Clock, NeverWakesEarly) {
  for (const std::int64_t drift_ppm : {-999, -1, 0, 7, 999}) {
    const Clock clock(Instant{77h}, drift_ppm);
    for (Duration ahead = 1ns; ahead < 1000h; ahead += ahead / 100 + 1ns) {
      const Instant deadline = Instant{77h} + ahead;
      ASSERT_GE(clock.read(clock.when(deadline)), deadline);
      ASSERT_LT(clock.read(clock.when(deadline) - 5ns), deadline);
    }
    EXPECT_EQ(clock.when(kNever), kForever);
  }
}

}  // namespace
}  // namespace tidegate::sim

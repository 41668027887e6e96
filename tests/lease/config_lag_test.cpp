#include "lease/voter/config_lag.h"

#include <gtest/gtest.h>

namespace tidegate::lease {
namespace {

constexpr Instant kStart{100s};

TEST(ConfigLag, TimesEachVersionFromWhenItWasFirstShown) {
  ConfigLag lag;
  lag.shown(kStart, 2, 1);
  lag.shown(kStart + 100ms, 3, 1);
  lag.shown(kStart + 990ms, 3, 2);
  EXPECT_FALSE(lag.is_behind(kStart + 1090ms, 2));
  EXPECT_TRUE(lag.is_behind(kStart + 1110ms, 2));
  EXPECT_FALSE(lag.is_behind(kStart + 1110ms, 3));
}

TEST(ConfigLag, AReplicaThatFollowsAStreamOfChangesIsBehindOnlyByItsOwnLag) {
  for (const std::uint64_t lag_ms : {900, 1100}) {
    ConfigLag lag;
    for (std::uint64_t ms = 0; ms < 5000; ++ms) {
      const std::uint64_t applied = ms - std::min(ms, lag_ms);
      lag.shown(kStart + 1ms * ms, ms, applied);
      if (ms <= 1010) continue;
      ASSERT_EQ(lag.is_behind(kStart + 1ms * ms, applied), lag_ms > 1000) << ms;
    }
  }
}

}  // namespace
}  // namespace tidegate::lease

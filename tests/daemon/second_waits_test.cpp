#include "daemon/attach/second_waits.h"

#include <gtest/gtest.h>

#include <map>

namespace tidegate::attach {
namespace {

using Peaks = std::map<CapId, double>;
constexpr Instant kNow{10s};

Peaks take(SecondWaits& waits, Instant now = kNow) {
  Peaks peaks;
  waits.take(now, [&](CapId cap, double bytes) { peaks[cap] = bytes; });
  return peaks;
}

TEST(SecondWaits, AddUpPacketsThatWaitedTogetherThoughTheyLeaveApart) {
  SecondWaits waits;
  waits.add(kNow, 2, 100, 120, 1000);
  EXPECT_EQ(take(waits), (Peaks{{2, 1000}}));
  waits.add(kNow, 2, 110, 125, 500);
  waits.add(kNow, 4, 110, 125, 70);
  EXPECT_EQ(take(waits), (Peaks{{2, 1500}, {4, 70}}));
  EXPECT_EQ(take(waits), Peaks{});
}

TEST(SecondWaits, FindTheLengthOfAStandingQueueWhileTheTimerWraps) {
  SecondWaits waits;
  for (std::uint32_t tick = UINT32_MAX - 2000; tick != 2000; ++tick) waits.add(kNow, 2, tick, tick + 5, 1000);
  EXPECT_EQ(take(waits), (Peaks{{2, 5000}}));
}

TEST(SecondWaits, ForgetWhatLeftLongAgo) {
  SecondWaits waits;
  waits.add(kNow, 2, 100, 120, 1000);
  std::ignore = take(waits);
  waits.add(kNow + 3000h, 2, 100, 120, 300);
  EXPECT_EQ(take(waits, kNow + 3000h), (Peaks{{2, 300}}));
}

}  // namespace
}  // namespace tidegate::attach

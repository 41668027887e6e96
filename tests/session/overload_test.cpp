// How a server and the owner cope with an owner that is short of time.
#include <gtest/gtest.h>

#include "session/ask_window.h"
#include "session/backlog_gauge.h"

namespace tidegate {
namespace {

class Window : public testing::Test {
 protected:
  // Asks for all that there is room for, and has the answers after `round_trip`.
  void fill(Duration round_trip, int times) {
    for (int i = 0; i < times; ++i) {
      window.count(++sequence, window.room(now));
      ASSERT_EQ(window.room(now), 0);
      window.acknowledge(now += round_trip, sequence);
    }
  }

  AskWindow window;
  Instant now{100s};
  std::uint64_t sequence = 0;
};

TEST_F(Window, IsSmallUntilTheOwnerHasAnsweredAndAgainAfterAQuietTime) {
  window.set_terms(96, 1ms, 3ms);
  const std::size_t least = window.room(now);
  EXPECT_LT(least, 16);
  fill(1ms, 10);
  EXPECT_GT(window.room(now), 100 * least);
  EXPECT_EQ(window.room(now + 1s), least);
}

TEST_F(Window, GrowsFarMoreSlowlyForAnOwnerThatIsBehind) {
  window.set_terms(96, 1ms, 3ms);
  fill(50ms, 10);
  EXPECT_LT(window.room(now), 250);
}

TEST_F(Window, ALongPathIsNoBacklog) {
  window.set_terms(96, 45ms, 3ms);
  fill(45ms, 10);
  EXPECT_GT(window.room(now), 5000);
}

TEST(BacklogGauge, ShowsOnlyADelayThatEveryFrameHas) {
  const Instant now{100s};
  BacklogGauge gauge;
  for (int i = 0; i < 100; ++i) gauge.count(now, i % 4 == 0 ? 1ms : 100ms);
  EXPECT_EQ(gauge.peak(now), 0s);
  for (int i = 0; i < 16; ++i) gauge.count(now, 45ms);
  EXPECT_EQ(gauge.peak(now), 40ms);
  EXPECT_EQ(gauge.peak(now + 1s), 0s);
}

}  // namespace
}  // namespace tidegate

#include "session/ask_brake.h"

#include <gtest/gtest.h>

#include "session/backlog_gauge.h"

namespace tidegate {
namespace {

class Brake : public testing::Test {
 protected:
  void ask_and_wait(Duration round_trip, int times) {
    for (int i = 0; i < times; ++i) {
      brake.count(now, ++sequence, 1);
      brake.acknowledge(now += round_trip, sequence);
    }
  }

  AskBrake brake;
  Instant now{100s};
  std::uint64_t sequence = 0;
};

TEST_F(Brake, TightensWithTheBacklogAndLetsGoAfterIt) {
  brake.set_terms(96, 1ms);
  const std::size_t free = brake.room(now);
  ask_and_wait(31ms, 20);
  EXPECT_LT(brake.room(now), free / 100);
  EXPECT_GT(brake.room(now), 0);
  ask_and_wait(1ms, 1000);
  EXPECT_EQ(brake.room(now), free);
}

TEST_F(Brake, ALongPathIsNoBacklog) {
  brake.set_terms(96, 45ms);
  const std::size_t free = brake.room(now);
  ask_and_wait(45ms, 20);
  EXPECT_EQ(brake.room(now), free);
}

TEST_F(Brake, ActsBeforeTheOwnerHasAnsweredAnything) {
  brake.set_terms(96, 1ms);
  brake.count(now, 1, 100);
  EXPECT_GT(brake.room(now + 5ms), 0);
  EXPECT_EQ(brake.room(now + 30ms), 0);
  brake.acknowledge(now += 1s, 1);
  EXPECT_GT(brake.room(now), 100);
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

TEST(BacklogGauge, TellsOverloadFromOneStall) {
  Instant now{100s};
  BacklogGauge gauge;
  for (int i = 0; i < 1000; ++i) gauge.count(now, 45ms);
  EXPECT_LT(gauge.lasting(now), 2ms);
  for (int i = 0; i < 10'000; ++i) gauge.count(now += 100us, 45ms);
  EXPECT_GT(gauge.lasting(now), 35ms);
}

}  // namespace
}  // namespace tidegate

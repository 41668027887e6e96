#include "session/path_gauge.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

class Lateness : public testing::Test {
 protected:
  void exchange_for(Duration span, Duration round_trip) {
    for (const Instant end = now + span; now < end; now += 5ms) {
      wire::SliceBundle bundle;
      other.label(now, bundle);
      bundle.set_echo(stamp_of(now - round_trip));
      path.hear(now, bundle);
      path.note_answer();
    }
  }

  Instant now{1h};
  PathGauge path;
  PathGauge other;
};

TEST_F(Lateness, IsNotRaisedByAPathThatGrowsShorter) {
  exchange_for(1s, 100ms);
  path.note_acknowledgement(now, 150ms);
  EXPECT_EQ(path.lateness(now), 50ms);
  exchange_for(50ms, 1ms);
  EXPECT_LE(path.lateness(now), 50ms);
}

TEST_F(Lateness, IsNotRaisedByAPathThatGrowsLonger) {
  exchange_for(1s, 1ms);
  exchange_for(5ms, 41ms);
  path.note_acknowledgement(now, 41ms);
  EXPECT_EQ(path.lateness(now), 0s);
}

TEST_F(Lateness, IsNoneForAReaderThatATokenWouldOutlast) {
  exchange_for(1s, 1ms);
  path.note_acknowledgement(now, tuning::kTokenLife);
  EXPECT_EQ(path.lateness(now), 0s);
}

TEST_F(Lateness, IsNoneOnceALossHasShown) {
  exchange_for(1s, 1ms);
  path.note_acknowledgement(now, 100ms);
  EXPECT_GT(path.lateness(now), 0s);
  path.note_loss(now);
  EXPECT_EQ(path.lateness(now), 0s);
}

}  // namespace
}  // namespace tidegate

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
  path.note_lateness(now, 20ms);
  EXPECT_EQ(path.lateness(now), 20ms);
  exchange_for(50ms, 1ms);
  EXPECT_LE(path.lateness(now), 20ms);
}

TEST_F(Lateness, EndsOnceTheMeanHasFollowedAPathThatGrowsLonger) {
  exchange_for(1s, 1ms);
  path.note_lateness(now, 40ms);
  exchange_for(200ms, 41ms);
  EXPECT_EQ(path.lateness(now), 0s);
}

}  // namespace
}  // namespace tidegate

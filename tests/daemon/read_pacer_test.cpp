#include "daemon/relay/read_pacer.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

class ReadPacerTest : public testing::Test {
 protected:
  // For `span`, a train arrives every `spacing`, and is read as the pacer says. Returns the gap at the end,
  // which is zero if the socket is watched.
  Duration play(Duration span, Duration spacing, std::size_t train = 1, Duration oversleep = 0s) {
    Instant arrival = now_ + spacing;
    for (const Instant end = now_ + span; now_ < end;) {
      now_ = (pacer_.next_read() == kNever ? arrival : pacer_.next_read()) + oversleep;
      pacer_.note_oversleep(oversleep);
      std::size_t packets = 0;
      for (; arrival <= now_; arrival += spacing) packets += train;
      pacer_.note_read(now_, packets);
    }
    return pacer_.next_read() == kNever ? 0s : pacer_.next_read() - now_;
  }

  ReadPacer pacer_;
  Instant now_;
};

TEST_F(ReadPacerTest, WatchesASocketThatWakesItSeldom) {
  EXPECT_EQ(play(1s, 1ms), 0s);
  EXPECT_EQ(play(1s, 5ms, 100), 0s);
}

TEST_F(ReadPacerTest, ReadsABusySocketByTheClockUntilItFallsQuiet) {
  EXPECT_EQ(play(30ms, 100us), ReadPacer::kUsualGap);
  EXPECT_EQ(play(30ms, 10ms), 0s);
}

TEST_F(ReadPacerTest, ShortensTheGapSoonAfterAFloodBegins) {
  play(30ms, 100us);
  const Duration gap = play(2ms, 2us);
  EXPECT_GT(gap, 0s);
  EXPECT_LT(gap, 50us);
}

TEST_F(ReadPacerTest, LengthensTheGapOnlyWhileCoresAreScarce) {
  EXPECT_EQ(play(1s, 200us, 1, 1ms), ReadPacer::kLongestGap);
  EXPECT_EQ(play(1s, 200us, 1, 5ms), ReadPacer::kLongestGap);
  EXPECT_EQ(play(500ms, 200us, 1, 90us), ReadPacer::kUsualGap);
}

TEST_F(ReadPacerTest, RestsOnlyWhileCoresAreScarceAndPacketsKeepComing) {
  play(1s, 4ms, 1, 140us);
  EXPECT_EQ(pacer_.rest_until(now_), kLongAgo);
  play(1s, 4ms, 1, 1ms);
  EXPECT_EQ(pacer_.rest_until(now_), now_ + ReadPacer::kLongestRest);
  EXPECT_EQ(pacer_.rest_until(now_ + 100ms), kLongAgo);
  play(5s, 100ms, 1, 1ms);
  EXPECT_EQ(pacer_.rest_until(now_), kLongAgo);
}

TEST_F(ReadPacerTest, OnlyASparseServerOfALargeRegionRestsLonger) {
  play(2s, 4ms, 1, 1ms);
  EXPECT_EQ(pacer_.rest_until(now_, 3ms), now_ + ReadPacer::kLongestRest);
  EXPECT_EQ(pacer_.rest_until(now_, 35ms), now_ + 30ms);
  play(1s, 170us, 1, 1ms);
  EXPECT_EQ(pacer_.rest_until(now_, 35ms), kLongAgo);
}

TEST_F(ReadPacerTest, ARestGathersOnlyAFewPackets) {
  play(1s, 1ms, 1, 1ms);
  EXPECT_NEAR(to_seconds(pacer_.rest_until(now_) - now_), 0.004, 0.0005);
  play(5ms, 2us, 1, 1ms);
  EXPECT_EQ(pacer_.rest_until(now_), kLongAgo);
}

TEST_F(ReadPacerTest, AServerWithManyPacketsRestsOnlyWhileItsMachineIsFull) {
  play(1s, 500us, 1, 8ms);
  EXPECT_NEAR(to_seconds(pacer_.rest_until(now_) - now_), 0.016, 0.001);
  play(1s, 20us, 1, 8ms);
  EXPECT_EQ(pacer_.rest_until(now_), kLongAgo);
  play(1s, 500us, 1, 8ms);
  play(200ms, 500us, 1, 100us);
  EXPECT_EQ(pacer_.rest_until(now_), kLongAgo);
}

}  // namespace
}  // namespace tidegate

#include "daemon/standby/vigil.h"

#include <gtest/gtest.h>

namespace tidegate::standby {
namespace {

using enum ThreadState;

class VigilTest : public testing::Test {
 protected:
  // How long a thread may stay so, if the standby gets to look once in `gap`.
  Duration patience(ThreadState state, Duration gap = Vigil::kLookGap) {
    ++signs.turns;
    const Instant began = now += gap;
    while (!vigil.look(now, signs, [&] { return state; })) now += gap;
    return now - began;
  }

  Vigil vigil;
  Vigil::Signs signs;
  Instant now{1h};
};

TEST_F(VigilTest, ItWaitsTheLongerTheLessSureItIs) {
  EXPECT_EQ(patience(kDying), 1ms);
  EXPECT_EQ(patience(kStopped), 5ms);
  EXPECT_EQ(patience(kBlocked), 101ms);
  EXPECT_EQ(patience(kRunnable), 500ms);
}

TEST_F(VigilTest, TimeInWhichItDidNotRunItselfCountsForNextToNothing) {
  EXPECT_GT(patience(kStopped, 1s), 2s);
  EXPECT_GT(patience(kRunnable, 100ms), 20s);
}

TEST_F(VigilTest, AThreadThatTurnsNowAndThenIsLeftAlone) {
  for (int look = 0; look < 100'000; ++look) {
    signs.turns = look / 400;
    const ThreadState state = look % 100 < 90 ? kBlocked : look % 100 < 93 ? kStopped : kRunnable;
    ASSERT_EQ(vigil.look(now += Vigil::kLookGap, signs, [&] { return state; }), std::nullopt);
  }
}

TEST_F(VigilTest, EachStallDoublesItsPatienceButNotForASignal) {
  signs.stalls = 2;
  EXPECT_EQ(patience(kRunnable), 2s);
  EXPECT_EQ(patience(kBlocked), 401ms);
  EXPECT_EQ(patience(kStopped), 5ms);
}

TEST_F(VigilTest, ItIsSlowToEndAProcessThatHasNothingToHandOver) {
  signs.can_hand_over = false;
  for (const ThreadState state : {kRunnable, kBlocked, kStopped}) EXPECT_EQ(patience(state), 8s);
  EXPECT_EQ(patience(kDying), 1ms);
}

TEST(ThreadState, IsReadPastAnyName) {
  EXPECT_EQ(parse_thread_state("7 (a) T (b) R 1 7 7 0 -1 4194560 9"), kRunnable);
  EXPECT_EQ(parse_thread_state("7 (tidegate) T 1 7 7 0 -1 4194560 9"), kStopped);
  EXPECT_EQ(parse_thread_state("7 (tidegate) t 1 7 7 0 -1 4194560 9"), kBlocked);
  EXPECT_EQ(parse_thread_state("7 (tidegate) D 1 7 7 0 -1 4195584 9"), kDying);
  EXPECT_EQ(parse_thread_state("7 (tidegate) Z 1 7 7 0 -1 4194564 9"), kDying);
  EXPECT_EQ(parse_thread_state(""), kDying);
}

}  // namespace
}  // namespace tidegate::standby

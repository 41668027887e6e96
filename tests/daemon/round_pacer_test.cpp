#include "daemon/round_pacer.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

// How many rounds a loop begins in a second, if work is always waiting and each round takes 10 us.
int rounds_in_a_second(RoundPacer& pacer, Instant& now, Instant due) {
  int rounds = 0;
  for (const Instant end = now + 1s; now < end; ++rounds)
    now = std::max(now + 10us, pacer.next_round(now, due));
  return rounds;
}

TEST(RoundPacer, SpacesTheRoundsOfABusyLoopAndNotThoseOfAQuietOne) {
  RoundPacer pacer(1ms);
  Instant now;
  EXPECT_NEAR(rounds_in_a_second(pacer, now, kNever), 1032, 2);
  now += 100ms;
  for (int round = 0; round < 30; ++round) EXPECT_LE(pacer.next_round(now, kNever), now);
}

TEST(RoundPacer, NeverHoldsBackALoopThatIsBehindNorMakesItPayLater) {
  RoundPacer pacer(1ms);
  Instant now;
  EXPECT_EQ(rounds_in_a_second(pacer, now, kLongAgo), 100'000);
  EXPECT_LE(pacer.next_round(now, kNever), now + 1ms);
}

TEST(RoundPacer, HurriesOnlyForAMoment) {
  RoundPacer pacer(1ms);
  Instant now;
  rounds_in_a_second(pacer, now, kNever);
  pacer.hurry(now);
  EXPECT_NEAR(rounds_in_a_second(pacer, now, kNever), 400 + 996, 2);
}

}  // namespace
}  // namespace tidegate

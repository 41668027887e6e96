// A server that stops and starts again within an interval's last second.
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Only the second process forwards for this group.
constexpr Key kLate = key_of(2, Direction::kIngress);

class LastSecondTest : public UsageTest {
 protected:
  LastSecondTest() {
    region.name({2, "late"});
    run_into_next_interval(-1);
    region.run(200ms);
    region.stop(kS1);
    region.run(100ms);
  }

  void forward_until_the_interval_ends() {
    region.start(kS1);
    region.offer(kS1, passing(kLate, 700));
    region.run(800ms);
    region.stop_traffic(kS1);
  }

  void expect_its_bytes_in_that_interval() {
    for (std::uint16_t replica = 0; replica < 3; ++replica) {
      const UsageReport usage = region.usage(replica, {.name = "late"}).value().report;
      EXPECT_THAT(ingress(usage).bytes, ElementsAre(700, 0)) << "a" << replica;
      EXPECT_THAT(gaps(usage), IsEmpty()) << "a" << replica;
    }
  }
};

TEST_F(LastSecondTest, ItsBytesAreBilledInThatInterval) {
  forward_until_the_interval_ends();
  region.run(3s);
  expect_its_bytes_in_that_interval();
}

TEST_F(LastSecondTest, ExplainHasThemToo) {
  const Second last = region.now();
  forward_until_the_interval_ends();
  region.run(3s);
  EXPECT_EQ(region.explain(0, 2, {last, last + 1}).directions[0].total.forwarded, 700);
}

// It forwards a byte in every millisecond.
TEST_F(UsageTest, ARestartWithinAnySecondInventsNoPeak) {
  region.run(5s + 200ms);
  const Second from = region.now();
  region.offer(kS1, passing(kAcme, 200));
  region.stop(kS1);
  region.start(kS1);
  region.offer(kS1, passing(kAcme, 1800));
  region.run(2s);
  region.offer(kS1, passing(kAcme, 1000));
  region.run(3s);
  const ExplainedDirection explained = region.explain(0, 1, {from, from + 3}).directions[0];
  for (const ExplainedSecond& second : explained.seconds) EXPECT_NEAR(second.traffic.forwarded, 4000, 50);
  EXPECT_EQ(explained.total.forwarded, 12'000);
  for (const Second second : {from, from + 1})
    EXPECT_THAT(region.rates(0, {}, second).missing, ElementsAre(kS1));
  expect_exact_everywhere();
}

TEST_F(LastSecondTest, AlsoFromAnEmptyDisk) {
  region.wipe(kS1);
  forward_until_the_interval_ends();
  region.run(3s);
  expect_its_bytes_in_that_interval();
}

TEST_F(LastSecondTest, AnEmptyDiskThatForwardsNothingInItLeavesNoGap) {
  region.wipe(kS1);
  region.start(kS1);
  region.stop_traffic(kS1);
  region.run(4s);
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(LastSecondTest, BooksThatCopyThemCountThemOnce) {
  region.kill(kA0);
  region.wipe(kA1);
  forward_until_the_interval_ends();
  region.run(3s);
  region.cut_off(kS1, true);
  start_the_rest();
  region.run(40s);
  region.cut_off(kS1, false);
  region.run(40s);
  expect_its_bytes_in_that_interval();
}

TEST_F(LastSecondTest, ACrashBeforeTheyAreStatedIsAGapInThatInterval) {
  forward_until_the_interval_ends();
  region.kill(kS1);
  region.start(kS1);
  region.run(5s);
  EXPECT_THAT(report().intervals.at(0).gaps, ElementsAre(Gap{1, 1}));
}

TEST_F(LastSecondTest, ALateSampleOfThemMarksBothIntervals) {
  region.start(kS1);
  region.run(500ms);
  region.pause(kS1, true);
  region.run(900ms);
  region.note_packet(kS1, /*unpoliced=*/false);
  region.pause(kS1, false);
  region.run(4s);
  const UsageReport usage = report();
  for (const IntervalState& interval : usage.intervals) EXPECT_THAT(interval.gaps, ElementsAre(Gap{1, 1}));
}

TEST_F(UsageTest, SoDoPacketsThatLeaveInABriefStallAtAnIntervalsEnd) {
  for (const bool stops : {false, true}) {
    region.run(kInterval * 1s);
    run_into_next_interval(-1);
    region.run(900ms);
    region.pause(kS1, true);
    region.run(400ms);
    region.note_packet(kS1, /*unpoliced=*/false);
    region.pause(kS1, false);
    if (stops) region.stop(kS1);
    region.run(1700ms);
    start_the_rest();
    region.run(3s);
    const UsageReport usage = report();
    for (const IntervalState& interval : std::span(usage.intervals).last(2))
      EXPECT_THAT(interval.gaps, ElementsAre(Gap{1, 1})) << stops;
  }
}

// Each stop states a second in advance.
TEST_F(UsageTest, QuickRestartsMoveNoBytesIntoTheNextInterval) {
  region.name({2, "late"});
  run_into_next_interval(-2);
  region.run(100ms);
  region.offer(kS1, passing(kLate, 700));
  for (int restart = 0; restart < 5; ++restart) {
    region.stop(kS1);
    region.start(kS1);
    region.run(100ms);
  }
  region.run(1500ms);
  region.stop_traffic(kS1);
  region.run(10s);
  const UsageReport usage = region.usage(0, {.name = "late"}).value().report;
  EXPECT_THAT(ingress(usage).bytes, ElementsAre(6 * 700, 0));
  EXPECT_THAT(gaps(usage), IsEmpty());
}

TEST_F(UsageTest, NorDoManyLoseAny) {
  for (int restart = 0; restart < 15; ++restart) {
    region.stop(kS1);
    region.start(kS1);
    region.run(100ms);
  }
  region.run(10s);
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

}  // namespace
}  // namespace tidegate::telemetry

// A standby goes on with the record of a process that was killed.
#include "support/known_issue.h"
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::IsEmpty;
using testing::Not;

class TakeoverTest : public UsageTest {
 protected:
  TakeoverTest() { region.run(20s + 400ms); }

  // The killed process's mark was `behind` seconds before the end of its log. Its last sample had 50 bytes.
  void take_over(Second behind, bool has_unmarked_sample) {
    const Second marked = region.recorder(kS1).filed_until() - behind;
    region.kill(kS1);
    region.start(kS1);
    Recorder::Leftover leftover{region.time_at(kS1) - 400ms, {passing(kAcme, 7)}, false, marked};
    if (has_unmarked_sample) leftover.last_sample = {passing(kAcme, 50)};
    region.recorder(kS1).take_leftover(std::move(leftover));
    region.run(3s);
    settle();
  }

  std::uint64_t billed_for_it() { return ingress(report()).total_bytes - region.forwarded(kAcme); }
};

TEST_F(TakeoverTest, ItsLastBytesAreBilledWithNoGap) {
  take_over(0, false);
  EXPECT_EQ(billed_for_it(), 7);
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(TakeoverTest, SoIsASampleThatNeverReachedTheLog) {
  take_over(0, true);
  EXPECT_EQ(billed_for_it(), 57);
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(TakeoverTest, OneThatReachedItUnmarkedIsNotBilledTwice) {
  take_over(1, true);
  EXPECT_EQ(billed_for_it(), 7);
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(TakeoverTest, ALogThatEndsAnywhereElseLeavesAGap) {
  for (const Second behind : {-1, 1}) {
    const std::map<int, Second> before = gaps(report());
    take_over(behind, false);
    EXPECT_THAT(gaps(report()), Not(before));
    region.run(5s);
  }
}

// With no standby, the kernel has forwarded evenly by the outage policy for two intervals.
TEST_F(TakeoverTest, KnownIssueWhatPassedWithNoDaemonIsBilledWhenItPassed) {
  constexpr std::uint64_t kBytes = 1'000'000'000'000;
  constexpr Duration kOrphaned = 2 * kInterval * 1s;
  region.kill(kS1);
  region.run(kOrphaned);
  region.start(kS1);
  region.recorder(kS1).take_leftover({region.time_at(kS1) - kOrphaned - 400ms, {passing(kAcme, kBytes)}});
  region.run(3s);
  settle();
  ASSERT_EQ(billed_for_it(), kBytes);
  EXPECT_THAT(gaps(report()), Not(IsEmpty()));
  known_issue::fails("orphaned-bytes-are-dated-at-the-crash",
                     [&] { EXPECT_THAT(ingress(report()).bytes, testing::Each(testing::Lt(kBytes))); });
}

}  // namespace
}  // namespace tidegate::telemetry

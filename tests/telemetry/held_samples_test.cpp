// A server that gets to file its samples only some seconds after an interval's end.
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class HeldSamplesTest : public UsageTest {
 protected:
  // It has no traffic before that end, and 1,000 bytes in each of the five seconds after it.
  UsageReport restart(Duration before_end, Duration downtime, Duration wall_error = {}) {
    region.stop_traffic();
    run_into_next_interval(-10);
    region.run(10s - before_end - downtime);
    region.stop(kS1);
    region.run(downtime);
    region.cut_off(kS1, true);
    region.step_wall_clock(kS1, wall_error);
    region.start(kS1);
    region.run(before_end + 100ms);
    region.offer(kS1, passing(kAcme, 1000));
    region.run(5s);
    region.stop_traffic();
    region.cut_off(kS1, false);
    region.run(15s);
    return report();
  }
};

TEST_F(HeldSamplesTest, AStartInAnIntervalsLastSecondBillsItNothingOfTheNext) {
  const UsageReport usage = restart(900ms, 3s);
  EXPECT_THAT(ingress(usage).bytes, ElementsAre(0, 5000));
  EXPECT_THAT(gaps(usage), IsEmpty());
}

TEST_F(HeldSamplesTest, ARestartWithinASecondShiftsNoLaterOne) {
  const Second end = interval_of(region.now()) + kInterval;
  EXPECT_THAT(ingress(restart(1500ms, 100ms)).bytes, ElementsAre(0, 5000));
  EXPECT_EQ(region.explain(0, 1, {end, end + 5}).directions[0].total.forwarded, 5000);
}

TEST_F(HeldSamplesTest, AWallClockThatIsOffLeavesAGapAtTheIntervalsEnd) {
  const UsageReport usage = restart(3900ms, 3s, -400ms);
  EXPECT_EQ(ingress(usage).total_bytes, 5000);
  EXPECT_THAT(usage.intervals.at(1).gaps, ElementsAre(Gap{1, 1}));
}

}  // namespace
}  // namespace tidegate::telemetry

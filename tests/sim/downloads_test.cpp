// TCP that backs off gets what one central shaper would give it.
#include "sim/random_plan.h"
#include "sim/sharing_story.h"
#include "sim/trial.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

// Its servers have a worker each.
struct Downloaders : Sharers {
  Downloaders(Rate cap, std::uint16_t servers, Duration length) : Sharers(servers, length) {
    script.add_group("acme", cap);
    plan.conditions.workers = {.count = 1, .row_is_one_flow = true};
  }

  void add(Duration start, std::uint16_t server, Download download) {
    script.offer(0, {.start = start, .end = kForever, .bytes = 1500, .servers = {server}, .tcp = true});
    download.row = plan.downloads.size();
    plan.downloads.push_back(download);
  }

  [[nodiscard]] Duration longest_wait() const {
    std::uint32_t longest_us = 0;
    for (const audit::PacketRecord& packet : simulate(plan, {}).packets)
      longest_us = std::max(longest_us, packet.received_us - packet.sent_us);
    return 1us * longest_us;
  }
};

TEST(Downloads, OfTheModelFillACentralShaperAndBackOff) {
  Downloaders region(mbps(100), 1, 10s);
  region.add(0s, 0, {.round_trip = 20ms, .link = mbps(1000)});
  const Goodput goodput(region.plan.scenario, shape_centrally(region.plan.scenario, region.plan.downloads));
  EXPECT_NEAR(goodput.part_of_cap, 1, 0.01);
  EXPECT_GT(goodput.lost_part, 0);
  EXPECT_LT(goodput.lost_part, 0.001);
}

TEST(Downloads, AShortOneThatFitsTheDefaultSliceWaitsForNoFarOwner) {
  Downloaders region(mbps(100), 8, 1s);
  region.plan.conditions.workers = {};
  region.plan.conditions.delay = 15ms;
  region.add(0s, 0, {.round_trip = 500us, .link = mbps(10'000), .segments = 70});
  EXPECT_LT(region.longest_wait(), 1ms);
}

TEST(Downloads, ASlowStartOnOneServerWaitsNoLongerThanAtAShaper) {
  Downloaders region(mbps(10'000), 1, 900ms);
  region.add(0s, 0, {.round_trip = 50ms, .link = mbps(25'000), .most_segments = 43, .segments = 16'000});
  std::uint32_t shapers_us = 0;
  for (const audit::PacketRecord& packet : shape_centrally(region.plan.scenario, region.plan.downloads))
    shapers_us = std::max(shapers_us, packet.received_us - packet.sent_us);
  EXPECT_LT(region.longest_wait(), 1us * shapers_us + 2ms);
}

TEST(Downloads, TheRoomThatOneHasTakenGoesToOtherServersTrafficWithoutALoss) {
  Downloaders region(mbps(2000), 4, 1s);
  region.add(0s, 0, {.round_trip = 20ms, .link = mbps(10'000), .most_segments = 43, .segments = 2500});
  region.script.offer(0,
                      {.start = 400ms, .end = 800ms, .rate = mbps(1000), .bytes = 1500, .servers = {1, 2}});
  EXPECT_LT(region.longest_wait(), 20ms);
}

TEST(Downloads, KnownIssueASlowStartReachesALargeCap) {
  const Trial trial = run_trial(random_plan(66, Family::kDownloads), {});
  for (const Violation& violation : trial.violations) EXPECT_EQ(violation.check, "goodput");
  known_issue::fails("slow-start-outruns-its-slice", [&] { EXPECT_TRUE(trial.violations.empty()); });
}

class DownloadSeeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(DownloadSeeds, GetAShapersGoodput) {
  for (const Violation& violation : run_trial(random_plan(GetParam(), Family::kDownloads), {}).violations)
    ADD_FAILURE() << violation.check << ": " << violation.detail;
}

// Slow starts on a small part of a large cap, windows with pauses between them, and UDP beside CUBIC.
INSTANTIATE_TEST_SUITE_P(Mended, DownloadSeeds, testing::Values(39, 111, 68, 36));

}  // namespace
}  // namespace tidegate::sim

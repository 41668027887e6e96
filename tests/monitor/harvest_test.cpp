#include "watch/collected_traffic.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "monitor/summary.h"

namespace tidegate::monitor {
namespace {

using telemetry::Cause;
using telemetry::Talker;

constexpr GroupLimits kGroup{.caps = {Rate{80'000}, kUnlimited}, .serial = 5};
constexpr GroupLimits kCeiling{.caps = {Rate{8'000}, kUnlimited}, .serial = 6, .parent = 1};
constexpr telemetry::Key kKey = telemetry::key_of(5, Direction::kIngress);

CollectedTraffic collected_with_a_ceiling() {
  return {.usage = {{.cap = cap_id(2, Direction::kIngress),
                     .limits = kCeiling,
                     .offered_bytes = 4000,
                     .forwarded_bytes = 900,
                     .dropped_bytes = {3000, 100}},
                    {.cap = cap_id(1, Direction::kIngress),
                     .limits = kGroup,
                     .offered_bytes = 1400,
                     .forwarded_bytes = 1400}},
          .talks = {{.cap = cap_id(2, Direction::kIngress), .address = Address::ipv4(9), .bytes = 700}},
          .groups = {{1, kGroup}, {2, kGroup}}};
}

TEST(CollectedTrafficTest, ACeilingIsNeitherBilledNorListedButItsDropsAreItsGroups) {
  const telemetry::Sample sample = sample_of(collected_with_a_ceiling());
  ASSERT_EQ(sample.lines.size(), 1);
  EXPECT_EQ(sample.lines[0].key, kKey);
  EXPECT_EQ(sample.lines[0].forwarded, 1400);
  EXPECT_EQ(sample.lines[0].offered, 4500);
  EXPECT_THAT(
      sample.talkers,
      testing::ElementsAre(Talker{.key = kKey, .ceiling = 6, .dropped = 3000},
                           Talker{.key = kKey, .address = Address::ipv4(9), .dropped = 700, .samples = 1}));

  const telemetry::ExplainedDirection direction{.total = attribute(sample.lines[0], 0, false),
                                                .talkers = rank(sample.talkers, 1400)};
  EXPECT_EQ(direction.total.main_cause(), Cause::kOverCeiling);
  EXPECT_EQ(direction.total.dropped_below_cap(), 100);
  EXPECT_THAT(summarise(direction, false, {{6, "0.0.0.9"}}),
              testing::HasSubstr("0.0.0.9 was offered more than its ceiling"));
}

TEST(CollectedTrafficTest, ACeilingsRealDropsCountInTheSecondThatShadowModeEnds) {
  CollectedTraffic collected = collected_with_a_ceiling();
  for (Usage earlier : std::vector(collected.usage)) {
    earlier.limits.shadow = true;
    earlier.dropped_bytes = {7};
    collected.usage.insert(collected.usage.begin(), earlier);
  }
  const std::vector<telemetry::Line> lines = telemetry::sorted_and_merged(sample_of(collected).lines);
  ASSERT_EQ(lines.size(), 1);
  EXPECT_FALSE(lines[0].shadow);
  EXPECT_EQ(lines[0].over_ceiling, 3000);
}

TEST(CollectedTrafficTest, WhatAShadowGroupLosesWithoutALeaseIsNotBlamedOnTheNextHop) {
  const telemetry::Line line{.offered = 1000, .shadow = true, .unsent = 1000};
  telemetry::ExplainedDirection direction{.total = attribute(line, 0, false), .carriers = {{.sum = line}}};
  EXPECT_THAT(summarise(direction, true, {}), testing::HasSubstr("s0 could not send them"));
  direction.carriers[0].seconds_without_lease = 1;
  EXPECT_THAT(summarise(direction, true, {}), testing::HasSubstr("because s0 could not send them"));
  direction.carriers[0].unsent_without_lease = 1000;
  EXPECT_THAT(summarise(direction, true, {}), testing::HasSubstr("s0 had no lease"));
  direction.carriers.push_back({.server = 1, .sum = line});
  EXPECT_THAT(summarise(direction, true, {}),
              testing::ContainsRegex("because s0 had no lease.*, and s1 could not send them"));
}

TEST(CollectedTrafficTest, AShadowGroupIsBilledOnceForWhatItsCeilingWouldHaveDropped) {
  CollectedTraffic collected = collected_with_a_ceiling();
  collected.groups[1].shadow = collected.usage[0].limits.shadow = collected.usage[1].limits.shadow = true;
  collected.usage[1].offered_bytes = collected.usage[1].forwarded_bytes = 4500;  // All that left.
  const telemetry::Line line = sample_of(collected).lines.at(0);
  EXPECT_EQ(line.forwarded, 4500);
  EXPECT_EQ(line.offered, 4500);
  EXPECT_EQ(line.over_ceiling, 3000);
}

TEST(CollectedTrafficTest, AGroupAndItsCeilingKeepTheirOwnProfiles) {
  CollectedTraffic collected = collected_with_a_ceiling();
  collected.usage[0].profile = 0xf0;
  collected.usage[1].profile = 0xff;
  EXPECT_EQ(sample_of(collected).ceilings.at(0).profile, 0xf0);
  EXPECT_EQ(sample_of(collected).lines.at(0).profile, 0xff);
}

TEST(CollectedTrafficTest, APacketThatIsTooBigCountsOnce) {
  CollectedTraffic collected = collected_with_a_ceiling();
  for (Usage& usage : collected.usage) usage.too_big_bytes = 9000;
  EXPECT_EQ(sample_of(collected).lines.at(0).too_big, 9000);
}

TEST(CollectedTrafficTest, AGroupWhoseCeilingDroppedEverythingStillHasALine) {
  CollectedTraffic collected = collected_with_a_ceiling();
  collected.usage.pop_back();
  const telemetry::Sample sample = sample_of(collected);
  ASSERT_EQ(sample.lines.size(), 1);
  EXPECT_EQ(sample.lines[0].offered, 3100);
  EXPECT_EQ(sample.lines[0].cap, kGroup.caps[0]);
}

}  // namespace
}  // namespace tidegate::monitor

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

TEST_F(UsageTest, SumsServersByIntervalAndIncludesTheOpenOne) {
  region.run(700s);
  expect_exact_everywhere();
  const UsageReport usage = report();
  ASSERT_EQ(usage.intervals.size(), 3);
  EXPECT_EQ(usage.intervals[1].start, FakeRegion::kStart + kInterval);
  EXPECT_EQ(ingress(usage).bytes[1], kFullInterval);
  EXPECT_EQ(ingress(usage).p95_bits_per_second, 32'000);
  EXPECT_FALSE(usage.intervals[1].open);
  EXPECT_TRUE(usage.intervals[2].open);
  EXPECT_THAT(gaps(usage), IsEmpty());
  EXPECT_EQ(usage.groups[0].directions[1].total_bytes, 0);
}

TEST_F(UsageTest, APlannedStopLeavesNoGap) {
  region.run(104s);
  region.stop(kS1);
  region.run(700s);
  region.start(kS1);
  region.run(20s);
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(UsageTest, ACrashLosesNothingRecordedAndMarksTheDowntime) {
  region.run(104s);
  region.kill(kS1);
  region.run(400s);
  EXPECT_GE(gaps(report()).at(1), 399);
  region.start(kS1);
  region.run(20s);
  expect_exact_everywhere();
  EXPECT_EQ(gaps(report()).size(), 1);
  EXPECT_NEAR(gaps(report()).at(1), 400, 2);
}

TEST_F(UsageTest, ACrashAndARestartWithinOneSecondAreAGap) {
  region.run(104s + 300ms);
  for (int crash = 0; crash < 2; ++crash) {
    region.kill(kS1);
    region.start(kS1);
    region.run(200ms);
  }
  region.run(20s);
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, 1)));
  EXPECT_THAT(region.explain(0, 1, {region.now() - 60, region.now() - 1}).blanks,
              ElementsAre(Blank{kS1, Blank::Kind::kNotRecorded, 1}));
}

TEST_F(UsageTest, ACrashBeforeTheFirstSampleAfterAPlannedStopIsAGap) {
  region.run(104s + 300ms);
  region.stop(kS1);
  region.run(10s);
  region.start(kS1);
  region.run(300ms);
  region.kill(kS1);
  region.run(5s);
  region.start(kS1);
  region.run(20s);
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, 6)));  // With the second in which it is back.
}

TEST_F(UsageTest, ANewServersCrashBeforeItsFirstSampleIsAGap) {
  region.run(104s + 100ms);
  region.add_server(server_id(4));
  region.run(300ms);
  region.kill(server_id(4));
  region.start(server_id(4));
  region.run(20s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(4, 1)));
}

TEST(AccountTest, AnEmptyDiskThatFollowsACrashAtOnceIsAGap) {
  wire::Statement statement;
  statement.set_first(true);
  ServerAccount account;
  Coverage coverage;
  for (const Second from : {FakeRegion::kStart, FakeRegion::kStart + 1}) {
    statement.set_from(from);
    statement.set_until(from + 1);
    EXPECT_TRUE(account.admit(1, statement, coverage));
  }
  EXPECT_EQ(coverage.missing_seconds(1, {0, 2}).count(), 1);
}

TEST_F(UsageTest, AWipedServersLostSecondsAreAGap) {
  region.run(104s);
  region.wipe(kS1);
  region.start(kS1);
  region.run(20s);
  settle();
  const UsageReport usage = report();
  const std::uint64_t lost = region.forwarded(kAcme) - ingress(usage).total_bytes;
  EXPECT_GT(lost, 0);
  EXPECT_LE(lost, 1000 * gaps(usage).at(1));
  EXPECT_LE(gaps(usage).at(1), 13);
}

TEST_F(UsageTest, AWipedReplicaGetsBackEvenARemovedServersUsage) {
  region.run(650s);
  region.drain(kS1);
  region.stop(kS1);
  region.remove_server(kS1);
  region.run(400s);
  region.wipe(kA0);
  region.start(kA0);
  region.run(5s);
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(UsageTest, AnEmptyReplicaRefusesUntilItHasHeardFromAPeer) {
  region.run(400s);
  region.wipe(kA0);
  region.kill(allocator_id(1));
  region.kill(allocator_id(2));
  region.start(kA0);
  region.run(20s);
  EXPECT_EQ(region.usage(0, {.name = "acme"}).status().code(), absl::StatusCode::kUnavailable);
  region.start(allocator_id(1));
  region.start(allocator_id(2));
  region.run(10s);
  expect_exact_everywhere();
}

TEST_F(UsageTest, AReplicaThatWasDownGetsWhatARemovedServerToldTheOthers) {
  region.run(100s);
  region.kill(kA0);
  region.run(300s);
  region.stop(kS1);
  region.remove_server(kS1);
  region.run(300s);
  region.start(kA0);
  region.run(40s);
  expect_exact_everywhere();
}

TEST_F(UsageTest, ANewServerIsNoGapBeforeItBegan) {
  region.run(400s);
  region.add_server(server_id(4));
  region.run(20s);
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(UsageTest, FullDisksLoseNoUsage) {
  region.run(50s);
  region.fill_disk(kS1, true);
  region.fill_disk(kA0, true);
  region.run(400s);
  region.fill_disk(kS1, false);
  region.fill_disk(kA0, false);
  expect_exact_everywhere();
  EXPECT_GT(region.complaints(), 0);
}

TEST_F(UsageTest, ADeletedGroupStaysApartFromItsNamesake) {
  region.run(20s);
  region.stop_traffic();
  region.name({2, "acme"});
  region.offer(kS1, passing(key_of(2, Direction::kIngress), 7));
  region.run(20s);
  settle();
  const UsagePage newest = region.usage(0, {.name = "acme"}).value();
  EXPECT_THAT(newest.namesakes, ElementsAre(1, 2));
  EXPECT_EQ(ingress(newest.report).total_bytes, region.forwarded(key_of(2, Direction::kIngress)));
  EXPECT_EQ(ingress(region.usage(0, {.name = "acme", .serial = 1})->report).total_bytes,
            region.forwarded(kAcme));
  EXPECT_EQ(region.usage(0, {.name = "acme", .serial = 3}).status().code(), absl::StatusCode::kNotFound);
}

TEST_F(UsageTest, AReplicaLearnsTheNameOfAGroupThatItNeverSaw) {
  const std::vector<NamedGroup> brief = {{2, "brief"}};
  region.hub(1).name_groups(brief);
  region.run(35s);
  EXPECT_TRUE(region.usage(0, {.name = "brief"}).ok());
}

TEST_F(UsageTest, ADeletedGroupsNameGoesWithItsUsageAndNoPeerBringsItBack) {
  region.name({2, "deleted"});
  region.name({3, "restored"});
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    const Instant almost_expired = region.time_at(allocator_id(replica)) - (kBookRetention - 100) * 1s;
    ASSERT_TRUE(region.hub(replica).keep_only(almost_expired + replica * 100s, {1}));
  }
  region.name({3, "restored"});
  region.run(60s);
  EXPECT_TRUE(region.usage(0, {.name = "deleted"}).ok());
  region.run(400s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    EXPECT_EQ(region.usage(replica, {.name = "deleted"}).status().code(), absl::StatusCode::kNotFound);
    EXPECT_EQ(region.usage(replica, {})->report.groups.size(), 2);
  }
}

TEST_F(UsageTest, ListsEveryGroupOnceOverItsPages) {
  for (Serial serial = 2; serial <= 5000; ++serial) {
    region.name({serial, "g" + std::to_string(serial)});
    region.offer(kS1, passing(key_of(serial, Direction::kEgress), serial));
  }
  region.run(5s);
  settle();
  Serial expected = 1;
  for (std::optional<Serial> after = 0; after;) {
    const UsagePage page = region.usage(0, {.after = *after}).value();
    for (const GroupUsage& usage : page.report.groups) {
      ASSERT_EQ(usage.group.serial, expected);
      ASSERT_EQ(usage.directions[1].total_bytes, region.forwarded(key_of(expected++, Direction::kEgress)));
    }
    after = page.next_after;
  }
  EXPECT_EQ(expected, 5001);
}

class ClockStepTest : public UsageTest, public testing::WithParamInterface<int> {
 protected:
  const Duration step = GetParam() * 1h;
  const std::vector<NodeId> all = {kA0,          allocator_id(1), allocator_id(2), server_id(0),
                                   server_id(1), server_id(2),    server_id(3)};
};

TEST_P(ClockStepTest, NodesRestartedOnAWrongClockTakeTheRegions) {
  region.run(100s);
  for (const NodeId node : {kA0, kS1}) {
    region.step_wall_clock(node, step);
    region.kill(node);
    region.start(node);
  }
  region.run(700s + 500ms);
  for (const NodeId node : all) EXPECT_EQ(region.clock_of(node), region.now());
  expect_exact_everywhere();
}

TEST_P(ClockStepTest, TheRegionCreepsAfterAStepOfEveryClock) {
  region.run(100s);
  for (const NodeId node : all) region.step_wall_clock(node, step);
  region.run(1000s + 500ms);
  for (const NodeId node : all) EXPECT_EQ(region.clock_of(node) - region.now(), 2 * GetParam());
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_P(ClockStepTest, AColdStartOnSteppedClocksBillsNoIntervalTwice) {
  region.run(400s);
  for (const NodeId node : all) {
    region.kill(node);
    region.step_wall_clock(node, step);
  }
  region.run(1s);
  for (const NodeId node : all) region.start(node);
  region.run(400s);
  expect_exact_everywhere();
}

INSTANTIATE_TEST_SUITE_P(Hours, ClockStepTest, testing::Values(-1, 1));

class RandomFaultsTest : public UsageTest, public testing::WithParamInterface<int> {
 protected:
  RandomFaultsTest() : UsageTest(GetParam()) {}
};

TEST_P(RandomFaultsTest, EveryReplicaEndsWithEachByteOnce) {
  std::mt19937 random(GetParam());
  region.set_loss(0.1);
  for (int fault = 0; fault < 20; ++fault) {
    const NodeId node = random() % 2 == 0 ? server_id(random() % 4) : allocator_id(random() % 3);
    if (!region.is_up(node)) {
      region.start(node);
    } else if (random() % 2 == 0) {
      region.kill(node);
    } else if (node.role == Role::kServer) {
      region.stop(node);
    } else if (node == kA0) {
      region.wipe(node);
    }
    region.run(1ms * static_cast<std::int64_t>(random() % 90'000));
  }
  region.set_loss(0);
  for (std::uint16_t index = 0; index < 7; ++index) {
    const NodeId node = index < 4 ? server_id(index) : allocator_id(index - 4);
    if (!region.is_up(node)) region.start(node);
  }
  region.run(15s);
  expect_exact_everywhere();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultsTest, testing::Range(1, 21));

TEST(PercentileTest, ThrowsAwayTheTopTwentieth) {
  const auto up_to = [](std::size_t count) {
    std::vector<std::uint64_t> values(count);
    std::iota(values.rbegin(), values.rend(), 1);
    return percentile_95(values);
  };
  EXPECT_EQ(up_to(1), 1);
  EXPECT_EQ(up_to(19), 19);
  EXPECT_EQ(up_to(20), 19);
  EXPECT_EQ(up_to(8640), 8208);
}

TEST(IdleRegionTest, IdleGroupsSendNothing) {
  const auto bytes_in_two_hours = [](Serial groups) {
    FakeRegion region(4, 3);
    for (Serial serial = 1; serial <= groups; ++serial) region.name({serial, "g" + std::to_string(serial)});
    const std::uint64_t before = region.bytes_sent();
    region.run(2h);
    return region.bytes_sent() - before;
  };
  EXPECT_EQ(bytes_in_two_hours(1), bytes_in_two_hours(3000));
}

}  // namespace
}  // namespace tidegate::telemetry

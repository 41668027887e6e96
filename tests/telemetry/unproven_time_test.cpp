// Time of which a book knows nothing is a gap, and time that it can prove whole is none.
#include "telemetry/origin_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::Ge;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

constexpr NodeId kS4 = server_id(4);
constexpr std::array kReplicas = {kA0, kA1, kA2};
constexpr std::array kServers = {server_id(0), kS1, server_id(2), server_id(3)};

class UnprovenTimeTest : public UsageTest {
 protected:
  void take_images() {
    for (const NodeId replica : kReplicas) {
      region.save_disk(replica);
      region.freeze_region(replica, true);
    }
  }

  void let_s4_come_and_go() {
    region.add_server(kS4);
    region.offer(kS4, passing(kAcme, 1000));
    region.run(100s);
    region.drain(kS4);
    region.run(3s);
    region.remove_server(kS4);
    region.wipe(kS4);
  }

  void boot_images() {
    for (const NodeId replica : kReplicas) region.rewind(replica);
    start_the_rest();
    region.run(40s);
  }

  void restart_replicas(bool trusting_disks) {
    for (const NodeId replica : kReplicas) {
      region.kill(replica);
      region.start(replica);
      if (trusting_disks) region.hub(replica.index).note_old_disk();
    }
    region.run(40s);
  }

  template <typename Matcher>
  void expect_gaps(const Matcher& matcher) {
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_THAT(gaps(report(replica)), matcher) << "a" << replica;
  }
};

TEST_F(UnprovenTimeTest, AServerThatOnlyTheOthersRostersNameIsAGap) {
  region.run(20s);
  for (const NodeId replica : kReplicas) region.save_disk(replica);
  let_s4_come_and_go();
  region.set_roster_version(0);
  boot_images();
  expect_gaps(ElementsAre(Pair(4, Ge(100))));
}

TEST_F(UnprovenTimeTest, ImagesThatRunBeforeTheyAreTrustedStillNeedProofOfTheTimeSince) {
  region.run(20s);
  for (const NodeId server : kServers) region.stop(server);
  region.run(3s);
  take_images();
  let_s4_come_and_go();
  boot_images();
  expect_gaps(ElementsAre(Pair(kUnknownServer, Ge(100))));

  region.set_roster_version(0);
  for (const NodeId replica : kReplicas) region.kill(replica);
  for (const NodeId replica : kReplicas) region.freeze_region(replica, false);
  restart_replicas(/*trusting_disks=*/true);
  restart_replicas(/*trusting_disks=*/false);
  expect_gaps(ElementsAre(Pair(kUnknownServer, Ge(100))));
}

// With the servers off, nothing keeps them from electing a leader.
TEST_F(UnprovenTimeTest, SoDoImagesThatTakeThemselvesForCurrent) {
  region.run(20s);
  for (const NodeId server : kServers) region.stop(server);
  region.run(3s);
  take_images();
  let_s4_come_and_go();
  for (const NodeId replica : kReplicas) {
    region.rewind(replica);
    region.mislead(replica);
    region.start(replica);
  }
  region.run(40s);
  restart_replicas(/*trusting_disks=*/true);
  start_the_rest();
  region.run(10s);
  expect_gaps(ElementsAre(Pair(kUnknownServer, Ge(100))));
}

TEST_F(UnprovenTimeTest, AReplicaThatIsCutOffFromAllNamesTheServerThatItMissed) {
  region.run(20s);
  region.freeze_region(kA2, true);
  for (const NodeId other : {kA0, kA1, kS4}) region.cut_link(kA2, other, true);
  region.add_server(kS4);
  region.offer(kS4, passing(kAcme, 1000));
  run_into_next_interval(5);
  region.cut_off(kA2, true);
  EXPECT_THAT(report(2).intervals.at(0).gaps, ElementsAre(Field(&Gap::server, 4)));
}

TEST_F(UnprovenTimeTest, AnOutageIsAGapOnlyUntilTheMajorityIsBack) {
  region.run(20s);
  for (const NodeId replica : {kA1, kA2}) region.kill(replica);
  region.freeze_region(kA0, true);
  for (const NodeId server : kServers) region.set_condition(server, {.lease_state = LeaseState::kAlone});
  region.run(100s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(kUnknownServer, Ge(99))));
  region.freeze_region(kA0, false);
  start_the_rest();
  region.run(10s);
  expect_gaps(IsEmpty());
}

TEST_F(UnprovenTimeTest, SoItIsIfTheRosterChangesAsTheMajorityReturns) {
  region.run(20s);
  stop_everything();
  region.run(1h);
  region.set_roster_version(region.roster_version() + 1);
  start_the_rest();
  for (const NodeId replica : kReplicas) region.pause(replica, true);
  region.run(1s);  // Until they have a leader.
  for (const NodeId replica : kReplicas) {
    region.hub(replica.index).note_in_step(region.time_at(replica), /*fresh_steps=*/1);
    region.pause(replica, false);
  }
  region.run(40s);
  expect_gaps(IsEmpty());
}

// As a change of limits does, or a recovery.
TEST_F(UnprovenTimeTest, ARosterThatChangesOnlyItsNumberCostsNoBill) {
  region.kill(kA2);
  for (const std::uint64_t version : {1ULL, 2ULL, 1'800'000'000'000'000ULL}) {
    region.run(10s);
    region.set_roster_version(version);
    EXPECT_THAT(gaps(report()), IsEmpty());
  }
  for (const NodeId server : kServers) region.stop(server);
  region.run(100s);
  region.set_roster_version(1'800'000'000'000'007ULL);
  start_the_rest();
  region.run(40s);
  expect_gaps(IsEmpty());
}

TEST_F(UnprovenTimeTest, WhatAServerForwardsBeforeItIsAddedIsAGap) {
  wire::TelemetryMessage message;
  *message.mutable_answer() = word_of_unbilled_second();
  for (int second = 0; second < 10; ++second) {
    region.run(1s);
    region.hub(0).receive(region.time_at(kA0), kS4, message);
  }
  region.run(40s);
  expect_gaps(ElementsAre(Pair(4, 11)));
  region.add_server(kS4);
  region.run(10s);
  expect_gaps(ElementsAre(Pair(4, 11)));
}

TEST_F(UnprovenTimeTest, APlannedStopOfDaysLeavesNoGap) {
  region.run(20s);
  stop_everything();
  region.run(72h);
  for (const NodeId server : kServers) region.start(server);
  for (const NodeId replica : kReplicas) region.start(replica);
  region.run(1s);
  for (const NodeId replica : kReplicas) region.cut_off(replica, true);
  region.run(200s);
  for (const NodeId replica : kReplicas) region.cut_off(replica, false);
  region.run(20s);
  expect_exact_everywhere();
  expect_gaps(IsEmpty());
}

TEST_F(UnprovenTimeTest, TheIdleTimeOfALeapOfEveryClockPushesNoUsageOut) {
  Database database(":memory:");
  UsageBook book(database);
  wire::Statement statement;
  for (Second start = FakeRegion::kStart; start < FakeRegion::kStart + kBookRetention + 600;
       start += kInterval) {
    statement.set_from(start);
    statement.set_until(start + kInterval);
    statement.set_idle(start > FakeRegion::kStart);
    statement.set_stopped(true);
    book.add(0, statement);
  }
  book.prune(book.expiry_clock(statement.until()));
  EXPECT_TRUE(book.coverage(FakeRegion::kStart).part(0).recorded.all());
}

TEST_F(UnprovenTimeTest, APeriodThatHasExpiredInPartOrWhollyIsAGap) {
  constexpr Second kStart = FakeRegion::kStart;
  constexpr Second kEnd = kStart + kBookRetention + 3 * kInterval;
  Database database(":memory:");
  UsageBook book(database);
  wire::Statement statement;
  *statement.mutable_tallies() = to_wire(Tallies{{kAcme, 300}});
  for (Second start = kStart; start < kEnd; start += kInterval) {
    statement.set_from(start);
    statement.set_until(start + kInterval);
    book.add(0, statement);
  }
  book.prune(book.expiry_clock(kEnd));
  const Second kept = book.oldest_interval().value();
  ASSERT_EQ(kept, kStart + 3 * kInterval);
  const auto bill = [&](Span span) {
    return report_usage(book, {.groups = {{1, "acme"}}, .span = span, .horizon = kEnd}, {});
  };
  const auto is_cut = ElementsAre(Pair(kUnknownServer, kInterval));

  const UsageReport part = bill({kStart, kept + kInterval});
  EXPECT_THAT(gaps(part), is_cut);
  EXPECT_THAT(ingress(part).bytes, ElementsAre(0, 300));
  EXPECT_EQ(ingress(part).p95_bits_per_second, 8);
  const UsageReport none = bill({kStart, kStart + kInterval});
  EXPECT_THAT(gaps(none), is_cut);
  EXPECT_EQ(ingress(none).p95_bits_per_second, std::nullopt);
  EXPECT_THAT(gaps(bill({kStart, kEnd})), is_cut);
  EXPECT_THAT(gaps(bill({kept, kept + kInterval})), IsEmpty());
  EXPECT_THAT(bill({kStart - 86400, kStart}).intervals, IsEmpty()) << "there was no region yet";
}

TEST_F(UnprovenTimeTest, ACopiedIntervalListsTheGroupsThatItHasNoNameFor) {
  constexpr Key kOrphan = key_of(77, Direction::kIngress);
  region.cut_link(kA2, kS1, true);
  region.offer(kS1, passing(kOrphan, 1000));
  region.run(20s);
  region.stop_traffic();
  run_into_next_interval(100);
  const UsageReport usage = region.usage(2, {}).value().report;
  ASSERT_THAT(usage.groups, SizeIs(2));
  EXPECT_EQ(usage.groups[1].directions[0].total_bytes, region.forwarded(kOrphan));
}

// The region is created anew, ten minutes after its loss, and its backup is restored.
class EarlierRegionTest : public UsageTest {
 protected:
  void create_anew(bool servers_survive) {
    region.run(100s);
    region.stop_traffic();
    stop_everything();
    for (const NodeId replica : kReplicas) region.wipe(replica);
    for (const NodeId server : kServers) {
      if (!servers_survive) region.wipe(server);
    }
    region.run(600s);
    region.set_id(consensus::new_region_id(1000));
    first_given = consensus::leap(0, consensus::kSerialStretch, region.now() * 1000);
    start_the_rest();
    region.run(30s);
  }

  UsageReport first_interval_of(const NamedGroup& group) {
    region.name(group);
    const UsageSubject subject{.name = group.name, .last_given = first_given + 1, .first_given = first_given};
    return region.usage(0, subject, {FakeRegion::kStart - 3600, FakeRegion::kStart + kInterval})
        .value()
        .report;
  }

  std::map<int, Second> gaps_before_founding(std::uint16_t replica) {
    const Span first{FakeRegion::kStart, FakeRegion::kStart + kInterval};
    return gaps(region.usage(replica, {.name = "acme"}, first).value().report);
  }

  Serial first_given = 0;
};

TEST_F(EarlierRegionTest, UsageThatIsKeptAsideIsAGapBeforeTheFounding) {
  create_anew(/*servers_survive=*/true);
  EXPECT_THAT(first_interval_of({first_given + 1, "globex"}).intervals,
              ElementsAre(Field(&IntervalState::gaps, SizeIs(4))));
}

TEST_F(EarlierRegionTest, SoIsUsageThatNoServerHoldsBackToWhereTheOldSerialsBegin) {
  create_anew(/*servers_survive=*/false);
  EXPECT_THAT(first_interval_of({first_given + 1, "globex"}).intervals, IsEmpty());
  const Serial restored =
      consensus::leap(0, consensus::kSerialStretch, (FakeRegion::kStart - 600) * 1000) + 1;
  const UsageReport usage = first_interval_of({restored, "acme"});
  EXPECT_THAT(usage.intervals, SizeIs(3));
  EXPECT_THAT(usage.intervals,
              Each(Field(&IntervalState::gaps, ElementsAre(Gap{kUnknownServer, kInterval}))));
}

TEST_F(EarlierRegionTest, ThatTimeLowersNoPercentileAndIsNoGapForANewGroup) {
  create_anew(/*servers_survive=*/false);
  const NamedGroup own{first_given + 1, "globex"};
  const NamedGroup restored{
      consensus::leap(0, consensus::kSerialStretch, (FakeRegion::kStart - 86400) * 1000) + 1, "acme"};
  for (const NamedGroup& group : {own, restored}) {
    region.name(group);
    region.offer(kS1, passing(key_of(group.serial, Direction::kIngress), 1000));
  }
  region.run(2 * kInterval * 1s);
  for (const NamedGroup& group : {own, restored}) {
    const UsageSubject subject{.name = group.name, .last_given = own.serial, .first_given = first_given};
    const UsageReport usage = region.usage(0, subject).value().report;
    EXPECT_EQ(ingress(usage).p95_bits_per_second, 8000) << group.name;
    EXPECT_EQ(gaps(usage).empty(), group.serial == own.serial) << group.name;
  }
}

TEST_F(EarlierRegionTest, AReplicaThatMissesADiscardKeepsNoGapForIt) {
  const consensus::RegionId lost = region.id();
  create_anew(/*servers_survive=*/true);
  region.name({1, "acme"});
  region.kill(kA2);
  ASSERT_THAT(region.discard(lost).decided, SizeIs(4));
  region.stop(kS1);
  region.run(3s);
  region.wipe(kS1);
  start_the_rest();
  region.run(70s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps_before_founding(replica), IsEmpty());
}

TEST_F(EarlierRegionTest, NorDoesItIfTheServerHasLeft) {
  const consensus::RegionId lost = region.id();
  create_anew(/*servers_survive=*/true);
  region.name({1, "acme"});
  region.kill(kA2);
  region.discard(lost);
  region.drain(kS1);
  region.run(3s);
  region.remove_server(kS1);
  region.wipe(kS1);
  region.start(kA2);
  region.run(10s);
  EXPECT_THAT(gaps_before_founding(2), IsEmpty());
}

}  // namespace
}  // namespace tidegate::telemetry

// Usage that goes into a backup, and comes back from it.
#include <random>

#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::Contains;
using testing::Ge;
using testing::IsEmpty;
using testing::Pair;

using Backup = std::vector<wire::UsagePart>;

class BackupTest : public UsageTest {
 protected:
  explicit BackupTest(std::uint64_t seed = 1) : UsageTest(seed, /*on_files=*/true) {
    region.set_level(kThirdLevel);
    region.run(700s);
  }

  // Each page of names and each interval is a part of its own.
  Backup back_up(std::uint16_t replica = 0) {
    const auto now = [&] { return region.time_at(allocator_id(replica)); };
    const Second until = region.hub(replica).horizon(now()).value();
    for (int round = 0; round < 20 && region.hub(replica).collect_for_backup(now(), until).value() > 0;
         ++round)
      region.run(50ms);
    Backup parts;
    while (parts.empty() || !parts.back().next().empty()) {
      PartReader reader = PartReader::after(parts.empty() ? "" : parts.back().next(), /*bytes=*/1).value();
      while (!region.hub(replica).back_up(now(), {region.id()}, reader).value()) region.run(1ms);
      parts.push_back(reader.part());
    }
    return parts;
  }

  // It may be cut off after so many steps.
  absl::StatusOr<wire::UsageRestored> restore(const Backup& parts, std::uint16_t replica = 0,
                                              int steps = INT_MAX) {
    wire::UsageRestored sums;
    for (const wire::UsagePart& part : parts) {
      PartWriter writer = PartWriter::of(part).value();
      for (bool is_complete = false; !is_complete && steps-- > 0; region.run(1ms)) {
        const auto step =
            region.hub(replica).restore(region.time_at(allocator_id(replica)), {region.id()}, writer);
        if (!step.ok()) return step.status();
        is_complete = *step;
      }
      sums.set_added(sums.added() + writer.result().added());
      sums.set_left_out(sums.left_out() + writer.result().left_out());
    }
    return sums;
  }

  // The servers below `survivors` keep their disks.
  void create_anew(std::uint16_t survivors, Duration pause = 10s) {
    for (std::uint16_t server = 0; server < 4; ++server)
      server < survivors ? region.stop(server_id(server)) : region.wipe(server_id(server));
    for (const NodeId replica : {kA0, kA1, kA2}) {
      region.wipe(replica);
      region.move_replica(replica, "elsewhere");
    }
    region.run(pause);
    region.set_id(consensus::new_region_id(region.id() + 1000));
    start_the_rest();
    region.run(5s);
  }

  void resume_traffic() {
    for (std::uint16_t server = 0; server < 4; ++server)
      region.offer(server_id(server), passing(kAcme, 1000));
  }

  // A gap can make an interval too low, and nothing can make one too high.
  static void expect_exact_or_marked(const UsageReport& bill, const std::map<Second, std::uint64_t>& truth) {
    for (std::size_t i = 0; i < bill.intervals.size(); ++i) {
      const auto known = truth.find(bill.intervals[i].start);
      if (known == truth.end()) continue;
      EXPECT_LE(ingress(bill).bytes[i], known->second);
      EXPECT_TRUE(ingress(bill).bytes[i] == known->second || !bill.intervals[i].gaps.empty()) << known->first;
    }
  }

  static std::map<Second, std::uint64_t> bytes_of(const UsageReport& bill) {
    std::map<Second, std::uint64_t> bytes;
    for (std::size_t i = 0; i < bill.intervals.size(); ++i)
      bytes[bill.intervals[i].start] = ingress(bill).bytes[i];
    return bytes;
  }

  const consensus::RegionId lost = region.id();
};

TEST_F(BackupTest, HasEachSumOnceThoughItsReplicaMendsADamagedIntervalMeanwhile) {
  run_into_next_interval(5);
  const Span past{FakeRegion::kStart, interval_of(region.now())};
  const auto before = bytes_of(region.usage(0, {.name = "acme"}, past).value().report);
  region.disk(kA0).run("UPDATE intervals SET coverage = x'ffff' WHERE start = 1800000000");

  PartReader reader = PartReader::after("").value();
  int failures = 0;
  for (absl::StatusOr<bool> step = false; !step.value_or(false) && failures < 100; region.run(100ms)) {
    step = region.hub(0).back_up(region.time_at(kA0), {region.id()}, reader);
    failures += step.ok() ? 0 : 1;
  }
  ASSERT_GT(failures, 0);
  create_anew(0);
  ASSERT_TRUE(restore({reader.part()}).ok());
  EXPECT_EQ(bytes_of(region.usage(0, {.name = "acme"}, past).value().report), before);
}

TEST_F(BackupTest, BringsBackTheBillsAndTheirGapsAfterTheLossOfEveryDisk) {
  region.kill(kS1);
  region.run(20s);
  region.start(kS1);
  region.add_server(server_id(9));
  region.run(30s);
  region.drain(server_id(9));
  region.run(3s);
  region.remove_server(server_id(9));
  region.kill(server_id(9));
  region.run(700s);
  run_into_next_interval(5);
  const Span past{FakeRegion::kStart, interval_of(region.now())};
  const UsageReport before = region.usage(0, {.name = "acme"}, past).value().report;
  ASSERT_THAT(gaps(before), Contains(Pair(1, Ge(20))));
  const Backup backup = back_up();
  create_anew(/*survivors=*/0, /*pause=*/600s);
  EXPECT_EQ(restore(backup)->left_out(), 0);
  region.run(10s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    const UsageReport after = region.usage(replica, {.name = "acme"}, past).value().report;
    EXPECT_EQ(ingress(after).bytes, ingress(before).bytes);
    EXPECT_EQ(ingress(after).p95_bits_per_second, ingress(before).p95_bits_per_second);
    EXPECT_EQ(gaps(after), gaps(before));
    EXPECT_THAT(gaps(report(replica)), Contains(Pair(kUnknownServer, Ge(600))));
  }
}

TEST_F(BackupTest, HasTheLastSecondsAndSharesTheirIntervalWithTheNewRegion) {
  settle();
  const Backup backup = back_up();
  create_anew(/*survivors=*/0);
  resume_traffic();
  region.run(20s);
  EXPECT_EQ(restore(backup)->left_out(), 0);
  EXPECT_EQ(restore(backup)->added(), 0);
  EXPECT_EQ(restore(backup, 1)->left_out(), 0);
  region.run(60s);
  expect_exact_everywhere();
  run_into_next_interval(90);
  EXPECT_THAT(
      region.usage(2, {.name = "acme"}, {region.now() - 1, region.now()})->report.intervals.at(0).gaps,
      IsEmpty());
}

// Or a quota would add those bytes to the count that the backup carries.
TEST_F(BackupTest, ItsBytesShowAsAnEarlierRegionsThoughThatEndedAMomentAgo) {
  const Backup backup = back_up();
  const Second taken = region.now();
  create_anew(/*survivors=*/0, /*pause=*/1s);
  ASSERT_EQ(restore(backup)->left_out(), 0);
  EXPECT_TRUE(region.hub(0).has_earlier_region_in(taken, {}));
}

TEST_F(BackupTest, TheTimeSinceIsAGap) {
  const Backup backup = back_up();
  region.run(700s);
  settle();
  const auto truth = bytes_of(report());
  create_anew(/*survivors=*/0);
  ASSERT_TRUE(restore(backup).ok());
  expect_exact_or_marked(report(), truth);
  EXPECT_THAT(gaps(report()), Contains(Pair(kUnknownServer, Ge(700))));
}

TEST_F(BackupTest, ServersThatBringTheSameRecordsAddOnlyWhatFollowed) {
  const Backup backup = back_up();
  region.run(400s);
  create_anew(/*survivors=*/4);
  ASSERT_TRUE(restore(backup).ok());
  region.adopt(lost);
  region.run(30s);
  EXPECT_EQ(restore(backup)->added(), 0);
  expect_exact_everywhere();
  EXPECT_LE(gaps(report())[kUnknownServer], 15);
}

TEST_F(BackupTest, ItAddsALostServerToRecordsThatWereAdoptedFirst) {
  settle();
  run_into_next_interval(5);
  const Backup backup = back_up();
  create_anew(/*survivors=*/3);
  region.adopt(lost);
  region.run(30s);
  EXPECT_GE(restore(backup)->added(), 3);
  region.run(10s);
  expect_exact_everywhere();
}

TEST_F(BackupTest, ChangesNothingInTheRegionThatItCameFrom) {
  const Backup backup = back_up();
  for (const Duration later : {0s, 20s, 400s}) {
    region.run(later);
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_EQ(restore(backup, replica)->left_out(), 0);
  }
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(BackupTest, MendsARegionWhoseBooksAndServersLostTheirUsage) {
  settle();
  const Backup backup = back_up();
  for (const NodeId node : {server_id(0), kS1, server_id(2), server_id(3), kA0, kA1, kA2}) region.wipe(node);
  region.run(10s);
  start_the_rest();
  resume_traffic();
  region.run(20s);
  EXPECT_EQ(restore(backup)->left_out(), 0);
  region.run(60s);
  expect_exact_everywhere();
}

TEST_F(BackupTest, PeersSoonCopyWhatIsOlderThanTheirUsualRoundsLookAt) {
  settle();
  const Backup backup = back_up();
  create_anew(/*survivors=*/0);
  region.run(3h + 10min);
  ASSERT_TRUE(restore(backup).ok());
  region.run(10s);
  expect_exact_everywhere();
}

TEST_F(BackupTest, AnIntervalThatChangesWhileItIsReadIsReadAgain) {
  constexpr Key kFirst = key_of(2, Direction::kIngress);
  constexpr Key kLast = kFirst + 256 * 300;
  for (Key key = kFirst; key <= kLast; key += 256) region.offer(kS1, passing(key, 10));
  region.run(30s);
  PartReader reader = PartReader::after("i" + std::to_string(region.now()), /*bytes=*/1).value();
  int steps = 0;
  for (; !region.hub(0).back_up(region.time_at(kA0), {}, reader).value(); ++steps) region.run(15s);
  EXPECT_GE(steps, 3);
  Tallies sums;
  for (const wire::Tallies& more : reader.part().intervals(0).tallies()) add_to(sums, more);
  EXPECT_EQ(sums.at(kFirst), sums.at(kLast));
}

TEST_F(BackupTest, AnotherRegionsTimeBesideThisOneIsLeftOutAndMarked) {
  Backup backup = back_up();
  for (const Second founded : {Second{1000}, region.now()}) {
    for (wire::UsagePart& part : backup) {
      part.set_region_id(lost + 1);
      part.set_founded(founded);
    }
    const auto restored = restore(backup).value();
    EXPECT_EQ(restored.added(), 0);
    EXPECT_GE(restored.left_out(), 3);
  }
  region.run(10s);
  expect_exact_everywhere();
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), Contains(Pair(1, Ge(700))));
}

TEST_F(BackupTest, InASpareRegionTheTimeSinceTheBackupIsAGapUntilItGetsTraffic) {
  settle();
  run_into_next_interval(5);
  Backup backup = back_up();
  for (wire::UsagePart& part : backup) part.set_region_id(lost + 1);
  const Second taken = region.now();
  region.run(900s);
  resume_traffic();
  region.run(900s);
  ASSERT_TRUE(restore(backup).ok());
  std::vector<bool> has_gap;
  const UsageReport bill = region.usage(0, {.name = "acme"}, {taken, taken + 1500}).value().report;
  has_gap.reserve(bill.intervals.size());
  for (const IntervalState& interval : bill.intervals) has_gap.push_back(!interval.gaps.empty());
  EXPECT_THAT(has_gap, testing::ElementsAre(true, true, true, true, false, false));
}

TEST_F(BackupTest, SecondsThatAThirdRegionsBackupHasTakenAreAGap) {
  const Backup right = back_up();
  region.run(600s);
  Backup wrong = back_up();
  for (wire::UsagePart& part : wrong) {
    for (wire::UsagePart::Interval& interval : *part.mutable_intervals()) interval.clear_tallies();
  }
  create_anew(/*survivors=*/0);
  ASSERT_TRUE(restore(wrong).ok());
  EXPECT_GE(restore(right)->left_out(), 3);
  for (const IntervalState& interval : report().intervals) EXPECT_FALSE(interval.gaps.empty());
}

TEST_F(BackupTest, AReplicaStaysUntilTheOthersHaveCopiedWhatItRestored) {
  settle();
  const Backup backup = back_up();
  create_anew(/*survivors=*/0);
  ASSERT_TRUE(restore(backup).ok());
  region.run(10ms);
  const auto has_copied = [&] { return region.hub(1).holdings().at(kA1).copied.contains(kA0); };
  EXPECT_FALSE(has_copied());
  region.run(15s);
  EXPECT_TRUE(has_copied());
}

TEST_F(BackupTest, ASerialThatHasAnotherNameIsRefused) {
  const Backup backup = back_up();
  create_anew(/*survivors=*/0);
  region.name({1, "other"});
  EXPECT_TRUE(absl::IsAborted(restore(backup).status()));
}

TEST(UsageParts, MalformedOnesAreRefused) {
  for (const char* cursor : {"x1", "n", "i-1", "n1x"}) EXPECT_FALSE(PartReader::after(cursor).ok()) << cursor;
  wire::UsagePart part;
  part.add_intervals()->set_start(FakeRegion::kStart + 1);
  EXPECT_FALSE(PartWriter::of(part).ok());
}

class BackupFaults : public BackupTest, public testing::WithParamInterface<int> {
 protected:
  BackupFaults() : BackupTest(GetParam()) {}
};

TEST_P(BackupFaults, NoOrderOfRestoresAdoptionsAndPowerCutsCountsAByteTwice) {
  std::mt19937 random(GetParam());
  std::vector<Backup> backups;
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    backups.push_back(back_up(replica));
    region.run(random() % 200 * 1s);
  }
  settle();
  auto truth = bytes_of(report());
  const std::uint16_t survivors = random() % 5;
  create_anew(survivors);
  region.name({1, "acme"});
  for (int round = 0; round < 10; ++round) {
    const std::uint16_t replica = random() % 3;
    if (random() % 5 == 0) region.adopt(lost);
    std::ignore = restore(backups[random() % 3], replica, static_cast<int>(random() % 16));
    if (random() % 2 == 0) {
      region.cut_power(allocator_id(replica));
      region.start(allocator_id(replica));
    }
    region.run(5s);
    expect_exact_or_marked(report(random() % 3), truth);
  }
  ASSERT_TRUE(restore(backups[2]).ok());
  region.adopt(lost);
  region.run(120s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    expect_exact_or_marked(report(replica), truth);
    EXPECT_EQ(bytes_of(report(replica))[FakeRegion::kStart], truth[FakeRegion::kStart]);
  }
  if (survivors == 4) expect_exact_everywhere();
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupFaults, testing::Range(1, 9));

}  // namespace
}  // namespace tidegate::telemetry

// The gap that a server leaves when it loses the record of a run.
#include "consensus/old_disks/history.h"
#include "support/known_issue.h"
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Pair;

class LostRunTest : public UsageTest {
 protected:
  void stop_and_copy_its_disk() {
    region.run(20s);
    region.stop(kS1);
    region.run(1s);
    region.save_disk(kS1);
    region.run(10s);
  }

  void cut_from_replicas(NodeId server, bool cut) {
    for (const NodeId replica : {kA0, kA1, kA2}) region.cut_link(server, replica, cut);
  }

  // Returns how many seconds there are from the one in which it starts to the present one.
  Second run_unheard(Duration length) {
    const Second began = region.now();
    cut_from_replicas(kS1, true);
    region.start(kS1);
    region.run(length);
    region.rewind(kS1);
    cut_from_replicas(kS1, false);
    return region.now() - began + 1;
  }

  void expect_gap_everywhere(Second seconds) {
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(1, seconds))) << "a" << replica;
  }
};

TEST_F(LostRunTest, AnEmptyDiskLeavesTheSecondOfTheCrashInTheGap) {
  run_into_next_interval(2);
  region.run(500ms);
  region.wipe(kS1);
  region.start(kS1);
  region.run(10s);
  expect_gap_everywhere(3);
}

TEST_F(LostRunTest, AnOldDiskLeavesTheSecondOfTheCrashInTheGap) {
  stop_and_copy_its_disk();
  region.start(kS1);
  run_into_next_interval(2);
  region.run(500ms);
  region.rewind(kS1);
  region.start(kS1);
  region.run(10s);
  expect_gap_everywhere(3);
}

TEST_F(LostRunTest, AllOfALongStopAfterARunThatOnlyPeersHeardIsAGap) {
  stop_and_copy_its_disk();
  const Second began = region.now();
  for (const std::uint16_t peer : {0, 2, 3}) cut_from_replicas(server_id(peer), true);
  run_unheard(10s);
  for (const std::uint16_t peer : {0, 2, 3}) region.stop(server_id(peer));
  for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
  region.run(120h);
  for (const NodeId node : {kA0, kA1, kA2, kS1}) region.start(node);
  region.run(10s);
  for (const std::uint16_t peer : {0, 2, 3}) cut_from_replicas(server_id(peer), false);
  start_the_rest();
  region.run(10s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(1, Ge(region.now() - began - 30))));
}

// s1 starts on another disk within the second of a stop. The books ask once that second is over.
void restart_as_the_second_ends(FakeRegion& region, const std::function<void()>& change_disk) {
  region.run(20s + 200ms);
  region.stop(kS1);
  region.run(740ms);
  change_disk();
  for (const NodeId replica : {kA0, kA1, kA2}) region.pause(replica, true);
  region.start(kS1);
  region.run(70ms);
  for (const NodeId replica : {kA0, kA1, kA2}) region.pause(replica, false);
}

TEST_F(LostRunTest, OneThatStartsAsTheSecondOfAStopEndsIsAGap) {
  restart_as_the_second_ends(region, [this] {
    region.save_disk(kS1);
    region.wipe(kS1);
    region.stop_traffic(kS1);
  });
  region.offer(kS1, passing(kAcme, 1000));
  region.run(5s);
  region.rewind(kS1);
  region.start(kS1);
  settle();
  ASSERT_GT(region.forwarded(kAcme), ingress(report()).total_bytes);
  EXPECT_THAT(gaps(report()), testing::Contains(testing::Key(1)));
}

TEST_F(LostRunTest, SoIsWhatItForwardedInThatSecond) {
  restart_as_the_second_ends(region, [this] { region.wipe(kS1); });
  region.run(5s);
  settle();
  ASSERT_GT(region.forwarded(kAcme), ingress(report()).total_bytes);
  EXPECT_THAT(gaps(report()), testing::Contains(testing::Key(1)));
}

TEST_F(LostRunTest, ThatGapIsInItsOwnIntervalIfTheSecondIsTheLast) {
  run_into_next_interval(kInterval - 21);
  restart_as_the_second_ends(region, [this] { region.wipe(kS1); });
  region.run(5s);
  settle();
  const UsageReport usage = report();
  ASSERT_GT(region.forwarded(kAcme), ingress(usage).total_bytes);
  ASSERT_EQ(usage.intervals.size(), 3);
  EXPECT_THAT(usage.intervals[1].gaps, ElementsAre(Gap{1, 1}));
  EXPECT_THAT(usage.intervals[2].gaps, IsEmpty());
}

TEST_F(LostRunTest, AnEmptyDiskThatStartsInTheSecondOfAStopLosesNothing) {
  region.run(20s + 200ms);
  region.stop(kS1);
  region.run(100ms);
  region.wipe(kS1);
  region.start(kS1);
  region.run(5s);
  expect_exact_everywhere();
}

TEST_F(LostRunTest, OneThatOnlyItsPeersHeardIsAGap) {
  stop_and_copy_its_disk();
  const Second seconds = run_unheard(700s + 500ms);
  region.start(kS1);
  region.run(10s);
  expect_gap_everywhere(seconds);
}

TEST_F(LostRunTest, TheBooksRememberItUntilTheServerIsBack) {
  stop_and_copy_its_disk();
  const Second seconds = run_unheard(100s + 500ms);
  for (const NodeId replica : {kA0, kA1, kA2}) {
    region.kill(replica);
    region.start(replica);
  }
  region.run(20s);
  region.start(kS1);
  region.run(10s);
  expect_gap_everywhere(seconds + 20);
}

TEST_F(LostRunTest, SoDoBooksThatReplaceThemOnceThePeersHaveLostTheirDisks) {
  stop_and_copy_its_disk();
  const Second began = region.now();
  run_unheard(100s + 500ms);
  for (const NodeId node : {server_id(0), server_id(2), server_id(3), kA0, kA1, kA2}) {
    region.wipe(node);
    region.start(node);
    region.run(20s);
  }
  const Second seconds = region.now() - began + 1;
  region.start(kS1);
  region.run(10s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), testing::Contains(Pair(1, seconds))) << "a" << replica;
}

TEST_F(LostRunTest, PeersThatAreHeardOnlyAfterItsReturnStillMakeItAGap) {
  stop_and_copy_its_disk();
  const std::array peers = {server_id(0), server_id(2), server_id(3)};
  for (const NodeId peer : peers) cut_from_replicas(peer, true);
  const Second seconds = run_unheard(400s + 500ms);
  region.start(kS1);
  region.run(10s);
  for (const NodeId peer : peers) cut_from_replicas(peer, false);
  expect_gap_everywhere(seconds);  // From their previews.
  region.run(10s);
  expect_gap_everywhere(seconds);
}

TEST_F(LostRunTest, AFirstRunThatOnlyItsPeersHeardIsAGap) {
  constexpr NodeId kS4 = server_id(4);
  cut_from_replicas(kS4, true);
  region.add_server(kS4);
  region.run(100s);
  region.wipe(kS4);
  cut_from_replicas(kS4, false);
  region.start(kS4);
  region.run(10s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(4, Ge(100))));
}

TEST_F(LostRunTest, ARunThatOnlyItsPeersHeardAndThatIsNotLostLeavesNoGap) {
  stop_and_copy_its_disk();
  cut_from_replicas(kS1, true);
  for (int restart = 0; restart < 3; ++restart) {
    region.start(kS1);
    region.run(200s + 300ms);
    region.stop(kS1);
    region.run(5s);
  }
  cut_from_replicas(kS1, false);
  region.start(kS1);
  region.run(10s);
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(LostRunTest, ARunThatNeverLearntTheTimeIsAGapOnlyIfItForwardedOrCrashed) {
  region.run(20s);
  for (const std::uint16_t index : {1, 2, 3}) {
    const NodeId server = server_id(index);
    region.stop(server);
    if (index != 2) region.stop_traffic(server);
    region.run(2s);
    region.cut_off(server, true);
    region.start(server);
    region.run(3s);
    ASSERT_FALSE(region.knows_time(server));
    index == 3 ? region.kill(server) : region.stop(server);
    region.run(2s);
    region.cut_off(server, false);
    region.start(server);
    region.run(10s);
  }
  EXPECT_THAT(gaps(report()), ElementsAre(testing::Key(2), testing::Key(3)));
}

TEST_F(LostRunTest, InARegionThatIsCreatedAnewAServerWithoutRecordsIsAGapBesideThoseWith) {
  region.run(100s + 500ms);
  stop_everything();
  // As after two days, when the statements that tell of its start have expired.
  for (std::uint16_t server = 0; server < 4; ++server)
    region.disk(server_id(server)).run("DELETE FROM statements WHERE until < ?", FakeRegion::kStart + 10);
  for (const NodeId node : {kA0, kA1, kA2, kS1}) region.wipe(node);
  start_the_rest();
  region.name({1, "acme"});
  region.run(40s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)),
                ElementsAre(Pair(0, 1), Pair(1, Ge(90)), Pair(2, 1), Pair(3, 1), Pair(kUnknownServer, 1)))
        << "a" << replica;
}

TEST_F(LostRunTest, ThatGapIsWholeWhileTheOthersStillHoldTheirFirstStatements) {
  region.run(100s + 500ms);
  stop_everything();
  for (const NodeId node : {kA0, kA1, kA2, kS1}) region.wipe(node);
  start_the_rest();
  region.name({1, "acme"});
  region.run(40s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(1, Ge(100)))) << "a" << replica;
}

TEST_F(LostRunTest, SoIsAServerThatWasDrainedBeforeTheRegionWasLost) {
  for (const bool returns : {false, true}) {
    const NodeId server = server_id(returns ? 2 : 1);
    region.run(100s);
    region.drain(server);
    region.run(3s);
    region.remove_server(server);
    region.stop(server);
    region.run(2s);
    if (returns) region.wipe(server);
    if (returns) region.add_server(server);
  }
  run_into_next_interval(20);
  for (const NodeId replica : {kA0, kA1, kA2}) region.wipe(replica);
  for (const NodeId replica : {kA0, kA1, kA2}) region.start(replica);
  region.name({1, "acme"});
  region.run(40s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(1, Ge(100)), Pair(2, Ge(200)))) << "a" << replica;
    EXPECT_THAT(report(replica).intervals.at(1).gaps, IsEmpty());
  }
}

TEST_F(LostRunTest, ThatHoldsThoughItsPeersWereDownThenAndTheNewReplicasRestart) {
  const std::array peers = {server_id(0), server_id(2), server_id(3)};
  region.run(100s + 500ms);
  for (const NodeId peer : peers) region.stop(peer);
  region.drain(kS1);
  region.run(3s);
  region.remove_server(kS1);
  region.stop(kS1);
  for (const NodeId peer : peers) region.start(peer);
  region.run(20s);
  for (const NodeId peer : peers) region.stop(peer);
  for (const NodeId replica : {kA0, kA1, kA2}) region.wipe(replica);
  for (int start = 0; start < 2; ++start) {
    for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
    for (const NodeId replica : {kA0, kA1, kA2}) region.start(replica);
    region.run(5s);
  }
  region.name({1, "acme"});
  for (const NodeId peer : peers) region.start(peer);
  region.run(40s);
  for (std::uint16_t replica = 0; replica < 3; ++replica)
    EXPECT_THAT(gaps(report(replica)), ElementsAre(Pair(1, Ge(100)), Pair(kUnknownServer, 2)))
        << "a" << replica;
}

TEST_F(LostRunTest, OneThatCameBackWithItsDiskIsBilledInFull) {
  region.run(100s);
  region.drain(kS1);
  region.run(3s);
  region.remove_server(kS1);
  region.stop(kS1);
  region.run(2s);
  region.add_server(kS1);
  run_into_next_interval(20);
  for (const NodeId replica : {kA0, kA1, kA2}) region.wipe(replica);
  for (const NodeId replica : {kA0, kA1, kA2}) region.start(replica);
  region.name({1, "acme"});
  region.run(40s);
  ASSERT_GE(region.forwarded(kAcme), 100'000);
  expect_exact_everywhere();
}

class NewRegionTest : public LostRunTest {
 protected:
  NewRegionTest() {
    region.offer(kS1, passing(key_of(2, Direction::kIngress), 10));
    region.run(100s);
    settle();
    stop_everything();
    for (const NodeId node : {kA0, kA1, kA2}) region.wipe(node);
    start_the_rest();
    region.name({2, "restored"});
    region.name({kNewSerial, "acme"});
    run_into_next_interval(10);
  }

  UsageReport usage_of(std::optional<std::string> name, std::uint16_t replica = 0) {
    return region.usage(replica, {.name = std::move(name), .last_given = kNewSerial}).value().report;
  }

  static constexpr Serial kNewSerial =
      consensus::leap(0, consensus::kSerialStretch, FakeRegion::kStart * 1000) + 1;
};

// acme has a new serial, as a client created it again before the restore, or the backup lacked it. A restored
// group may have had a new one since the backup.
TEST_F(NewRegionTest, AGroupThatIsCreatedAgainShowsAGapWhereBytesHaveNoName) {
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    const UsageReport all = usage_of(std::nullopt, replica);
    ASSERT_EQ(ingress(all).total_bytes, region.forwarded(kAcme)) << "the old serial keeps its bytes";
    for (const UsageReport& usage : {usage_of("acme", replica), usage_of("restored", replica), all}) {
      Second missing = 0;
      for (const Gap& gap : usage.intervals.at(0).gaps) missing += gap.seconds;
      EXPECT_GE(1000 * missing, region.forwarded(kAcme));
      EXPECT_THAT(usage.intervals.at(1).gaps, IsEmpty());
    }
  }
}

TEST_F(NewRegionTest, TheGapClosesOnceAllBytesOfTheLostRegionHaveNames) {
  region.offer(kS1, passing(key_of(kNewSerial + 1, Direction::kIngress), 10));  // It came and went unseen.
  region.run(30s);
  region.name({1, "globex"});
  EXPECT_THAT(gaps(usage_of("acme")), IsEmpty());
}

// Every disk is then the same as if the server had stayed off. Such a server has no table of groups, so only
// `forward-all` or a trial lets it forward.
TEST_F(LostRunTest, KnownIssueARunThatNoNodeHeardAndAnOldDiskForgotIsAGap) {
  stop_and_copy_its_disk();
  region.cut_off(kS1, true);
  const Second seconds = run_unheard(100s);
  region.cut_off(kS1, false);
  region.start(kS1);
  region.run(20s);
  settle();
  const UsageReport usage = report();
  ASSERT_GE(region.forwarded(kAcme), ingress(usage).total_bytes + 99'000);
  known_issue::fails("old-disk-hides-unheard-run",
                     [&] { EXPECT_THAT(gaps(usage), ElementsAre(Pair(1, Ge(seconds - 2)))); });
}

// So they are if all who heard it lose their disks before any replica hears them.
TEST_F(LostRunTest, KnownIssueSoIsOneThatOnlyLostDisksHeard) {
  stop_and_copy_its_disk();
  constexpr NodeId kPeer = server_id(0);
  for (const std::uint16_t other : {2, 3}) region.cut_link(kS1, server_id(other), true);
  cut_from_replicas(kPeer, true);
  const Second seconds = run_unheard(100s);
  region.wipe(kPeer);
  cut_from_replicas(kPeer, false);
  start_the_rest();
  region.run(20s);
  const std::map<int, Second> marked = gaps(report());
  ASSERT_THAT(marked, testing::Contains(Pair(0, Ge(seconds - 2)))) << "the peer's own gap marks that time";
  known_issue::fails("old-disk-hides-unheard-run", [&] { EXPECT_TRUE(marked.contains(1)); });
}

}  // namespace
}  // namespace tidegate::telemetry

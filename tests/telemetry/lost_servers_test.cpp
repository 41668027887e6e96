// The gaps that books show for servers which they have forgotten, with their own disks.
#include "support/known_issue.h"
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Pair;

constexpr NodeId kS4 = server_id(4);
constexpr std::array kReplicas = {kA0, kA1, kA2};
constexpr std::array kOthers = {server_id(0), server_id(2), server_id(3)};

class LostServersTest : public UsageTest {
 protected:
  void drain(NodeId server) {
    region.drain(server);
    region.run(3s);
    region.remove_server(server);
    region.stop(server);
    region.run(3s);
  }

  // Or the others' statements would tell of its first run.
  void add_s4_unseen() {
    for (std::uint16_t peer = 0; peer < 4; ++peer) region.cut_link(kS4, server_id(peer), true);
    region.add_server(kS4);
  }

  void lose_the_books() {
    for (const NodeId replica : kReplicas) region.wipe(replica);
    region.run(10s);
  }

  template <typename Nodes = std::initializer_list<NodeId>>
  void start(const Nodes& nodes) {
    for (const NodeId node : nodes) region.start(node);
    region.name({1, "acme"});
    region.run(40s);
  }

  // After a return to images.
  void adopt_usage() {
    region.adopt(region.foreign_usage().kept_aside.at(0).region);
    region.run(10s);
  }

  template <typename Matcher>
  void expect_gaps(const Matcher& matcher) {
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_THAT(gaps(report(replica)), matcher) << "a" << replica;
  }
};

TEST_F(LostServersTest, TheIntervalThatHasPartlyExpiredIsAGap) {
  region.run(100s);
  stop_everything();
  for (std::uint16_t server = 0; server < 4; ++server)
    region.disk(server_id(server)).run("DELETE FROM statements WHERE until < ?", FakeRegion::kStart + 50);
  lose_the_books();
  start(kReplicas);
  start(kOthers);
  start({kS1});
  expect_gaps(testing::AllOf(testing::SizeIs(5), testing::Each(Pair(testing::_, Ge(40)))));
}

TEST_F(LostServersTest, SoIsALostDisksTimeThatLiesAheadOfTheWallClocksAtTheRecovery) {
  region.run(700s);
  stop_everything();
  region.wipe(kS1);
  lose_the_books();
  for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1, server_id(2), server_id(3)})
    region.step_wall_clock(node, -1200s);
  start(kReplicas);
  start({kS1});
  start(kOthers);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    const Span second{FakeRegion::kStart + kInterval, FakeRegion::kStart + 2 * kInterval};
    EXPECT_THAT(gaps(region.usage(replica, {.name = "acme"}, second).value().report),
                ElementsAre(Pair(kUnknownServer, kInterval)));
  }
}

TEST_F(LostServersTest, SoIsADiskThatWasLostEarlierWhicheverServerComesFirst) {
  region.run(100s);
  region.wipe(kS1);
  region.start(kS1);
  region.run(20s);
  for (const bool comes_first : {false, true}) {
    stop_everything();
    lose_the_books();
    start(kReplicas);
    if (comes_first) start({kS1});
    start(kOthers);
    if (!comes_first) start({kS1});
    expect_gaps(ElementsAre(Pair(1, Ge(100)), Pair(kUnknownServer, comes_first ? 60 : 10)));
  }
}

TEST_F(LostServersTest, AlsoIfTheOthersHadNoTrafficAndCrashed) {
  region.stop_traffic();
  add_s4_unseen();
  region.run(100s);
  for (std::uint16_t server = 0; server < 4; ++server) region.kill(server_id(server));
  region.wipe(kS4);
  lose_the_books();
  start(kReplicas);
  start(kOthers);
  start({kS4});
  expect_gaps(Contains(Pair(4, Ge(100))));
}

TEST_F(LostServersTest, AServerThatLeftTwiceIsAGapUntilTheSecondTime) {
  region.run(100s);
  drain(kS1);
  region.add_server(kS1);
  run_into_next_interval(20);
  drain(kS1);
  lose_the_books();
  start(kReplicas);
  expect_gaps(ElementsAre(Pair(1, Ge(kInterval + 20))));
}

TEST_F(LostServersTest, OneThatTheNewRegionLeavesOutIsAGapThoughTheOthersCrashed) {
  region.run(100s);
  for (const NodeId server : kOthers) region.kill(server);
  region.wipe(kS1);
  lose_the_books();
  region.remove_server(kS1);
  start(kReplicas);
  start(kOthers);
  expect_gaps(Contains(Pair(1, Ge(100))));
}

TEST_F(LostServersTest, TheFoundingOutlivesTheBooksThatSawIt) {
  add_s4_unseen();
  region.run(100s);
  stop_everything();
  region.wipe(kS4);
  lose_the_books();
  start(kReplicas);
  for (const NodeId replica : kReplicas) {
    region.wipe(replica);
    start({replica});
  }
  start(kOthers);
  start({kS1, kS4});
  expect_gaps(ElementsAre(Pair(4, Ge(100)), Pair(kUnknownServer, 10)));
}

TEST_F(LostServersTest, AServerThatCameAndWentSinceEveryBooksImageIsAGapFromItsComing) {
  run_into_next_interval(20);
  for (const NodeId replica : kReplicas) region.save_disk(replica);
  region.add_server(kS4);
  region.run(100s);
  drain(kS4);
  for (const NodeId replica : kReplicas) region.rewind(replica);
  start(kReplicas);
  expect_gaps(ElementsAre(Pair(4, Ge(100))));
  EXPECT_THAT(report().intervals.at(0).gaps, IsEmpty());
}

TEST_F(LostServersTest, SoIsOneThatCameSinceAndThenLostItsDisk) {
  region.run(20s);
  for (const NodeId replica : kReplicas) region.save_disk(replica);
  add_s4_unseen();
  region.run(100s);
  region.wipe(kS4);
  for (const NodeId replica : kReplicas) region.rewind(replica);
  region.remove_server(kS4);
  start(kReplicas);
  region.start(kS4);
  region.offer(kS4, passing(kAcme, 1000));
  region.run(40s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(4, Ge(140))));
  region.list_server(kS4);
  region.run(10s);
  EXPECT_THAT(gaps(report()), ElementsAre(Pair(4, Ge(140))));
}

TEST_F(LostServersTest, AlsoIfItsNewDiskIsHeardBeforeTheOthers) {
  region.run(20s);
  for (const NodeId replica : kReplicas) region.save_disk(replica);
  add_s4_unseen();
  region.run(100s);
  stop_everything();
  region.wipe(kS4);
  for (const NodeId replica : kReplicas) region.rewind(replica);
  region.remove_server(kS4);
  start(kReplicas);
  start({kS4});
  start(kOthers);
  region.list_server(kS4);
  region.run(10s);
  adopt_usage();
  EXPECT_THAT(gaps(report()), Contains(Pair(4, Ge(100))));
}

TEST_F(LostServersTest, SoIsOneThatTheImagesHaveAsDrained) {
  region.run(20s);
  drain(kS1);
  for (const NodeId replica : kReplicas) region.save_disk(replica);
  region.add_server(kS1);
  region.offer(kS1, passing(kAcme, 1000));
  region.run(100s);
  drain(kS1);
  for (const NodeId replica : kReplicas) region.rewind(replica);
  start(kReplicas);
  settle();
  const UsageReport usage = report();
  ASSERT_GE(region.forwarded(kAcme), ingress(usage).total_bytes + 99'000);
  EXPECT_THAT(gaps(usage), Contains(Pair(1, Ge(99))));
}

TEST_F(LostServersTest, SoIsOneWhoseNewDiskIsAddedBeforeTheOthersStart) {
  region.run(20s);
  for (const NodeId replica : kReplicas) region.save_disk(replica);
  add_s4_unseen();
  region.offer(kS4, passing(kAcme, 1000));
  region.run(100s);
  for (const NodeId server : kOthers) region.stop(server);
  region.stop(kS1);
  region.wipe(kS4);
  region.start(kS4);
  region.offer(kS4, passing(kAcme, 1000));
  region.run(10s);
  for (const NodeId replica : kReplicas) region.rewind(replica);
  region.remove_server(kS4);
  start(kReplicas);
  region.list_server(kS4);
  start(kOthers);
  start({kS1});
  adopt_usage();
  settle();
  const UsageReport usage = report();
  ASSERT_GE(region.forwarded(kAcme), ingress(usage).total_bytes + 99'000);
  EXPECT_THAT(gaps(usage), Contains(Pair(4, Ge(99))));
}

// No disk that is left knows its name.
TEST_F(LostServersTest, SoIsOneThatCameAndWentWhileTheOthersWereOff) {
  region.run(20s);
  for (std::uint16_t server = 0; server < 4; ++server) region.stop(server_id(server));
  for (const NodeId replica : kReplicas) region.save_disk(replica);
  region.add_server(kS4);
  region.offer(kS4, passing(kAcme, 1000));
  region.run(110s);
  drain(kS4);
  for (const NodeId replica : kReplicas) region.rewind(replica);
  start(kReplicas);
  start(kOthers);
  start({kS1});
  settle();
  const UsageReport usage = report();
  ASSERT_GE(region.forwarded(kAcme), ingress(usage).total_bytes + 99'000);
  EXPECT_THAT(gaps(usage), Contains(Pair(kUnknownServer, Ge(99))));
}

TEST_F(LostServersTest, ServersWithoutALeaseProveNothing) {
  run_into_next_interval(0);
  for (std::uint16_t server = 0; server < 4; ++server) {
    region.freeze_region(server_id(server), true);
    region.set_condition(server_id(server), {.lease_state = LeaseState::kAlone});
  }
  add_s4_unseen();
  region.run(100s);
  drain(kS4);
  lose_the_books();
  start(kReplicas);
  expect_gaps(ElementsAre(Pair(kUnknownServer, Ge(100))));
  EXPECT_THAT(report().intervals.at(0).gaps, IsEmpty());
}

// Their rosters go back too, so only the operator can tell them that they are old.
TEST_F(LostServersTest, TrustedImagesNeedProofOfTheTimeSinceAndPassThatOn) {
  region.run(20s);
  drain(kS1);
  for (const NodeId replica : kReplicas) {
    region.save_disk(replica);
    region.freeze_region(replica, true);
  }
  run_into_next_interval(10);
  region.add_server(kS1);
  region.run(100s);
  drain(kS1);
  run_into_next_interval(20);
  for (const NodeId replica : kReplicas) {
    region.rewind(replica);
    region.start(replica);
  }
  region.hub(0).note_old_disk();
  region.run(40s);
  for (const NodeId replica : kReplicas) region.kill(replica);
  region.wipe(kA0);
  start(kReplicas);
  expect_gaps(ElementsAre(Pair(1, Ge(100))));
  for (const int whole : {0, 2}) EXPECT_THAT(report().intervals.at(whole).gaps, IsEmpty());
}

// The books ask only now and then, so they lack the idle seconds just before its removal.
TEST_F(LostServersTest, ADrainThatOnlyOneTrustedDiskMissedLeavesNoGap) {
  region.run(20s);
  region.kill(kA0);
  region.drain(kS1);
  region.run(2s);
  region.stop(kS1);
  region.run(3s);
  region.remove_server(kS1);
  region.run(20s);
  region.start(kA0);
  region.hub(0).note_old_disk();
  run_into_next_interval(10);
  expect_gaps(IsEmpty());
}

TEST_F(LostServersTest, ServersThatAllRanOnProveEveryIntervalWhole) {
  region.run(400s);
  region.start(kS4);
  region.run(2s);
  region.list_server(kS4);
  region.run(400s);
  lose_the_books();
  start(kReplicas);
  expect_exact_everywhere();
  expect_gaps(IsEmpty());
}

TEST_F(LostServersTest, OneThatIsAddedToTheNewRegionOwesNothingOfTheOld) {
  region.run(100s);
  stop_everything();
  lose_the_books();
  start(kReplicas);
  start(kOthers);
  region.add_server(kS4);
  region.run(10s);
  start({kS1});
  expect_gaps(ElementsAre(Pair(kUnknownServer, 10)));  // Every survivor was off that long.
}

TEST_F(LostServersTest, ServersThatStartOneByOneBeforeANewRegionsAllocatorsLeaveNoGap) {
  region.stop_traffic();
  for (std::uint16_t server = 0; server < 4; ++server) region.wipe(server_id(server));
  lose_the_books();
  for (const NodeId server : kOthers) {
    region.set_condition(server, {.lease_state = LeaseState::kStarting});  // No allocator runs yet.
    start({server});
  }
  start(kReplicas);
  start({kS1});
  expect_gaps(IsEmpty());
}

TEST_F(LostServersTest, NorDoServersWhoseFirstLeaseComesAsSoonAsTheTime) {
  for (const bool has_traffic : {false, true}) {
    region.stop_traffic();
    for (std::uint16_t server = 0; server < 4; ++server) {
      region.wipe(server_id(server));
      region.set_condition(server_id(server), {.lease_state = LeaseState::kStarting});
    }
    lose_the_books();
    start({server_id(0), kS1, server_id(2), server_id(3)});
    for (std::uint16_t server = 0; server < 4; ++server) region.set_condition(server_id(server), {});
    if (has_traffic) region.offer(kS1, passing(key_of(1, Direction::kIngress), 1000));
    start(kReplicas);
    expect_gaps(IsEmpty());
  }
}

// The parameter says whether the survivor starts only while s1 runs.
class SurvivorTest : public LostServersTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, SurvivorTest, testing::Bool());

TEST_P(SurvivorTest, ARunThatTheBooksAndItsOwnDiskForgetIsAGap) {
  region.run(100s);
  stop_everything();
  const std::array imaged = {kA0, kA1, kA2, kS1};
  for (const NodeId node : imaged) region.save_disk(node);
  start(kReplicas);
  if (GetParam()) start({kS1});
  start({server_id(0)});
  if (!GetParam()) start({kS1});
  for (const NodeId node : imaged) region.rewind(node);
  start_the_rest();
  region.run(40s);
  expect_gaps(ElementsAre(Pair(1, Ge(39))));
}

// Without --trust-disk, every disk is then the same as after a planned stop of the whole region.
TEST_F(LostServersTest, KnownIssueARunIsAGapThoughAllThatSawItGoBackToImages) {
  region.run(100s);
  stop_everything();
  const std::uint64_t before = region.forwarded(kAcme);
  const std::array imaged = {kA0, kA1, kA2, kS1};
  for (const NodeId node : imaged) region.save_disk(node);
  start(imaged);
  for (const NodeId node : imaged) region.rewind(node);
  region.stop_traffic();
  start_the_rest();
  region.run(40s);
  ASSERT_GT(region.forwarded(kAcme), before);
  const UsageReport usage = report();
  ASSERT_EQ(ingress(usage).total_bytes, before) << "only the time since the images is lost";
  known_issue::fails("lost-books-forget-servers", [&] { EXPECT_THAT(gaps(usage), testing::Not(IsEmpty())); });
}

}  // namespace
}  // namespace tidegate::telemetry

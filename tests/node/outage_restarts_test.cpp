// Nodes that restart while there is no leader.
#include <gmock/gmock.h>

#include "base/status.h"
#include "datapath/policer.h"
#include "node/small_region.h"

namespace tidegate::test {
namespace {

class OutageRestarts : public SmallRegion {
 protected:
  void found_tolerating(std::uint32_t dead, std::size_t roster = 3) {
    Region region = small_region();
    region.tolerated_dead = dead;
    region.servers.resize(roster);
    start(allocators, {.bootstrap = bootstrap_of(region, unix_ms())});
    start(servers);
    run(3s);
    set_cap(100);
  }

  void set_cap(std::uint64_t mbps) {
    ASSERT_EQ(save(put("acme", "10.0.0.1", mbps * kMbps)), absl::OkStatus());
    acme = a(0).allocator->config().find("acme")->id;
    run(500ms);
  }

  void submit(const wire::Command& command) {
    a(0).allocator->submit(now, command, [](Instant, const auto& result) { EXPECT_TRUE(result.ok()); });
  }

  void report_no_event() {
    wire::Command command;
    command.set_observations("");
    submit(command);
    run(1s);
  }

  void leave_only_a2() {
    kill({allocators[0], allocators[1]});
    start({allocators[2]});
    run(2s);
  }

  LeaseState state_of(int server) { return s(server).server->status(now).lease_state; }
  Rate cap_on(int server) { return s(server).server->policer().gates().limits(acme).caps[0]; }

  void expect_all(LeaseState state) {
    for (int server = 0; server < 3; ++server) EXPECT_EQ(state_of(server), state) << server;
  }

  GroupId acme = 0;
};

TEST_F(OutageRestarts, AStaleReplicaTakesNoRaiseAwayOnAnyDisk) {
  found_tolerating(1);
  kill({allocators[2]});
  set_cap(200);
  leave_only_a2();
  for (const bool is_wiped : {false, true}) {
    if (is_wiped) s(1).records.clear();
    start({servers[1]});
    run(2s);
    EXPECT_EQ(state_of(1), LeaseState::kHeadless);
    EXPECT_EQ(cap_on(1), Rate{200 * kMbps});
  }
}

TEST_F(OutageRestarts, AServerTakesNoEvenShareByATableOlderThanItsLast) {
  found_tolerating(1);
  filter = [](NodeId, NodeId to, const wire::Envelope& message) {
    return !message.has_feed() || to.role == Role::kAllocator || to == server_id(0);
  };
  set_cap(20);
  ASSERT_EQ(cap_on(0), Rate{20 * kMbps});
  kill(allocators);
  std::string& record = s(0).records["policy"];
  record = record.substr(0, record.find('\n'));  // As if the change had been too large for it.
  start({servers[0]});
  filter = nullptr;
  run(4s);
  ASSERT_EQ(cap_on(0), Rate{100 * kMbps});
  ASSERT_EQ(state_of(1), LeaseState::kHeadless);
  EXPECT_EQ(state_of(0), LeaseState::kStarting);
}

TEST_F(OutageRestarts, AServerThatAStaleReplicaDoesNotListGetsItsPeersTable) {
  found_tolerating(0, 2);
  kill({allocators[2]});
  wire::Command add;
  add.mutable_server()->set_index(2);
  add.mutable_server()->set_address(small_region().servers[2].address);
  submit(add);
  run(5s);
  ASSERT_EQ(state_of(2), LeaseState::kLeased);
  const std::uint64_t newest = a(0).allocator->applied_version();
  leave_only_a2();
  s(2).records.clear();
  start({servers[2]});
  run(2s);
  EXPECT_EQ(s(2).server->status(now).applied_version, newest);
}

TEST_F(OutageRestarts, OneReplicaThatIsStartedFreesThePledgesOfRebootedServers) {
  found_tolerating(0);
  kill(all);
  start(servers);
  run(3s);
  start({allocators[1]});
  run(3s);
  expect_all(LeaseState::kHeadless);
  EXPECT_EQ(cap_on(0), Rate{100 * kMbps});
}

TEST_F(OutageRestarts, AlsoIfAllCrashedJustAfterAWrite) {
  found_tolerating(0);
  ASSERT_EQ(save(put("acme", "10.0.0.1", 20 * kMbps)), absl::OkStatus());
  run(5ms);
  kill(all);
  start(servers);
  start({allocators[1]});
  run(4s);
  ASSERT_EQ(a(1).allocator->config().limits(acme).caps[0], Rate{100 * kMbps});
  expect_all(LeaseState::kHeadless);
  EXPECT_EQ(cap_on(0), Rate{20 * kMbps});
}

TEST_F(OutageRestarts, ButNotIfTheServersHaveLostThatWrite) {
  found_tolerating(0);
  for (const NodeId server : servers) hosts.at(server).is_full = true;
  ASSERT_EQ(save(put("acme", "10.0.0.1", 20 * kMbps)), absl::OkStatus());
  run(5ms);
  kill(all);
  for (const NodeId server : servers) hosts.at(server).is_full = false;
  start(servers);
  start({allocators[1]});
  run(4s);
  expect_all(LeaseState::kStarting);
}

// Every replica has synced the cut, and no witness has heard of it.
class CutThatOnlyS0Knew : public OutageRestarts, public testing::WithParamInterface<int> {};

TEST_P(CutThatOnlyS0Knew, IsNotUndoneWhileItsRecordOrTheReplicasDiskIsNotOld) {
  found_tolerating(0);
  const consensus::DiskContents old_log = a(1).log;
  const auto old_records = s(0).records;
  filter = [](NodeId, NodeId to, const wire::Envelope& message) {
    return !message.consensus().has_claim() &&
           (!message.has_feed() || to.role == Role::kAllocator || to == server_id(0));
  };
  set_cap(20);
  kill({allocators[0], allocators[1], allocators[2], servers[0]});
  filter = nullptr;
  if (GetParam() != 0) a(1).log = old_log;
  if (GetParam() == 0) s(0).records = old_records;
  if (GetParam() == 2) s(0).records.erase("policy");
  start({allocators[1]});
  for (int restart = 0; restart < 2; ++restart) {
    start({servers[0]});
    run(5s);
    for (int server = 0; server < 3; ++server)
      EXPECT_TRUE(state_of(server) != LeaseState::kHeadless || cap_on(server) == Rate{20 * kMbps}) << server;
  }
}

INSTANTIATE_TEST_SUITE_P(Disks, CutThatOnlyS0Knew, testing::Range(0, 3));

// A cut is saved while some servers are off. Then only those run, beside a replica from before the cut.
class LoneOldReplica : public OutageRestarts {
 protected:
  void play(const std::vector<NodeId>& off, bool reboots = true) {
    found_tolerating(1);
    const consensus::DiskContents old_log = a(1).log;
    for (const NodeId server : off) hosts.at(server).frozen = true;
    set_cap(20);
    const consensus::Index applied = a(1).allocator->replica().applied_index();
    for (const NodeId node : all) {
      if (!std::exchange(hosts.at(node).frozen, false)) kill({node});
    }
    a(1).log = old_log;
    start({allocators[1]}, {.last_applied = reboots ? 0 : applied});
  }
};

TEST_F(LoneOldReplica, GivesNoWordWhileAWitnessIsSilent) {
  play({servers[0], servers[1]});
  bool has_attested = false;
  filter = [&](NodeId, NodeId, const wire::Envelope& message) {
    has_attested |= message.lease().answer().has_attestation();
    return true;
  };
  run(3s);
  EXPECT_FALSE(has_attested);
}

TEST_F(LoneOldReplica, NorIfItsMachineRemembersMore) {
  play(servers, /*reboots=*/false);
  start(servers);
  run(4s);
  expect_all(LeaseState::kStarting);
}

// Every server applies the cut, and only so many can write it down. Then all reboot beside an old replica.
class CutOnFailingDisks : public OutageRestarts, public testing::WithParamInterface<int> {};

TEST_P(CutOnFailingDisks, IsCalledBindingOnlyIfRebootsCannotUndoIt) {
  found_tolerating(1);
  const consensus::DiskContents old_log = a(1).log;
  for (int server = GetParam(); server < 3; ++server) s(server).is_full = true;
  set_cap(20);
  for (int server = 0; server < 3; ++server) ASSERT_EQ(cap_on(server), Rate{20 * kMbps});
  const bool was_binding = is_newest_binding();
  EXPECT_EQ(was_binding, GetParam() >= 2);

  kill(all);
  for (const NodeId server : servers) hosts.at(server).is_full = false;
  a(1).log = old_log;
  start({allocators[1]});
  start(servers);
  run(4s);
  for (int server = 0; server < 3 && was_binding; ++server)
    EXPECT_TRUE(state_of(server) != LeaseState::kHeadless || cap_on(server) == Rate{20 * kMbps}) << server;
  start({allocators[0], allocators[2]});
  run(3s);
  EXPECT_EQ(cap_on(0), Rate{20 * kMbps});
  EXPECT_TRUE(is_newest_binding());
}

INSTANTIATE_TEST_SUITE_P(SoundDisks, CutOnFailingDisks, testing::Range(0, 4));

TEST_F(OutageRestarts, ACutThatNoServerHasHeardOfIsNotCalledBinding) {
  found_tolerating(1);
  ASSERT_TRUE(is_newest_binding());
  for (const NodeId server : servers) hosts.at(server).frozen = true;
  set_cap(20);
  run(3s);
  EXPECT_FALSE(is_newest_binding());
  for (const NodeId server : servers) hosts.at(server).frozen = false;
  run(2s);
  EXPECT_TRUE(is_newest_binding());
}

class MissedEntries : public OutageRestarts {
 protected:
  void SetUp() override {
    found_tolerating(0);
    kill({allocators[2]});
    run(2s);
  }

  void lose_the_others() {
    report_no_event();
    kill(allocators);
    a(1).log = {};
    start({allocators[1], allocators[2]});
    run(3s);
  }
};

TEST_F(MissedEntries, ThatAreOnlyReportsStopNeitherLeasesNorReadsOfGroups) {
  lose_the_others();
  expect_all(LeaseState::kLeased);
  for (const int replica : {1, 2}) {
    EXPECT_EQ(read(replica), absl::OkStatus());
    EXPECT_NE(a(replica).allocator->config().find("acme"), nullptr);
  }
  const absl::Status events = await([&](auto& outcome) {
    const auto done = [&](Instant, const absl::Status& status) { outcome = status; };
    a(2).allocator->read(now, done, consensus::Reading::kAll);
  });
  EXPECT_FALSE(events.ok());
  EXPECT_FALSE(save(put("other", ""), 2).ok());

  start({allocators[0]});
  run(2s);
  EXPECT_EQ(save(put("other", ""), 2), absl::OkStatus());
}

TEST_F(MissedEntries, StopBothIfAChangeIsAmongThem) {
  filter = [](NodeId, NodeId, const wire::Envelope& message) { return !message.has_feed(); };
  ASSERT_EQ(save(put("other", "")), absl::OkStatus());
  lose_the_others();
  expect_all(LeaseState::kHeadless);
  for (const int replica : {1, 2}) EXPECT_FALSE(read(replica).ok());
}

TEST_F(OutageRestarts, TheEvenShareOfAGraceGrowsAsTheRosterShrinks) {
  found_tolerating(0);
  wire::Command drain;
  drain.mutable_server()->set_step(wire::ServerChange::DRAIN);
  drain.mutable_server()->set_index(2);
  submit(drain);
  run(8s);
  ASSERT_EQ(s(0).server->region().servers.size(), 2);
  const Ladder& ladder = s(0).server->policer().gates().ladder();
  EXPECT_EQ(ladder.grace_share, ladder.even);
  EXPECT_THAT(a(0).allocator->problems(now), testing::IsEmpty());
}

TEST_F(OutageRestarts, ADiskThatTakesNoWriteAfterAnOutageHoldsUpNoChangeOfLimits) {
  found_tolerating(0);
  s(2).is_full = s(2).has_memory = true;
  kill(allocators);
  run(2s);
  start(allocators);
  run(3s);
  wire::Command change;
  change.mutable_limits()->set_max_servers(50);
  submit(change);
  run(4s);
  EXPECT_EQ(a(0).allocator->region().max_servers, 50);
}

TEST_F(OutageRestarts, NorDoesItOnceItsServerHasRestarted) {
  found_tolerating(0);
  s(2).has_memory = true;
  kill(allocators);
  run(2s);
  s(2).is_full = true;
  start(allocators);
  run(3s);
  start({servers[2]});
  run(3s);
  wire::Command change;
  change.mutable_limits()->set_max_servers(50);
  submit(change);
  run(4s);
  EXPECT_EQ(a(0).allocator->region().max_servers, 50);
}

}  // namespace
}  // namespace tidegate::test

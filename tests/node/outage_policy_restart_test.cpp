// Which outage policy a server follows after a restart, and by which table.
#include "node/standing_policy.h"
#include "support/known_issue.h"

namespace tidegate::test {
namespace {

TEST_F(StandingPolicy, SurvivesRestartsOfTheRegionAndOfAServerInTheOutage) {
  s(0).has_memory = true;
  snapshot_after_bytes = 1;
  found_with(kEvenShares);
  start(all);
  run(3s);
  kill({allocator_id(0), allocator_id(1), allocator_id(2), server_id(2)});
  run(2s);
  start({server_id(0)});
  run(4s);
  expect_even_share();
  EXPECT_TRUE(status().ready);
}

TEST_F(StandingPolicy, ThatWasWithdrawnDoesNotComeBackWithAnOlderTable) {
  s(0).has_memory = true;
  leave_s0_with_a_replica_that_is_behind();
  drop_s0s_last_changes();
  start({server_id(0)});
  run(4s);
  ASSERT_EQ(s(0).server->region().outage_policy, kEvenShares);
  EXPECT_EQ(offer(kMember), 0);
  EXPECT_EQ(offer(kInNoGroup), 0);
  EXPECT_FALSE(status().ready);
}

TEST_F(StandingPolicy, NorIfTheServersRecordIsWhole) {
  s(0).has_memory = true;
  leave_s0_with_a_replica_that_is_behind();
  restart_s0_beside_a2();
  EXPECT_EQ(offer(kMember), 0);
  EXPECT_EQ(offer(kInNoGroup), 0);
  EXPECT_FALSE(status().ready);
}

TEST_F(StandingPolicy, NorIfTheServerHasLostItsDisk) {
  leave_s0_with_a_replica_that_is_behind();
  s(0).records.clear();
  for (int restart = 0; restart < 2; ++restart) {
    start({server_id(0)});
    run(4s);
    EXPECT_EQ(offer(kMember), 0);
  }
}

TEST_F(StandingPolicy, NorIfTheServerWasDownForAsLongAsItStood) {
  s(0).has_memory = true;
  found_with(kStop);
  kill({server_id(0)});
  set_policy(kEvenShares);
  isolate({allocator_id(2)});
  run(2s);
  set_policy(kStop);
  start({server_id(0)});
  run(2s);
  restart_s0_beside_a2();
  ASSERT_EQ(s(0).server->region().outage_policy, kEvenShares);
  EXPECT_EQ(offer(kMember), 0);
}

// Its disk and all that it reaches are as they would be if it had been off since the image was taken.
TEST_F(StandingPolicy, ThatWasWithdrawnDoesNotComeBackWithADiskFromWhenItStood) {
  found_with(kEvenShares);
  const auto image = s(0).records;
  isolate({allocator_id(2)});
  run(2s);
  set_policy(kStop);
  s(0).records = image;
  s(0).has_memory = true;  // It is empty, as after a reboot. The second process finds what the first left.
  for (int restart = 0; restart < 2; ++restart) {
    restart_s0_beside_a2();
    EXPECT_EQ(offer(kMember), 0);
  }
}

TEST_F(StandingPolicy, NorOnAnEmptyDiskBesideAPeerThatMissedTheWithdrawal) {
  found_with(kEvenShares);
  isolate({server_id(1)});
  run(2s);
  set_policy(kStop);
  isolate({server_id(0), server_id(1)});
  s(0).records.clear();
  start({server_id(0)});
  run(4s);
  ASSERT_EQ(s(0).server->region().outage_policy, kEvenShares);
  EXPECT_EQ(offer(kMember), 0);
}

TEST_F(StandingPolicy, NorOnAnOldDiskUnlessTheMachineHasRebooted) {
  s(0).has_memory = true;
  found_with(kEvenShares);
  const auto image = s(0).records;
  isolate({allocator_id(2)});
  run(2s);
  s(0).is_full = true;
  set_policy(kStop);
  s(0).is_full = false;
  for (int restart = 0; restart < 2; ++restart) {
    s(0).records = image;
    restart_s0_beside_a2();
    EXPECT_EQ(offer(kMember), 0);
  }
}

TEST_F(StandingPolicy, IsFollowedOnAnEmptyOrBrokenDiskByTheMachinesMemory) {
  s(0).has_memory = true;
  found_with(kEvenShares);
  kill({allocator_id(0), allocator_id(1), allocator_id(2), server_id(2)});
  for (const bool is_broken : {false, true}) {
    s(0).records.clear();
    s(0).is_full = is_broken;
    start({server_id(0)});
    run(4s);
    expect_even_share();
  }
}

TEST_F(StandingPolicy, IsFollowedOnItsOwnDiskByAReplicasTableThatLacksNothing) {
  s(0).has_memory = true;
  found_with(kEvenShares);
  kill(all);
  start({allocator_id(2), server_id(0)});
  run(4s);
  expect_even_share();
}

TEST_F(StandingPolicy, UndoesNoChangeThatAServerHadAppliedBeforeItsRestart) {
  s(0).has_memory = true;
  found_with(kEvenShares);
  isolate({allocator_id(2)});
  run(2s);
  ASSERT_TRUE(save(put("new", "10.0.0.2", kCap)).ok());
  run(200ms);
  drop_s0s_last_changes();
  restart_s0_beside_a2();
  ASSERT_LT(status().applied_version, a(0).allocator->applied_version());
  EXPECT_EQ(offer(kInNoGroup), 0);
  EXPECT_FALSE(status().ready);

  s(0).server->set_override(now, {OverrideMode::kEvenShares, 1h});
  run(1s);
  expect_even_share();
}

// The replica's disk has the change, but does not say that it is stable.
TEST_F(StandingPolicy, IsFollowedAfterACrashOfAllNodesJustAfterAChange) {
  s(0).has_memory = true;
  found_with(kEvenShares);
  ASSERT_TRUE(save(put("new", "10.0.0.2", kCap)).ok());
  run(5ms);
  kill(all);
  for (int restart = 0; restart < 2; ++restart) {
    start({allocator_id(2), server_id(0)});
    run(4s);
    ASSERT_EQ(a(2).allocator->config().find("new"), nullptr);
    EXPECT_NEAR(offer(kInNoGroup), kCap / 3.0, kCap / 30.0);
    EXPECT_TRUE(status().ready);
  }
}

class CrashAfterALargeChange : public StandingPolicy {
 protected:
  void play(int groups) {
    s(0).has_memory = true;
    found_with(kEvenShares);
    std::vector<wire::GroupChange> changes;
    for (int i = 1; i < groups; ++i)
      changes.push_back(put(fmt::format("new{}", i), fmt::format("10.1.{}.{}", i % 256, 1 + i / 256), kCap));
    a(0).allocator->submit(now, batch(changes),
                           [](Instant, const auto& result) { EXPECT_EQ(result->code(), 0); });
    run(20ms);
    kill(all);
    start({allocator_id(2), server_id(0)});
    run(4s);
    EXPECT_EQ(a(2).allocator->config().find("new1"), nullptr);
  }
};

TEST_F(CrashAfterALargeChange, EndsNoPolicy) {
  play(250);
  expect_even_share();
  EXPECT_NEAR(offer(0x0a010101), kCap / 3.0, kCap / 30.0);
}

TEST_F(CrashAfterALargeChange, EndsNoPolicyIfTheDiskHasRoomOnlyForTheVersion) {
  s(0).room = 4000;
  play(250);
  expect_even_share();
  EXPECT_NEAR(offer(0x0a010101), kCap / 3.0, kCap / 30.0);
}

TEST_F(StandingPolicy, IsFollowedAfterARebootOnlyOnceTheServerHasHadAProof) {
  found_with(kEvenShares);
  isolate({allocator_id(2)});
  run(2s);  // Or a2 could still call its table current.
  s(0).has_memory = true;
  restart_s0_beside_a2();
  ASSERT_EQ(s(0).server->region().outage_policy, kEvenShares);
  EXPECT_EQ(offer(kMember), 0);
  filter = nullptr;
  run(2s);
  restart_s0_beside_a2();
  expect_even_share();
}

TEST_F(StandingPolicy, TakesNoChangeFromTheRecordOfAnotherRegion) {
  found_with(kEvenShares);
  ASSERT_TRUE(save(put("new", "10.0.0.2", kCap)).ok());
  run(200ms);
  const std::string record = s(0).records["policy"];
  kill(all);
  for (int server = 0; server < 3; ++server) s(server).records.clear();
  found_with(kEvenShares);
  isolate({server_id(0), allocator_id(2)});
  run(2s);  // Or a2 could still call its table current.
  s(0).records["policy"] = record;
  restart_s0_beside_a2();
  EXPECT_EQ(status().applied_version, a(2).allocator->applied_version());
}

// An earlier release leaves the machine's memory alone.
TEST_F(StandingPolicy, RedoesNoChangeThatAReturnToOldDisksHasAbandoned) {
  found_with(kEvenShares);
  kill(all);
  std::map<NodeId, std::pair<consensus::DiskContents, std::map<std::string, std::string>>> disks;
  for (const auto& [id, host] : hosts) disks[id] = {host.log, host.records};
  s(0).has_memory = true;
  start(all);
  run(4s);
  for (const char* name : {"one", "two", "three"}) ASSERT_TRUE(save(put(name, "", kCap)).ok());
  run(1s);

  kill(all);
  for (auto& [id, host] : hosts) std::tie(host.log, host.records) = disks[id];
  s(0).has_memory = false;
  start(all);
  run(4s);
  ASSERT_TRUE(save(put("other", "", kCap)).ok());
  run(1s);

  kill(all);
  s(0).has_memory = true;
  for (int restart = 0; restart < 3; ++restart) {
    if (restart == 2) s(0).copy.clear();  // A reboot.
    start({allocator_id(2), server_id(0)});
    run(4s);
    EXPECT_EQ(status().applied_version, a(2).allocator->applied_version());
  }
  start({allocator_id(0), allocator_id(1), server_id(1), server_id(2)});
  run(4s);
  EXPECT_EQ(status().lease_state, LeaseState::kLeased);
}

TEST_F(StandingPolicy, NorOneThatAReturnToSnapshotsOfRunningNodesHas) {
  s(0).has_memory = true;
  found_with(kEvenShares);
  std::map<NodeId, std::pair<consensus::DiskContents, std::map<std::string, std::string>>> disks;
  for (const auto& [id, host] : hosts) disks[id] = {host.log, host.records};
  ASSERT_TRUE(save(put("abandoned", "", kCap)).ok());
  run(1s);

  kill(all);
  for (auto& [id, host] : hosts) std::tie(host.log, host.records) = disks[id];
  start({allocator_id(2), server_id(0)});
  run(4s);
  EXPECT_EQ(status().applied_version, a(2).allocator->applied_version());
}

// Release 0.3.0 has no record of changes, so its copies leave that in place.
class CopiesOfAnEarlierRelease : public StandingPolicy {
 protected:
  void SetUp() override {
    found_with(kEvenShares);
    go_on_and_back();
  }

  void go_on_and_back() {
    std::map<NodeId, consensus::DiskContents> logs;
    std::map<NodeId, std::string> witnesses;
    for (auto& [id, host] : hosts) {
      logs[id] = host.log;
      wire::WitnessRecord earlier;
      ASSERT_TRUE(earlier.ParseFromString(host.records["witness"]));
      earlier.clear_is_of_level_2_release();
      witnesses[id] = earlier.SerializeAsString();
    }
    ASSERT_TRUE(save(put("abandoned", "", kCap)).ok());
    run(1s);
    kill(all);
    for (auto& [id, host] : hosts)
      std::tie(host.log, host.records["witness"]) = std::tie(logs[id], witnesses[id]);
  }

  void expect_no_redo() {
    start({allocator_id(2), server_id(0)});
    run(4s);
    EXPECT_EQ(status().applied_version, a(2).allocator->applied_version());
  }
};

TEST_F(CopiesOfAnEarlierRelease, HaveNoAbandonedChangeRedone) { expect_no_redo(); }

// It knows no levels, and leaves no sign in the witness record.
class CopiesOfTheFirstRelease : public CopiesOfAnEarlierRelease {
 protected:
  void SetUp() override {
    found(kFirstLevel);
    set_policy(kEvenShares);
    go_on_and_back();
    s(0).records.erase("witness");
  }
};

TEST_F(CopiesOfTheFirstRelease, HaveNoAbandonedChangeRedone) { expect_no_redo(); }

TEST_F(CopiesOfAnEarlierRelease, NorAfterARunWithoutATable) {
  filter = [](NodeId, NodeId to, const wire::Envelope& message) {
    return to != server_id(0) || !message.has_feed();
  };
  start(all);
  run(4s);
  kill(all);
  filter = nullptr;
  expect_no_redo();
}

TEST_F(StandingPolicy, KnownIssueIsFollowedAfterACrashJustAfterAChangeThatAlsoCostsTheDisk) {
  s(0).has_memory = true;
  found_with(kEvenShares);
  ASSERT_TRUE(save(put("new", "10.0.0.2", kCap)).ok());
  run(5ms);
  kill(all);
  s(0).records.clear();
  start({allocator_id(2), server_id(0)});
  run(4s);
  known_issue::fails("power-cut-under-writes-ends-the-policy", [&] { EXPECT_TRUE(status().ready); });
  start({allocator_id(0), allocator_id(1), server_id(1), server_id(2)});
  run(4s);
  EXPECT_TRUE(status().ready);
}

TEST_F(StandingPolicy, RedoesAChangeThatOnlyTheMemoryGotBeforeACrash) {
  s(0).has_memory = true;
  found_with(kEvenShares);
  s(0).is_full = true;
  ASSERT_TRUE(save(put("new", "10.0.0.2", kCap)).ok());
  run(5ms);
  kill(all);
  start({allocator_id(2), server_id(0)});
  run(4s);
  ASSERT_EQ(a(2).allocator->config().find("new"), nullptr);
  EXPECT_TRUE(status().ready);
}

// The next process finds a sound record from when the policy stood.
TEST_F(StandingPolicy, StaysWithdrawnOnADiskThatFailedMeanwhile) {
  found_with(kEvenShares);
  isolate({allocator_id(2)});
  run(2s);
  s(0).is_full = true;
  set_policy(kStop);
  s(0).is_full = false;
  restart_s0_beside_a2();
  EXPECT_EQ(offer(kMember), 0);
}

// The peer that comes first in the roster is as far behind as the replica.
TEST_F(StandingPolicy, IsFollowedByANewerTableThatOnlyOnePeerHas) {
  s(0).has_memory = true;
  found_with(kEvenShares);
  isolate({allocator_id(2), server_id(1)});
  run(2s);
  ASSERT_TRUE(save(put("new", "10.0.0.2", kCap)).ok());
  run(200ms);
  drop_s0s_last_changes();
  filter = [](NodeId from, NodeId to, const wire::Envelope&) {
    const auto [one, other] = std::minmax(from.index, to.index);
    if (from.role == to.role) return from.role == Role::kServer ? one == 0 : other < 2;
    return (from.role == Role::kServer ? from : to) == server_id(2)
               ? from != allocator_id(2) && to != allocator_id(2)
               : from == allocator_id(2) || to == allocator_id(2);
  };
  start({server_id(0)});
  run(4s);
  EXPECT_EQ(status().applied_version, a(0).allocator->applied_version());
  EXPECT_NEAR(offer(kInNoGroup), kCap / 3.0, kCap / 30.0);
}

TEST_F(StandingPolicy, OfARegionThatIsCreatedAnewHoldsThoughTheOldOneWithdrewItLater) {
  found_with(kEvenShares);
  set_policy(kStop);
  kill(all);
  found_with(kEvenShares);
  cut_everything();
  run(2s);
  expect_even_share();
}

}  // namespace
}  // namespace tidegate::test

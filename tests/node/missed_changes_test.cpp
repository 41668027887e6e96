// Servers on even shares that fetch the changes which they have missed, and which later ones have undone.
#include <fmt/format.h>

#include "node/undone_raise.h"
#include "node/worker.h"
#include "support/known_issue.h"

namespace tidegate::test {
namespace {

TEST_F(UndoneRaise, IsNotTakenFromReplicasThatRestartBeforeTheyKnowOfItsUndoing) {
  cut_servers_off();
  set_cap(kRaised);
  run(1s);
  set_cap(kCap);
  kill(allocators);
  run(3s);
  filter = nullptr;
  start(allocators);
  run(10ms);
  wire::Envelope request;  // TCP has kept it since the cut.
  request.mutable_feed()->mutable_delta_request()->set_after(before);
  a(0).allocator->receive(now, server_id(0), request);
  EXPECT_EQ(run_and_count_leaks(2s), 0);
  expect_lease_and_newest_version();
}

// As in the socket of a paused server.
TEST_F(UndoneRaise, IsNotTakenFromAnAnswerThatWaited) {
  std::optional<std::pair<NodeId, wire::Envelope>> answer;
  filter = [&](NodeId from, NodeId to, const wire::Envelope& message) {
    if (to == server_id(0) && message.feed().has_deltas() && !answer) answer = {from, message};
    return from.role == to.role;
  };
  run(2s);
  set_cap(kRaised);
  run(100ms);
  set_cap(kCap);
  run(3s);
  ASSERT_TRUE(answer);
  s(0).server->receive(now, answer->first, answer->second);
  EXPECT_EQ(run_and_count_leaks(200ms), 0);
  filter = nullptr;
  EXPECT_EQ(run_and_count_leaks(1s), 0);
  expect_lease_and_newest_version();
}

// It takes more than one turn to apply them, and too few for a snapshot.
TEST_F(UndoneRaise, PassesNoPacketWhileAShortBacklogIsApplied) {
  cut_servers_off();
  set_cap(kRaised);
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(save(put_scattered(fmt::format("other{}", i), 600, i + 1)).ok());
  set_cap(kCap);
  run(3s);
  filter = [](NodeId, NodeId, const wire::Envelope& message) { return !message.feed().has_chunk(); };
  EXPECT_EQ(run_and_count_leaks(1s), 0);
  expect_lease_and_newest_version();
}

TEST_F(UndoneRaise, ChangesThatUndoNothingCostNoPacket) {
  cut_servers_off();
  write_others(1000);
  filter = [](NodeId, NodeId, const wire::Envelope& message) { return !message.feed().has_chunk(); };
  EXPECT_EQ(run_and_count_losses(1s), 0);
  expect_lease_and_newest_version();
}

// The changes between are too many for one step, and too few for a snapshot to take their place.
TEST_F(UndoneRaise, AdmitsNoPacketWhileItIsAppliedInSteps) {
  cut_servers_off();
  set_cap(kRaised);
  for (std::size_t i = 0; i < 4; ++i)
    ASSERT_TRUE(save(put_scattered(fmt::format("other{}", i), 500, i + 1)).ok());
  set_cap(kCap);
  run(3s);
  filter = nullptr;
  EXPECT_EQ(run_and_count_leaks(1s), 0);
  expect_lease_and_newest_version();
}

TEST_F(UndoneRaise, AServerThatIsStillFetchingABlockPassesNothingOfItAfterTwoSeconds) {
  filter = [](NodeId, NodeId to, const wire::Envelope& message) {
    return to != server_id(0) || !message.has_feed();
  };
  wire::Command block = batch({put("acme", "10.0.0.1", kBlocked.bits_per_second)});
  block.set_rules(kPresentRules);
  a(0).allocator->submit(now, block, [](Instant, const auto&) {});
  run(2s);
  const PacketHeader packet{Address::ipv4(0xc0000201), Address::ipv4(0x0a000001), 40};
  for (const Instant end = now + 2s; now < end; run(kStep)) {
    std::vector<Decision> decisions(1);
    s(0).server->admit(now, {&packet, 1}, decisions);
    s(0).server->release(now, decisions);
    s(0).server->sent(now);
    for (const Decision& decision : decisions) ASSERT_FALSE(passes(decision.verdict));
  }
  filter = nullptr;
  run(2s);
  expect_lease_and_newest_version();
}

// The parameter is the size of the changes between a raise and its undoing.
class MissedChanges : public UndoneRaise, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    UndoneRaise::SetUp();
    cut_servers_off();
    set_cap(kRaised);
    write_others(GetParam());
    set_cap(kCap);
    run(3s);
    ASSERT_EQ(s(0).server->status(now).lease_state, LeaseState::kHeadless);
  }
};

TEST_P(MissedChanges, TrafficGoesOnWhileASnapshotTakesTheirPlace) {
  filter = nullptr;
  EXPECT_EQ(run_and_count_losses(1s), 0);
  expect_lease_and_newest_version();
}

TEST_P(MissedChanges, NoPacketGoesByACapThatWasUndone) {
  filter = nullptr;
  EXPECT_EQ(run_and_count_leaks(1s), 0);
  EXPECT_EQ(version_of(0), a(0).allocator->applied_version());
  EXPECT_EQ(s(0).server->status(now).lease_state, LeaseState::kLeased);
  EXPECT_TRUE(forwards(*s(0).server));
}

TEST_P(MissedChanges, ARepairThatDoesNotLastLeavesTheEvenSharesAsTheyWere) {
  let_through(4);
  EXPECT_EQ(run_and_count_leaks(2s), 0);
  EXPECT_EQ(version_of(0), before);
  EXPECT_EQ(s(0).server->status(now).lease_state, LeaseState::kHeadless);
  EXPECT_TRUE(forwards(*s(0).server));

  filter = nullptr;
  EXPECT_EQ(run_and_count_leaks(1s), 0);
  EXPECT_EQ(s(0).server->status(now).lease_state, LeaseState::kLeased);
}

// The snapshot holds a cut and a removal, and its last chunk comes seconds after their undoing.
class SlowSnapshot : public MissedChanges {
 protected:
  void SetUp() override {
    MissedChanges::SetUp();
    ASSERT_TRUE(save(put("acme", "10.0.0.2", kCap / 2)).ok());
    filter = [this](NodeId, NodeId, const wire::Envelope& message) {
      const bool is_last = message.feed().has_chunk() && message.feed().chunk().next() == 0;
      begun |= is_last;
      return !is_last;
    };
    run(1s);
    ASSERT_TRUE(begun);
    set_cap(kCap);
    run(3s);
  }

  // Returns in how many steps s0 took a packet of the group's address for one without a cap, or dropped one.
  int run_and_count_errors(Duration span) {
    int errors = 0;
    for (const Instant end = now + span; now < end;) {
      errors += s(0).server->addresses().find(Address::ipv4(0x0a000001)) == kNoGroup ? 1 : 0;
      errors += run_and_count_losses(kStep);
    }
    return errors;
  }

  bool begun = false;
};

TEST_P(SlowSnapshot, GoesIntoForceOnlyWithTheChangesSince) {
  filter = nullptr;
  EXPECT_EQ(run_and_count_errors(2s), 0);
  expect_lease_and_newest_version();
}

TEST_P(SlowSnapshot, StopsNoTrafficForALongBacklogBehindIt) {
  // Only a replica that does not hear the servers takes so much while they are behind.
  filter = [passes = filter](NodeId from, NodeId to, const wire::Envelope& message) {
    return passes(from, to, message) && (to != allocator_id(2) || !message.lease().has_heartbeat());
  };
  run(kLeaseLength);
  for (std::size_t i = 0; i < 20; ++i) ASSERT_TRUE(save(put_scattered("late", 1000, 100 + i), 2).ok());
  run(1s);
  filter = nullptr;
  EXPECT_EQ(run_and_count_losses(2s), 0);
  expect_lease_and_newest_version();
}

TEST_P(SlowSnapshot, StaysOutOfForceIfTheChangesSinceDoNotCome) {
  filter = [](NodeId, NodeId, const wire::Envelope& message) { return !message.feed().has_deltas(); };
  EXPECT_EQ(run_and_count_errors(1s), 0);
  let_through(0);
  EXPECT_EQ(run_and_count_errors(3s), 0);
  EXPECT_EQ(version_of(0), before);
}

TEST_P(SlowSnapshot, ItsCutsDoNotWaitForTheChangesSince) {
  filter = [](NodeId, NodeId, const wire::Envelope& message) { return !message.feed().has_deltas(); };
  run(1s);
  const GateTable& gates = s(0).server->policer().gates();
  EXPECT_EQ(gates.limits(1).cap(Direction::kIngress), Rate{kCap / 2});
  filter = nullptr;
  run(6s);
  expect_lease_and_newest_version();
  EXPECT_EQ(gates.limits(1).cap(Direction::kIngress), Rate{kCap});
}

TEST_P(SlowSnapshot, TheChangesSinceAreGivenAsLongAsItsChunks) {
  filter = [&](NodeId from, NodeId, const wire::Envelope& message) {
    requests += from == server_id(0) && message.feed().has_delta_request() ? 1 : 0;
    return !message.feed().has_deltas();
  };
  run(2s);
  EXPECT_EQ(requests, 1);
}

INSTANTIATE_TEST_SUITE_P(Members, SlowSnapshot, testing::Values(1'000));

// Its peers are still on even shares, and would give it one at once.
TEST_P(MissedChanges, ARestartedServerTakesNoEvenShareByASlowSnapshotUntilItHasTheChangesSince) {
  set_cap(kRaised);
  s(0).recalled = before;  // So its outage record counts.
  start({server_id(0)});
  bool is_slow = true;
  filter = [&](NodeId from, NodeId to, const wire::Envelope& message) {
    if (!message.has_feed() || to.role == Role::kAllocator) return true;
    const wire::FeedMessage& feed = message.feed();
    return to == server_id(0) && from == allocator_id(0) && feed.has_chunk() &&
           (!is_slow || feed.chunk().next() != 0);
  };
  run(1s);
  set_cap(kCap);
  run(3s);
  is_slow = false;
  EXPECT_EQ(run_and_count_leaks(2s), 0);
  ASSERT_EQ(version_of(0) + 1, a(0).allocator->applied_version());

  // With no replica left, that is the newest version in reach.
  kill(allocators);
  run(1s);
  EXPECT_EQ(s(0).server->status(now).lease_state, LeaseState::kHeadless);
}

TEST_F(UndoneRaise, OnASlowPathACutDoesNotWaitForTheRestAndRequestsSlowDown) {
  cut_servers_off();
  set_cap(kCap / 2);
  write_others(1000);
  catch_up_in_part();
  EXPECT_EQ(cap_in_force(), Rate{kCap / 2});
  requests = 0;
  run(2s);
  EXPECT_LE(requests, 3);
}

TEST_F(UndoneRaise, OnASlowPathAShadowCapIsNotEnforced) {
  cut_servers_off();
  auto trial = put("acme", "10.0.0.1", kCap / 2);
  trial.mutable_put()->set_shadow(true);
  ASSERT_TRUE(save(trial).ok());
  write_others(1000);
  catch_up_in_part();
  EXPECT_EQ(cap_in_force(), Rate{kCap});
}

TEST_F(UndoneRaise, KnownIssueOnASlowPathACutThatWasUndoneIsEnforced) {
  cut_servers_off();
  set_cap(kCap / 2);
  write_others(1000);
  set_cap(kCap);
  catch_up_in_part();
  known_issue::fails("catch-up-replays-lifted-cap", [&] { EXPECT_EQ(cap_in_force(), Rate{kCap}); });
}

// s0 loads it in place of the changes, and s1 as its first table. s2 gets its first chunk only.
TEST_P(MissedChanges, ALeaseWaitsForASnapshotThatDoesNotComeAndFollowsOnceItDoes) {
  start({server_id(1)});
  filter = [](NodeId, NodeId to, const wire::Envelope& message) {
    return !message.feed().has_chunk() || (to == server_id(2) && message.feed().chunk().index() == 0);
  };
  EXPECT_EQ(run_and_count_leaks(8s), 0);
  for (const NodeId id : servers)
    EXPECT_NE(hosts.at(id).server->status(now).lease_state, LeaseState::kLeased);
  filter = nullptr;
  EXPECT_EQ(run_and_count_leaks(1s), 0);
  for (const NodeId id : servers)
    EXPECT_EQ(hosts.at(id).server->status(now).lease_state, LeaseState::kLeased);
  expect_lease_and_newest_version();
}

TEST_P(MissedChanges, PeersGetThemFromTheOneServerThatIsBack) {
  filter = [](NodeId from, NodeId to, const wire::Envelope& message) {
    return from.role == to.role || (!message.has_slice() && (from == server_id(0) || to == server_id(0)) &&
                                    (from == allocator_id(0) || to == allocator_id(0)));
  };
  EXPECT_EQ(run_and_count_leaks(2s), 0);
  EXPECT_EQ(version_of(2), a(0).allocator->applied_version());
  EXPECT_TRUE(forwards(*s(2).server));
}

INSTANTIATE_TEST_SUITE_P(Members, MissedChanges, testing::Values(1'000, 30'000));

}  // namespace
}  // namespace tidegate::test

// What a thief who has the key of s2 can say to the other nodes.
#include "config/state/fleet.h"
#include "node/authority.h"
#include "node/small_region.h"
#include "support/known_issue.h"

namespace tidegate::test {
namespace {

constexpr NodeId kThief = server_id(2);

class StolenKey : public SmallRegion {
 protected:
  void SetUp() override {
    Region region = small_region();
    region.tolerated_dead = 1;
    start(allocators, {.bootstrap = bootstrap_of(region, unix_ms()), .has_keys = true});
    for (const NodeId id : servers) start_with_own_key(id);
    run(3s);
    ASSERT_TRUE(save(put("acme", "10.0.0.1")).ok());
    run(1s);
  }

  void start_with_own_key(NodeId id) {
    start({id});
    hosts.at(id).server->set_key(now, KeyStanding::kOwn);
  }

  void say(NodeId to, const wire::Envelope& message) {
    hosts.at(to).visit([&](auto& node) {
      if (node.admits(now, kThief, message)) node.receive(now, kThief, message);
    });
  }

  // A table of that version with no groups, in which all traffic is free.
  void lend_empty_table(NodeId to, std::uint64_t version) {
    wire::Envelope offer;
    s(2).server->stamp(offer);
    wire::Envelope chunk = offer;
    offer.mutable_feed()->mutable_deltas()->set_after(hosts.at(to).server->status(now).applied_version);
    offer.mutable_feed()->mutable_deltas()->set_newest(version);
    wire::Delta table;
    table.set_version(version);
    *table.mutable_region() = to_spec(s(2).server->region());
    chunk.mutable_feed()->mutable_chunk()->set_edition(1);
    chunk.mutable_feed()->mutable_chunk()->set_delta(table.SerializeAsString());
    say(to, offer);
    say(to, chunk);
    run(50ms);
  }

  void leave_s0_behind_peers_that_restart() {
    wire::Command policy;
    policy.set_outage_policy(static_cast<std::uint32_t>(OutagePolicy::kEvenShares));
    a(0).allocator->submit(now, policy, [](Instant, const auto&) {});
    run(1s);
    filter = [](NodeId from, NodeId to, const wire::Envelope&) {
      return from != server_id(0) && to != server_id(0);
    };
    run(1s);
    ASSERT_TRUE(save(put("late", "10.0.0.9")).ok());
    for (const NodeId peer : {server_id(1), kThief}) {
      start_with_own_key(peer);
      run(3s);
    }
    ASSERT_LT(version_of(0), version_of(1));
  }

  bool knows_acme(int server) { return s(server).server->limits(kSlotOfAcme) != GroupLimits{}; }
  std::uint64_t version_of(int server) { return s(server).server->status(now).applied_version; }
  LeaseState state_of(int server) { return s(server).server->status(now).lease_state; }

  void submit(wire::ServerChange::Step step) {
    wire::Command command;
    command.mutable_server()->set_step(step);
    command.mutable_server()->set_index(kThief.index);
    a(0).allocator->submit(now, command, [](Instant, const auto&) {});
  }

  static constexpr GroupId kSlotOfAcme = 1;
};

TEST_F(StolenKey, HaltsNoNodeByALevelOrAnotherHistory) {
  wire::Envelope newer;
  newer.set_level(newest_level() + 1);
  wire::Envelope foreign;
  foreign.set_region(12345);
  foreign.set_led(true);
  kill({allocator_id(1), allocator_id(2)});
  run(2s);
  for (int turn = 0; turn < 100; ++turn) {
    for (const NodeId victim : {allocator_id(0), server_id(0)}) {
      say(victim, newer);
      say(victim, foreign);
    }
    run(10ms);
  }
  EXPECT_EQ(a(0).exit_status, absl::OkStatus());
  EXPECT_EQ(s(0).server->failure(), absl::OkStatus());
}

TEST_F(StolenKey, GivesARunningServerNoTableEvenInAnOutage) {
  ASSERT_TRUE(knows_acme(0));
  lend_empty_table(server_id(0), version_of(0) + 1);
  EXPECT_TRUE(knows_acme(0));
  kill(allocators);
  run(3s);
  for (int turn = 0; turn < 30; ++turn) lend_empty_table(server_id(0), version_of(0) + 1);
  EXPECT_TRUE(knows_acme(0));
  EXPECT_EQ(state_of(0), LeaseState::kHeadless);
}

TEST_F(StolenKey, DoesNotOutrunTheAllocatorsToAServerThatStarts) {
  start_with_own_key(server_id(0));
  lend_empty_table(server_id(0), version_of(1) + 1);
  run(2s);
  EXPECT_TRUE(knows_acme(0));
}

TEST_F(StolenKey, ATableThatItLentInAnOutageEndsWithTheOutage) {
  kill(allocators);
  run(2s);
  filter = [](NodeId, NodeId to, const wire::Envelope& message) {
    return to != server_id(0) || !message.has_feed();
  };
  start_with_own_key(server_id(0));
  run(500ms);
  lend_empty_table(server_id(0), version_of(1));
  ASSERT_EQ(version_of(0), version_of(1));
  ASSERT_FALSE(knows_acme(0));
  filter = nullptr;
  start(allocators);
  run(5s);
  EXPECT_TRUE(knows_acme(0));
  EXPECT_EQ(state_of(0), LeaseState::kLeased);
}

TEST_F(StolenKey, AnHonestPeerStillLendsItsTableInAnOutage) {
  kill(allocators);
  run(2s);
  start_with_own_key(server_id(0));
  run(3s);
  EXPECT_TRUE(knows_acme(0));
  EXPECT_EQ(state_of(0), LeaseState::kHeadless);
}

TEST_F(StolenKey, ARunningServerBorrowsWhatTwoPeersHaveAndCannotPassOnAsChanges) {
  leave_s0_behind_peers_that_restart();
  // It now hears the allocators too, which do not hear it.
  filter = [](NodeId from, NodeId to, const wire::Envelope&) {
    return from != server_id(0) || to.role == Role::kServer;
  };
  run(4s);
  EXPECT_EQ(version_of(0), version_of(1));
}

TEST_F(StolenKey, KnownIssueOnePeerCannotLendARunningServerItsTable) {
  leave_s0_behind_peers_that_restart();
  filter = [](NodeId from, NodeId to, const wire::Envelope&) {
    return (from != server_id(0) && to != server_id(0)) || from == server_id(1) || to == server_id(1);
  };
  run(4s);
  known_issue::fails("own-key-keeps-an-old-table", [&] { EXPECT_EQ(version_of(0), version_of(1)); });
}

TEST_F(StolenKey, EachRemovalAndRevocationEndsAKeyOnEveryNode) {
  submit(wire::ServerChange::REVOKE);
  run(1s);
  const KeySerial first = least_serial(s(0).server->region().key_serials, kThief);
  EXPECT_GT(first, 0);
  submit(wire::ServerChange::DRAIN);
  run(5s);
  ASSERT_EQ(a(1).allocator->region().servers.size(), 2);
  EXPECT_GT(least_serial(a(1).allocator->region().key_serials, kThief), first);
  start({server_id(1)});
  run(1s);
  for (const int server : {0, 1})
    EXPECT_EQ(s(server).server->region().key_serials, a(1).allocator->region().key_serials);
}

TEST_F(StolenKey, AServerThatIsToldOfItsRevocationFollowsNoOverride) {
  kill(allocators);
  s(0).server->set_override(now, {OverrideMode::kForwardAll, 1h});
  run(2s);
  ASSERT_TRUE(s(0).server->ready(now));
  s(0).server->set_key(now, KeyStanding::kRevoked);
  EXPECT_FALSE(s(0).server->ready(now));
  EXPECT_EQ(state_of(0), LeaseState::kStopped);
}

TEST(Authority, AServerSaysNothingThatIsAnAllocatorsOrAnothers) {
  std::vector<wire::Envelope> to_any(9);
  to_any[0].mutable_lease()->mutable_answer();
  to_any[1].mutable_lease()->mutable_takeover();
  to_any[2].mutable_lease()->mutable_relayed_reminders();
  to_any[3].mutable_lease()->mutable_attestation();
  to_any[4].mutable_lease()->mutable_presence();
  to_any[5].mutable_lease()->mutable_reserve_notice()->add_entries()->set_server(1);
  to_any[6].mutable_lease()->mutable_proof()->set_hold_us(60'000'000);
  to_any[7].mutable_consensus()->mutable_claim();
  to_any[8].mutable_consensus()->mutable_lost_changes();
  for (const wire::Envelope& message : to_any) {
    EXPECT_FALSE(may_say(kThief, server_id(0), message) || may_say(kThief, allocator_id(0), message));
    EXPECT_TRUE(may_say(allocator_id(1), server_id(0), message));
  }
  std::vector<wire::Envelope> to_allocator(4);
  to_allocator[0].mutable_slice()->set_server(1);
  to_allocator[1].mutable_telemetry()->mutable_answer()->mutable_inventory();
  to_allocator[2].mutable_telemetry()->mutable_question()->mutable_names();
  to_allocator[3].mutable_lease()->mutable_roll_call();
  for (const wire::Envelope& message : to_allocator) EXPECT_FALSE(may_say(kThief, allocator_id(0), message));
}

}  // namespace
}  // namespace tidegate::test

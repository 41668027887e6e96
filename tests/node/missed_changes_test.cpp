// Servers on even shares that fetch the changes which they have missed, and which later ones have undone.
#include <fmt/format.h>

#include "datapath/policer.h"
#include "node/small_region.h"
#include "node/worker.h"
#include "support/known_issue.h"

namespace tidegate::test {
namespace {

constexpr std::uint64_t kCap = 100 * kMbps;
constexpr std::uint64_t kRaised = 400 * kCap;

class UndoneRaise : public SmallRegion {
 protected:
  void SetUp() override {
    found();
    set_cap(kCap);
    run(100ms);
    before = version_of(0);
  }

  // Waits only until it is saved. The acknowledgement would wait for servers that are heard and far behind.
  void commit(const wire::GroupChange& change) {
    AllocatorNode& replica = *a(0).allocator;
    const std::uint64_t version = replica.applied_version();
    replica.submit(now, batch({change}), [](Instant, const auto&) {});
    for (const Instant end = now + 1s; now < end && replica.applied_version() == version;) run(kStep);
    const GroupPtr group = replica.config().find(change.name());
    ASSERT_TRUE(group && group->version > version);
  }

  void set_cap(std::uint64_t cap) { commit(put("acme", "10.0.0.1", cap)); }

  void cut_servers_off() {
    let_through(0);
    run(2s);
  }

  void write_others(std::size_t members) {
    for (std::size_t i = 0; i < 60'000 / members; ++i)
      ASSERT_TRUE(save(put_scattered(fmt::format("other{}", i), members, i + 1)).ok());
  }

  // Returns in how many steps s0 dropped a packet that has no cap.
  int run_and_count_losses(Duration span) {
    int losses = 0;
    for (const Instant end = now + span; now < end; run(kStep))
      losses += forwards(*s(0).server, 0x0b000001) ? 0 : 1;
    return losses;
  }

  void expect_lease_and_newest_version() {
    EXPECT_EQ(version_of(0), a(0).allocator->applied_version());
    EXPECT_EQ(s(0).server->status(now).lease_state, LeaseState::kLeased);
  }

  // Between replicas and servers, everything passes until so many messages of the feed have reached servers.
  void let_through(int messages) {
    filter = [messages](NodeId from, NodeId to, const wire::Envelope& message) mutable {
      if (from.role == to.role) return true;
      if (messages == 0) return false;
      messages -= to.role == Role::kServer && message.has_feed() ? 1 : 0;
      return true;
    };
  }

  std::uint64_t version_of(int server) { return s(server).server->status(now).applied_version; }

  bool forwards(ServerNode& server, std::uint32_t to = 0x0a000001) {
    const PacketHeader packet{Address::ipv4(0xc0000201), Address::ipv4(to), 100};
    std::vector<Decision> released;
    server.release(now, released);
    Decision decision;
    server.admit(now, {&packet, 1}, {&decision, 1});
    server.sent(now);
    return decision.verdict != Verdict::kDrop;
  }

  // Returns in how many steps a server took a packet under the raised cap.
  int run_and_count_leaks(Duration span) {
    int leaks = 0;
    for (const Instant end = now + span; now < end; run(kStep)) {
      for (const NodeId id : servers) {
        ServerNode& server = *hosts.at(id).server;
        if (server.limits(1).cap(Direction::kIngress) == Rate{kRaised} && forwards(server)) ++leaks;
      }
    }
    return leaks;
  }

  // Each answer to s0 comes twice, as its request was repeated, and the last never does.
  void catch_up_in_part() {
    filter = [this, answers = 0](NodeId from, NodeId to, const wire::Envelope& message) mutable {
      requests += from == server_id(0) && message.feed().has_delta_request() ? 1 : 0;
      if (!message.feed().has_deltas()) return true;
      if (to != server_id(0) || ++answers > 4) return false;
      s(0).server->receive(now, from, message);
      return true;
    };
    run(500ms);
    ASSERT_EQ(version_of(0), before);
  }

  Rate cap_in_force() { return s(0).server->policer().gates().limits(1).cap(Direction::kIngress); }

  std::uint64_t before = 0;
  int requests = 0;
};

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

// Only s1 hears of some changes, and no server of the later ones. The others need the pledge of s1.
class PeerThatKnowsNoBetter : public UndoneRaise {
 protected:
  void play(const std::function<void()>& heard, const std::function<void()>& unheard) {
    filter = [](NodeId from, NodeId to, const wire::Envelope&) {
      const auto is_apart = [](NodeId node) { return node == server_id(0) || node == server_id(2); };
      return is_apart(from) == is_apart(to);
    };
    run(2s);
    heard();
    run(100ms);
    filter = [](NodeId from, NodeId to, const wire::Envelope&) {
      return from.role == Role::kAllocator && to.role == Role::kAllocator;
    };
    run(2s);
    unheard();
    run(3s);
    let_through(0);
    for (const Instant end = now + 2s; now < end; run(kStep)) {
      for (const int server : {0, 2})
        ASSERT_LE(s(server).server->policer().gates().limits(1).cap(Direction::kIngress), Rate{kCap});
    }
    for (int server = 0; server < 3; ++server) {
      ASSERT_EQ(s(server).server->status(now).lease_state, LeaseState::kHeadless);
      ASSERT_EQ(version_of(server), version_of(1));
    }
  }

  // What it returns makes the server's machine forget all that has happened since.
  std::function<void()> as_if_off(int server) {
    for (const NodeId id : servers) hosts.at(id).has_memory = true;
    cut_servers_off();
    Host& host = s(server);
    return [&host, records = host.records, copy = host.copy, recalled = host.recalled] {
      host.records = records;
      host.copy = copy;
      host.recalled = recalled;
    };
  }

  void restart_and_borrow(int server, int lender) {
    filter = [=, this](NodeId from, NodeId to, const wire::Envelope& message) {
      return from.role == to.role &&
             (to != servers[server] || !message.has_feed() || from == servers[lender]);
    };
    start({servers[server]});
    run(4s);
    ASSERT_EQ(version_of(server), version_of(lender));
  }

  // The bits that pass in a second of twice kCap to one server.
  std::uint64_t flood(int server) {
    constexpr std::uint32_t kBits = 2 * kCap / (1s / kStep);
    const PacketHeader packet{Address::ipv4(0xc0000201), Address::ipv4(0x0a000001), kBits / 8};
    ServerNode& node = *s(server).server;
    std::uint64_t bits = 0;
    for (const Instant end = now + 1s; now < end; run(kStep)) {
      std::vector<Decision> decisions(1);
      node.admit(now, {&packet, 1}, decisions);
      node.release(now, decisions);
      node.sent(now);
      for (const Decision& decision : decisions) bits += passes(decision.verdict) ? kBits : 0;
    }
    return bits;
  }

  void expect_even_share_of(std::uint64_t cap, int server) {
    const std::uint64_t bits = flood(server);
    EXPECT_LE(bits, cap / 3);
    EXPECT_GE(bits, cap / 3 * 9 / 10);
  }
};

TEST_F(PeerThatKnowsNoBetter, PassesNoRaiseOn) {
  play([&] { set_cap(kRaised); }, [&] { set_cap(kCap); });
  expect_even_share_of(kCap, 0);
  expect_even_share_of(kCap, 2);
}

TEST_F(PeerThatKnowsNoBetter, LiftsNoCap) {
  wire::GroupChange lift = put("acme", "10.0.0.1", kUnlimited.bits_per_second);
  lift.mutable_put()->set_may_be_unlimited(true);
  play([&] { ASSERT_TRUE(save(lift).ok()); }, [&] { set_cap(kCap); });
  expect_even_share_of(kCap, 0);
}

TEST_F(PeerThatKnowsNoBetter, PassesNoSwitchToShadowOn) {
  wire::GroupChange shadow = put("acme", "10.0.0.1", kCap / 4);
  shadow.mutable_put()->set_shadow(true);
  const auto try_lower_caps = [&] {
    ASSERT_TRUE(save(shadow).ok());
    ASSERT_TRUE(save(set_ceiling("acme", "10.0.0.1")).ok());
  };
  play(try_lower_caps, [] {});
  expect_even_share_of(kCap, 0);
  filter = nullptr;
  run(2s);
  EXPECT_GE(flood(0), 2 * kCap);
}

TEST_F(PeerThatKnowsNoBetter, PassesNoRaiseOnToAServerThatThenRestarts) {
  s(0).has_memory = true;
  play([&] { set_cap(kRaised); }, [] {});
  for (int restart = 0; restart < 2; ++restart) {
    start({servers[0]});
    run(3s);
    expect_even_share_of(kCap, 0);
  }

  filter = nullptr;
  run(2s);
  cut_servers_off();
  start({servers[0]});
  run(3s);
  EXPECT_GT(flood(0), kCap) << "the raise has been in force since";
}

TEST_F(PeerThatKnowsNoBetter, PassesNoRaiseOnThroughALenderThatWithholdsIt) {
  const auto switch_on = as_if_off(0);
  play([&] { set_cap(kRaised); }, [&] { set_cap(kCap); });
  switch_on();
  restart_and_borrow(0, /*lender=*/2);
  expect_even_share_of(kCap, 0);
  restart_and_borrow(0, /*lender=*/1);
  expect_even_share_of(kCap, 0);
}

TEST_F(PeerThatKnowsNoBetter, NorIfThatLenderHasRestarted) {
  const auto switch_on = as_if_off(0);
  play([&] { set_cap(kRaised); }, [&] { set_cap(kCap); });
  start({servers[2]});
  run(3s);
  switch_on();
  restart_and_borrow(0, /*lender=*/2);
  EXPECT_EQ(cap_in_force(), Rate{kCap});
}

TEST_F(PeerThatKnowsNoBetter, ALenderTakesNoRaiseFromAServerThatHasHadIt) {
  s(1).has_memory = true;
  play([&] { set_cap(kRaised); }, [] {});
  restart_and_borrow(1, /*lender=*/2);
  EXPECT_GT(flood(1), kCap);
}

TEST_F(PeerThatKnowsNoBetter, WhatALenderWithheldComesIntoForceWithALease) {
  const auto switch_on = as_if_off(0);
  play([&] { set_cap(kRaised); }, [] {});
  switch_on();
  restart_and_borrow(0, /*lender=*/2);
  filter = nullptr;
  run(2s);
  EXPECT_EQ(cap_in_force(), Rate{kRaised});
}

TEST_F(PeerThatKnowsNoBetter, KnownIssueLendsARaiseThatItHasInForce) {
  const auto switch_on = as_if_off(0);
  play([&] { set_cap(kRaised); }, [&] { set_cap(kCap); });
  switch_on();
  restart_and_borrow(0, /*lender=*/1);
  known_issue::fails("catch-up-replays-lifted-cap", [&] { EXPECT_EQ(cap_in_force(), Rate{kCap}); });
  filter = nullptr;
  run(2s);
  EXPECT_EQ(cap_in_force(), Rate{kCap});
}

TEST_F(PeerThatKnowsNoBetter, PassesACutOn) {
  play([&] { set_cap(kCap / 2); }, [] {});
  expect_even_share_of(kCap / 2, 0);
}

TEST_F(PeerThatKnowsNoBetter, PassesNoCutOnThatItKnowsToBeUndone) {
  const auto cut_and_undo = [&] {
    set_cap(kCap / 2);
    set_cap(kCap);
  };
  play(cut_and_undo, [] {});
  expect_even_share_of(kCap, 0);
}

// No delta comes then, as the server has the newest version already.
TEST_F(PeerThatKnowsNoBetter, ARaiseThatStandsComesIntoForceBeforeTheNextLease) {
  play([&] { set_cap(kRaised); }, [] {});
  filter = nullptr;
  const ServerNode& server = *s(0).server;
  for (const Instant end = now + 1s; now < end && now >= server.terms().lease_until;) run(kStep);
  expect_lease_and_newest_version();
  EXPECT_EQ(server.policer().gates().limits(1), server.limits(1));
}

// One replica can show that, with the servers as its witnesses.
TEST_F(PeerThatKnowsNoBetter, ARaiseThatStandsComesIntoForceOnAnAttestation) {
  play([&] { set_cap(kRaised); }, [] {});
  kill({allocators[1], allocators[2]});
  filter = nullptr;
  run(2s);
  ASSERT_EQ(s(0).server->status(now).lease_state, LeaseState::kHeadless);
  EXPECT_GT(flood(0), kCap);
}

// To s1 this is an outage in which the raise stands.
TEST_F(PeerThatKnowsNoBetter, KnownIssueKeepsARaiseThatWasUndone) {
  play([&] { set_cap(kRaised); }, [&] { set_cap(kCap); });
  const std::uint64_t bits = flood(1);
  known_issue::fails("catch-up-replays-lifted-cap", [&] { EXPECT_LE(bits, kCap); });
}

TEST_F(PeerThatKnowsNoBetter, KnownIssuePassesOnARemovalThatWasUndone) {
  play([&] { ASSERT_TRUE(save(put("acme", "10.0.0.2", kCap)).ok()); }, [&] { set_cap(kCap); });
  const std::uint64_t bits = flood(0);
  known_issue::fails("catch-up-replays-lifted-cap", [&] { EXPECT_LE(bits, kCap); });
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

// What servers on even shares take from a peer whose changes may have been undone.
#include "node/undone_raise.h"

namespace tidegate::test {
namespace {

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

  void heal_until_binding() {
    ASSERT_FALSE(is_newest_binding());
    filter = nullptr;
    for (const Instant end = now + 2s; !is_newest_binding(); run(kStep)) ASSERT_LT(now, end);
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

TEST_F(PeerThatKnowsNoBetter, ARaiseThatItLendsEndsBeforeItsUndoingIsCalledBinding) {
  const auto switch_on = as_if_off(0);
  play([&] { set_cap(kRaised); }, [&] { set_cap(kCap); });
  switch_on();
  restart_and_borrow(0, /*lender=*/1);
  heal_until_binding();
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
TEST_F(PeerThatKnowsNoBetter, ARaiseThatItKeepsEndsBeforeItsUndoingIsCalledBinding) {
  play([&] { set_cap(kRaised); }, [&] { set_cap(kCap); });
  heal_until_binding();
  EXPECT_LE(flood(1), kCap * 101 / 100);
}

TEST_F(PeerThatKnowsNoBetter, ARemovalThatItPassesOnEndsBeforeItsUndoingIsCalledBinding) {
  play([&] { ASSERT_TRUE(save(put("acme", "10.0.0.2", kCap)).ok()); }, [&] { set_cap(kCap); });
  heal_until_binding();
  EXPECT_LE(flood(0), kCap * 101 / 100);
}

}  // namespace
}  // namespace tidegate::test

#pragma once

#include <fmt/format.h>

#include "datapath/policer.h"
#include "node/small_region.h"
#include "packet/header.h"

namespace tidegate::test {

class UndoneRaise : public SmallRegion {
 protected:
  static constexpr std::uint64_t kCap = 100 * kMbps;
  static constexpr std::uint64_t kRaised = 400 * kCap;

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

}  // namespace tidegate::test

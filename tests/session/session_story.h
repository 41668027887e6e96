#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>

#include "ledger/shares.h"
#include "session/agent.h"
#include "session/service.h"

namespace tidegate {

// An owner and four servers on one clock, with one group. The test stands in for the leases.
class SessionStory : public testing::Test, public Outbox {
 protected:
  static constexpr CapId kCap = cap_id(1, Direction::kIngress);
  static constexpr GroupLimits kLimits{.caps = {Rate{80'000'000}, Rate{80'000'000}}, .serial = 1};
  static constexpr Duration kStep = 500us;

  struct Server {
    Server(std::uint16_t index, ShardMap shards, Outbox& outbox)
        : policer(0, shards), agent(server_id(index), policer, outbox) {}

    Policer policer;
    Agent agent;
    LeaseTerms terms;
    bool renews = true;
    bool renews_short = true;
    bool connected = true;
    bool is_lossy = false;
    std::uint32_t packet = 0;  // Bytes offered at each step; 5,000 are the cap.
  };

  explicit SessionStory(ShardMap shards = {.count = 1}) : shards_(shards) {
    service.set_shards(shards);
    for (int i = 0; i < 4; ++i) add_server(ServerState::kActive);
    service.set_limits(now, 1, kLimits);
    new_owner();
  }

  void add_server(ServerState state) {
    const auto index = static_cast<std::uint16_t>(servers.size());
    servers.emplace_back(index, shards_, *this).policer.gates().set_limits(now, 1, kLimits);
    region.servers.push_back({.id = server_id(index), .state = state});
    ++region.roster_version;
    std::ignore = service.set_region(now, region);
    for (Server& server : servers) server.agent.set_region(now, region);
  }

  void new_owner() { owner_lease = {.ballot = owner_lease.ballot + kMaxNodeIndex}; }

  void cut_off(std::uint16_t index) { servers[index].renews = servers[index].connected = false; }
  void prove_silent(std::uint16_t index) {
    owner_lease.silences.push_back({index, servers[index].terms.lease_until, now});
  }

  void prove_lapsed(std::uint16_t index) {
    owner_lease.short_silences.push_back({index, servers[index].terms.short_lease_until, now});
  }

  void pass(Duration span) {
    for (const Instant end = now + span; now < end; now += kStep) step();
  }

  [[nodiscard]] double slice(std::size_t index) const {
    return servers[index].policer.gates().usable_fraction(now, kCap);
  }

  void send(NodeId to, const wire::Envelope& message) override { mail_.emplace_back(to, message.slice()); }

  Instant now{100s};
  Region region;
  OwnerLease owner_lease;
  Duration short_lease = kLeaseLength;
  SliceService service{allocator_id(0), *this};
  std::deque<Server> servers;
  std::function<void(NodeId to, wire::SliceBundle&)> on_bundle;
  std::function<void(wire::SliceMessage&)> on_message;
  wire::SliceBundle passing;  // The one that those two are given.
  std::size_t datagrams = 0;
  double highest_sum = 0;  // Of the servers' slices.

 private:
  void step() {
    owner_lease.until = owner_lease.vouched_until = now + kLeaseLength;
    service.set_owner_lease(now, owner_lease);
    for (Server& server : servers) renew(server);
    for (auto& [to, bundle] : std::exchange(mail_, {})) {
      passing = std::move(bundle);
      ++datagrams;
      const auto index = static_cast<std::uint16_t>(passing.server());
      if (!servers[index].connected) continue;
      if (on_bundle) on_bundle(to, passing);
      if (on_message) std::ranges::for_each(*passing.mutable_messages(), std::ref(on_message));
      to.role == Role::kServer ? servers[index].agent.receive(now, passing)
                               : service.receive(now, server_id(index), passing);
    }
    service.tick(now);
    double sum = 0;
    for (std::size_t i = 0; i < servers.size(); ++i) {
      forward(servers[i]);
      sum += slice(i);
    }
    highest_sum = std::max(highest_sum, sum);
  }

  void renew(Server& server) const {
    if (!server.renews) return;
    LeaseTerms& terms = server.terms;
    if (now >= terms.lease_until) ++terms.lease;
    terms.lease_until = terms.vouched_until = now + kLeaseLength;
    if (server.renews_short) {
      if (now >= terms.short_lease_until) ++terms.short_lease;
      terms.short_lease_until = now + short_lease;
    }
    terms.owners = {{.ballot = owner_lease.ballot, .is_lossy = server.is_lossy}};
    server.agent.set_lease_terms(now, terms);
  }

  void forward(Server& server) const {
    const PacketHeader header{.length = server.packet / 4};
    const Charge charge{.destination = 1, .length = header.length};
    Decision decision;
    for (int i = 0; i < 4 && server.packet > 0; ++i)
      server.policer.admit(now, {&header, 1}, {&charge, 1}, {&decision, 1});
    std::vector<Decision> released;
    server.policer.release(now, released);
    server.policer.sent(now);
    if (now >= server.agent.next_deadline()) server.agent.tick(now);
  }

  ShardMap shards_;
  std::vector<std::pair<NodeId, wire::SliceBundle>> mail_;
};

}  // namespace tidegate

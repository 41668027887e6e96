#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "config/commands.h"
#include "config/feed/feed_client.h"
#include "config/feed/feed_service.h"

namespace tidegate::test {

// Three replicas and three servers on a network with faults, in steps of a millisecond. Every 50 ms, servers
// hear the versions that heartbeats and pledges would tell them.
class Feed : public testing::Test {
 protected:
  struct Port final : Outbox {
    Port(Feed& feed, NodeId self) : feed(feed), self(self) {}
    void send(NodeId to, const wire::Envelope& message) override { feed.transmit(self, to, message.feed()); }
    Feed& feed;
    NodeId self;
  };
  struct Replica {
    Port port;
    std::unique_ptr<ConfigMachine> machine = created_machine();
    std::optional<FeedService> service{std::in_place, *machine, port};
  };
  struct Server {
    Port port;
    std::deque<std::function<void()>> jobs;  // Its other thread does one a millisecond.
    Offload later = [this](const std::function<void()>& job) { jobs.push_back(job); };
    FeedClient client{
        port.self,
        {allocator_id(0), allocator_id(1), allocator_id(2), server_id(0), server_id(1), server_id(2)},
        ++port.feed.starts * 2,
        port,
        later,
        later,
        [this](Instant) { take_update(*this); }};
    std::map<GroupId, GroupLimits> limits;
    std::size_t most_limits_at_once = 0;
    std::function<void()> before_update = [] {};
    Duration time_per_byte{};  // On the link to it.
    Instant link_busy_until;
  };
  struct Letter {
    NodeId from;
    NodeId to;
    wire::FeedMessage message;
  };

  Feed() {
    for (std::uint16_t i = 0; i < 3; ++i) {
      replicas.emplace_back(Port(*this, allocator_id(i)));
      servers.emplace_back(Port(*this, server_id(i)));
    }
  }

  wire::CommandResult commit(const wire::Command& command) {
    wire::CommandResult result;
    for (Replica& replica : replicas) result = replica.machine->execute(command);
    return result;
  }

  void import(std::vector<ImportRow> rows) {
    for (Import import(std::move(rows), ImportMode::kReplace, {}); !import.done();) {
      import.on_result(commit(import.next_command()));
    }
  }

  // It forgets its deltas, its snapshots and who was waiting.
  static void restart(Replica& replica) {
    restore_from(*replica.machine, *replica.machine);
    replica.service.emplace(*replica.machine, replica.port);
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) {
      while (!in_flight_.empty() && in_flight_.begin()->first <= now)
        deliver(in_flight_.extract(in_flight_.begin()).mapped());
      if (now.time_since_epoch() % 50ms == 0ms) announce();
      for (Replica& replica : replicas) tick(*replica.service);
      for (Server& server : servers) {
        if (!server.jobs.empty()) {
          server.jobs.front()();
          server.jobs.pop_front();
        }
        if (now < server.link_busy_until) server.client.note_answer_arriving(now);
        tick(server.client);
        take_update(server);
      }
    }
  }

  void expect_current(Server& server) {
    const ConfigMachine& machine = *replicas[0].machine;
    ASSERT_EQ(server.client.version(), machine.version());
    EXPECT_EQ(server.client.region(), machine.region());
    std::erase_if(server.limits, [](const auto& entry) { return entry.second == GroupLimits{}; });
    std::size_t slots = machine.group_count();
    std::vector<Address> addresses = RandomChanges::addresses();
    for (const GroupPtr& group : machine.list("", kMaxGroupCount)) {
      ASSERT_EQ(server.limits[group->id], group->limits);
      for (const Prefix& member : group->members()) addresses.push_back(member.last());
      for (const PlacedCeiling& ceiling : group->ceilings) {
        ASSERT_EQ(server.limits[ceiling.id], group->limits_of(ceiling));
        addresses.push_back(ceiling.member.last());
        ++slots;
      }
    }
    EXPECT_EQ(server.limits.size(), slots);
    for (const Address& address : addresses) {
      const GroupPtr group = machine.find(address);
      const PlacedCeiling* const ceiling = group ? group->ceiling_over(Prefix::single(address)) : nullptr;
      ASSERT_EQ(server.client.addresses().find(address), ceiling ? ceiling->id
                                                         : group ? group->id
                                                                 : kNoGroup);
    }
  }

  void expect_all_current() {
    for (Server& server : servers) expect_current(server);
  }

  static void restart(Server& server) {
    const Port port = server.port;
    std::destroy_at(&server);
    std::construct_at(&server, port);
  }

  // Every kind of member: dense pages with prefixes in them, hashed addresses, and blocks of both families.
  void import_mixed_members() {
    import(many_rows(70, 1000, 0x64400100));
    commit(batch({put("paged", "100.64.0.0/25 100.64.0.128/30"),
                  put("wide", "12.0.0.0/7 11.1.2.0/23 11.0.0.2/31"),
                  put("six", "2001:db8::/47 2001:db9::8/125 2001:db9::1 4000::/2")}));
  }

  Instant now;
  std::uint64_t starts = 0;
  std::deque<Replica> replicas;
  std::deque<Server> servers;
  RandomChanges random{1};
  std::set<NodeId> cut_off;
  std::set<std::pair<NodeId, NodeId>> muted;  // From, to.
  Duration latency = 1ms;
  bool faulty = false;
  bool pledging = false;
  bool out_of_date = false;  // Servers are on even shares, and trust only a majority's newest version.
  std::size_t sent = 0;
  std::size_t bytes_sent = 0;
  std::size_t longest_message = 0;
  std::map<NodeId, std::size_t> pieces_from;
  std::map<NodeId, ConfigVersion> asked_after;  // In each server's last request for deltas.
  std::size_t chunks_sent = 0;
  std::map<NodeId, std::size_t> chunks_from;
  std::optional<NodeId> overloaded;  // What it sends takes 20 ms more.

 private:
  template <typename Node>
  void tick(Node& node) {
    if (node.next_deadline() > now) return;
    node.tick(now);
    ASSERT_GT(node.next_deadline(), now);
  }

  void transmit(NodeId from, NodeId to, const wire::FeedMessage& message) {
    ++sent;
    if (message.has_delta_request()) asked_after[from] = message.delta_request().after();
    bytes_sent += message.ByteSizeLong();
    longest_message = std::max(longest_message, message.ByteSizeLong());
    pieces_from[from] += message.has_piece() ? 1 : 0;
    chunks_sent += message.chunk().delta().empty() ? 0 : 1;
    chunks_from[from] += message.chunk().delta().empty() ? 0 : 1;
    if (cut_off.contains(from) || cut_off.contains(to) || muted.contains({from, to})) return;
    Instant left = now;
    if (to.role == Role::kServer) {
      Server& server = servers[to.index];
      left = server.link_busy_until =
          std::max(now, server.link_busy_until) + server.time_per_byte * message.GetCachedSize();
    }
    for (auto copies = faulty ? (random.below(5) + 2) / 3 : 1; copies > 0; --copies) {
      in_flight_.emplace(
          left + (from == overloaded ? 20ms : 0ms) + (faulty ? 1ms * random.below(150) : latency),
          Letter{from, to, message});
    }
  }

  void deliver(const Letter& letter) {
    if (letter.to.role == Role::kAllocator) {
      replicas[letter.to.index].service->receive(now, letter.from, letter.message);
      return;
    }
    Server& server = servers[letter.to.index];
    const ConfigVersion before = server.client.version();
    server.client.receive(now, letter.from, letter.message);
    ASSERT_GE(server.client.version(), before);
    take_update(server);
  }

  static void take_update(Server& server) {
    server.before_update();
    const auto changed = limits_in(server.client.take_update(), server.client);
    server.most_limits_at_once = std::max(server.most_limits_at_once, changed.size());
    for (const auto& [id, limits] : changed) server.limits[id] = limits;
  }

  void announce() {
    for (Server& server : servers) {
      const auto tell = [&](NodeId holder, ConfigVersion version) {
        if (!cut_off.contains(holder) && !cut_off.contains(server.port.self))
          server.client.heard_of(now, holder, version);
      };
      for (const Replica& replica : replicas) tell(replica.port.self, replica.machine->version());
      for (const Server& peer : servers) tell(peer.port.self, pledging ? peer.client.version() : 0);
      if (!out_of_date) continue;
      server.client.set_standing({.current_until = kLongAgo, .has_served = true, .headless_until = kNever});
      const auto is_cut_off = [&](const Replica& replica) { return cut_off.contains(replica.port.self); };
      if (!cut_off.contains(server.port.self) && std::ranges::count_if(replicas, is_cut_off) < 2)
        server.client.confirm(now, replicas[0].machine->version(), now);
    }
  }

  std::multimap<Instant, Letter> in_flight_;
};

}  // namespace tidegate::test

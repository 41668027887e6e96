#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "config/commands.h"
#include "config/feed_client.h"
#include "config/feed_service.h"
#include "config/table_room.h"

namespace tidegate::test {
namespace {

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
        later};
    std::map<GroupId, GroupLimits> limits;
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
  Duration latency = 1ms;
  bool faulty = false;
  bool pledging = false;
  std::size_t sent = 0;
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
    chunks_sent += message.has_chunk() ? 1 : 0;
    chunks_from[from] += message.has_chunk() ? 1 : 0;
    if (cut_off.contains(from) || cut_off.contains(to)) return;
    for (auto copies = faulty ? (random.below(5) + 2) / 3 : 1; copies > 0; --copies) {
      in_flight_.emplace(
          now + (from == overloaded ? 20ms : 0ms) + (faulty ? 1ms * random.below(150) : latency),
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
    for (const auto& [id, limits] : limits_in(server.client.take_update(), server.client))
      server.limits[id] = limits;
  }

  void announce() {
    for (Server& server : servers) {
      const auto tell = [&](NodeId holder, ConfigVersion version) {
        if (!cut_off.contains(holder) && !cut_off.contains(server.port.self))
          server.client.heard_of(now, holder, version);
      };
      for (const Replica& replica : replicas) tell(replica.port.self, replica.machine->version());
      for (const Server& peer : servers) tell(peer.port.self, pledging ? peer.client.version() : 0);
    }
  }

  std::multimap<Instant, Letter> in_flight_;
};

TEST_F(Feed, AChangeArrivesAtOnceAndSilenceCostsNothing) {
  run(60ms);
  commit(batch({put("acme", "10.0.0.1")}));
  run(2ms);
  expect_all_current();
  run(10ms);
  const std::size_t before = sent;
  run(10s);
  EXPECT_EQ(sent, before);
}

TEST_F(Feed, AStreamOfChangesIsBatched) {
  run(60ms);
  for (int i = 0; i < 5000; ++i) {
    commit(random.command());
    if (i % 5 == 0) run(1ms);
  }
  run(25ms);
  expect_all_current();
  EXPECT_LT(sent, servers.size() * 2 * 60);
}

TEST_F(Feed, AServerTurnsToAnotherReplica) {
  run(60ms);
  cut_off = {allocator_id(1)};
  commit(batch({put("acme", "10.0.0.1")}));
  run(90ms);
  expect_all_current();
}

TEST_F(Feed, AHeadlessServerLearnsFromAPeer) {
  run(60ms);
  cut_off = {server_id(0)};
  commit(batch({put("acme", "10.0.0.1")}));
  run(100ms);
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2)};
  pledging = true;
  run(60ms);
  expect_all_current();
}

TEST_F(Feed, AServerThatHasMissedMoreThanItsPeersDeltasCopiesTheirTables) {
  run(60ms);
  cut_off = {server_id(0)};
  import_mixed_members();
  restart(servers[1]);
  restart(servers[2]);
  run(200ms);
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2)};
  pledging = true;
  run(300ms);
  expect_all_current();
}

TEST_F(Feed, RestartedServersCopyAPeerAndThenFollowChangesAsIfFedByAReplica) {
  import_mixed_members();
  Import import(many_rows(1000, 2, 0x65400000), ImportMode::kMerge, {});
  for (int i = 0; i < 2; ++i) import.on_result(commit(import.next_command()));
  run(200ms);
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2)};
  restart(servers[0]);
  restart(servers[1]);
  run(800ms);
  expect_all_current();

  cut_off.clear();
  chunks_sent = 0;
  for (const bool imported : {false, true}) {
    while (imported && !import.done()) import.on_result(commit(import.next_command()));
    commit(batch({erase("paged"), erase("wide"), erase("six")}));
    run(300ms);
    expect_all_current();
    for (const char* address :
         {"100.64.0.5", "100.64.0.129", "13.0.0.1", "11.1.3.9", "2001:db8:1::1", "7000::1"})
      EXPECT_EQ(servers[0].client.addresses().find(parse_address(address).value()), kNoGroup) << address;
  }
  EXPECT_EQ(chunks_sent, 0);
}

TEST_F(Feed, ACopyIsNotPiecedTogetherFromTwoPeers) {
  import(many_rows(100, 1000, 0x64400000));
  run(200ms);
  for (int i = 0; i < 300; ++i) commit(random.command());
  restart(servers[2]);
  run(300ms);
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2), server_id(2)};
  restart(servers[0]);
  while (chunks_from[server_id(1)] < 10) run(1ms);
  ASSERT_FALSE(servers[0].client.loaded());
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2), server_id(1)};
  run(2s);
  expect_current(servers[0]);
}

TEST_F(Feed, ADownloadResumesAtAnotherReplica) {
  import(many_rows(400, 1000, 0x64400000));
  run(8ms);
  EXPECT_FALSE(servers[0].client.loaded());
  cut_off = {allocator_id(0)};
  run(1500ms);
  expect_all_current();
  EXPECT_LE(chunks_sent, 3 * 8 + 1);
}

TEST_F(Feed, ChunksThatAreSlowToComeAreNotAskedForAgain) {
  import(many_rows(1000, 1000, 0x64400000));
  latency = 300ms;
  run(20s);
  expect_all_current();
  // Twenty chunks each, and the first from each replica twice, before anything is known of the delay.
  EXPECT_LE(chunks_sent, servers.size() * (20 + 6));
}

TEST_F(Feed, DownloadsSpreadToReplicasThatCameUpLater) {
  import(many_rows(1300, 1000, 0x64400000));
  cut_off = {allocator_id(1), allocator_id(2)};
  overloaded = allocator_id(0);
  while (chunks_from[allocator_id(0)] < 20) run(1ms);
  cut_off.clear();
  run(3s);
  expect_all_current();
  EXPECT_GT(chunks_from[allocator_id(1)], 8);
  EXPECT_GT(chunks_from[allocator_id(2)], 8);
}

TEST_F(Feed, AServerTooFarBehindKeepsItsTableUntilTheNextIsWhole) {
  commit(batch({put("acme", "10.0.0.1")}));
  run(60ms);
  cut_off = {server_id(0)};
  import(many_rows(400, 1000, 0x64400000));
  for (Replica& replica : replicas) restart(replica);
  cut_off.clear();
  const FeedClient& client = servers[0].client;
  for (int i = 0; i < 1000 && client.version() < replicas[0].machine->version(); ++i) {
    ASSERT_NE(client.addresses().find(parse_address("10.0.0.1").value()), kNoGroup);
    run(1ms);
  }
  expect_current(servers[0]);
}

TEST_F(Feed, AServerThatStartsDuringAnImportGetsTheStage) {
  Import import(many_rows(1000, 2, 0x64400000), ImportMode::kMerge, {});
  for (int i = 0; i < 2; ++i) import.on_result(commit(import.next_command()));
  run(60ms);
  expect_all_current();
  while (!import.done()) import.on_result(commit(import.next_command()));
  run(60ms);
  expect_all_current();
  EXPECT_EQ(chunks_sent, 3);
}

TEST_F(Feed, AChangeOvertakesTheStepsOfAnImportButItsSwitchDoesNot) {
  run(60ms);
  const FeedClient& client = servers[0].client;
  Import import(many_rows(400, 1000, 0x64400000), ImportMode::kMerge, {});
  while (!import.next_command().stage().has_commit()) import.on_result(commit(import.next_command()));
  const ConfigVersion change = commit(batch({put("acme", "10.0.0.1")})).version();
  import.on_result(commit(import.next_command()));

  run(30ms);
  EXPECT_EQ(client.version(), change);
  EXPECT_LT(client.prepared_version(), change);
  EXPECT_NE(client.addresses().find(parse_address("10.0.0.1").value()), kNoGroup);
  EXPECT_EQ(client.addresses().find(Address::ipv4(0x64400000)), kNoGroup);
  run(100ms);
  expect_all_current();
  EXPECT_EQ(client.prepared_version(), client.version());
}

TEST_F(Feed, AHeavyChangeIsWrittenByAnotherThreadBetweenItsLimits) {
  import(many_rows(20, 1000, 0x64400000));
  run(100ms);
  Server& server = servers[0];
  const ConfigVersion before = server.client.version();
  wire::GroupChange huge = put("huge", "100.64.0.0");
  for (std::uint64_t i = 0; i < 5000; ++i)
    append_member(*huge.mutable_put()->mutable_members(), {Address::ipv6(1, i << 8U), 125});
  const GroupId gone = replicas[0].machine->find("g0")->id;
  commit(batch({erase("g0"), huge}));
  commit(batch({put("acme", "10.0.0.1")}));

  for (int i = 0; i < 50 && server.jobs.empty(); ++i) run(1ms);
  ASSERT_FALSE(server.jobs.empty());
  EXPECT_EQ(server.client.version(), before);
  const GroupPtr added = replicas[0].machine->find("huge");
  EXPECT_EQ(server.client.addresses().find(Address::ipv4(0x64400000)), gone);
  EXPECT_EQ(server.limits[added->id], added->limits);
  for (const auto& job : std::exchange(server.jobs, {})) job();
  EXPECT_EQ(server.client.addresses().find(Address::ipv4(0x64400000)), added->id);
  EXPECT_NE(server.limits[gone], GroupLimits{});
  run(20ms);
  expect_all_current();
}

TEST_F(Feed, ServersMakeRoomBetweenOtherChangesAndSayWhenTheyHave) {
  const auto prefixes = [](const std::string& name, std::uint64_t high) {
    wire::GroupChange change = put(name, "");
    for (std::uint64_t i = 0; i < 40'000; ++i)
      append_member(*change.mutable_put()->mutable_members(), {Address::ipv6(high, i << 8U), 125});
    return batch({change});
  };
  commit(prefixes("first", 1));
  run(100ms);
  EXPECT_FALSE(room_command(batch({put("acme", "10.0.0.1")})));
  const FeedClient& client = servers[0].client;
  const ConfigVersion announced = commit(room_command(prefixes("second", 2)).value()).version();
  const ConfigVersion other = commit(batch({put("acme", "10.0.0.1")})).version();
  for (int i = 0; i < 50 && client.version() < other; ++i) run(1ms);
  EXPECT_EQ(client.version(), other);
  EXPECT_LT(client.prepared_version(), announced);
  run(100ms);
  EXPECT_EQ(client.prepared_version(), other);

  const std::size_t bytes = client.addresses().memory_bytes();
  for (const wire::Command& command : {prefixes("first", 3), prefixes("second", 2)}) {
    commit(command);
    run(100ms);
    expect_all_current();
    EXPECT_EQ(client.addresses().memory_bytes(), bytes);
  }
}

TEST_F(Feed, CeilingsReachServersByEveryRoute) {
  std::size_t most_ceilings = 0;
  for (int round = 0; round < 24; ++round) {
    SCOPED_TRACE(round);
    Import import(random.rows(), ImportMode::kMerge, {});
    if (round % 4 == 1)
      import = Import(rows_of(replicas[0].machine->view().groups), ImportMode::kReplace, {});
    if (round % 4 == 2) import = Import(many_rows(600, 2, 0x64400000), ImportMode::kMerge, {});
    if (round % 6 == 5) cut_off = {server_id(0)};
    std::size_t ceilings = 0;
    for (int i = 0; i < 60 || !import.done(); ++i) {
      commit(random.command());
      const std::vector<GroupPtr> groups = replicas[0].machine->list("", 20);
      const GroupPtr group = groups.empty() ? nullptr : groups[random.below(groups.size())];
      if (group && group->member_count > 0) {
        const std::string member = to_string(group->members()[random.below(group->member_count)]);
        ceilings +=
            commit(batch({set_ceiling(group->name, member, (10 + random.below(2)) * kMbps)})).code() == 0;
      }
      if (i % 10 == 0 && !import.done()) import.on_result(commit(import.next_command()));
      run(2ms);
    }
    most_ceilings = std::max(most_ceilings, ceilings);
    if (round % 8 == 3) {
      wire::GroupChange heavy = named("heavy");
      *heavy.mutable_put() = many_rows(1, 10'000, 0x65000000 + 20'000 * round).front().spec;
      ASSERT_EQ(commit(batch({heavy})).code(), 0);
    }
    for (std::size_t i = 0; round % 6 == 5 && i < replicas.size(); ++i) restart(replicas[i]);
    cut_off.clear();
    run(500ms);
    expect_all_current();
  }
  EXPECT_GT(most_ceilings, 20);

  servers.emplace_back(Port(*this, server_id(3)));
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2)};
  pledging = true;
  run(3s);
  expect_all_current();
}

TEST_F(Feed, ABatchOfLightChangesIsAppliedInParts) {
  run(60ms);
  const ConfigVersion before = servers[0].client.version();
  for (const ImportRow& row : many_rows(10, 5000, 0x64400000)) {
    wire::GroupChange change = named(row.name);
    *change.mutable_put() = row.spec;
    commit(batch({change}));
  }
  for (int i = 0; i < 50 && servers[0].client.version() == before; ++i) run(1ms);
  EXPECT_LE(servers[0].client.version(), before + 4);
  run(20ms);
  expect_all_current();
}

TEST_F(Feed, ALargeRoundIsSentInPartsAndReachesEveryone) {
  struct : Outbox {
    void send(NodeId to, const wire::Envelope& /*message*/) override { answered.insert(to); }
    std::multiset<NodeId> answered;
  } fleet;
  FeedService service(*replicas[0].machine, fleet);
  wire::FeedMessage request;
  request.mutable_delta_request()->set_after(replicas[0].machine->version());
  for (std::uint16_t i = 0; i < 300; ++i) service.receive(now, server_id(i), request);
  import(many_rows(100, 1000, 0x64400000));
  service.tick(now);
  EXPECT_LT(fleet.answered.size(), 20);
  while (service.next_deadline() != kNever) service.tick(service.next_deadline());
  for (std::uint16_t i = 0; i < 300; ++i) EXPECT_EQ(fleet.answered.count(server_id(i)), 1);
}

TEST_F(Feed, LateAndRepeatedRequestsForALargeChangeArePacedToo) {
  struct : Outbox {
    void send(NodeId to, const wire::Envelope& /*message*/) override { answered.insert(to); }
    std::multiset<NodeId> answered;
  } fleet;
  FeedService service(*replicas[0].machine, fleet);
  wire::FeedMessage request;
  request.mutable_delta_request()->set_after(replicas[0].machine->version());
  wire::GroupChange change = put("large", "");
  for (std::uint64_t i = 0; i < 50'000; ++i)
    append_member(*change.mutable_put()->mutable_members(), Prefix::single(Address::ipv6(1 + i, 0)));
  commit(batch({change}));
  service.tick(now);
  for (const std::size_t answers : {1, 1, 2}) {
    const std::size_t before = fleet.answered.size();
    for (std::uint16_t i = 0; i < 30; ++i) service.receive(now, server_id(i), request);
    service.tick(now);
    EXPECT_LE(fleet.answered.size(), before + 3);
    while (service.next_deadline() != kNever) service.tick(service.next_deadline());
    EXPECT_EQ(fleet.answered.size(), 30 * answers);
    now += 150ms;
  }
}

TEST_F(Feed, ServersPrepareForWhatAnImportWillHoldAndSurviveAWrongPlan) {
  const std::vector<ImportRow> rows = many_rows(70, 1000, 0x64400000);
  const TablePlan right = preview_import(replicas[0].machine->view(), rows, ImportMode::kReplace).plan;
  EXPECT_EQ(right.dense_ranges, std::vector<std::uint16_t>{0x6440});
  EXPECT_EQ(right.hashed_ipv4, 70'000 - 65'536);
  for (const TablePlan& plan : {right, TablePlan{{0x6441, 7, 7}, 10, 100'000}}) {
    for (Import import(rows, ImportMode::kReplace, {}, plan); !import.done();) {
      import.on_result(commit(import.next_command()));
      run(5ms);
    }
    run(200ms);
    expect_all_current();
    EXPECT_EQ(replicas[0].machine->table_plans().live.hashed_ipv4, right.hashed_ipv4);
    commit(batch({erase("g3"), erase("g69"), put("acme", "0.7.0.1")}));
    run(50ms);
    expect_all_current();
  }
}

TEST_F(Feed, ServersFollowReplicasThatLostTheEndOfTheLog) {
  const auto old_disk = created_machine();
  commit(batch({put("lost", "10.0.0.1")}));
  run(60ms);
  for (Replica& replica : replicas) restore_from(*old_disk, *replica.machine);
  commit(batch({put("acme", "10.0.0.2")}));
  commit(fork_command());
  run(100ms);
  expect_all_current();
}

TEST_F(Feed, ConvergesAfterLossReorderingAndRestarts) {
  import(many_rows(12, 10'000, 0x64400000));
  for (int round = 0; round < 30; ++round) {
    SCOPED_TRACE(round);
    faulty = true;
    pledging = round % 2 == 0;
    for (int i = 0; i < 60; ++i) {
      commit(random.command());
      if (random.below(15) == 0) restart(replicas[random.below(3)]);
      if (random.below(100) == 0) import(many_rows(20, 6000, 0x64400000 + random.below(9)));
      if (random.below(20) == 0) cut_off = {server_id(random.below(3)), allocator_id(random.below(3))};
      run(10ms);
    }
    faulty = false;
    cut_off.clear();
    run(1s);
    expect_all_current();
  }
}

TEST_F(Feed, CopiesOfCopiesStayTrueThroughRandomChanges) {
  pledging = true;
  for (int round = 0; round < 30; ++round) {
    SCOPED_TRACE(round);
    cut_off.clear();
    for (int i = 0; i < 40; ++i) commit(random.command());
    run(300ms);
    expect_all_current();
    cut_off = {allocator_id(0), allocator_id(1), allocator_id(2)};
    restart(servers[round % 3]);
    faulty = true;
    run(600ms);
    faulty = false;
    run(1s);
    expect_all_current();
  }
}

}  // namespace
}  // namespace tidegate::test

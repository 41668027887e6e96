#include "config/feed.h"

// How large changes and imports reach servers without holding up a loop.
namespace tidegate::test {
namespace {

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
  wire::Command announcement = prefixes("second", 2);
  announcement.set_announce(true);
  const FeedClient& client = servers[0].client;
  const ConfigVersion announced = commit(announcement).version();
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

TEST_F(Feed, ABacklogComesSeveralBatchesToARoundTrip) {
  run(100ms);
  latency = 50ms;
  for (std::uint64_t i = 0; i < 300; ++i) commit(batch({put_scattered("acme", 400, i)}));  // 4 MB.
  run(1200ms);
  expect_all_current();
}

TEST_F(Feed, AServerRestsBetweenTheBatchesOfALongAnswer) {
  run(100ms);
  for (std::uint64_t i = 0; i < 50; ++i) commit(batch({put_scattered("acme", 500, i)}));  // A batch each.
  for (int i = 0; i < 100; ++i) {
    const ConfigVersion before = servers[0].client.version();
    run(2ms);
    ASSERT_LE(servers[0].client.version(), before + 2);
  }
  expect_all_current();
}

TEST_F(Feed, ALargeRoundIsSentInPartsAndReachesEveryone) {
  struct : Outbox {
    void send(NodeId to, const wire::Envelope& message) override {
      if (!message.feed().deltas().more()) answered.insert(to);
    }
    std::multiset<NodeId> answered;
  } fleet;
  FeedService service(*replicas[0].machine, fleet);
  wire::FeedMessage request;
  request.mutable_delta_request()->set_after(replicas[0].machine->version());
  request.mutable_delta_request()->set_batches(8);
  for (std::uint16_t i = 0; i < 300; ++i) service.receive(now, server_id(i), request);
  import(many_rows(100, 1000, 0x64400000));
  service.tick(now);
  EXPECT_LT(fleet.answered.size(), 20);
  while (service.next_deadline() != kNever) service.tick(service.next_deadline());
  for (std::uint16_t i = 0; i < 300; ++i) EXPECT_EQ(fleet.answered.count(server_id(i)), 1);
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

TEST_F(Feed, LateAndRepeatedRequestsForALargeChangeArePacedToo) {
  struct : Outbox {
    void send(NodeId to, const wire::Envelope& message) override {
      answered.insert(to);
      bytes += message.ByteSizeLong();
    }
    std::set<NodeId> answered;
    std::size_t bytes = 0;
  } fleet;
  FeedService service(*replicas[0].machine, fleet);
  wire::FeedMessage request;
  request.mutable_delta_request()->set_after(replicas[0].machine->version());
  ASSERT_EQ(replicas[0].machine->execute(batch({put_scattered("large", 100'000, 1)})).code(), 0);
  service.tick(now);
  for (const std::uint32_t piece : {0, 0, 1}) {
    request.mutable_delta_request()->set_piece(piece);
    for (std::uint16_t i = 0; i < 30; ++i) service.receive(now, server_id(i), request);
    EXPECT_EQ(fleet.bytes, 0);
    std::size_t bytes = 0;
    for (; service.next_deadline() != kNever; bytes += std::exchange(fleet.bytes, 0)) {
      service.tick(service.next_deadline());
      EXPECT_LT(fleet.bytes, 1'200'000);
    }
    EXPECT_EQ(std::exchange(fleet.answered, {}).size(), 30);
    EXPECT_LT(bytes, 30 * (piece == 0 ? 140'000 : 1'200'000));
  }
}

TEST_F(Feed, TheLargestGroupTravelsOnceAndInShortMessagesByEveryRoute) {
  constexpr std::size_t kGroupBytes = 17 * kMaxGroupMembers;
  run(60ms);
  cut_off = {server_id(0)};
  commit(batch({put_scattered("large", kMaxGroupMembers, 1)}));
  run(50ms);
  expect_current(servers[1]);
  EXPECT_LT(bytes_sent, 2 * kGroupBytes);

  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2)};
  pledging = true;
  run(200ms);
  expect_current(servers[0]);
  EXPECT_EQ(chunks_sent, 3);

  cut_off.clear();
  restart(servers[2]);
  run(200ms);
  expect_current(servers[2]);
  EXPECT_LT(bytes_sent, 4 * kGroupBytes);
  EXPECT_LT(longest_message, 300'000);
}

TEST_F(Feed, AnImportsLimitsAreSetAndClearedInPartsAroundItsSwitch) {
  import(many_rows(20'000, 1, 0x64400000));
  run(200ms);
  Server& server = servers[0];
  std::vector<ImportRow> rows = many_rows(30'000, 1, 0x65400000);
  rows.erase(rows.begin(), rows.begin() + 10'000);
  for (ImportRow& row : rows) row.spec.set_egress_cap(77 * kMbps);
  import(std::move(rows));
  const GroupPtr last = replicas[0].machine->find(Address::ipv4(0x65400000 + 29'999));
  commit(batch({put("acme", "10.0.0.1")}));
  server.most_limits_at_once = 0;
  for (int i = 0; i < 300; ++i, run(1ms)) {
    const GroupId slot = server.client.addresses().find(Address::ipv4(0x65400000 + 29'999));
    ASSERT_TRUE(slot == kNoGroup || server.limits[slot] == last->limits);
    const GroupId old = server.client.addresses().find(Address::ipv4(0x64400000 + 9'999));
    ASSERT_NE(old == kNoGroup, slot == kNoGroup);
    ASSERT_TRUE(old == kNoGroup || server.limits[old] != GroupLimits{});
  }
  EXPECT_LT(server.most_limits_at_once, 8'200);
  expect_all_current();
}

TEST_F(Feed, TheMostCeilingsAreLoadedInSeveralChunks) {
  std::vector<ImportRow> rows = many_rows(1, 60'000, 0x64400000);
  for (std::uint32_t i = 0; i < kMaxGroupCeilings; ++i) {
    const std::string member = to_string(Address::ipv4(0x64400000 + 6 * i));
    *rows[0].spec.add_ceilings() = set_ceiling("", member).patch().set_ceilings(0);
  }
  import(std::move(rows));
  run(100ms);
  expect_all_current();
  EXPECT_GE(chunks_sent, 5 * servers.size());
}

TEST_F(Feed, ALargeChangeResumesAtAnotherReplica) {
  run(60ms);
  cut_off = {server_id(1), server_id(2)};
  commit(batch({put_scattered("large", 100'000, 1)}));
  const auto busiest = [&] {
    return *std::ranges::max_element(pieces_from, {}, [](auto entry) { return entry.second; });
  };
  for (int i = 0; i < 100 && busiest().second < 9; ++i) run(1ms);
  ASSERT_EQ(busiest().second, 9);
  cut_off.insert(busiest().first);
  pieces_from.clear();
  run(200ms);
  expect_current(servers[0]);
  EXPECT_LT(busiest().second, 5);
}

TEST_F(Feed, LargeChangesSurviveLossReorderingAndRestarts) {
  pledging = true;
  for (std::uint64_t round = 0; round < 8; ++round) {
    SCOPED_TRACE(round);
    faulty = true;
    for (const char* name : {"a", "b", "a"}) {
      commit(batch({put_scattered(name, 20'000, random.below(1'000'000))}));
      commit(random.command());
      run(1ms * random.below(300));
      if (random.below(4) == 0) restart(replicas[random.below(3)]);
    }
    faulty = false;
    run(2s);
    expect_all_current();
  }
}

}  // namespace
}  // namespace tidegate::test

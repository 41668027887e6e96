#include "config/feed.h"

// How servers follow changes.
namespace tidegate::test {
namespace {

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

// Workers look addresses up at any time.
TEST_F(Feed, ASlotHasItsLimitsBeforeAnAddressLeadsToIt) {
  run(60ms);
  Server& server = servers[0];
  server.before_update = [&] {
    for (const std::uint32_t address : {0x0a000001, 0x64400100}) {
      const GroupId slot = server.client.addresses().find(Address::ipv4(address));
      if (slot != kNoGroup) {
        EXPECT_NE(server.limits[slot], GroupLimits{}) << address;
      }
    }
  };
  commit(batch({put("acme", "10.0.0.1")}));
  run(10ms);
  import(many_rows(70, 1000, 0x64400100));
  run(1s);
  expect_all_current();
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

}  // namespace
}  // namespace tidegate::test

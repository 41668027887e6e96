#include "config/state/minimums.h"

#include <gtest/gtest.h>

#include "config/feed.h"

namespace tidegate::test {
namespace {

wire::GroupSpec with_minimums(std::uint32_t count, std::uint32_t block = 0) {
  wire::GroupSpec group = spec("10." + std::to_string(block) + ".0.0/16", 10'000 * kMbps);
  const std::uint32_t first = 0x0a000000 + (block << 16U);
  for (std::uint32_t i = 0; i < count; ++i)
    *group.add_minimums() = to_spec(Minimum{Prefix::single(Address::ipv4(first + i)), {Rate{kMbps}, Rate{}}});
  return group;
}

TEST(Minimums, ReachEnforcementByAPutAnImportAndASnapshot) {
  const auto machine = created_machine();
  const auto follower = created_machine();
  const auto is_told = [](ConfigMachine& replica) {
    return limits_in(replica.take_update(), replica).contains(replica.find("acme")->id);
  };
  wire::GroupChange change = named("acme");
  for (const std::uint32_t count : {0U, 1U, std::uint32_t{kMaxGroupMinimums}}) {
    *change.mutable_put() = with_minimums(count);
    ASSERT_EQ(machine->execute(batch({change})).message(), "");
    EXPECT_TRUE(is_told(*machine));
    restore_from(*machine, *follower);
    EXPECT_TRUE(is_told(*follower));
    EXPECT_EQ(follower->find("acme")->minimums.size(), count);
  }
  *change.mutable_put() = with_minimums(kMaxGroupMinimums + 1);
  EXPECT_EQ(machine->execute(batch({change})).message(), "a group has at most 1000");
  EXPECT_FALSE(is_told(*machine));
  ASSERT_EQ(finish({std::vector<ImportRow>{{"acme", with_minimums(0)}}, ImportMode::kReplace, {}}, *machine),
            absl::OkStatus());
  EXPECT_TRUE(is_told(*machine));
}

wire::Command put_with_minimums(std::uint32_t count) {
  wire::GroupChange change = named("acme");
  *change.mutable_put() = with_minimums(count);
  return batch({change});
}

wire::Command finish_upgrade() {
  wire::Command command;
  command.set_raise_level(kSecondLevel);
  return command;
}

class ServersMinimums : public Feed {
 protected:
  void begin_at_first_level() {
    for (Replica& replica : replicas) {
      replica.machine = created_machine(kFirstLevel);
      restart(replica);
    }
    run(60ms);
  }

  wire::CommandResult save(wire::Command command) {
    command.set_rules(newest_rules_at(replicas[0].machine->region().level));
    return commit(command);
  }

  void save(Import import) {
    while (!import.done()) import.on_result(save(import.next_command()));
  }

  void put_minimums(std::uint32_t count) {
    save(put_with_minimums(count));
    id = replicas[0].machine->find("acme")->id;
  }

  void expect_minimums(std::size_t count) {
    run(800ms);
    expect_all_current();
    for (const Server& server : servers) {
      const MinimumTable& table = server.client.minimums();
      EXPECT_EQ(table.of(id).size(), count);
      EXPECT_EQ(table.rate_of(cap_id(id, Direction::kIngress), key_of(Address::ipv4(0x0a000000))),
                count > 0 ? kMbps / 8 : 0);
    }
  }

  GroupId id = kNoGroup;
};

TEST_F(ServersMinimums, FollowChangesAndImports) {
  run(60ms);
  put_minimums(kMaxGroupMinimums);
  save(batch({set_ceiling("acme", "10.0.0.1", 20 * kMbps)}));
  expect_minimums(kMaxGroupMinimums);
  for (const std::uint32_t count : {3, 3, 0, 2}) {
    std::vector<ImportRow> rows = many_rows(70, 1000, 0x64400100 + count);
    rows.push_back({"acme", with_minimums(count)});
    save({rows, ImportMode::kReplace, {}});
    expect_minimums(count);
  }
  save({many_rows(70, 1000, 0x65400100), ImportMode::kMerge, {}});
  expect_minimums(2);
  save(batch({erase("acme")}));
  expect_minimums(0);
}

TEST_F(ServersMinimums, ComeWithATableFromAReplicaOrAPeer) {
  put_minimums(5);
  restart(servers[0]);
  expect_minimums(5);
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2)};
  restart(servers[1]);
  expect_minimums(5);
}

TEST_F(ServersMinimums, ComeOnlyWithTheSecondLevel) {
  begin_at_first_level();
  put_minimums(5);
  restart(servers[0]);
  expect_minimums(0);
  save(finish_upgrade());
  expect_minimums(5);
}

TEST_F(ServersMinimums, ComeWithAnImportThatIsStagedWhenTheLevelRises) {
  begin_at_first_level();
  std::vector<ImportRow> rows = many_rows(70, 1000, 0x64400100);
  rows.push_back({"acme", with_minimums(5)});
  Import import(rows, ImportMode::kReplace, {});
  while (!import.done()) {
    const wire::Command step = import.next_command();
    if (step.stage().commit()) save(finish_upgrade());
    import.on_result(save(step));
  }
  id = replicas[0].machine->find("acme")->id;
  expect_minimums(5);
}

TEST_F(ServersMinimums, ComeWithAWriteThatTheRiseOfTheLevelOvertook) {
  begin_at_first_level();
  save(finish_upgrade());
  wire::Command late = put_with_minimums(5);
  late.set_rules(newest_rules_at(kFirstLevel));
  commit(late);
  id = replicas[0].machine->find("acme")->id;
  expect_minimums(5);
}

TEST(Minimums, ThatAreManyAreWrittenOffTheMainThreadWhenTheLevelRises) {
  const auto machine = created_machine(kFirstLevel);
  for (std::uint32_t block = 0; block <= kLightWeight / kMaxGroupMinimums; ++block) {
    wire::GroupChange change = named("g" + std::to_string(block));
    *change.mutable_put() = with_minimums(kMaxGroupMinimums, block);
    ASSERT_EQ(machine->execute(batch({change})).message(), "");
  }
  EXPECT_TRUE(machine->begin(finish_upgrade().SerializeAsString()).prepare);
}

}  // namespace
}  // namespace tidegate::test

#include "config/state/machine.h"

#include <gmock/gmock.h>

#include "config/commands.h"

namespace tidegate::test {
namespace {

using testing::HasSubstr;

class Machine : public testing::Test {
 protected:
  // Empty on success.
  std::string refusal(const wire::Command& command) {
    return std::string(to_status(machine->execute(command)).message());
  }
  std::string refusal(const std::vector<wire::GroupChange>& changes) { return refusal(batch(changes)); }
  void must(const std::vector<wire::GroupChange>& changes) { ASSERT_EQ(refusal(changes), ""); }
  std::string members(const char* name) const { return members_of(machine->find(name)); }

  std::string step(wire::ServerChange::Step step, std::uint32_t index, const std::string& address = "") {
    wire::Command command;
    command.mutable_server()->set_step(step);
    command.mutable_server()->set_index(index);
    command.mutable_server()->set_address(address);
    return refusal(command);
  }

  std::unique_ptr<ConfigMachine> machine = created_machine();
};

TEST_F(Machine, ReadsMembersBackAsGiven) {
  const std::string given = "100.64.0.9 2001:db8::/64 100.64.0.0/24 100.65.0.1/32 100.64.0.9";
  must({put("acme", given)});
  EXPECT_EQ(members("acme"), given);
  EXPECT_EQ(machine->find(parse_address("2001:db8::77").value())->name, "acme");
  EXPECT_EQ(machine->find(parse_address("100.64.1.0").value()), nullptr);
}

TEST_F(Machine, RefusalsNameTheFieldAndTheCause) {
  must({put("acme", "10.0.0.0/24")});
  EXPECT_EQ(refusal({put("zeta", "10.0.0.7")}),
            "group 'zeta': members: 10.0.0.7 overlaps 10.0.0.0/24 of group 'acme'");
  EXPECT_THAT(refusal({put("zeta", "10.0.0.0/8")}), HasSubstr("overlaps 10.0.0.0/24"));
  EXPECT_THAT(refusal({put("zeta", "", kMbps)}),
              HasSubstr("ingress_cap: 1Mbps is below the region's minimum cap of 10Mbps"));
  EXPECT_THAT(refusal({put("zeta", "", UINT64_MAX)}), HasSubstr("above the highest"));
  EXPECT_THAT(refusal({put("a b", "")}), HasSubstr("name: 'a b' may hold only"));
  EXPECT_THAT(refusal({put(std::string(129, 'a'), "")}), HasSubstr("longer than 128"));
  EXPECT_THAT(refusal({erase("zeta")}), HasSubstr("no such group"));
  EXPECT_THAT(refusal({patch("acme", {.remove = "10.0.1.1"})}),
              HasSubstr("remove: 10.0.1.1 is not a member"));
  EXPECT_THAT(refusal(std::vector(kMaxCommandChanges + 1, put("zeta", ""))),
              HasSubstr("at most 2000 groups"));
  wire::GroupChange malformed = put("zeta", "10.1.0.1");
  malformed.mutable_put()->mutable_members()->pop_back();
  EXPECT_THAT(refusal({malformed}), HasSubstr("malformed"));
  EXPECT_EQ(machine->group_count(), 1);
}

TEST_F(Machine, MovesAnAddressOutOfTheMiddleOfAPrefix) {
  must({put("acme", "10.9.9.9 10.0.0.0/29 10.1.1.1"), put("zeta", "")});
  must({patch("zeta", {.move = "10.0.0.5"})});
  EXPECT_EQ(members("acme"), "10.9.9.9 10.0.0.0/30 10.0.0.4 10.0.0.6/31 10.1.1.1");
  EXPECT_EQ(members("zeta"), "10.0.0.5");
  EXPECT_EQ(machine->find("acme")->version, machine->version());
  EXPECT_EQ(machine->member_count(), 6);
}

TEST_F(Machine, ABatchMaySwapMembersAndIsAllOrNothing) {
  must({put("a", "10.0.0.1"), put("b", "10.0.0.2"), put("c", "10.0.0.3")});
  must({put("a", "10.0.0.2"), put("b", "10.0.0.1")});
  EXPECT_THAT(refusal({put("a", "10.0.0.9"), put("b", "10.0.0.3")}), HasSubstr("overlaps"));
  EXPECT_EQ(machine->find(parse_address("10.0.0.2").value())->name, "a");
  EXPECT_EQ(machine->find(parse_address("10.0.0.9").value()), nullptr);
}

TEST_F(Machine, HonoursVersionPreconditions) {
  wire::GroupChange change = put("acme", "");
  change.set_if_version(0);
  const wire::CommandResult first = machine->execute(batch({change}));
  EXPECT_TRUE(first.created());
  EXPECT_THAT(refusal({change}), HasSubstr("already exists"));
  change.set_if_version(first.version());
  must({change});
  EXPECT_TRUE(absl::IsFailedPrecondition(to_status(machine->execute(batch({change})))));
}

TEST_F(Machine, ARetryNeverUndoesALaterChangeEvenAfterARestore) {
  wire::Command command = batch({put("acme", "10.0.0.1")}, "key");
  const wire::CommandResult first = machine->execute(command);
  must({put("acme", "10.0.0.2")});
  ConfigMachine other;
  restore_from(*machine, other);
  command.set_unix_ms(5);
  const wire::CommandResult second = other.execute(command);
  EXPECT_TRUE(second.replayed() && second.created());
  EXPECT_EQ(second.version(), first.version());
  EXPECT_EQ(members_of(other.find("acme")), "10.0.0.2");
  EXPECT_THAT(refusal(batch({erase("acme")}, "key")), HasSubstr("different change"));
}

TEST_F(Machine, ALateCopyOfARefusedCommandIsRefused) {
  EXPECT_NE(refusal(batch({erase("acme")}, "key")), "");
  must({put("acme", "")});
  EXPECT_NE(refusal(batch({erase("acme")}, "key")), "");
  EXPECT_NE(machine->find("acme"), nullptr);
}

TEST_F(Machine, RecordsWhoChangedWhat) {
  must({put("acme", "10.0.0.1"), put("zeta", "")});
  wire::Command command = batch({patch("acme", {.add = "10.0.0.2"})});
  command.mutable_groups()->mutable_changes(0)->mutable_patch()->set_egress_cap(20 * kMbps);
  command.set_actor("night-shift");
  ASSERT_EQ(refusal(command), "");
  const auto records = machine->history({.group = "acme"});
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0].actor(), "night-shift");
  EXPECT_EQ(records[0].summary(), "egress_cap 100Mbps -> 20Mbps; added 10.0.0.2");
  EXPECT_EQ(machine->history({.before = records[0].version(), .limit = 1}).size(), 2);
}

TEST(HistoryRing, ForgetsOnlyTheOldest) {
  History history;
  wire::HistoryEntry entry;
  for (std::size_t i = 1; i <= History::kCapacity + 1; ++i) {
    entry.set_key(std::to_string(i));
    entry.mutable_record()->set_version(i);
    history.append(entry);
  }
  EXPECT_FALSE(history.find("1"));
  EXPECT_EQ(history.find("2").value().record().version(), 2);
  EXPECT_EQ(history.query({.before = 4}).records().size(), 2);
}

TEST_F(Machine, ListsInPagesByName) {
  must({put("c", ""), put("a", ""), put("b", "")});
  EXPECT_EQ(machine->list("", 2).back()->name, "b");
  EXPECT_EQ(machine->list("b", 2).size(), 1);
}

TEST_F(Machine, ReusesSlotsButNeverSerials) {
  for (std::uint64_t serial = 1; serial <= 1000; ++serial) {
    must({put("acme", "")});
    ASSERT_EQ(machine->find("acme")->limits.serial, serial);
    ASSERT_LT(machine->find("acme")->id, 100);
    must({erase("acme")});
  }
}

TEST_F(Machine, AnImageIsUntouchedByLaterCommands) {
  must({put("acme", "10.0.0.1")});
  const auto image = machine->capture();
  must({put("acme", "10.0.0.2"), put("zeta", "")});
  const std::string bytes = image->serialize();
  const auto groups = sorted_by_name(read_image(bytes).value().groups);
  ASSERT_EQ(groups.size(), 1);
  EXPECT_EQ(members_of(groups[0]), "10.0.0.1");
  EXPECT_FALSE(read_image(bytes.substr(0, bytes.size() - 1)).ok());
  EXPECT_FALSE(read_image("").ok());
}

TEST_F(Machine, TakesAServerThroughItsLife) {
  using Change = wire::ServerChange;
  EXPECT_THAT(step(Change::ADD, 1, "127.0.0.1:9"), HasSubstr("s1 is already in the region"));
  EXPECT_THAT(step(Change::ADD, 7, "127.0.0.1:200"), HasSubstr("a0 and s7 cannot both be at"));
  EXPECT_THAT(step(Change::ADD, 65'543, "127.0.0.1:9"), HasSubstr("below 4096"));
  EXPECT_EQ(step(Change::ADD, 7, "127.0.0.1:9"), "");
  EXPECT_EQ(machine->region().servers.back().state, ServerState::kJoining);
  EXPECT_EQ(step(Change::ADMIT, 7), "");
  EXPECT_EQ(step(Change::DRAIN, 7), "");
  EXPECT_THAT(step(Change::ADMIT, 7), HasSubstr("is leaving"));
  EXPECT_THAT(step(Change::REMOVE, 7), HasSubstr("may still be forwarding"));
  EXPECT_EQ(step(Change::MARK_STOPPED, 7), "");
  EXPECT_EQ(step(Change::REMOVE, 7), "");
  EXPECT_EQ(machine->region().servers, small_region().servers);
  EXPECT_EQ(machine->region().roster_version, 2);
}

TEST_F(Machine, FinishesOnlyTheReplicaChangeThatItSaw) {
  const auto propose = [&](std::uint32_t newcomer) {
    wire::Command command;
    wire::ReplicaChange& change = *command.mutable_replicas();
    *change.mutable_replicas() = create_region_command(small_region()).create_region().replicas();
    *change.mutable_next_replicas() = change.replicas();
    change.add_next_replicas()->set_index(newcomer);
    change.mutable_next_replicas(3)->set_address("127.0.0.1:9");
    return refusal(command);
  };
  ASSERT_EQ(propose(3), "");
  const std::string stale = machine->finish_replica_change();
  ASSERT_EQ(propose(4), "");
  machine->apply(stale);
  EXPECT_EQ(machine->region().replicas.size(), 3);
  machine->apply(machine->finish_replica_change());
  EXPECT_EQ(machine->region().replicas.back().id, allocator_id(4));
  EXPECT_TRUE(machine->region().next_replicas.empty());
  EXPECT_THAT(propose(5), HasSubstr("changed in the meantime"));
}

TEST(NewMachine, TakesNothingButOneCreation) {
  ConfigMachine machine;
  EXPECT_NE(machine.execute(batch({put("acme", "")})).code(), 0);
  EXPECT_NE(machine.execute(create_region_command({})).code(), 0);
  EXPECT_EQ(machine.version(), 0);
  EXPECT_EQ(machine.execute(create_region_command(small_region())).code(), 0);
  EXPECT_TRUE(machine.take_update().region_changed);
  EXPECT_NE(machine.execute(create_region_command(small_region())).code(), 0);
  EXPECT_EQ(machine.region(), small_region());
}

}  // namespace
}  // namespace tidegate::test

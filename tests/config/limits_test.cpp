#include <gmock/gmock.h>

#include "config/commands.h"
#include "config/state/fleet.h"
#include "ledger/shares.h"

namespace tidegate::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Limits : public testing::Test {
 protected:
  std::string run(const std::function<void(wire::Command&)>& fill) {
    wire::Command command;
    command.set_rules(kPresentRules);
    fill(command);
    return machine->execute(command).message();
  }
  std::string set_min_cap(std::uint64_t rate) {
    return run([&](auto& command) { command.mutable_limits()->set_min_cap(rate); });
  }
  std::string set_dead(std::uint32_t count) {
    return run([&](auto& command) { command.mutable_limits()->set_tolerated_dead(count); });
  }
  std::string tolerate_a_zone() {
    return run([](auto& command) { command.mutable_limits()->set_tolerates_zone(true); });
  }
  void finish() {
    ASSERT_EQ(run([](auto& command) { command.mutable_limits()->set_finish(true); }), "");
  }
  std::string place(std::uint32_t server, const std::string& zone) {
    return run([&](auto& command) {
      command.mutable_zone()->set_zone(zone);
      command.mutable_zone()->add_servers(server);
    });
  }
  std::string step(wire::ServerChange::Step step, std::uint32_t index, const std::string& zone = "") {
    return run([&](auto& command) {
      command.mutable_server()->set_step(step);
      command.mutable_server()->set_index(index);
      command.mutable_server()->set_address(fmt::format("127.0.0.1:30{}", index));
      command.mutable_server()->set_zone(zone);
    });
  }
  std::string put_with_cap(std::uint64_t cap) {
    wire::Command command = batch({put("acme", "100.64.0.1")});
    command.mutable_groups()->mutable_changes(0)->mutable_put()->set_egress_cap(cap);
    return machine->execute(command).message();
  }
  [[nodiscard]] const Region& region() const { return machine->region(); }

  std::unique_ptr<ConfigMachine> machine = created_machine();
};

TEST_F(Limits, ALowerMinimumAllowsSmallerCapsOnlyOnceTheChangeIsComplete) {
  EXPECT_EQ(set_min_cap(2'000'000), "");
  EXPECT_THAT(put_with_cap(2'000'000), HasSubstr("minimum"));
  finish();
  EXPECT_EQ(put_with_cap(2'000'000), "");
}

TEST_F(Limits, AHigherMinimumMustFitEveryCapAndBindsAtOnce) {
  ASSERT_EQ(put_with_cap(15'000'000), "");
  EXPECT_THAT(set_min_cap(20'000'000), HasSubstr("acme has a cap of 15Mbps"));
  EXPECT_FALSE(region().next_limits);
  EXPECT_EQ(set_min_cap(15'000'000), "");
  EXPECT_THAT(put_with_cap(12'000'000), HasSubstr("minimum"));
}

TEST_F(Limits, SettingTheOldOnesCallsAChangeOff) {
  const Region before = region();
  EXPECT_THAT(set_dead(3), HasSubstr("more servers than the 3"));
  EXPECT_EQ(set_dead(2), "");
  EXPECT_EQ(set_dead(0), "");
  EXPECT_FALSE(region().next_limits);
  EXPECT_EQ(region().limits_version, before.limits_version + 2);
  EXPECT_EQ(region().roster_version, before.roster_version + 2);
}

TEST_F(Limits, DeadServersCanBeDeclaredOffOnTheWayToALowerK) {
  ASSERT_EQ(set_dead(2), "");
  finish();
  EXPECT_THAT(step(wire::ServerChange::MARK_STOPPED, 0), HasSubstr("add another first"));
  ASSERT_EQ(set_dead(0), "");
  EXPECT_EQ(step(wire::ServerChange::MARK_STOPPED, 0), "");
  EXPECT_THAT(set_dead(2), HasSubstr("add some first"));
}

TEST_F(Limits, AZoneIsToleratedOnlyAmongThreeAndNoServerThenChangesItsZone) {
  EXPECT_THAT(place(0, "a b"), HasSubstr("letters, digits"));
  EXPECT_THAT(place(9, "a"), HasSubstr("s9 is not in the region"));
  for (const std::uint32_t server : {0, 1}) ASSERT_EQ(place(server, "a"), "");
  EXPECT_THAT(tolerate_a_zone(), HasSubstr("s2 has none"));
  ASSERT_EQ(place(2, "c"), "");
  EXPECT_THAT(tolerate_a_zone(), HasSubstr("they are in 2"));
  ASSERT_EQ(place(1, "b"), "");
  ASSERT_EQ(tolerate_a_zone(), "");
  EXPECT_THAT(place(1, "a"), HasSubstr("cannot change its zone"));
  finish();
  EXPECT_THAT(step(wire::ServerChange::ADD, 3), HasSubstr("a server needs one"));
  EXPECT_EQ(step(wire::ServerChange::ADD, 3, "d"), "");
  EXPECT_THAT(region().zones, ElementsAre("a", "b", "c"));
  EXPECT_EQ(step(wire::ServerChange::MARK_STOPPED, 0), "");
  EXPECT_THAT(step(wire::ServerChange::MARK_STOPPED, 1), HasSubstr("most zones keep"));
}

// Replicas count no vouch under a later version than their own: NewLimits.AreNotVouchedFor* shows that.
TEST_F(Limits, AServerComesBackInAnotherZoneOnlyUnderALaterVersionOfThem) {
  for (const std::uint32_t server : {0, 1, 2}) ASSERT_EQ(place(server, std::to_string(server)), "");
  ASSERT_EQ(tolerate_a_zone(), "");
  finish();
  const std::uint64_t before = region().limits_version;
  for (const auto next :
       {wire::ServerChange::MARK_STOPPED, wire::ServerChange::REMOVE, wire::ServerChange::ADD})
    ASSERT_EQ(step(next, 0, "1"), "");
  EXPECT_GT(region().limits_version, before);
}

TEST_F(Limits, AChangeThatIsUnderWayAndTheZonesAreSaved) {
  for (const std::uint32_t server : {0, 1, 2}) ASSERT_EQ(place(server, std::to_string(server)), "");
  ASSERT_EQ(run([](auto& command) {
              command.mutable_zone()->set_zone("x");
              command.mutable_zone()->add_replicas(1);
            }),
            "");
  ASSERT_EQ(tolerate_a_zone(), "");
  EXPECT_EQ(region().replica_zones.at(allocator_id(1)), "x");
  EXPECT_EQ(to_region(to_spec(region())), region());
}

TEST(AloneShare, IsTheLowerForServersAndTheHigherForOwnersWhileTheLimitsChange) {
  const Region few{{.max_servers = 4}};
  const Region many{{.max_servers = 1024}};
  for (auto [region, next] : {std::pair(few, many), std::pair(many, few)}) {
    region.next_limits = next;
    EXPECT_EQ(alone_share(region), alone_share(many));
    EXPECT_EQ(kept_alone_share(region), alone_share(few));
  }
}

}  // namespace
}  // namespace tidegate::test

// A plan, its passing states, and the limits in force.
#include <gmock/gmock.h>

#include "config/commands.h"
#include "config/tables/server_tables.h"

namespace tidegate::test {
namespace {

using ::testing::HasSubstr;

constexpr std::int64_t kNoon = 1'800'000'000'000;

constexpr std::array<Rate, 2> both(std::uint64_t mbps) { return {Rate{mbps * kMbps}, Rate{mbps * kMbps}}; }
constexpr std::array kBothBlocked = {kBlocked, kBlocked};

wire::GroupChange boost(const std::string& name, std::uint64_t mbps, std::int64_t until = kNoon) {
  wire::GroupChange change = named(name);
  *change.mutable_passing()->mutable_boost() = to_spec(Boost{both(mbps), until});
  return change;
}

wire::GroupChange suspend(const std::string& name, bool suspended = true) {
  wire::GroupChange change = named(name);
  change.mutable_passing()->set_suspended(suspended);
  return change;
}

wire::GroupChange reach(const std::string& name, std::int64_t unix_ms) {
  wire::GroupChange change = named(name);
  change.mutable_passing()->set_reached_unix_ms(unix_ms);
  return change;
}

TEST(LimitsInForce, ABoostLowersNoCapAndLiftsNoBlock) {
  const PassingStates boosted{{both(200), kNoon}};
  EXPECT_EQ(limits_in_force({Rate{100 * kMbps}, Rate{300 * kMbps}}, boosted).caps,
            (std::array{Rate{200 * kMbps}, Rate{300 * kMbps}}));
  EXPECT_EQ(limits_in_force({kBlocked, kUnlimited}, boosted).caps, (std::array{kBlocked, kUnlimited}));
}

TEST(LimitsInForce, ASuspensionBlocksWhateverThePlanSays) {
  const PassingStates suspended{{both(200), kNoon}, /*is_suspended=*/true};
  const GroupLimits blocked{.caps = kBothBlocked};
  EXPECT_EQ(limits_in_force({Rate{kMbps}, Rate{kMbps}, Mode::kStrict, /*shadow=*/true}, suspended), blocked);
  EXPECT_EQ(limits_in_force({kUnlimited, kUnlimited, Mode::kExempt}, suspended), blocked);
}

// With a server that follows the deltas.
class Plans : public testing::Test {
 protected:
  Plans() { run(batch({put("acme", "10.0.0.0/24"), set_ceiling("acme", "10.0.0.9")})); }

  wire::CommandResult run(wire::Command command) {
    command.set_rules(kPresentRules);
    fit_to_level(machine->region().level, command);
    const ConfigVersion before = machine->version();
    wire::CommandResult result = machine->execute(command);
    if (machine->version() == before) return result;
    wire::Delta delta;
    delta.ParseFromString(last_delta(*machine).feed().deltas().deltas(0));
    ConfigUpdate update;
    server.apply(delta, update);
    return result;
  }
  wire::CommandResult run(const wire::GroupChange& change) { return run(batch({change})); }

  // `meanwhile` is made just before the switch.
  void import(Import import, const std::vector<wire::GroupChange>& meanwhile = {}) {
    while (!import.done()) {
      if (import.next_command().stage().commit()) run(batch(meanwhile));
      import.on_result(run(import.next_command()));
    }
    EXPECT_EQ(import.result().message(), "");
  }

  [[nodiscard]] GroupPtr acme() const { return machine->find("acme"); }
  [[nodiscard]] std::array<Rate, 2> in_force() const {
    EXPECT_EQ(server.limits(acme()->id), machine->limits(acme()->id));
    return server.limits(acme()->id).caps;
  }

  std::unique_ptr<ConfigMachine> machine = created_machine();
  ServerTables server{run_at_once};
};

TEST_F(Plans, ServersGetTheLimitsInForceAndThePlanStaysAsSold) {
  const GroupPtr sold = acme();
  run(boost("acme", 500));
  EXPECT_EQ(in_force(), both(500));
  run(suspend("acme"));
  EXPECT_EQ(in_force(), kBothBlocked);
  EXPECT_EQ(acme()->plan, sold->plan);
  run(suspend("acme", false));
  EXPECT_EQ(in_force(), both(500));
  EXPECT_TRUE(run(reach("acme", kNoon - 1)).unchanged());
  EXPECT_EQ(machine->next_boost_end(), kNoon);
  EXPECT_EQ(run(batch({reach("acme", kNoon), reach("gone", kNoon)})).message(), "");
  EXPECT_EQ(in_force(), both(100));
  EXPECT_TRUE(acme()->is_like(*sold));
  EXPECT_EQ(machine->next_boost_end(), std::nullopt);
}

TEST_F(Plans, ANewPlanLeavesThePassingStates) {
  run(batch({boost("acme", 500), suspend("acme")}));
  run(put("acme", "10.0.0.0/24", 700 * kMbps));
  EXPECT_EQ(in_force(), kBothBlocked);
  run(suspend("acme", false));
  EXPECT_EQ(in_force(), both(700));
  run(put("acme", "10.0.0.0/24", 50 * kMbps));
  EXPECT_EQ(in_force(), both(500));
}

TEST_F(Plans, ABoostMustRaiseACap) {
  EXPECT_THAT(run(boost("acme", 100)).message(), HasSubstr("would raise neither cap"));
  EXPECT_THAT(run(boost("acme", 500, 0)).message(), HasSubstr("needs an end"));
  EXPECT_THAT(run(boost("acme", 200'000'000)).message(), HasSubstr("above the highest"));
  EXPECT_THAT(run(boost("gone", 500)).message(), HasSubstr("no such group"));
  EXPECT_EQ(acme()->passing, PassingStates{});
}

TEST_F(Plans, AnImportKeepsThePassingStatesEvenThoseSetMeanwhile) {
  run(suspend("acme"));
  import({{{"acme", spec("10.0.0.0/24", 200 * kMbps)}}, ImportMode::kMerge, {}});
  EXPECT_EQ(in_force(), kBothBlocked);
  import({{{"acme", spec("10.0.0.0/24", 300 * kMbps)}}, ImportMode::kReplace, {}});
  EXPECT_EQ(in_force(), kBothBlocked);
  import({{{"acme", spec("10.0.0.0/24", 400 * kMbps)}}, ImportMode::kReplace, {}},
         {suspend("acme", false), boost("acme", 900)});
  EXPECT_EQ(in_force(), both(900));
  EXPECT_EQ(acme()->plan.caps(), both(400));
  EXPECT_EQ(machine->next_boost_end(), kNoon);
  EXPECT_EQ(preview_import(machine->view(), {{"acme", spec("10.0.0.0/24", 400 * kMbps)}}, ImportMode::kMerge)
                .unchanged,
            1);
}

TEST_F(Plans, ARestoreBringsBackTheBackupsPassingStates) {
  const std::string sold = machine->capture()->serialize();
  run(batch({boost("acme", 500), suspend("acme")}));
  const std::string suspended = machine->capture()->serialize();
  const auto restore = [&](const std::string& image) {
    std::vector<ImportRow> rows = rows_of(read_image(image)->groups);
    EXPECT_EQ(preview_import(machine->view(), rows, ImportMode::kReplace).changed.size(), 1);
    Import restoring(std::move(rows), ImportMode::kReplace, {});
    restoring.as_restore();
    import(std::move(restoring));
  };
  restore(sold);
  EXPECT_EQ(in_force(), both(100));
  restore(suspended);
  EXPECT_EQ(in_force(), kBothBlocked);
  EXPECT_EQ(machine->next_boost_end(), kNoon);
}

// Or the next snapshot would not load.
TEST_F(Plans, TheMinimumCapCannotRiseAboveAPlanThatIsNotInForce) {
  run(batch({put("acme", "10.0.0.0/24"), boost("acme", 500)}));
  wire::Command raise;
  raise.mutable_limits()->set_min_cap(200 * kMbps);
  EXPECT_THAT(run(raise).message(), HasSubstr("acme has a cap of 100Mbps"));
}

TEST_F(Plans, AWriteThatChangesNothingTakesNoVersion) {
  const ConfigVersion written = run(put("acme", "10.0.0.0/24")).version();
  run(put("zeta", ""));
  const ConfigVersion last = machine->version();
  for (const wire::GroupChange& change :
       {put("acme", "10.0.0.0/24"), patch("acme", {.add = "10.0.0.7"}), suspend("acme", false)}) {
    const wire::CommandResult result = run(change);
    EXPECT_TRUE(result.unchanged());
    EXPECT_EQ(result.version(), written);
  }
  wire::Command same_policy;
  same_policy.set_outage_policy(static_cast<std::uint32_t>(machine->region().outage_policy));
  EXPECT_TRUE(run(same_policy).unchanged());
  EXPECT_EQ(machine->version(), last);
  EXPECT_EQ(acme()->version, written);
  EXPECT_EQ(machine->history({}).front().version(), last);
}

TEST_F(Plans, ALateCopyOfAnIdleWriteUndoesNoLaterOne) {
  run(put("acme", "10.0.0.0/24"));
  wire::Command idle = batch({put("acme", "10.0.0.0/24")}, "key");
  idle.set_rules(kPresentRules);
  ASSERT_TRUE(run(idle).unchanged());
  const ConfigVersion last = run(put("acme", "10.0.0.0/24", 200 * kMbps)).version();
  ConfigMachine restarted;
  restore_from(*machine, restarted);
  EXPECT_TRUE(restarted.execute(idle).replayed());
  EXPECT_TRUE(run(idle).replayed());
  EXPECT_EQ(in_force(), both(200));
  EXPECT_EQ(machine->version(), last);
}

TEST(PlansAtLevel2, EveryWriteTakesAVersionAndNoNewFieldIsWritten) {
  const auto machine = created_machine(kSecondLevel);
  wire::Command command = batch({put("acme", "10.0.0.1")});
  command.set_rules(kPresentRules);
  fit_to_level(kSecondLevel, command);
  const ConfigVersion first = machine->execute(command).version();
  const wire::CommandResult again = machine->execute(command);
  EXPECT_EQ(again.version(), first + 1);
  EXPECT_FALSE(again.unchanged());
  EXPECT_FALSE(machine->find("acme")->spec().has_passing());
  Import restore(rows_of(machine->view().groups), ImportMode::kReplace, {});
  restore.on_result(machine->execute(restore.next_command()));
  EXPECT_FALSE(restore.next_command().stage().add().changes(0).put().has_passing());
}

}  // namespace
}  // namespace tidegate::test

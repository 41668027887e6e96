// A plan, its passing states, and the limits in force.
#include <gmock/gmock.h>

#include "config/commands.h"
#include "config/events/event_log.h"
#include "config/quota.h"
#include "config/state/identity.h"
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

class Quotas : public Plans {
 protected:
  static constexpr std::int64_t kMonthsEnd = 1'801'440'000'000;

  Quotas() { run(sell(1'000)); }

  static wire::GroupChange sell(std::uint64_t bytes, const std::string& pool = "") {
    wire::GroupChange change = named("acme");
    write_edit(PlanEdit{.quota = bytes, .over_quota = Rate{10 * kMbps}, .quota_pool = pool},
               *change.mutable_patch());
    return change;
  }

  [[nodiscard]] wire::GroupChange count(std::uint64_t ingress, std::uint64_t egress = 0,
                                        std::int64_t until = kMonthsEnd) const {
    wire::GroupChange change = named("acme");
    change.set_serial(acme()->limits.serial);
    wire::QuotaMonth& month = *change.mutable_passing()->mutable_counted();
    month.set_until_unix_ms(until);
    month.mutable_used()->set_ingress(ingress);
    month.mutable_used()->set_egress(egress);
    return change;
  }

  static wire::GroupChange top_up(std::uint64_t bytes) {
    wire::GroupChange change = named("acme");
    change.mutable_passing()->mutable_top_up()->set_extra(bytes);
    change.mutable_passing()->mutable_top_up()->set_until_unix_ms(kMonthsEnd);
    return change;
  }

  [[nodiscard]] std::vector<std::uint32_t> marks() const {
    std::vector<std::uint32_t> percents;
    for (const EventLog::Entry* entry : machine->events().after({}, 100)) {
      if (entry->event().has_quota()) percents.push_back(entry->event().quota().percent());
    }
    return percents;
  }
};

TEST_F(Quotas, BindAtTheLastByteAndUntilTheMonthEnds) {
  EXPECT_TRUE(run(count(400, 399)).unchanged());
  run(count(400, 400));
  EXPECT_TRUE(run(count(500, 499)).unchanged());
  EXPECT_EQ(in_force(), both(100));
  run(count(500, 500));
  run(boost("acme", 500, kMonthsEnd));
  EXPECT_EQ(in_force(), both(10));
  EXPECT_TRUE(run(count(1)).unchanged());  // From a replica that has lost its book.
  run(reach("acme", kMonthsEnd - 1));
  EXPECT_EQ(in_force(), both(10));
  EXPECT_EQ(machine->next_end(), kMonthsEnd);
  run(reach("acme", kMonthsEnd));
  EXPECT_EQ(in_force(), both(100));
  EXPECT_THAT(marks(), testing::ElementsAre(80, 100, 0));
}

TEST_F(Quotas, APurchaseLiftsThemAtOnceAndNoLateCountUndoesIt) {
  const wire::GroupChange late = count(1'200);
  run(late);
  run(top_up(201));
  EXPECT_EQ(in_force(), both(100));
  EXPECT_TRUE(run(late).unchanged());
  run(top_up(0));
  EXPECT_EQ(in_force(), both(10));
  run(sell(5'000));
  EXPECT_TRUE(run(late).unchanged());
  EXPECT_EQ(in_force(), both(100));
  EXPECT_THAT(marks(), testing::ElementsAre(80, 100, 0, 100, 0));
}

TEST_F(Quotas, ACountIsOnlyForItsGroupItsMonthAndItsPool) {
  const wire::GroupChange of_the_first = count(2'000);
  run(erase("acme"));
  run(batch({put("acme", "10.0.0.0/24"), sell(1'000)}));
  EXPECT_TRUE(run(of_the_first).unchanged());
  run(count(900));
  EXPECT_TRUE(run(count(2'000, 0, kMonthsEnd - 1)).unchanged());
  run(sell(1'000, "shared"));
  EXPECT_TRUE(run(count(2'000)).unchanged());
  EXPECT_EQ(in_force(), both(100));
}

TEST_F(Quotas, OnlyANewCountBindsAGroupOfAPool) {
  const auto count_pool = [&](std::uint64_t own, std::uint64_t others, std::uint64_t their_allowance) {
    wire::GroupChange change = count(own);
    wire::QuotaMonth& month = *change.mutable_passing()->mutable_counted();
    month.set_pool("shared");
    month.set_others_used(others);
    month.set_others_allowance(their_allowance);
    run(change);
  };
  run(sell(1'000, "shared"));
  count_pool(100, 1'600, 1'000);
  run(sell(500, "shared"));  // The same change may have raised another group's.
  count_pool(100, 1'600, 1'500);
  wire::GroupSpec row = acme()->spec();
  row.set_quota(150);
  import(Import({{"acme", row}}, ImportMode::kReplace, wire::Command()));
  EXPECT_THAT(marks(), testing::ElementsAre(80));

  count_pool(100, 1'600, 1'000);
  run(sell(150));
  run(sell(150, "shared"));  // The pool may have been given more meanwhile.
  EXPECT_EQ(in_force(), both(100));
  EXPECT_THAT(marks(), testing::ElementsAre(80, 100, 0));

  run(sell(50));
  run(sell(50, "shared"));
  count_pool(100, 0, 0);
  EXPECT_THAT(marks(), testing::ElementsAre(80, 100, 0, 80, 100));
  run(top_up(1'000));
  EXPECT_EQ(in_force(), both(100));

  run(sell(0, "shared"));  // A top-up is no quota.
  count_pool(5'000, 0, 0);
  EXPECT_EQ(in_force(), both(100));
  EXPECT_THAT(run(top_up(1)).message(), HasSubstr("none of its own"));
}

TEST_F(Quotas, ACountFromBeforeAnotherGroupOfThePoolBoughtMoreIsVoid) {
  wire::GroupChange other = sell(1'000, "shared");
  other.set_name("other");
  run(batch({sell(1'000, "shared"), put("other", "10.1.0.0/24"), other}));
  wire::GroupChange late = count(5'000);
  late.mutable_passing()->mutable_counted()->set_pool("shared");
  late.set_if_version(machine->version());
  other.mutable_patch()->set_quota(1'000'000);
  run(other);
  EXPECT_TRUE(run(late).unchanged());

  late.set_if_version(machine->version());
  run(patch("other", {.add = "10.2.0.1"}));  // Or a busy writer could put a quota off for good.
  run(late);
  EXPECT_EQ(in_force(), both(10));
}

TEST_F(Quotas, CapOnlyWhatTheyCountAndMinimumsGiveWay) {
  wire::GroupChange change = named("acme");
  write_edit(PlanEdit{.quota_direction = QuotaDirection::kEgress}, *change.mutable_patch());
  for (const auto& [member, mbps] : {std::pair("10.0.0.1", 60), std::pair("10.0.0.2", 20)}) {
    wire::MinimumSpec& minimum = *change.mutable_patch()->add_set_minimums();
    minimum.set_member(packed(member));
    minimum.set_ingress_rate(mbps * kMbps);
    minimum.set_egress_rate(mbps * kMbps);
  }
  run(change);
  EXPECT_TRUE(run(count(5'000, 10)).unchanged());
  run(count(5'000, 1'000));
  EXPECT_EQ(in_force(), (std::array{Rate{100 * kMbps}, Rate{10 * kMbps}}));
  const auto first_minimum = [&] { return server.live().minimums().of(acme()->id).front().rates; };
  EXPECT_EQ(first_minimum(), (std::array{Rate{60 * kMbps}, Rate{7'500'000}}));
  run(top_up(1));
  EXPECT_EQ(first_minimum(), both(60));
}

TEST_F(Quotas, TheDecisionOutlastsASnapshotAnImportAndAnOlderBackup) {
  std::vector<ImportRow> backup = rows_of(machine->view().groups);
  run(top_up(1));
  run(count(2'000));
  EXPECT_TRUE(read_image(machine->capture()->serialize())->groups[acme()->id]->is_like(*acme()));
  for (const bool is_restore : {true, false}) {
    backup[0].spec.set_ingress_cap(backup[0].spec.ingress_cap() + 1);
    Import load(backup, ImportMode::kReplace, wire::Command());
    if (is_restore) load.as_restore();
    import(std::move(load));
    EXPECT_EQ(in_force(), both(10));
    EXPECT_EQ(acme()->passing.month->extra(), 1);
  }
}

TEST_F(Quotas, AGroupThatAnImportBringsBackKeepsItsTopUps) {
  const std::uint64_t serial = acme()->limits.serial;
  const ImportRow row{"acme", acme()->spec()};
  std::uint64_t bought = 0;
  for (const ImportMode mode : {ImportMode::kReplace, ImportMode::kMerge}) {
    run(top_up(5'000));
    import(Import({{"other", spec("10.1.0.0/24")}}, ImportMode::kReplace, wire::Command()), {top_up(1)});
    std::vector rows = {row};
    keep_identities(*read_image(machine->capture()->serialize()), rows);
    import(Import(rows, mode, wire::Command()));
    ASSERT_EQ(acme()->limits.serial, serial);
    EXPECT_EQ(acme()->passing.month->extra(), bought += 5'001);
  }
}

TEST_F(Quotas, ALaterBackupOfAnotherRegionBringsItsTopUpsAndItsCount) {
  run(top_up(1));
  const auto restore = [&](std::int64_t made_at, std::uint64_t bytes) {
    std::vector<ImportRow> rows = rows_of(machine->view().groups);
    wire::QuotaMonth& month = *rows.front().spec.mutable_passing()->mutable_quota();
    month.set_carried_at(made_at);
    month.set_extra(bytes);
    month.mutable_carried()->set_egress(bytes);
    Import restoring(std::move(rows), ImportMode::kReplace, {});
    restoring.as_restore();
    import(std::move(restoring));
    return std::pair(acme()->passing.month->extra(), acme()->passing.month->carried().egress());
  };
  EXPECT_THAT(restore(100, 50), testing::Pair(50, 50));
  EXPECT_THAT(restore(200, 900), testing::Pair(900, 900));
  EXPECT_THAT(restore(100, 50), testing::Pair(900, 900));
}

TEST_F(Quotas, ANamesakeThatIsMadeMeanwhileGetsNoneOfThoseTopUps) {
  std::vector<ImportRow> rows = {{"acme", acme()->spec()}};
  run(top_up(5'000));
  import(Import({{"other", spec("10.1.0.0/24")}}, ImportMode::kReplace, wire::Command()));
  keep_identities(machine->view(), rows);
  import(Import(rows, ImportMode::kReplace, wire::Command()), {put("acme", "")});
  EXPECT_EQ(acme()->passing.month->extra(), 0);
  for (const ImportMode mode : {ImportMode::kReplace, ImportMode::kMerge}) {
    import(Import(rows, mode, wire::Command()));
    EXPECT_EQ(acme()->passing.month->extra(), 0);
  }
}

ImportRow row_without_quota_columns(std::uint64_t mbps) {
  ImportRow row{"acme", spec("10.0.0.0/24")};
  row.spec.set_ingress_cap(mbps * kMbps);
  row.spec.set_kept_terms(kQuotaTerm | kOverQuotaTerm | kDirectionTerm | kPoolTerm);
  return row;
}

TEST_F(Quotas, AFileWithoutTheirColumnsLeavesThemAlone) {
  run(count(2'000));
  for (std::uint64_t mbps = 200; const ImportMode mode : {ImportMode::kReplace, ImportMode::kMerge}) {
    import(Import({row_without_quota_columns(++mbps)}, mode, wire::Command()));
    EXPECT_EQ(acme()->plan.ingress_cap, Rate{mbps * kMbps});
    EXPECT_EQ(in_force(), both(10));
    EXPECT_EQ(preview_import(machine->view(), {row_without_quota_columns(mbps)}, mode).unchanged, 1);
  }
  ImportRow emptied = row_without_quota_columns(100);
  emptied.spec.set_kept_terms(kOverQuotaTerm | kDirectionTerm | kPoolTerm);
  import(Import({emptied}, ImportMode::kReplace, wire::Command()));
  EXPECT_EQ(describe_quota(acme()->plan), "no quota");
  EXPECT_EQ(acme()->plan.over_quota, Rate{});
}

TEST_F(Quotas, OneThatIsSoldDuringSuchAnImportStaysOrEndsTheImport) {
  ImportRow row = row_without_quota_columns(200);
  const auto import_while = [&](const wire::GroupChange& change) {
    Import load({row}, ImportMode::kReplace, wire::Command());
    while (!load.next_command().stage().commit()) load.on_result(run(load.next_command()));
    auto restarted = std::make_unique<ConfigMachine>();
    restore_from(*machine, *restarted);
    machine = std::move(restarted);
    run(change);
    return run(load.next_command()).message();
  };
  EXPECT_EQ(import_while(sell(7'000, "shared")), "");
  EXPECT_EQ(describe_quota(acme()->plan), "quota 7kB in pool shared, then 10Mbps");

  row.spec.set_shadow(true);
  wire::GroupChange block = named("acme");
  write_edit(PlanEdit{.over_quota = kBlocked}, *block.mutable_patch());
  EXPECT_THAT(import_while(block), HasSubstr("its quota cannot block it"));
}

TEST_F(Quotas, TheMinimumCapMayNotRiseAboveTheCapThatFollowsThem) {
  wire::Command raise;
  raise.mutable_limits()->set_min_cap(20 * kMbps);
  run(put("acme", "10.0.0.0/24"));
  run(sell(1'000));
  EXPECT_THAT(run(raise).message(), HasSubstr("cap over quota of 10Mbps"));
}

TEST_F(Plans, ATokenStaysWithTheLivingGroupAlone) {
  const std::vector<ImportRow> of_the_first = rows_of(machine->view().groups);
  wire::GroupChange mint = named("acme");
  mint.mutable_passing()->mutable_add_token()->set_digest("digest");
  run(erase("acme"));
  run(put("acme", "10.0.0.0/24"));
  import(Import({{"acme", spec("10.0.0.0/25")}}, ImportMode::kReplace, wire::Command()), {mint});
  EXPECT_EQ(acme()->tokens->all_size(), 1);
  EXPECT_EQ(read_image(machine->capture()->serialize())->groups[acme()->id]->tokens, acme()->tokens);
  Import restore(of_the_first, ImportMode::kReplace, wire::Command());
  restore.as_restore();
  import(std::move(restore));
  EXPECT_FALSE(acme()->tokens);
}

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
  EXPECT_EQ(machine->next_end(), kNoon);
  EXPECT_EQ(run(batch({reach("acme", kNoon), reach("gone", kNoon)})).message(), "");
  EXPECT_EQ(in_force(), both(100));
  EXPECT_TRUE(acme()->is_like(*sold));
  EXPECT_EQ(machine->next_end(), std::nullopt);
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
  EXPECT_EQ(machine->next_end(), kNoon);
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
  EXPECT_EQ(machine->next_end(), kNoon);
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

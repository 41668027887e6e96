#include "telemetry/rates/condition_watch.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "telemetry/rates/held_events.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;

class Conditions : public testing::Test {
 protected:
  std::optional<wire::Observations> look(std::vector<CapRate> caps) {
    watch.see_caps({++second, {missing.begin(), missing.end()}, std::move(caps)}, running);
    return watch.report(Instant{second * 1s}, log, [](Serial serial) { return fmt::format("g{}", serial); });
  }

  void pass(Second seconds, const std::vector<CapRate>& caps = {}) {
    for (; seconds > 0; --seconds) {
      if (const auto report = look(caps)) log.add_observations(*report, 1, region);
    }
  }

  // Such as `g1+5` for a beginning in second 5.
  [[nodiscard]] std::vector<std::string> logged() const {
    std::vector<std::string> lines;
    for (const EventLog::Entry* entry : log.after({}, SIZE_MAX)) {
      const wire::Event event = entry->event();
      lines.push_back(fmt::format("{}{}{}", event.group(), event.condition().ended() ? '-' : '+',
                                  event.unix_ms() / 1000));
    }
    return lines;
  }

  static CapRate full(Serial serial) { return {.key = key_of(serial, Direction::kIngress), .full = true}; }

  Region region;
  ConditionWatch watch;
  EventLog log;
  Second second = 0;
  std::set<NodeId> missing;
  std::set<NodeId> running;
};

TEST_F(Conditions, ACapThatFlapsFastFillsOnce) {
  for (int round = 0; round < 3; ++round) {
    pass(1, {full(1)});
    pass(kEasesAfter - 1);
  }
  pass(1);
  pass(1, {full(1)});
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g1-22", "g1+32"));
}

TEST_F(Conditions, ASecondThatIsYetToBeJudgedIsNotQuiet) {
  const CapRate burst{.key = key_of(1, Direction::kIngress), .offered = 10, .dropped_below_cap = 5};
  pass(1, {burst});
  pass(kEasesAfter - 2);
  watch.see_caps({.second = ++second, .is_early = true});
  pass(2);
  ASSERT_EQ(watch.second_to_revisit(), 10);
  watch.revisit({.second = 10, .caps = {burst}});
  pass(2 * kEasesAfter);
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g1-11"));
}

TEST_F(Conditions, OnlyNotableDropsAreTheProviders) {
  pass(1, {{.key = 2, .offered = 1000, .dropped = 500, .dropped_below_cap = 9},
           {.key = 4, .offered = 1000, .dropped = 11, .dropped_below_cap = 11}});
  EXPECT_THAT(logged(), ElementsAre("g2+1"));
}

TEST_F(Conditions, ANewLeaderRepeatsNothingAndEndsWhatTheLastBegan) {
  pass(2, {full(1), full(2)});
  watch = {};
  pass(30, {full(2)});
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g2+1", "g1-4"));
}

TEST_F(Conditions, SecondsThatLackARunningServerEndNothing) {
  pass(2, {full(1)});
  missing = running = {server_id(0)};
  pass(25);
  missing.clear();
  pass(2, {full(1)});
  missing = {server_id(1)};
  pass(kEasesAfter);
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g1-30"));
}

TEST_F(Conditions, UnlessItShowedWithoutThatServer) {
  pass(1, {full(2)});
  missing = running = {server_id(0)};
  for (int round = 0; round < 2; ++round) {
    pass(3, {full(1)});
    pass(15);
  }
  EXPECT_THAT(logged(), ElementsAre("g2+1", "g1+2", "g1-5", "g1+20", "g1-23"));
}

TEST_F(Conditions, WhatAServerDroppedUnheardGetsItsEventsOnceItIsBack) {
  const CapRate dropping{.key = key_of(2, Direction::kIngress), .offered = 10, .dropped_below_cap = 5};
  missing = {server_id(0)};
  pass(5, {full(1)});
  pass(25);
  EXPECT_EQ(watch.second_to_revisit(), std::nullopt);
  missing.clear();
  pass(1);
  while (const std::optional<Second> past = watch.second_to_revisit()) {
    Rates rates{.second = *past};
    if (*past <= 5) rates.caps.push_back(full(1));
    if (*past >= 3 && *past <= 20) rates.caps.push_back(dropping);
    watch.revisit(rates);
    pass(1);
  }
  pass(kEasesAfter);
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g1-6", "g2+3", "g2-21"));
}

TEST_F(Conditions, KnownIssueABeginningThatWasUnheardKeepsItsTime) {
  missing = running = {server_id(0)};
  pass(2);
  missing.clear();
  pass(1, {full(1)});
  while (const std::optional<Second> past = watch.second_to_revisit())
    watch.revisit({.second = *past, .caps = {full(1)}});
  pass(2 * kEasesAfter);
  ASSERT_THAT(logged(), ElementsAre(testing::AnyOf("g1+1", "g1+3"), "g1-4"));
  known_issue::fails("changes-of-leader-garble-episodes", [&] { EXPECT_EQ(logged().front(), "g1+1"); });
}

TEST_F(Conditions, SoDoesWhatASecondOneDroppedThatIsBackLater) {
  missing = {server_id(1), server_id(2)};
  pass(3);
  for (const std::uint16_t back : {1, 2}) {
    missing.erase(server_id(back));
    pass(1);
    while (const std::optional<Second> past = watch.second_to_revisit()) {
      Rates rates{*past, {missing.begin(), missing.end()}};
      for (Serial serial = 1; serial <= back && *past <= 3; ++serial) rates.caps.push_back(full(serial));
      watch.revisit(rates);
    }
    pass(2 * kEasesAfter);
  }
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g1-4", "g2+1", "g2-4"));
}

TEST_F(Conditions, EachOfItsEpisodesGetsEventsThoughTheCapHasHadALaterOne) {
  missing = running = {server_id(0)};
  pass(40);
  pass(2, {full(1)});
  pass(20);
  missing.clear();
  pass(1);
  while (const std::optional<Second> past = watch.second_to_revisit()) {
    Rates rates{.second = *past};
    if (*past % 20 == 2 && *past < 60) rates.caps.push_back(full(1));
    watch.revisit(rates);
  }
  pass(2 * kEasesAfter);
  EXPECT_THAT(logged(), ElementsAre("g1+41", "g1-43", "g1+2", "g1-3", "g1+22", "g1-23"));
}

TEST_F(Conditions, SecondsThatNobodyMayHaveWatchedGetOnlyTheEventsThatTheyLack) {
  pass(2, {full(1)});
  pass(20);
  watch = {};
  watch.note_unwatched({1, 5}, log);
  pass(1);
  while (const std::optional<Second> past = watch.second_to_revisit())
    watch.revisit({.second = *past, .caps = {full(1), full(2)}});
  pass(kEasesAfter);
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g1-3", "g2+1", "g2-5"));
}

TEST_F(Conditions, ANewLeaderDatesAnEndByThoseSeconds) {
  pass(3, {full(1)});
  pass(5);
  watch = {};
  watch.note_unwatched({1, 9}, log);
  pass(1);
  while (const std::optional<Second> past = watch.second_to_revisit())
    watch.revisit({.second = *past, .caps = *past <= 3 ? std::vector{full(1)} : std::vector<CapRate>{}});
  pass(2 * kEasesAfter);
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g1-4"));
}

TEST_F(Conditions, ItReportsThatEndAtOnceAsItMayNotLeadForLong) {
  pass(3, {full(1)});
  watch = {};
  second = 20;
  watch.note_unwatched({1, 21}, log);
  pass(1);
  while (const std::optional<Second> past = watch.second_to_revisit())
    watch.revisit({.second = *past, .caps = *past <= 3 ? std::vector{full(1)} : std::vector<CapRate>{}});
  pass(2, {full(1)});
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g1-4", "g1+22"));
}

TEST_F(Conditions, ItDatesABeginningByThemToo) {
  second = 20;
  watch.note_unwatched({1, 21}, log);
  pass(2, {full(1)});
  while (const std::optional<Second> past = watch.second_to_revisit())
    watch.revisit({.second = *past, .caps = *past >= 18 ? std::vector{full(1)} : std::vector<CapRate>{}});
  pass(2 * kEasesAfter);
  EXPECT_THAT(logged(), ElementsAre("g1+18", "g1-23"));
}

TEST_F(Conditions, AndTellsLaterEpisodesFromTheOneThatWasOpen) {
  pass(3, {full(1), full(2)});
  watch = {};
  second = 45;
  watch.note_unwatched({1, 46}, log);
  pass(2, {full(1), full(2)});
  while (const std::optional<Second> past = watch.second_to_revisit()) {
    Rates rates{.second = *past, .caps = {full(2)}};
    if (*past <= 3 || *past == 20 || *past >= 44) rates.caps.push_back(full(1));
    watch.revisit(rates);
  }
  pass(2 * kEasesAfter, {full(2)});
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g2+1", "g1-4", "g1+20", "g1-21", "g1+44", "g1-48"));
}

TEST_F(Conditions, AnEpisodeFromBeforeACutIsNotMergedWithOneDuringIt) {
  pass(2, {full(1)});
  missing = running = {server_id(0)};
  pass(20);
  pass(2, {full(1)});
  pass(20);
  ASSERT_EQ(logged().back(), "g1-25");
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g1-3", "g1+23", "g1-25"));
}

TEST_F(Conditions, AReportThatIsLostIsMadeAgainAndOneThatIsLateIsIgnored) {
  const wire::Observations late = look({full(1)}).value();
  pass(30);
  log.add_observations(late, 1, region);
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g1-2"));
}

TEST_F(Conditions, AServerThatIsRemovedWhileDownDoesNotComeUp) {
  region.servers = {{.id = server_id(0)}};
  watch.see_nodes(7, {{server_id(0), true}});
  pass(2);
  region.servers.clear();
  watch.see_nodes(9, {{server_id(0), false}});
  pass(1);
  EXPECT_THAT(logged(), ElementsAre("+7"));
  EXPECT_THAT(log.open_conditions(), ElementsAre());
}

TEST_F(Conditions, TenThousandFlappingCapsKeepToTheLimitAndAllEndRight) {
  constexpr Serial kCaps = 10'000;
  constexpr Second kSeconds = 90;
  region.servers = {{.id = server_id(0)}};
  while (second < kSeconds) {
    std::vector<CapRate> caps;
    for (Serial serial = 1 + second % 15; serial <= kCaps; serial += 15) caps.push_back(full(serial));
    pass(1, caps);
  }
  EXPECT_LE(log.observed(), kObservationBurst + kSeconds * kObservationsPerSecond);

  watch.see_nodes(second, {{server_id(0), true}});
  pass(1, {full(kCaps + 1)});
  EXPECT_TRUE(log.is_open(condition_id(server_id(0))));
  pass(220);
  EXPECT_THAT(log.open_conditions(), ElementsAre(condition_id(server_id(0))));
  const std::vector<std::string> lines = logged();
  for (const char* line : {"g10001+91", "g10001-92"}) EXPECT_EQ(std::ranges::count(lines, line), 1) << line;
}

class HeldConditions : public Conditions {
 protected:
  void hold(Second seconds, const std::vector<CapRate>& caps = {}) {
    EventLog saved = std::exchange(log, held.draft().share());
    for (; seconds > 0; --seconds) {
      if (const auto report = look(caps)) held.hold(*report, region);
      log = held.draft().share();
    }
    log = std::move(saved);
  }

  void save() {
    while (const auto report = held.next_report(log, region)) log.add_observations(*report, 1, region);
  }

  HeldEvents held{log};
};

TEST_F(HeldConditions, AreSavedWithTheirOwnTimesAndOnlyOnce) {
  hold(2, {full(1)});
  hold(20);
  hold(1, {full(1), full(2)});
  const wire::Observations repeated = held.next_report(log, region).value();
  save();
  log.add_observations(repeated, 1, region);
  pass(20);
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g2+23", "g1-3", "g1+23", "g1-24", "g2-24"));
}

TEST_F(HeldConditions, GiveWayToWhatTheNewLeaderHasReported) {
  hold(2, {full(1), full(2)});
  hold(20);
  watch = {};
  pass(1, {full(1)});
  save();
  EXPECT_THAT(logged(), ElementsAre("g1+23", "g2+1", "g2-3"));
  EXPECT_TRUE(held.has_waiting(log, region));
  pass(kEasesAfter);
  save();
  EXPECT_THAT(logged(), ElementsAre("g1+23", "g2+1", "g2-3", "g1-24", "g1+1", "g1-3"));
}

TEST_F(HeldConditions, AreOfNoUseIfALeaderMissedTheirReplica) {
  region.replicas = {{.id = allocator_id(0)}};
  EXPECT_FALSE(held.was_cut_off(allocator_id(0), log));
  for (const bool down : {true, false}) {
    watch.see_nodes(second, {{allocator_id(0), down}});
    pass(1);
    EXPECT_TRUE(held.was_cut_off(allocator_id(0), log));
  }
}

}  // namespace
}  // namespace tidegate::telemetry

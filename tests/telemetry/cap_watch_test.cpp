#include "telemetry/events/cap_watch.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "telemetry/true_history.h"
#include "wire/levels.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;

constexpr Second kStart = 1000;
constexpr NodeId kServer = server_id(0);

CapRate full(Serial serial) { return {.key = key_of(serial, Direction::kIngress), .full = true}; }

CapRate losing(Serial serial) {
  return {.key = key_of(serial, Direction::kIngress), .offered = 10, .dropped = 5, .dropped_below_cap = 5};
}

// Made-up records, and a log to which one leader at a time reports.
class Conditions : public testing::Test {
 protected:
  struct Record {
    CapRate cap;
    NodeId server = kServer;
    bool is_burst = false;  // Its drops show as the provider's only with the next seconds.
  };

  void elect() { watch.emplace(log, level, present); }

  [[nodiscard]] Rates sweep(Second second) {
    ++sweeps;
    Rates rates{.second = second};
    for (const NodeId server : {server_id(0), server_id(1), server_id(2)}) {
      if (!away.contains(server) && !lost.contains({server, second})) continue;
      rates.missing.push_back(server);
      if (!away.contains(server)) rates.passed.insert(server);
    }
    rates.unknown = rates.missing;
    for (const Record& record : records[second]) {
      if (std::ranges::count(rates.missing, record.server) > 0) continue;
      rates.caps.push_back(record.cap);
      if (!record.is_burst || second + kSecondsAround <= present) continue;
      rates.caps.back().dropped_below_cap = 0;
      rates.is_early = true;
    }
    return rates;
  }

  std::optional<wire::Observations> look(std::size_t most_events = kMostEventsPerReport) {
    if (!watch || !watch->follow(log)) elect();
    while (const std::optional<Second> second = watch->second_to_sweep(present)) {
      if (!watch->take(sweep(*second), present, running)) break;
    }
    return watch->report(log, most_events, [](Serial serial) { return fmt::format("g{}", serial); });
  }

  void pass(Second seconds, const std::vector<Record>& each = {}) {
    for (; seconds > 0; --seconds) {
      records[present++] = each;
      while (const auto report = look()) log.add_observations(*report, 1, {});
    }
  }

  // Such as `g1+5` for a beginning 5 s after the start, `g1-8?` for an uncertain end, and `+5` for unknown
  // traffic.
  [[nodiscard]] std::vector<std::string> logged() const {
    std::vector<std::string> lines;
    for (const EventLog::Entry* entry : log.after({}, SIZE_MAX)) {
      const wire::Event event = entry->event();
      lines.push_back(fmt::format("{}{}{}{}", event.group(), event.condition().ended() ? '-' : '+',
                                  event.unix_ms() / 1000 - kStart, event.condition().uncertain() ? "?" : ""));
    }
    return lines;
  }

  Level level = newest_level();
  Second present = kStart;
  int sweeps = 0;
  std::map<Second, std::vector<Record>> records;
  std::set<std::pair<NodeId, Second>> lost;
  std::set<NodeId> away;
  std::set<NodeId> running;
  EventLog log;
  std::optional<CapWatch> watch{std::in_place, log, level, present};
};

TEST_F(Conditions, ACapThatFlapsFastFillsOnce) {
  for (int round = 0; round < 3; ++round) {
    pass(1, {{full(1)}});
    pass(kEasesAfter - 1);
  }
  pass(1);
  pass(1, {{full(1)}});
  EXPECT_THAT(logged(), ElementsAre("g1+0", "g1-21", "g1+31"));
}

TEST_F(Conditions, OnlyNotableDropsAreTheProviders) {
  pass(1, {{{.key = 2, .offered = 1000, .dropped = 500, .dropped_below_cap = 9}},
           {{.key = 4, .offered = 1000, .dropped = 11, .dropped_below_cap = 11}}});
  EXPECT_THAT(logged(), ElementsAre("g2+0"));
}

// Twice its cap of 1,000 bytes a second.
CapRate flood(Serial serial, std::uint64_t slice_lag, std::uint64_t no_lease = 0, std::uint64_t unsent = 0) {
  CapSum sum{{.key = key_of(serial, Direction::kIngress), .offered = 2000, .cap = Rate{8000}}};
  sum.line.forwarded = 1000 - slice_lag - no_lease - unsent;
  sum.line.unsent = unsent;
  sum.line.dropped[static_cast<std::size_t>(DropCause::kOverCap)] = 1000;
  sum.line.dropped[static_cast<std::size_t>(DropCause::kSliceLag)] = slice_lag;
  sum.line.dropped[static_cast<std::size_t>(DropCause::kNoLease)] = no_lease;
  return rate_of(sum.line.key, sum, sum.traffic());
}

TEST_F(Conditions, SlicesThatLagHideNoOtherLossAndAddToNone) {
  pass(1, {{flood(1, 50, 15, 10)}, {flood(2, 10, 15)}});
  ASSERT_THAT(logged(), ElementsAre("g1+0", "g1+0", "g2+0"));
  EXPECT_EQ(log.after({}, 2).at(1)->event().condition().cause(), "no_lease");
}

TEST_F(Conditions, SlicesThatGiveAFullCapItsFloorRaiseNoEventOfTheProviders) {
  pass(1, {{flood(1, 40)}, {flood(2, 110)}, {flood(3, 0, 40)}});
  const auto has_begun = [&](Serial serial) {
    return log.is_open(condition_id(wire::Condition::PROVIDER_DROPS, key_of(serial, Direction::kIngress)));
  };
  EXPECT_FALSE(has_begun(1));
  EXPECT_TRUE(has_begun(2));
  EXPECT_TRUE(has_begun(3));
}

TEST_F(Conditions, APossibleBurstDelaysOnlyItsOwnCapsEvent) {
  pass(1, {{.cap = losing(1), .is_burst = true}, {full(2)}});
  pass(1, {{losing(1)}, {losing(3)}});
  EXPECT_THAT(logged(), ElementsAre("g2+0", "g3+1"));
  pass(1, {{.cap = losing(4), .is_burst = true}, {full(5)}});
  EXPECT_THAT(logged(), ElementsAre("g2+0", "g3+1", "g1+0", "g5+2"));
}

TEST_F(Conditions, ABeginningThatWasUnheardKeepsItsTime) {
  away = {kServer};
  pass(2, {{full(1)}});
  away.clear();
  pass(1, {{full(1)}});
  pass(kEasesAfter);
  EXPECT_THAT(logged(), ElementsAre("g1+0", "g1-3"));
}

TEST_F(Conditions, ARunningServerThatIsMissingHoldsOpenOnlyWhatBeganBefore) {
  pass(50, {{full(1)}});
  away = running = {kServer};
  pass(3, {{full(1)}, {full(2), server_id(1)}});
  pass(60, {{full(1)}});
  away.clear();
  pass(2, {{full(1)}});
  pass(kEasesAfter);
  EXPECT_THAT(logged(), ElementsAre("g1+0", "+50", "g2+50?", "g2-53?", "-113", "g1-115"));
}

TEST_F(Conditions, AServerThatReturnsLateAddsOnlyWhatFollowsEachCapsLastEvent) {
  pass(5);
  away = {kServer};
  pass(2, {{full(1)}, {full(2)}});
  pass(20);
  pass(2, {{full(2), server_id(1)}});
  pass(40);
  away.clear();
  pass(2 * kEasesAfter);
  EXPECT_THAT(logged(), ElementsAre("+5", "g2+27?", "g2-29?", "g1+5?", "g1-7?", "-69"));
}

TEST_F(Conditions, ALeaderThatIsElectedAsAServerReturnsLooksBackToo) {
  pass(5);
  away = {kServer};
  pass(2, {{full(1)}});
  pass(100);
  away.clear();
  elect();
  pass(2 * kEasesAfter);
  EXPECT_THAT(logged(), ElementsAre("+5", "g1+5?", "g1-7?", testing::StartsWith("-")));
}

TEST_F(Conditions, AServerThatReturnsWithoutItsRecordsCostsFewSweeps) {
  pass(1);
  away = {kServer};
  for (Second second = 0; second < 200; ++second) lost.emplace(kServer, present + second);
  pass(200);
  away.clear();
  sweeps = 0;
  pass(1);
  EXPECT_EQ(sweeps, 3);
}

TEST_F(Conditions, AReportThatIsLostIsMadeAgainAndOneThatIsLateIsIgnored) {
  records[present++] = {{full(1)}};
  const wire::Observations late = look().value();
  pass(30);
  log.add_observations(late, 1, {});
  EXPECT_THAT(logged(), ElementsAre("g1+0", "g1-1"));
}

TEST_F(Conditions, BelowLevelThreeTheLogGetsOnlyTheKindsThatEarlierReleasesKnow) {
  level = kSecondLevel;
  elect();
  pass(50, {{full(1)}});
  away = {kServer};
  pass(60);
  EXPECT_THAT(logged(), ElementsAre("g1+0", "g1-50?"));
}

TEST_F(Conditions, NothingIsRepeatedThatALeaderWithoutAMarkHasLogged) {
  pass(1);
  for (Second second = 1; second < 200; ++second) {
    if (second % 40 < 25) records[present] = {{full(1)}};
    ++present;
    if (std::optional<wire::Observations> report = look()) {
      report->clear_final_until();
      log.add_observations(*report, 1, {});
    }
    if (second % 7 == 0) elect();
  }
  EXPECT_THAT(logged(), ElementsAre("g1+1", "g1-25", "g1+40", "g1-65", "g1+80", "g1-105", "g1+120", "g1-145",
                                    "g1+160", "g1-185"));
}

TEST_F(Conditions, EventsGoOnAfterTheRegionsClockWasSetBack) {
  present += 100'000;
  elect();
  pass(5, {{full(1)}});
  present = kStart;
  elect();
  pass(20);
  pass(1, {{full(1)}});
  EXPECT_THAT(logged(), ElementsAre("g1+100000", "g1-1?", "g1+20"));
}

class RandomHistory : public Conditions, public testing::WithParamInterface<int> {
 protected:
  bool one_in(unsigned cases) { return random() % cases == 0; }

  void record_a_second() {
    for (Serial serial = 1; serial <= places.size(); ++serial) {
      std::uint16_t& place = places.at(serial - 1);
      if (one_in(4 * serial)) place = random() % 12;
      if (place >= 3) continue;
      const bool is_full = serial % 2 == 0;
      const CapRate cap = is_full ? full(serial) : losing(serial);
      records[present].push_back({cap, server_id(place), !is_full && one_in(3)});
      history.note(
          condition_id(is_full ? wire::Condition::CAP_FULL : wire::Condition::PROVIDER_DROPS, cap.key),
          present);
    }
    for (const NodeId server : dead) lost.emplace(server, present);
    ++present;
  }

  void fail_or_mend_a_server() {
    if (present >= back_at) away = dead = running = {};
    if (present < back_at + 3 || !one_in(20)) return;
    away = {server_id(random() % 3)};
    back_at = present + static_cast<Second>(random() % 90);
    if (one_in(3)) dead = away;
    if (one_in(2)) running = away;
  }

  // Reports are lost, cut short and saved late, also after their leader has gone.
  void lead() {
    if (one_in(25)) elect();
    if (one_in(100)) idle_until = present + static_cast<Second>(random() % 100);
    for (int turn = 0; turn < 4 && present >= idle_until; ++turn) {
      if (const auto report = look(1 + random() % 4); report && !one_in(5)) in_flight.push_back(*report);
      for (; !in_flight.empty() && !one_in(4); in_flight.pop_front())
        log.add_observations(in_flight.front(), 1, {});
      if (one_in(50)) log = EventLog::load(log.save(), 1).value();
    }
  }

  std::mt19937 random{static_cast<unsigned>(GetParam())};
  std::array<std::uint16_t, 6> places{};  // A server, or none.
  std::set<NodeId> dead;
  Second back_at = 0;
  Second idle_until = 0;
  std::deque<wire::Observations> in_flight;
  TrueHistory history;
};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistory, testing::Range(0, 200));
INSTANTIATE_TEST_SUITE_P(ElectionsInALookBack, RandomHistory, testing::Values(250, 498));

TEST_P(RandomHistory, HasEveryEventTrueOrSaidToBeUncertain) {
  const bool has_absences = GetParam() % 2 == 0;
  pass(1);
  while (present < kStart + 1500) {
    record_a_second();
    if (has_absences) fail_or_mend_a_server();
    lead();
  }
  away = {};
  pass(100);
  history.check(log, /*may_be_unknown=*/has_absences);
}

}  // namespace
}  // namespace tidegate::telemetry

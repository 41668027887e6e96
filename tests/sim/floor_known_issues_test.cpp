// Floors that are still missed.
#include <numeric>
#include <set>

#include "sim/known_miss.h"
#include "sim/random_plan.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

// Until its second silence is over, a server does not count as flapping, and its asks draw the cap into the
// pool. That pool must not be cut while it waits for the tokens which the silence has swallowed.
TEST(RareSchedules, KeepTheirFloorsThroughAServersSecondLongSilence) {
  for (const std::uint64_t seed : {8'400'537, 67'200'441, 67'201'077}) {
    for (const Violation& violation : simulate(random_plan(seed, Family::kShapes), {}).violations)
      ADD_FAILURE() << seed << ": " << violation.detail;
  }
}

// Only `check` may fail, and does in at least one of the schedules. Any change of the protocol changes which
// packets it takes, so each is played with other arrivals until one misses.
double rare_miss(const std::vector<std::uint64_t>& seeds, std::string_view check) {
  double least = kFloor;
  for (std::size_t turn = 0; turn < seeds.size() || (least >= kFloor && turn < 200); ++turn) {
    const std::uint64_t seed = seeds[turn % seeds.size()];
    SCOPED_TRACE(seed);
    Plan plan = random_plan(seed, Family::kShapes);
    plan.scenario.seed += turn / seeds.size();
    least = std::min(least, deepest_miss(plan, {check}));
  }
  return least;
}

TEST(FloorKnownIssue, RarePatternsOfAFlappingServer) {
  expect_known_miss("flapping-server", rare_miss({73'202'289}, "owed"), 0.85);
}

// Pulses of 3 ms in every 32, on the smooth flow's server and six others.
TEST(FloorKnownIssue, RarePatternsOfPulses) {
  expect_known_miss("pulsed-flood", rare_miss({77'004'362}, "owed"), 0.85);
}

// Two addresses share a full ceiling, beside jumbo packets to another member.
TEST(RareSchedules, AFullCeilingKeepsItsFloorBesideAMemberThatJustFillsTheGroup) {
  for (const auto& violation : simulate(random_plan(7'352'010, Family::kCeilings), {}).violations)
    ADD_FAILURE() << violation.detail;
}

TEST(RareSchedules, ACeilingOfJumboPacketsKeepsItsFloorBesideHugeTrains) {
  for (const auto& violation : simulate(random_plan(193, Family::kCeilings), {}).violations)
    ADD_FAILURE() << violation.detail;
}

TEST(FloorKnownIssue, RareTwoFullCapsOnAShortPath) {
  expect_known_miss("two-full-caps", rare_miss({92'402'797, 92'406'589}, "floor"), 0.8);
}

TEST(FloorKnownIssue, RareSchedulesThatAreNotTraced) {
  expect_known_miss("rare-schedules-miss-floors", rare_miss({15'300'927, 15'304'197}, "owed"), 0.65);
  expect_known_miss("rare-schedules-miss-floors",
                    deepest_miss(random_plan(15'103'601, Family::kLoads), {"headless floor"}), 0.65);
}

TEST(RareSchedules, ThatOnceMissedKeepTheirFloors) {
  std::vector<Plan> plans{random_plan(15'103'964, Family::kLoads)};
  for (const std::uint64_t seed : {5'000'079, 15'300'743, 15'301'859, 15'303'193, 15'304'830})
    plans.push_back(random_plan(seed, Family::kShapes));
  for (const Plan& plan : plans) {
    for (const Violation& violation : simulate(plan, {}).violations) ADD_FAILURE() << violation.detail;
  }
}

TEST(FloorKnownIssue, JumboPacketsBetweenTwoFullCapsOnALongPath) {
  double least = 1;
  for (const std::uint64_t seed : {8'400'409, 8'400'589, 8'403'289}) {
    Plan plan = random_plan(seed, Family::kShapes);
    scenario::Script(plan.scenario, "long")
        .fault(0s, "degrade", scenario::server_names(server_range(0, plan.scenario.servers)), "delay_ms=19");
    for (scenario::Row& row : plan.scenario.rows) row.start = 1s;
    plan.heals = false;
    const Outcome outcome = simulate(plan, {});
    for (const Violation& violation : outcome.violations) EXPECT_EQ(violation.check, "floor");
    least = std::min(least, outcome.report.floor.value().value);
  }
  expect_known_miss("long-path-floor", least, 0.75);
}

// The sender's cap is over three quarters full, and counts as full now and then.
TEST(FloorKnownIssue, AFullCapWhosePacketsPayOneWithLittleRoomOnALongPath) {
  double least = 1;
  for (std::uint64_t seed = 1; seed <= 20 && least >= 0.9; ++seed) {
    Sharers region(8, 7s, seed);
    region.plan.conditions.delay = 16ms;
    region.offer(region.script.add_group("receiver", mbps(10)), mbps(12), 9000, server_range(0, 8));
    region.send_last_row_from(region.script.add_group("sender", mbps(13)));
    const Outcome outcome = simulate(region.plan, {});
    for (const Violation& violation : outcome.violations) EXPECT_EQ(violation.check, "floor");
    least = outcome.report.floor.value().value;
  }
  expect_known_miss("long-path-floor", least, 0.75);
}

// The flow has a thin slice of each cap on several servers, and both must have room at once.
TEST(FloorKnownIssue, PulsesOnAThinFlowBetweenTwoFullCaps) {
  double least = 1;
  for (std::uint64_t seed = 1; seed <= 20 && least >= 0.9; ++seed) {
    Sharers region(11, 7s, seed);
    const std::uint32_t sender = region.script.add_group("sender", mbps(20));
    const std::uint32_t receiver = region.script.add_group("receiver", mbps(34));
    region.offer(receiver, mbps(38), 1250, {6, 10});
    region.last_row().destination = region.last_row().source;
    region.last_row().source = region.script.member(sender, 1).base;
    region.script.offer(receiver, {.end = kForever, .rate = mbps(55), .servers = server_range(0, 11)}, 1);
    region.offer(receiver, mbps(21), 1250, server_range(0, 10));
    region.send_last_row_from(sender);
    for (Duration at = 1s; at < 7s; at += 396ms) {
      region.script.offer(
          receiver,
          {.start = at, .end = at + 33ms, .rate = mbps(340), .bytes = 1250, .servers = server_range(0, 10)});
      region.send_last_row_from(sender);
    }
    region.script.fault(0s, "degrade", "s0-10", "delay_ms=19");
    const Outcome outcome = simulate(region.plan, {.traces = true});
    for (const Violation& violation : outcome.violations) EXPECT_EQ(violation.check, "floor");
    for (const audit::Trace& trace : outcome.report.traces) {
      const std::ptrdiff_t steps = 1s / trace.step;
      for (auto from = trace.forwarded.begin() + 2 * steps; from <= trace.forwarded.begin() + 6 * steps;
           ++from)
        least = std::min(
            least, std::accumulate(from, from + steps, 0.0) / static_cast<double>(steps) / trace.cap.front());
    }
  }
  expect_known_miss("two-full-caps", least, 0.8);
}

// Each train is 47% of a second's cap.
TEST(FloorKnownIssue, HugeTrains) {
  Sharers region(8, 30s);
  region.offer_trains(region.script.add_group("acme", mbps(10)), mbps(11), 1500, 390, server_range(0, 8));
  expect_known_miss("huge-trains", deepest_miss(region.plan, {kHugeTrainsCheck}), 0.1);
}

// Each train is 22% of a second's cap, and the server is too far for tokens.
TEST(HugeTrainsOnAFarServer, FillTheirCap) {
  Sharers region(3, 15s);
  const std::uint32_t group = region.script.add_group("acme", mbps(10));
  region.offer_trains(group, mbps(15), 1400, 200, {1});
  region.offer(group, Rate{2'400'000}, 1400, {1});
  region.last_row().pacing = Pacing::kEven;
  region.send_last_row_to_new_member(group);
  region.script.fault(0s, "degrade", "s1", "delay_ms=60");
  EXPECT_GT(simulate(region.plan, {}).report.watched.at(0).mean_rate, 0.9);
}

TEST(FloorKnownIssue, HugeTrainsSpreadOverFarServers) {
  Sharers region(8, 15s);
  const std::uint32_t group = region.script.add_group("acme", mbps(10));
  for (const std::uint16_t server : server_range(0, 4))
    region.offer_trains(group, mbps(3), 1400, 100, {server});
  region.script.fault(0s, "degrade", "s0-3", "delay_ms=60");
  expect_known_miss("huge-trains", 8.0 * simulate(region.plan, {}).report.totals.received_bytes / 150e6, 0.1);
}

// Smooth traffic fills a ceiling, and its group has room but for moments.
TEST(FloorKnownIssue, ACeilingBesideHugeTrains) {
  double least = 1;
  std::set<std::uint64_t> missed;
  for (std::uint64_t seed = 1; seed <= 21 || (missed.empty() && seed <= 400); ++seed) {
    Sharers region(24, 7s, seed);
    const std::uint32_t group = region.script.add_group("acme", mbps(21));
    region.offer_trains(group, mbps(6), 1500, 172, server_range(0, 12));
    region.offer(group, mbps(16), 1250, {5, 6});
    region.send_last_row_to_new_member(group);
    region.plan.scenario.groups[group].ceilings = {
        {Prefix::single(region.last_row().destination), {mbps(10), kUnlimited}}};
    for (const audit::Breach& breach : simulate(region.plan, {}).report.breaches) {
      EXPECT_EQ(breach.promise, audit::Promise::kFloor) << breach.detail;
      if (breach.huge_trains) continue;
      least = std::min(least, breach.measured);
      missed.insert(seed);
    }
  }
  // Over half of them miss unless the ceiling's packets go first.
  EXPECT_LE(missed.size(), 4);
  expect_known_miss("trains-starve-smooth-traffic", least, 0.8);
}

// A second of the even share has room for one packet.
TEST(FloorKnownIssue, ThinEvenShares) {
  Sharers region(96, 12s);
  region.offer(region.script.add_group("acme", mbps(10)), mbps(30), 9000, server_range(0, 96));
  region.script.fault(1s, "kill", "a0-2");
  double poorest = 1;
  for (const audit::UnleasedSpell& spell : region.play().unleased)
    poorest = std::min(poorest, spell.poorest_second.value_or(1));
  expect_known_miss("thin-even-shares", poorest, 0.63);
}

// A packet is worth 0.69 s of the even share, which the server has for 0.9 s.
TEST(FloorKnownIssue, ABriefOutageOnThinEvenShares) {
  expect_known_miss("thin-even-shares",
                    deepest_miss(random_plan(9'004'999, Family::kStorms), {"headless floor"}), 0);
}

// Each train is 2.4% of a second's cap, and 58% of a second's even share.
TEST(FloorKnownIssue, TrainsOnEvenShares) {
  Sharers region(24, 12s);
  region.offer_trains(region.script.add_group("acme", mbps(10)), mbps(20), 1500, 20, server_range(0, 24));
  region.script.fault(1s, "kill", "a0-2");
  double poorest = 1;
  for (const audit::UnleasedSpell& spell : region.play().unleased)
    poorest = std::min(poorest, spell.poorest_calm_second.value_or(1));
  expect_known_miss("thin-even-shares", poorest, 0.63);
}

}  // namespace
}  // namespace tidegate::sim

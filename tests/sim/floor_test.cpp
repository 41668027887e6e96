// Steady demand that once missed its floor.
#include <numeric>

#include "sim/random_plan.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

void expect_no_miss_in_shape(std::uint64_t seed) {
  for (const Violation& violation : simulate(random_plan(seed, Family::kShapes), {}).violations)
    ADD_FAILURE() << seed << ": " << violation.detail;
}

// The advice that a slice is all must not outlive the slice, or its server hardly asks.
TEST(Floor, ReturnsAfterTheLeaseOfADenseFlowsServerHasLapsed) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(24, 7s, seed);
    for (const char* const name : {"first", "second"})
      region.offer(region.script.add_group(name, mbps(10)), mbps(22), 1500, {0});
    region.script.fault(500ms, "pause", "s0-15");
    region.script.fault(3500ms, "resume", "s0-15");
    region.expect_floor_above(0.95);
  }
}

// Every server has seen equally many packets, so only its seed tells its draws from the others'.
TEST(Floor, HoldsForEvenlyPacedTrafficOnALongPath) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(48, 10s, seed);
    region.script.offer(region.script.add_group("acme", mbps(36)),
                        {.end = kForever, .rate = mbps(144), .bytes = 1500, .servers = server_range(0, 48)});
    region.lengthen_paths(10);
    region.expect_floor_above(0.92);
  }
}

void expect_no_miss_in_storm(std::uint64_t seed) {
  for (const Violation& violation : simulate(random_plan(seed, Family::kStorms), {}).violations)
    ADD_FAILURE() << seed << ": " << violation.detail;
}

// The slice must go on counting them, or its excess never asks the pool.
TEST(Floor, HoldsThoughPacketsWithTokensWaitAtASlice) { expect_no_miss_in_storm(2979); }

// It must not turn thin again while the pool still pays for the slice that it was planned.
TEST(Floor, HoldsForAFloodThatIsOnlyJustDense) { expect_no_miss_in_storm(2516); }

// Two replicas challenge the owner at once, and one must not go on to unseat the other.
TEST(Floor, HoldsThoughTwoReplicasChallengeTheOwner) { expect_no_miss_in_storm(3389); }

// Faults leave the pool in debt, and the owner is removed seconds later.
TEST(Floor, HoldsWhenAnOwnerHandsOverLongAfterAFault) {
  Plan plan = random_plan(1641, Family::kStorms);
  for (plan.scenario.seed = 1; plan.scenario.seed <= 3; ++plan.scenario.seed)
    EXPECT_GT(simulate(plan, {}).report.floor.value().value, 0.925) << plan.scenario.seed;
  expect_no_miss_in_storm(1641);
}

// Each address's demand, in % of the cap.
class FloorOfSeveralAddresses : public testing::TestWithParam<std::vector<std::uint64_t>> {};

TEST_P(FloorOfSeveralAddresses, HoldsAsTheHeavyOnesGetWhatTheLightOnesLeave) {
  Sharers region(12, 5s);
  const std::uint32_t group = region.script.add_group("acme", mbps(200));
  std::uint16_t server = 0;
  for (const std::uint64_t part : GetParam()) {
    region.offer(group, mbps(2 * part), 1280, {server++});
    region.send_last_row_to_new_member(group);
  }
  region.expect_floor_above(0.97);
}

INSTANTIATE_TEST_SUITE_P(EachOnItsOwnServer, FloorOfSeveralAddresses,
                         testing::Values(std::vector<std::uint64_t>{10, 10, 10, 10, 10, 10, 10, 45},
                                         std::vector<std::uint64_t>{20, 20, 23, 16, 44},
                                         std::vector<std::uint64_t>{12, 12, 12, 12, 12, 12, 12, 200}));

// The flood used the pool before it had a slice, and the newcomer's asks must not be taken for its own.
TEST(FloorOfAQuietAddress, HoldsFromItsSecondSecondBesideAFlood) {
  for (const std::uint64_t seed : {1131, 2475, 2835, 3735, 4143}) expect_no_miss_in_shape(seed);
}

struct Flow {
  std::uint64_t offered_mbps;
  std::uint16_t bytes;
  Pacing pacing;
  std::vector<std::uint16_t> servers;
};

void expect_floors_of_two_caps(Rate receivers_cap, const Flow& between, const Flow& out, const Flow& in) {
  Sharers region(8, 7s);
  const std::uint32_t sender = region.script.add_group("sender", mbps(10));
  const std::uint32_t receiver = region.script.add_group("receiver", receivers_cap);
  const auto offer = [&](const Flow& flow) {
    region.offer(receiver, mbps(flow.offered_mbps), flow.bytes, flow.servers);
    region.last_row().pacing = flow.pacing;
  };
  offer(between);
  region.send_last_row_from(sender);
  offer(out);
  region.last_row().destination = region.last_row().source;
  region.send_last_row_from(sender);
  offer(in);
  region.expect_floor_above(0.93);
}

TEST(FloorOfTwoFullCaps, HoldsThoughTheirSharedFlowCannotFillItsSlices) {
  expect_floors_of_two_caps(mbps(10), {30, 1500, Pacing::kEven, {0, 1}}, {20, 576, Pacing::kEven, {1, 2}},
                            {13, 1500, Pacing::kPoisson, {3}});
}

TEST(FloorOfTwoFullCaps, HoldsThoughTheirSharedJumboPacketsWaitForBothPools) {
  expect_floors_of_two_caps(mbps(20), {59, 9000, Pacing::kEven, {1, 7}},
                            {17, scenario::kImix, Pacing::kEven, {0, 5, 6}},
                            {34, 9000, Pacing::kPoisson, {5}});
}

// The sender's pool refuses most of them, and the receiver's dense flow must get what they leave.
TEST(FloorOfTwoFullCaps, HoldsThoughTheirSharedJumboPacketsLeaveOnePoolIdle) {
  expect_floors_of_two_caps(mbps(10), {8, 9000, Pacing::kEven, server_range(0, 8)},
                            {20, 1500, Pacing::kEven, server_range(0, 8)}, {16, 1500, Pacing::kPoisson, {4}});
}

// The sender's pool lends a token for each, and only the receipts show that it lies idle.
TEST(FloorOfTwoFullCaps, HoldsThoughTheOtherShardRefusesJumboPacketsThatHaveTokens) {
  for (const Violation& violation : simulate(random_plan(67'200'025, Family::kShapes), {}).violations)
    ADD_FAILURE() << violation.detail;
}

TEST(FloorOfTwoFullCaps, HoldsThoughSharedJumboPacketsLeaveAPoolIdleOnALongPath) {
  Plan plan = random_plan(68'400'217, Family::kShapes);
  plan.conditions.delay = 15ms;
  for (const Violation& violation : simulate(plan, {}).violations) ADD_FAILURE() << violation.detail;
}

// Three of its seven servers are too far for tokens, and their slices would be too thin for any packet.
TEST(FloorOfTwoFullCaps, HoldsThoughSomeSharedJumboPacketsComeToFarServers) {
  for (const Violation& violation : simulate(random_plan(329, Family::kStorms), {}).violations)
    ADD_FAILURE() << violation.detail;
}

TEST(FloorOfTwoFullCaps, HoldsThoughMostOfTheirSharedJumboPacketsAreRefusedByOnePool) {
  Sharers region(19, 7s);
  const std::uint32_t sender = region.script.add_group("sender", mbps(15));
  const std::uint32_t receiver = region.script.add_group("receiver", mbps(11));
  region.script.offer(receiver,
                      {.end = kForever, .rate = mbps(17), .bytes = 9000, .servers = server_range(2, 9)});
  region.send_last_row_from(sender);
  region.script.offer(receiver, {.end = kForever, .rate = mbps(18), .bytes = 1500, .servers = {1}}, 1);
  region.offer(receiver, mbps(22), 576, server_range(0, 19));
  region.last_row().destination = region.last_row().source;
  region.last_row().source = region.script.member(sender, 1).base;
  region.plan.conditions.delay = 1200us;
  region.expect_floor_above(0.9);
}

// Its slice of one cap was too large for most of a second, or as it took the place of the pool.
TEST(FloorOfTwoFullCaps, HoldsThoughTheyShareADenseFlow) {
  for (const std::uint64_t seed : {229, 8'400'133}) expect_no_miss_in_shape(seed);
}

// The flow between them must not wait behind asks, or keep a slice that the other cap leaves idle.
TEST(FloorOfTwoFullCaps, HoldsOnALongPath) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(8, 6s, seed);
    const std::uint32_t sender = region.script.add_group("sender", mbps(10));
    const std::uint32_t receiver = region.script.add_group("receiver", mbps(20));
    region.offer(receiver, mbps(42), 1500, {3, 4, 6});
    region.send_last_row_from(sender);
    region.offer(receiver, mbps(12), scenario::kImix, {0});
    region.last_row().destination = region.last_row().source;
    region.send_last_row_from(sender);
    region.offer(receiver, mbps(27), scenario::kImix, {1, 6});
    region.lengthen_paths(20);
    region.expect_floor_above(0.9);
  }
}

Plan shared_flow_that_pulses(Duration length, std::uint64_t seed) {
  Sharers region(4, 10s, seed);
  const std::uint32_t sender = region.script.add_group("sender", mbps(15));
  const std::uint32_t receiver = region.script.add_group("receiver", mbps(15));
  const scenario::Row steady{.end = kForever, .rate = mbps(20), .bytes = 1500};
  const auto offer = [&](scenario::Row row, std::uint16_t server, std::uint32_t member = 0) {
    row.servers = {server};
    region.script.offer(receiver, std::move(row), member);
  };
  offer(steady, 1);
  region.last_row().destination = region.last_row().source;
  region.last_row().source = region.script.member(sender, 1).base;
  offer(steady, 0, 1);
  offer(steady, 3);
  region.send_last_row_from(sender);
  for (Duration at = 0s; at < 10s; at += 500ms) {
    offer({.start = at, .end = at + length, .rate = mbps(150), .bytes = 1500}, 3);
    region.send_last_row_from(sender);
  }
  region.script.fault(1s, "degrade", "s0-3", "delay_ms=20");
  return region.plan;
}

// The emptiest second of either cap, from 4 s on. Each pulse starts the auditor's 2 s afresh.
double floor_of_a_shared_flow_that_pulses(Duration length, std::uint64_t seed) {
  const Outcome outcome = simulate(shared_flow_that_pulses(length, seed), {.traces = true});
  for (const Violation& violation : outcome.violations) EXPECT_EQ(violation.check, "floor");
  EXPECT_EQ(outcome.report.traces.size(), 2);
  double least = 1;
  for (const audit::Trace& trace : outcome.report.traces) {
    const std::ptrdiff_t steps = 1s / trace.step;
    for (auto from = trace.forwarded.begin() + 4 * steps; from <= trace.forwarded.begin() + 9 * steps; ++from)
      least = std::min(least, std::accumulate(from, from + steps, 0.0) / static_cast<double>(steps) / 15e6);
  }
  return least;
}

// The pulses outlast the time for which their server hides them.
TEST(FloorOfTwoFullCaps, HoldsThoughTheirSharedFlowPulses) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed)
    EXPECT_GT(floor_of_a_shared_flow_that_pulses(40ms, seed), 0.9) << seed;
  const Outcome outcome = simulate(shared_flow_that_pulses(40ms, 1), {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  ASSERT_EQ(outcome.report.watched.size(), 2);
  for (const audit::Watched& cap : outcome.report.watched) EXPECT_GT(cap.mean_rate, 0.95) << cap.group;
}

// A pulse's end must not be reported as the end of the flow beneath it.
TEST(FloorOfTwoFullCaps, HoldsThoughTheirSharedFlowHasBriefPulses) {
  for (std::uint64_t seed = 1; seed <= 22; ++seed)
    EXPECT_GT(floor_of_a_shared_flow_that_pulses(18ms + seed % 22 * 1ms, seed), 0.9) << seed;
}

// The receiver's slice is all that it has, and must not stand still behind asks for its excess.
TEST(FloorOfTwoFullCaps, HoldsForTheirSharedFlowAfterAFlood) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(4, 9s, seed);
    const std::uint32_t sender = region.script.add_group("sender", mbps(30));
    const std::uint32_t receiver = region.script.add_group("receiver", mbps(10));
    region.offer(receiver, mbps(25), 1500, {0});
    region.send_last_row_from(sender);
    region.offer(receiver, mbps(40), 1500, {0});
    region.last_row().destination = region.last_row().source;
    region.last_row().source = region.script.member(sender, 1).base;
    region.script.offer(receiver, {.end = 4s, .rate = mbps(50), .bytes = 1500, .servers = {0}});
    region.script.fault(0s, "degrade", "s0-3", "delay_ms=20");
    region.plan.owed = {{region.script.member(receiver, 0), 0.9 * 1'250'000, 6s}};
    std::ignore = region.play();
  }
}

struct Pulses {
  std::uint64_t offered_mbps;
  std::uint16_t bytes;
  Duration length;
  Duration period;
  std::vector<std::uint16_t> servers;
  bool from_a_small_group = false;
};

class FloorBesidePulses : public testing::TestWithParam<Pulses> {};

// Each pulse starts the auditor's 2 s afresh, so this goes by the mean.
TEST_P(FloorBesidePulses, HoldsForSmoothTrafficThatFillsTheCap) {
  const Pulses& pulses = GetParam();
  Sharers region(4, 5s);
  const std::uint32_t group = region.script.add_group("acme", mbps(100));
  const std::uint32_t other = region.script.add_neighbour(mbps(10));
  region.script.offer(group, {.end = kForever, .rate = mbps(120), .bytes = 1250, .servers = {1}});
  for (Duration at = 1s; at < 5s; at += pulses.period) {
    region.script.offer(group, {.start = at,
                                .end = at + pulses.length,
                                .rate = mbps(pulses.offered_mbps),
                                .bytes = pulses.bytes,
                                .servers = pulses.servers});
    if (pulses.from_a_small_group) region.send_last_row_from(other);
  }
  EXPECT_GT(region.play().watched.at(0).mean_rate, 0.94);
}

INSTANTIATE_TEST_SUITE_P(Floor, FloorBesidePulses,
                         testing::Values(Pulses{6000, 1500, 5ms, 80ms, {0}},
                                         Pulses{4000, 9000, 10ms, 250ms, {0}},
                                         Pulses{4000, 9000, 10ms, 250ms, {0}, true},
                                         Pulses{4000, 1500, 10ms, 200ms, {0, 1, 2, 3}},
                                         Pulses{4000, 9000, 5ms, 70ms, {1}}));

// Most of the smooth traffic is on the pulses' servers, which have no slices.
TEST(FloorBesideWidePulses, HoldsForThinFlowsOnTheSameServers) { expect_no_miss_in_shape(61'001'186); }

// The server that has only the pulses must not go on reporting the last one.
TEST(FloorBesideLongPulses, HoldsBetweenThem) {
  for (const std::uint64_t seed : {9'841'250, 9'841'382, 92'406'398, 92'407'886, 92'409'542, 92'409'566})
    expect_no_miss_in_shape(seed);
}

// They are huge trains for its cap, and must not wait as such at the receiver's.
TEST(FloorBesidePulsesOfASmallGroup, HoldsNoPacketForLong) {
  for (const std::uint64_t seed : {8'400'782, 8'401'298, 8'403'242, 8'403'362}) expect_no_miss_in_shape(seed);
}

// They share the smooth flow's slice, and wait long for their own cap, which drops most of them.
TEST(FloorBesidePulsesOfASmallGroup, HoldsThoughTheyWaitAtTheSameSlice) {
  for (const std::uint64_t seed : {10'081'958, 10'080'638}) expect_no_miss_in_shape(seed);
}

// Two that follow each other closely are no flood that has lasted.
TEST(FloorBesideFrequentPulses, Holds) {
  for (const std::uint64_t seed : {10'096'130, 10'084'082}) expect_no_miss_in_shape(seed);
}

TEST(FloorBesideBriefPulses, HoldsThoughTheirReportsOutlastThem) { expect_no_miss_in_shape(10'085'978); }

// The pulses are too brief for their servers to report.
TEST(FloorBesideBriefPulses, HoldsThoughOnlyTheirAsksShow) {
  Sharers region(5, 6s);
  const std::uint32_t group = region.script.add_group("acme", mbps(12));
  region.offer(group, mbps(17), 1250, {4});
  for (Duration at = 1s; at < 6s; at += 80ms)
    region.script.offer(
        group, {.start = at, .end = at + 5ms, .rate = mbps(130), .bytes = 1500, .servers = {0, 1, 2}});
  EXPECT_GT(region.play().watched.at(0).mean_rate, 0.94);
}

struct Flaps {
  bool pauses;
  Duration down;
  Duration up;
};

class FloorBesideAFlappingServer : public testing::TestWithParam<Flaps> {};

// As above, this goes by the mean.
TEST_P(FloorBesideAFlappingServer, HoldsWhileAHealthyOneCanFillTheCap) {
  const auto [pauses, down, up] = GetParam();
  Sharers region(8, 8s);
  const std::uint32_t group = region.script.add_group("acme", mbps(20));
  region.script.offer(group, {.end = kForever, .rate = mbps(25), .bytes = 1250, .servers = {1}});
  region.script.offer(group, {.end = kForever, .rate = mbps(100), .bytes = 1250, .servers = {0}});
  for (Duration at = 1s; at + down < 8s; at += down + up) {
    region.script.fault(at, pauses ? "pause" : "partition", "s0");
    region.script.fault(at + down, pauses ? "resume" : "heal", pauses ? "s0" : "");
  }
  EXPECT_GT(region.play().watched.at(0).mean_rate, 0.95);
}

INSTANTIATE_TEST_SUITE_P(Floor, FloorBesideAFlappingServer,
                         testing::Values(Flaps{false, 150ms, 150ms}, Flaps{false, 300ms, 700ms},
                                         Flaps{true, 150ms, 150ms}, Flaps{true, 150ms, 50ms},
                                         Flaps{true, 45ms, 100ms}));

// After each pause its backlog filled the pool's queue, and the next pause lost those tokens.
TEST(FloorBesideAPausingServer, HoldsForThinFlowsInThePool) {
  for (const std::uint64_t seed : {8'400'741, 8'401'389, 8'401'401}) expect_no_miss_in_shape(seed);
}

// Its first pause has lengthened its short lease, and it has nothing to answer meanwhile.
TEST(FloorBesideAPausingServer, HoldsThoughNoPauseOutlastsALease) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(18, 7s, seed);
    const std::uint32_t group = region.script.add_group("acme", mbps(12));
    region.script.offer(group, {.end = kForever, .rate = mbps(23), .bytes = 1500, .servers = {1}});
    region.script.offer(group, {.end = kForever, .rate = mbps(40), .bytes = 1500, .servers = {0}});
    for (Duration at = 1s; at < 6500ms; at += 300ms) {
      region.script.fault(at, "pause", "s0");
      region.script.fault(at + 150ms, "resume", "s0");
    }
    region.plan.owed = {{region.script.member(group, 0), 0.9 * 1'500'000, 3s}};
    std::ignore = region.play();
  }
}

TEST(FloorOnALongPath, HoldsWhenOneServerHasHalfOfTheTraffic) {
  Sharers region(96, 7s);
  const std::uint32_t group = region.script.add_group("acme", mbps(200));
  region.offer_trains(group, mbps(110), 9000, 10, {0});
  region.offer_trains(group, mbps(110), 9000, 10, server_range(0, 96));
  region.lengthen_paths(20);
  region.expect_floor_above(0.9);
}

TEST(FloorOnALongPath, HoldsForTrainsThatLookedDenseAtFirst) {
  Sharers region(4, 7s);
  const std::uint32_t sender = region.script.add_group("sender", mbps(400));
  region.offer_trains(region.script.add_group("receiver", mbps(400)), mbps(1200), 9000, 45,
                      server_range(0, 4));
  region.send_last_row_from(sender);
  region.lengthen_paths(20);
  region.expect_floor_above(0.9);
}

TEST(FloorOnALongPath, HoldsForTrainsWhoseFirstReportMadeThemSmall) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(4, 8s, seed);
    region.offer_trains(region.script.add_group("acme", mbps(100)), mbps(115), 9000, 30, server_range(0, 4));
    region.lengthen_paths(20);
    region.expect_floor_above(0.9);
  }
}

// What is asked for of each train is too little to count as lumpy, and its bursts cost a round trip.
TEST(FloorOnALongPath, HoldsForTrainsThatAreThinnedOut) {
  Sharers region(24, 6s);
  region.offer_trains(region.script.add_group("acme", mbps(100)), mbps(300), 1500, 45, server_range(0, 24));
  region.lengthen_paths(20);
  region.expect_floor_above(0.91);
}

TEST(FloorOnALongPath, HoldsForThinFlowsBetweenTwoFullCaps) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(24, 8s, seed);
    const std::uint32_t sender = region.script.add_group("sender", mbps(20));
    region.offer(region.script.add_group("receiver", mbps(20)), mbps(40), 1500, server_range(0, 24));
    region.send_last_row_from(sender);
    region.lengthen_paths(20);
    region.plan.conditions.loss = 0.02;
    region.expect_floor_above(0.92);
  }
}

// It sends 80% of its cap for half of each second.
TEST(FloorOnALongPath, AGroupThatIsOnAndOffUnderItsCapLosesNextToNothing) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(4, 10s, seed);
    const std::uint32_t group = region.script.add_group("acme", mbps(100));
    region.lengthen_paths(20);
    for (Duration at = 2s; at < 10s; at += 1s) {
      region.offer(group, mbps(80), 1500, {0, 1});
      region.last_row().start = at;
      region.last_row().end = at + 500ms;
    }
    EXPECT_LT(region.play().under_cap.shortfall(), 0.0001);
  }
}

TEST(FloorBesideTrains, HoldsForSmoothTrafficThoughTheyAreHuge) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(8, 12s, seed);
    const std::uint32_t group = region.script.add_group("acme", mbps(10));
    region.offer_trains(group, mbps(5), 1500, 200, server_range(0, 8));
    region.offer(group, mbps(15), 1250, server_range(0, 8));
    region.send_last_row_to_new_member(group);
    EXPECT_GT(region.play().watched.at(0).mean_rate, 0.97);
  }
}

// The shared packets wait far longer at the sender's pool than their places at the receiver's last.
TEST(FloorBesideTrains, HoldsForAGroupThatGetsSomeOfItsPacketsFromTheirs) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(12, 8s, seed);
    const std::uint32_t sender = region.script.add_group("sender", mbps(40));
    const std::uint32_t receiver = region.script.add_group("receiver", mbps(10));
    region.offer_trains(receiver, mbps(80), 9000, 10, {0, 1});
    region.last_row().destination = region.last_row().source;
    region.send_last_row_from(sender);
    region.offer(receiver, mbps(20), 9000, server_range(0, 12));
    region.last_row().pacing = Pacing::kEven;
    region.send_last_row_from(sender);
    region.offer(receiver, mbps(20), 9000, server_range(0, 12));
    region.plan.conditions.timer_lateness = 1900us;
    region.expect_floor_above(0.92);
  }
}

// Two full senders' trains wait at their receiver's pool, and must not keep the senders' slices idle.
TEST(FloorBesideTrains, HoldsForFullSendersToAFullReceiver) {
  Plan plan = random_plan(212, Family::kLoads);
  for (plan.scenario.seed = 1; plan.scenario.seed <= 6; ++plan.scenario.seed) {
    const Outcome outcome = simulate(plan, {});
    for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
    EXPECT_GT(outcome.report.floor.value().value, 0.95) << plan.scenario.seed;
  }
}

// The trains keep a long queue at the group's pool, which the ceiling's packets must pay too.
TEST(FloorBesideTrains, HoldsForACeilingInTheirGroup) {
  for (const std::uint32_t train : {5, 20}) {
    SCOPED_TRACE(train);
    Sharers region(12, 10s);
    const std::uint32_t group = region.script.add_group("acme", mbps(20));
    region.offer_trains(group, mbps(9), 9000, train, server_range(0, 12));
    region.offer(group, mbps(16), 1250, server_range(0, 12));
    region.send_last_row_to_new_member(group);
    region.plan.scenario.groups[group].ceilings = {
        {Prefix::single(region.last_row().destination), {mbps(10), kUnlimited}}};
    region.expect_floor_above(0.9);
  }
}

}  // namespace
}  // namespace tidegate::sim

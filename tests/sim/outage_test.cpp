// What servers do while the allocators have no majority. scripts/remove-rules plays these too.
#include <gtest/gtest.h>

#include "sim/story.h"

namespace tidegate::sim {
namespace {

using scenario::mbps;

constexpr Duration kCounted = 2s;
constexpr double kEvenShares = 0.45;  // Of a flood of twice the cap: 90% of the cap.

// Eight servers with K = 1. Traffic runs only for the last two seconds, so the totals describe those.
struct Outage : Story {
  explicit Outage(Duration length, std::uint64_t seed = 1, std::uint32_t tolerated_dead = 1)
      : Story(length, seed) {
    plan.scenario.servers = 8;
    plan.tolerated_dead = tolerated_dead;
    seat_a0();
  }

  void restart(Duration at, std::string_view nodes) {
    script.fault(at, "kill", nodes);
    script.fault(at + 100ms, "start", nodes);
  }

  void cut_cap(Duration at) { script.change(at, {.group = group, .caps = {mbps(10), mbps(10)}}); }

  [[nodiscard]] double flood_passed(std::uint32_t first = 0, std::uint32_t count = 8) {
    flood(scenario::server_range(first, count), plan.scenario.duration - kCounted);
    return passed();
  }

  [[nodiscard]] double stranger_passed(std::uint16_t server) {
    flood({server}, plan.scenario.duration - kCounted);
    plan.scenario.rows.back().destination = stranger.base;
    return passed();
  }

  void enrol_stranger(Duration at) {
    script.change(at, {.action = scenario::ChangeAction::kAddMember, .group = group, .members = {stranger}});
  }

  [[nodiscard]] double passed() const {
    const audit::Totals totals = play().totals;
    EXPECT_GT(totals.sent, 10'000);
    return static_cast<double>(totals.received) / static_cast<double>(totals.sent);
  }

  const Prefix stranger = Prefix::single(Address::ipv4(0x6441'0001));
};

TEST(ScriptedRestarts, ServersTakeEvenSharesAgainWithOneReplicaOrNone) {
  for (const char* dead : {"a0-1", "a1-2", "a0-2"}) {
    for (const char* restarted : {"s0", "s0-1", "s0-6"}) {
      for (const std::uint32_t tolerated_dead : {0, 1}) {
        SCOPED_TRACE(fmt::format("{} dead, {} restarted, K = {}", dead, restarted, tolerated_dead));
        Outage story(8s, 1, tolerated_dead);
        story.script.fault(2s, "kill", dead);
        story.restart(3s, restarted);
        EXPECT_GT(story.flood_passed(), kEvenShares);
      }
    }
  }
}

TEST(ScriptedRestarts, EveryServerMayRestartAtOnceIfAReplicaSurvives) {
  for (const Duration killed : {1500ms, 2000ms, 3000ms}) {
    Outage story(8s);
    story.script.fault(killed, "kill", "s0-7");
    story.script.fault(2s, "kill", "a0-1");
    story.script.fault(4s, "start", "s0-7");
    EXPECT_GT(story.flood_passed(), kEvenShares) << to_seconds(killed);
  }
}

TEST(ScriptedRestarts, EveryServerMayBeWipedInTurnWithNoReplica) {
  Outage story(20s);
  story.script.fault(1s, "kill", "a0-2");
  for (int server = 0; server < 8; ++server)
    story.script.fault(2s + server * 2s, "wipe", fmt::format("s{}", server));
  EXPECT_GT(story.flood_passed(), kEvenShares);
}

TEST(ScriptedRestarts, ServersMayRestartTwiceWithNoReplica) {
  Outage story(11s);
  story.script.fault(1s, "kill", "a0-2");
  story.restart(2s, "s0-3");
  story.restart(4s, "s4-7");
  story.restart(6s, "s0-5");
  EXPECT_GT(story.flood_passed(), kEvenShares);
}

TEST(ScriptedRestarts, ARollingRestartNeedNotWaitForEachServer) {
  for (const Duration gap : {100ms, 300ms, 1000ms}) {
    Outage story(14s, 1, 0);
    story.script.fault(1s, "kill", "a0-2");
    for (int server = 0; server < 8; ++server) story.restart(2s + server * gap, fmt::format("s{}", server));
    EXPECT_GT(story.flood_passed(), kEvenShares) << to_seconds(gap);
  }
}

// Only s0 and s1 hear of the cut at 5 s. At 7 s replicas die, those two go down, and the network heals.
class ScriptedCutThatKPlusOneKnow : public testing::TestWithParam<const char*> {
 protected:
  static double passed(std::string_view dead, const std::function<void(Outage&)>& before) {
    Outage story(12s);
    before(story);
    story.script.fault(4500ms, "partition", "s2-7", "s0-1 a0-2");
    story.cut_cap(5s);
    story.script.fault(7s, "kill", dead);
    std::string_view(GetParam()) == "start" ? story.restart(7s, "s0-1")
                                            : story.script.fault(7s, GetParam(), "s0-1");
    story.script.fault(7s, "heal");
    return story.flood_passed();
  }

  static void save_in_service(Outage& story) { story.script.fault(4s, "save_disk", "s0-1"); }

  // The copies say that their servers were on even shares at the very version that the others still have.
  static void save_in_an_earlier_outage(Outage& story) {
    story.script.fault(1s, "partition", "a0-2");
    story.script.fault(2s, "save_disk", "s0-1");
    story.script.fault(2s, "heal");
  }
};

TEST_P(ScriptedCutThatKPlusOneKnow, BindsEveryServerThatForwardsIfAReplicaSurvives) {
  for (const auto before : {save_in_service, save_in_an_earlier_outage}) {
    const double share = passed("a0-1", before);
    EXPECT_LE(share, 10.1 / 80 * 1.15);  // What is held at the end leaves within 300 ms.
    // The two have become the only witnesses, and one that is wiped never testifies.
    EXPECT_EQ(share > 9.0 / 80, std::string_view(GetParam()) != "wipe") << share;
  }
}

TEST_P(ScriptedCutThatKPlusOneKnow, IsNotUndoneIfNoNodeHoldsItAnyMore) {
  for (const auto before : {save_in_service, save_in_an_earlier_outage})
    EXPECT_LT(passed("a0-2", before), 0.001);
}

INSTANTIATE_TEST_SUITE_P(Scripted, ScriptedCutThatKPlusOneKnow, testing::Values("start", "rewind", "wipe"));

// The allocators come back for two servers only, and for the rest the outage never ends.
TEST(ScriptedRestarts, ACutDuringABriefReturnOfTheAllocatorsIsNotUndone) {
  for (const bool leased : {true, false}) {
    Outage story(11s);
    story.script.fault(1s, "partition", "a0-2");
    story.script.fault(2s, "heal");
    story.script.fault(2s, "partition", "s2-7", "s0-1 a0-2");
    if (!leased) story.script.fault(2s, "partition", "s0-1", "a1-2");
    story.cut_cap(3s);
    story.script.fault(5s, "kill", "a0-2");
    story.restart(5s, "s0-1");
    story.script.fault(5s, "heal");
    EXPECT_LT(story.flood_passed(), 0.001) << leased;
  }
}

TEST(ScriptedRestarts, AServerThatMissedMoreThanItsPeersDeltasCopiesTheirTables) {
  Outage story(10s, 1, 0);
  story.script.fault(1s, "partition", "s7");
  story.cut_cap(2s);
  story.restart(3s, "s0-6");
  story.script.fault(6s, "kill", "a0-2");
  story.script.fault(6s, "heal");
  EXPECT_GT(story.flood_passed(), 9.0 / 80);
}

TEST(ScriptedUncapped, PassWithOneReplicaAndMostWitnesses) {
  for (const char* dead : {"a0-1", "a1-2"}) {
    for (const bool restarted : {false, true}) {
      for (const bool shadow : {false, true}) {
        Outage story(restarted ? 6s : 4s);
        story.plan.scenario.groups[story.group].limits.shadow = shadow;
        story.script.fault(2s, "kill", fmt::format("{} s5-7", dead));
        if (restarted) story.restart(3s, "s5");
        const std::uint16_t server = restarted ? 5 : 0;
        story.flood({server}, story.plan.scenario.duration - kCounted);
        if (!shadow) story.plan.scenario.rows.back().destination = story.stranger.base;
        // The audit holds a shadow group to its cap.
        const audit::Totals totals = simulate(story.plan, {}).report.totals;
        EXPECT_EQ(totals.received, totals.sent) << dead << restarted << shadow;
      }
    }
  }
}

TEST(ScriptedUncapped, PassThoughTheLastLeaderHoldsAChangeThatWasNeverSaved) {
  Outage story(6s);
  story.script.fault(2s, "kill", "a1-2 s5-7");
  story.cut_cap(2010ms);
  EXPECT_EQ(story.stranger_passed(0), 1);
}

TEST(ScriptedUncapped, PassThoughTheSurvivingReplicaIsBehind) {
  Outage story(7s);
  story.script.fault(1500ms, "partition", "a2", "a0-1");
  story.cut_cap(2s);
  story.script.fault(3s, "kill", "a0-1 s5-7");
  EXPECT_EQ(story.stranger_passed(0), 1);
}

TEST(ScriptedUncapped, StopWithoutAReplicaOrWithoutMostWitnesses) {
  for (const char* dead : {"a0-2 s6-7", "a0-1 s4-7"}) {
    for (const bool shadow : {false, true}) {
      Outage story(6s);
      story.plan.scenario.groups[story.group].limits.shadow = shadow;
      story.script.fault(2s, "kill", dead);
      EXPECT_EQ(shadow ? story.flood_passed(0, 1) : story.stranger_passed(0), 0) << dead << shadow;
    }
  }
}

TEST(ScriptedUncapped, StopForAnUnlimitedGroupThatMayHaveBeenCapped) {
  for (const bool cut_off : {false, true}) {
    Outage story(6s);
    story.plan.scenario.groups[story.group].limits.caps.fill(kUnlimited);
    cut_off ? story.script.fault(2s, "partition", "s0") : story.script.fault(2s, "kill", "a0-2");
    EXPECT_EQ(story.flood_passed(0, 1) == 0, cut_off);
  }
}

// In each of these the address joins a group behind the backs of s0 and a2.
TEST(ScriptedUncapped, StopOnTheSideThatHasTooFewWitnesses) {
  Outage story(6s);
  story.script.fault(1500ms, "partition", "s0-2 a2", "s3-7 a0-1");
  story.enrol_stranger(2s);
  EXPECT_EQ(story.stranger_passed(0), 0);
}

// Each try of the change that goes to a2 costs a second, so the time is counted from its answer.
TEST(ScriptedUncapped, StopOnAServerThatLacksWhatTheWitnessesKnow) {
  Outage story(10s);
  story.script.fault(1500ms, "partition", "s0 a2", "a0-1");
  story.enrol_stranger(2s);
  Duration saved_at = kForever;
  const auto note_answer = [&](std::string_view line) {
    if (line.ends_with(": OK") && line.find("CHANGE") != std::string_view::npos)
      saved_at = from_seconds(std::stod(std::string(line)));
  };
  story.flood({0}, 2s);
  story.plan.scenario.rows.back().destination = story.stranger.base;
  const Outcome outcome = simulate(story.plan, {}, {.write = note_answer});
  EXPECT_TRUE(outcome.violations.empty());
  ASSERT_LT(saved_at, 7s);
  const auto passed_late = [&](const audit::PacketRecord& packet) {
    return packet.received() && micros(packet.sent_us) >= saved_at + 2s;
  };
  ASSERT_FALSE(outcome.packets.empty());
  EXPECT_EQ(std::ranges::count_if(outcome.packets, passed_late), 0);
}

// Here every replica stores the change, and no witness hears of it.
TEST(ScriptedUncapped, StopOnAServerThatLacksWhatTheReplicaHas) {
  Outage story(7s);
  story.mishap(1500ms, Mishap::Kind::kLostFeed, "s0", 10s);
  story.enrol_stranger(2s);
  story.script.fault(2500ms, "kill", "a0-1 s5-7");
  EXPECT_EQ(story.stranger_passed(0), 0);
}

TEST(ScriptedUncapped, StopIfTheOnlyReplicaIsOnAnOldDisk) {
  Outage story(7s);
  story.script.fault(1500ms, "save_disk", "a2");
  story.script.fault(1900ms, "partition", "a0-2");
  story.enrol_stranger(2s);
  story.script.fault(2300ms, "kill", "a0-1 s6-7");
  story.script.fault(2300ms, "rewind", "a2");
  story.script.fault(2300ms, "heal");
  EXPECT_EQ(story.stranger_passed(0), 0);
}

// Replicas come and go while caps, members and the roster change, and servers restart on any disk.
void add_random_fault(Outage& story, Duration at) {
  scenario::Random& random = story.script.random();
  const auto first = random.below(8);
  const std::string servers = fmt::format("s{}-{}", first, first + random.below(8 - first));
  const std::string replica = fmt::format("a{}", random.below(3));
  switch (random.below(12)) {
    case 0:
      return story.script.fault(at, "kill", random.chance(0.5) ? "a0-2" : "a0-1");
    case 1:
      return story.script.fault(at, "kill", replica);
    case 2:
      return story.script.fault(at, "start", random.chance(0.7) ? "a0-2" : replica);
    case 3:
      return story.script.fault(at, "partition", random.chance(0.5) ? servers : servers + " " + replica);
    case 4:
    case 5:
      return story.script.fault(at, "heal");
    case 6:
      return story.script.fault(at, "wipe", servers);
    case 7:
      // As many as the witnesses tolerate, if those are all eight.
      return story.script.fault(at, "rewind", "s0-1");
    case 8:
      return story.mishap(at, Mishap::Kind::kLostFeed, servers, 2s);
    default:
      return story.restart(at, servers);
  }
}

TEST(RandomOutages, BreakNoCapAndLeaveNoServerStale) {
  const char* const wanted = std::getenv("TIDEGATE_OUTAGE_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  for (std::uint64_t seed = 0; seed < (wanted == nullptr ? 20 : std::stoul(wanted)); ++seed) {
    Outage story(20s, seed, seed % 3);
    story.script.set_cap(story.group, mbps(10));
    story.script.offer(
        story.group,
        {.end = kForever, .rate = mbps(20), .bytes = 9000, .servers = scenario::server_range(0, 8)});
    story.script.fault(1500ms, "save_disk", "s0-1");
    story.plan.callers = 1;
    story.plan.time_between_calls = 300ms;
    if (seed % 4 == 0) story.mishap(2s + seed % 10 * 1s, Mishap::Kind::kDrainServers, "s7", 1s);
    for (Duration at = 2s; at < 18s; at += 1ms * story.script.random().below(1500))
      add_random_fault(story, at);
    for (const Violation& violation : simulate(story.plan, {}).violations) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.check << " at " << to_seconds(violation.at)
                    << " s: " << violation.detail;
    }
  }
}

}  // namespace
}  // namespace tidegate::sim

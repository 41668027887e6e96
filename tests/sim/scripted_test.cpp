// Histories that random schedules seldom or never produce. scripts/remove-rules plays these too.
#include <gtest/gtest.h>

#include "sim/story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

using scenario::mbps;

// s0 carries the group, and reaches a1 and a2 but not the owner. a2 is cut off from both other replicas.
class ScriptedSplit : public testing::Test, protected Story {
 protected:
  ScriptedSplit() : Story(16s) {
    seat_a0();
    flood({0});
    script.fault(1s, "partition", "a2", "a0 a1");
  }

  void expect_s0_to_carry_the_cap_from(Duration from) {
    script.fault(from - 3s, "partition", "s0", "a0");
    plan.scenario.rows.front().start = from;
    const audit::Totals totals = play().totals;
    EXPECT_GT(totals.received, totals.sent / 2 * 95 / 100);
  }
};

TEST_F(ScriptedSplit, AServerIsLeasedThroughARestartedReplica) {
  script.fault(2s, "kill", "a2");
  script.fault(3s, "start", "a2");
  expect_s0_to_carry_the_cap_from(10s);
}

TEST_F(ScriptedSplit, AServerIsLeasedThroughAWipedReplica) {
  script.fault(2s, "wipe", "a2");
  expect_s0_to_carry_the_cap_from(10s);
}

TEST_F(ScriptedSplit, AServerIsLeasedThroughAReplicaThatMissedItsJoining) {
  mishap(2s, Mishap::Kind::kDrainServers, "s0", 200ms);
  expect_s0_to_carry_the_cap_from(12s);
}

// a3 and a4 are dead, and only a1 joins a0 to a2. A dead server rules out even shares.
void play_chain_of_three(const std::function<void(Story&)>& before_5s) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    Story story(9s, seed, 5);
    story.flood({0});
    story.script.fault(2s, "kill", "s3");
    before_5s(story);
    story.script.fault(5s, "heal");
    story.script.fault(5s, "kill", "a3-4");
    if (seed % 3 != 0) story.script.fault(5s, "mute", "a0", "a2");
    if (seed % 3 != 1) story.script.fault(5s, "mute", "a2", "a0");
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

TEST(ScriptedChain, AReplicaAtOneEndRestarts) {
  play_chain_of_three([](Story& story) {
    story.script.fault(4s, "kill", "a0");
    story.script.fault(5s, "start", "a0");
  });
}

TEST(ScriptedChain, TheReplicaInTheMiddleIsBehind) {
  play_chain_of_three([](Story& story) {
    story.script.fault(3s, "partition", "a1");
    story.script.change(4s, {.group = story.group, .caps = {mbps(20), mbps(20)}});
  });
}

// The address is in no group until it joins at 2 s, and then floods s0.
class ScriptedNewMember : public testing::Test, protected Story {
 protected:
  ScriptedNewMember() : Story(6s) {
    seat_a0();
    flood({0}, 4s);
    plan.scenario.rows.front().destination = address.base;
  }

  const Prefix address = Prefix::single(Address::ipv4(0x6441'0001));
};

TEST_F(ScriptedNewMember, DoesNotEscapeItsCapOnAServerThatCannotHearOfIt) {
  script.fault(1s, "partition", "s0");
  script.change(2s, {.action = scenario::ChangeAction::kAddMember, .group = group, .members = {address}});
  const audit::Totals totals = play().totals;
  EXPECT_GT(totals.sent, 10'000);
  EXPECT_EQ(totals.received, 0);
}

TEST_F(ScriptedNewMember, PassesWhileInNoGroupOnAServerThatHasNoLeaseButHearsEveryChange) {
  script.fault(1s, "partition", "s0", "a1 a2");
  const audit::Totals totals = play().totals;
  EXPECT_GT(totals.sent, 10'000);
  EXPECT_EQ(totals.received, totals.sent);
}

// 96 servers, on each of which a 9,000-byte packet is worth 691 ms of the even share of a 10 Mbps cap.
struct ThinStory : Story {
  explicit ThinStory(std::uint64_t seed) : Story(9s, seed) {
    plan.scenario.servers = 96;
    plan.tolerated_dead = default_tolerated_dead(96);
    plan.conditions.delay = seed % 2 == 0 ? 100us : 20ms;
    flood({7});
    for (const std::uint16_t bytes : {9000, 4000})
      spread(script.add_group(fmt::format("b{}", bytes), mbps(10)), {.rate = mbps(40), .bytes = bytes});
  }

  void spread(std::uint32_t to, scenario::Row row) {
    row.end = kForever;
    row.servers = scenario::server_range(0, 96);
    script.offer(to, std::move(row));
  }

  // The allocators are away until 6 s, so the even share has room for about five jumbo packets.
  void expect_a_packet_a_second_and_then_full_service() const {
    const audit::Report report = play();
    int spells = 0;
    for (const audit::UnleasedSpell& spell : report.unleased) {
      if (spell.place.group != "b9000" || !spell.majority_lost) continue;
      ++spells;
      EXPECT_GE(spell.mean_share * spell.allowed_packets, 3.99) << spell.server;
    }
    EXPECT_GE(spells, 91);
    for (const audit::Watched& cap : report.watched) {
      if (cap.direction != Direction::kIngress) continue;
      EXPECT_GT(cap.floor_scored_until, plan.scenario.duration - 100ms) << cap.group;
    }
  }
};

// Of the server that has the poorest.
double poorest_second_of_mixed_sizes(std::uint64_t seed) {
  ThinStory story(seed);
  const std::uint32_t mixed = story.script.add_group("mixed", mbps(10));
  story.spread(mixed, {.rate = mbps(12), .bytes = 1400});
  story.spread(mixed, {.rate = mbps(2), .bytes = 200, .pacing = scenario::Pacing::kPoisson});
  story.script.fault(0s, "kill", "a0-1");
  std::vector<double> poorest;
  for (const audit::UnleasedSpell& spell : story.play().unleased) {
    if (spell.place.group == "mixed" && spell.majority_lost)
      poorest.push_back(spell.poorest_second.value_or(0));
  }
  EXPECT_EQ(poorest.size(), 96);
  std::ranges::sort(poorest);
  return poorest.at(0);
}

TEST(ScriptedThinShares, CarryMixedSizesInEverySecond) { EXPECT_GE(poorest_second_of_mixed_sizes(0), 0.9); }

// About one seed in ten misses.
TEST(FloorKnownIssue, MixedSizesOnEvenShares) {
  double poorest = 1;
  for (std::uint64_t seed = 1; seed <= 100 && poorest >= 0.9; ++seed)
    poorest = poorest_second_of_mixed_sizes(seed);
  EXPECT_GE(poorest, 0.88);
  known_issue::fails("thin-even-shares", [&] { EXPECT_GE(poorest, 0.9); });
}

TEST(ScriptedThinShares, PassJumboPacketsUntilAReplicaRestarts) {
  for (std::uint64_t seed = 0; seed < 2; ++seed) {
    ThinStory story(seed);
    story.script.fault(0s, "kill", "s91-95 a0-1");
    story.script.fault(6s, "start", "a0");
    story.expect_a_packet_a_second_and_then_full_service();
  }
}

TEST(ScriptedThinShares, PassJumboPacketsWhenEveryPledgeIsNeededAndSomeAreLost) {
  ThinStory story(0);
  story.plan.tolerated_dead = 0;
  story.plan.conditions.loss = 0.01;
  story.script.fault(0s, "kill", "a0-1");
  story.script.fault(6s, "start", "a0");
  story.expect_a_packet_a_second_and_then_full_service();
}

// The replicas have an owner throughout, so leases return at once, and vouches only as the pledges end.
TEST(ScriptedThinShares, PassJumboPacketsUntilACutHeals) {
  for (std::uint64_t seed = 0; seed < 2; ++seed) {
    ThinStory story(seed);
    story.script.fault(0s, "partition", "a0-2", "s0-95");
    story.script.fault(6s, "heal");
    story.expect_a_packet_a_second_and_then_full_service();
  }
}

// With over K servers dead, the others pledge in vain.
TEST(ScriptedThinShares, AreRestoredSoonAfterASpellAlone) {
  ThinStory story(0);
  story.script.fault(0s, "kill", "s80-95");
  story.script.fault(0s, "partition", "a0-2", "s0-95");
  story.script.fault(6s, "heal");
  story.expect_floor_owed_and_kept_to_the_end();
}

// Half of the servers never hear the replicas again, and stay headless on the long pledges of the others, who
// meanwhile give short ones.
TEST(ScriptedThinShares, AShortPledgeDoesNotEndALongOne) {
  ThinStory story(0);
  story.script.fault(0s, "partition", "a0-2", "s0-95");
  story.script.fault(6s, "heal");
  story.script.fault(6s, "partition", "a0-2", "s48-95");
  story.play();
}

TEST(Scripted, AnAddressThatChangesGroupOvertakesNoneOfItsHeldPackets) {
  Story story(3s);
  story.flood({0, 1, 2, 3});
  const std::uint32_t roomy = story.script.add_group("roomy", mbps(400));
  for (int move = 0; move < 6; ++move) {
    story.script.change(500ms + move * 400ms, {.action = scenario::ChangeAction::kMoveMember,
                                               .group = move % 2 == 0 ? roomy : story.group,
                                               .members = {story.script.member(story.group, 0)}});
  }
  EXPECT_GT(story.play().totals.received, 0);
}

TEST(Scripted, HeartbeatsThatLingerInTheNetworkStrandNoShare) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Story story(6s, seed);
    story.flood({0});
    story.plan.scenario.rows.front().end = 2s;
    story.flood({1}, 2s);
    story.script.fault(2s, "degrade", "s0", "jitter_ms=2000");
    story.expect_floor_owed_and_kept_to_the_end();
    // Now it cannot waive them either.
    story.script.fault(2300ms, "kill", "s0");
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

// Tokens carry the group. The leader dies, and half of the servers are left with one replica, which goes on
// counting their heartbeats. The next owner must wait them out.
TEST(Scripted, ServersThatKeepAMinorityDoNotHoldUpANewOwner) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    Story story(6s, seed);
    story.plan.scenario.servers = 16;
    story.script.set_cap(story.group, mbps(10));
    story.script.offer(
        story.group,
        {.end = kForever, .rate = mbps(40), .bytes = 9000, .servers = scenario::server_range(0, 16)});
    story.script.fault(0s, "partition", "a1 a2", "s0-15");
    story.script.fault(700ms, "heal");
    story.script.fault(3s, "kill", "a0");
    story.script.fault(3100ms, "mute", "s0-7", seed % 2 == 0 ? "a1" : "a2");
    EXPECT_GT(story.play().watched.at(0).floor.value_or(0), 0.96);
  }
}

// a1 succeeds a0, and gives the whole cap to s1. Before a0 knows that it is deposed, s0 comes to reach a2 as
// well as a0. If a2 let it believe in a0's ballot, a0 would give it a share as well.
void play_return_to_a_deposed_owner(std::uint64_t seed, Duration after, bool a2_restarts) {
  Story story(6s, seed);
  scenario::Script& script = story.script;
  story.seat_a0();
  script.fault(3s, "partition", "s0", "a1 a2");
  script.fault(5s, "partition", "a0", "a1 a2 s1-3");
  story.flood({1}, 5s);
  script.fault(5s + after, "heal");
  script.fault(5s + after, "partition", "a1 s1-3", "a0 a2 s0");
  script.fault(5s + after, "mute", "a2", "a0");
  if (a2_restarts) {
    script.fault(5s + after, "mute", "a0", "a2");
    script.fault(5s + after, "kill", "a2");
    script.fault(5s + after, "start", "a2");
  }
  story.play();
}

TEST(Scripted, ADeposedOwnerGainsNoServer) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    for (const bool a2_restarts : {false, true})
      play_return_to_a_deposed_owner(seed, 120ms + 10ms * (seed % 4), a2_restarts);
  }
}

TEST(Scripted, ALateAnswerDoesNotLengthenALease) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    Story story(5s, seed);
    story.flood({0});
    story.flood({1});
    story.script.fault(2s, "degrade", "s0", "delay_ms=80");
    story.script.fault(3s, "mute", "s0");
    story.play();
  }
}

// Each server in turn is cut off, and goes on using a share that the others borrow.
TEST(Scripted, OverdraftsDoNotFollowOneAnother) {
  Story story(10s);
  story.plan.scenario.groups[story.group].limits.mode = Mode::kLoose;
  story.flood({0, 1, 2, 3});
  for (int turn = 0; turn < 12; ++turn) {
    story.script.fault(1s + turn * 700ms, "heal");
    story.script.fault(1s + turn * 700ms, "partition", fmt::format("s{}", turn % 4));
  }
  EXPECT_GT(story.play().watched.at(0).worst_window, 1.01);
}

// The owner keeps back no more than their small slices, and those are fractions of a cap that has shrunk.
TEST(Scripted, ServersThatAreAloneWithSmallSlicesFitACapThatWasCut) {
  Story story(7s);
  scenario::Script& script = story.script;
  story.plan.max_servers = 4;
  script.set_cap(story.group, mbps(400));
  script.offer(story.group, {.end = kForever, .rate = mbps(500), .bytes = 9000, .servers = {0}});
  script.offer(story.group, {.end = kForever, .rate = mbps(3), .bytes = 100, .servers = {1, 2, 3}});
  script.fault(2s, "partition", "s1-3");
  script.change(3s, {.group = story.group, .caps = {mbps(10), mbps(10)}});
  EXPECT_GT(story.play().watched.at(0).worst_window, 0.99);
}

TEST(Scripted, AServerThatCannotConfirmItsStopKeepsItsPlace) {
  Story story(8s);
  story.plan.max_servers = 4;
  story.script.set_cap(story.group, mbps(10));  // The alone rate is then the largest share that it can be.
  story.flood({0});
  story.flood({1});
  story.script.fault(1s, "partition", "s0");
  story.mishap(2s, Mishap::Kind::kDrainServers, "s0", 1h);
  story.play();
}

// Neither s1 nor the old s0 hears that a new process has that name. When s1 does, a pledge of the old one is
// on its way, while the new one vouches for itself and holds the whole cap.
TEST(Scripted, APledgeOfARemovedServerDoesNotCountForItsNamesake) {
  Story story(12s);
  scenario::Script& script = story.script;
  story.flood({0}, 8s);
  story.mishap(1s, Mishap::Kind::kDrainServers, "s0", 200ms);
  story.mishap(2s, Mishap::Kind::kLostFeed, "s0", 10s);
  script.fault(2s, "partition", "s1", "a0-2 s2 s3");
  script.fault(8s, "partition", "s2 s3", "a0-2");
  script.fault(10s, "heal");
  script.fault(10s, "partition", "s1-3", "a0-2");
  script.fault(10s, "degrade", "s0", "delay_ms=20");
  story.play();
}

TEST(Scripted, AChangeSurvivesAnOldDiskWhileItsOtherHolderIsDown) {
  Story story(10s);
  scenario::Script& script = story.script;
  story.seat_a0();
  story.flood({0});
  script.fault(2s, "save_disk", "a1");
  script.fault(2s, "kill", "a2");
  script.change(3s, {.group = story.group, .caps = {mbps(20), mbps(20)}});
  script.fault(3100ms, "kill", "a0");
  script.fault(3100ms, "rewind", "a1");
  script.fault(3100ms, "start", "a2");
  script.fault(4s, "start", "a0");
  story.expect_floor_owed_and_kept_to_the_end();
}

TEST(Scripted, APowerCutWithOneAllocatorDownCostsOnlyTheRestart) {
  for (const char* const nodes : {"a1 a2 s0-3", "a1 s0-2"}) {
    Story story(12s);
    story.flood({0});
    story.script.fault(2s, "kill", "a0");
    story.script.change(3s, {.group = story.group, .caps = {mbps(20), mbps(20)}});
    story.script.fault(4s, "kill", nodes);
    story.script.fault(5s, "start", nodes);
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

// Only a0, a1, s0 and s1 know of the change. a1 forgets it, and so may the servers that return with it.
TEST(Scripted, AChangeSurvivesAPowerCutWithOldOrEmptyServerDisks) {
  for (const auto& [action, returning] : {std::pair{"rewind", "s0"}, {"wipe", "s0 s1"}, {"start", "s0 s1"}}) {
    Story story(12s);
    scenario::Script& script = story.script;
    story.seat_a0();
    story.flood({0});
    script.fault(2500ms, "save_disk", "a1 s0");
    script.fault(2500ms, "kill", "a2");
    script.fault(2900ms, "kill", "s2 s3");
    script.change(3s, {.group = story.group, .caps = {mbps(20), mbps(20)}});
    script.fault(3100ms, "kill", "a0 a1 s0 s1");
    script.fault(3200ms, action, returning);
    script.fault(3200ms, "rewind", "a1");
    script.fault(3200ms, "start", "a2 s2 s3");
    script.fault(6s, "start", "a0 s1");
    story.expect_floor_owed_and_kept_to_the_end();
  }
}

// s0 never hears that a3 has replaced a2, and renews with a0 and a2, while a1 and a3 find it silent.
TEST(Scripted, AReplacedReplicaProvesNoServerSilentThatStillRenews) {
  Story story(10s);
  story.seat_a0();
  story.flood({0});
  story.flood({1});
  story.script.fault(1s, "partition", "s0", "a1");
  story.mishap(3s, Mishap::Kind::kLostFeed, "s0", 6s);
  story.mishap(3s, Mishap::Kind::kReplaceReplica, "a2", 0s);
  story.play();
}

}  // namespace
}  // namespace tidegate::sim

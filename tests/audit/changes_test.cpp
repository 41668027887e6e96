#include <gmock/gmock.h>

#include "audit/planted_run.h"

namespace tidegate::audit {
namespace {

using scenario::ChangeAction;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

TEST(Changes, ACapCutHasTwoSecondsToBind) {
  PlantedRun run;
  run.cap_change(4s, run.add_busy_group(), mbps(10));
  const Report report = run.limit([](Duration at) { return at < 6s ? 20 : 10; });
  EXPECT_THAT(broken(report), IsEmpty());
  EXPECT_NEAR(to_seconds(report.change_delay.max), 1.98, 0.003);
  EXPECT_THAT(broken(run.limit([](Duration at) { return at < 6100ms ? 20 : 10; })),
              ElementsAre(Promise::kStrictCap, Promise::kChanges));
}

TEST(Changes, ACutThatServersUndoIsLost) {
  PlantedRun run;
  run.cap_change(2s, run.add_busy_group(), mbps(10));
  EXPECT_EQ(run.limit([](Duration at) { return at < 2s || at >= 9s ? 20 : 10; }).lost_changes, 1);
}

TEST(Changes, ARaiseThatServersUndoIsLost) {
  PlantedRun run;
  run.cap_change(2s, run.add_busy_group(), mbps(40));
  EXPECT_EQ(run.limit([](Duration at) { return at < 2s ? 20 : 40; }).lost_changes, 0);
  EXPECT_EQ(run.limit([](Duration at) { return at < 2s || at >= 9s ? 20 : 40; }).lost_changes, 1);
}

TEST(Changes, AReadThatShowsAnOlderSettingIsALostChange) {
  PlantedRun run;
  const std::uint32_t group = run.script.add_group("acme", mbps(20));
  const scenario::Group old = run.scenario.groups[group];
  run.cap_change(2s, group, mbps(10));
  run.change(3s, {.action = ChangeAction::kRemoveMember, .group = group, .members = {old.members[1]}});
  const auto lost_if_read_at = [&](Duration asked) {
    run.history.reads = {{asked, asked + 1ms, group, old.limits, old.members}};
    return audit(run.scenario, run.history, {}).lost_changes;
  };
  EXPECT_EQ(lost_if_read_at(2005ms), 0);
  EXPECT_EQ(lost_if_read_at(2015ms), 1);
  EXPECT_EQ(lost_if_read_at(4s), 2);
  run.history.reads = {{4s, 4s, group, GroupLimits{{mbps(10), mbps(20)}}, {old.members[0]}}};
  EXPECT_THAT(broken(audit(run.scenario, run.history, {})), IsEmpty());
}

TEST(Changes, AnUnansweredChangeAllowsEitherSettingForGood) {
  PlantedRun run;
  run.cap_change(2s, run.add_busy_group(), mbps(10));
  run.history.changes[0].acknowledged.reset();
  EXPECT_THAT(broken(run.limit([](Duration) { return 20; })), IsEmpty());
  EXPECT_THAT(broken(run.limit([](Duration at) { return at < 2s ? 20 : 10; })), IsEmpty());
}

TEST(Changes, AnOldCapStandsOnlyWhileKOrFewerServersAreReachable) {
  for (const std::uint32_t tolerated_dead : {0U, 1U}) {
    PlantedRun run;
    run.history.tolerances = {{tolerated_dead}};
    run.fault(1s, "partition", "s1-3");
    run.cap_change(2s, run.add_busy_group(), mbps(10));
    std::array<Limiter, 4> servers;
    const Report report = run.forward([&](const TimedPacket& packet) {
      return servers.at(packet.server).pass(packet, packet.server == 0 && packet.at > 2s ? 2.5e6 : 4.9e6);
    });
    EXPECT_EQ(report.held(Promise::kStrictCap), tolerated_dead == 1);
    EXPECT_TRUE(report.held(Promise::kSafeShare));
  }
}

// A group of 20 Mbps whose second address is offered 4 Mbps on s3.
struct TwoAddresses : PlantedRun {
  TwoAddresses() : group(add_busy_group(Mode::kStrict, {0, 1, 2})) {
    script.offer(group, {.start = 3s, .end = 12s, .rate = mbps(4), .bytes = 500, .servers = {3}}, 1);
    second = script.member(group, 1);
  }

  Report pass_second_address() {
    Limiter limiter;
    return forward([&](const TimedPacket& packet) { return packet.row == 1 || limiter.pass(packet, 20e6); });
  }

  std::uint32_t group;
  Prefix second;
};

TEST(Changes, AnAddressThatJoinedAndIsNotLimitedIsALostChange) {
  TwoAddresses run;
  run.scenario.groups[run.group].members.pop_back();
  run.change(9900ms, {.action = ChangeAction::kAddMember, .group = run.group, .members = {run.second}});
  run.scenario.duration = 11900ms;
  EXPECT_THAT(broken(run.pass_second_address()), IsEmpty());
  run.history.changes[0] = {0, 4s, 4010ms};
  EXPECT_THAT(broken(run.pass_second_address()), ElementsAre(Promise::kStrictCap, Promise::kChanges));
}

TEST(Changes, ACutOffServerCountsUnderTheMembershipThatItLastKnew) {
  TwoAddresses run;
  run.change(2s, {.action = ChangeAction::kRemoveMember, .group = run.group, .members = {run.second}});
  EXPECT_THAT(broken(run.pass_second_address()), IsEmpty());
  run.fault(1s, "partition", "s3");
  EXPECT_THAT(broken(run.pass_second_address()), Contains(Promise::kStrictCap));
}

// s3 hears no replica, and from 3 s passes more than cap / N of an address that has left its group.
class ChangesFromPeers : public testing::Test, protected TwoAddresses {
 protected:
  ChangesFromPeers() {
    scenario.rows[1].rate = mbps(6);
    fault(1s, "partition", "s3", "a0-2");
    change(2s, {.action = ChangeAction::kRemoveMember, .group = group, .members = {second}});
  }

  bool is_excused() {
    return forward([](const TimedPacket& packet) { return packet.row == 1; }).held(Promise::kSafeShare);
  }
};

TEST_F(ChangesFromPeers, ALeasedPeerPassesNothingOn) { EXPECT_FALSE(is_excused()); }

TEST_F(ChangesFromPeers, NorDoesOneThatIsStarting) {
  fault(2200ms, "wipe", "s2");
  EXPECT_FALSE(is_excused());
}

TEST_F(ChangesFromPeers, AServerCopiesThemFromALeasedPeerOnlyAsItStarts) {
  fault(2200ms, "wipe", "s3");
  EXPECT_TRUE(is_excused());
  history.faults.front().begun = history.faults.front().in_force = -4s;
  history.faults.back().begun = history.faults.back().in_force = -3s;
  EXPECT_FALSE(is_excused());
}

TEST_F(ChangesFromPeers, AndNotAsItWakes) {
  fault(1500ms, "pause", "s3");
  fault(2200ms, "resume", "s3");
  history.faults.back().in_force += 10ms;
  EXPECT_FALSE(is_excused());
}

TEST_F(ChangesFromPeers, ADrainedPeerDoesIfTheyAreInTouch) {
  history.doubts.push_back({server_id(2), 1s, 3s});
  EXPECT_TRUE(is_excused());
  fault(1500ms, "mute", "s3", "s2");
  EXPECT_FALSE(is_excused());
}

TEST_F(ChangesFromPeers, APeerDoesWhileItsMajorityOfReplicasCannotElectAnOwner) {
  fault(2500ms, "kill", "a0");
  EXPECT_FALSE(is_excused());
  fault(2500ms, "mute", "a2", "a1");
  EXPECT_TRUE(is_excused());
}

TEST_F(ChangesFromPeers, APeerThatIsCutOffPassesOnWhatItHeardBefore) {
  fault(2500ms, "partition", "s2", "a0-2");
  EXPECT_TRUE(is_excused());
  history.faults.back().begun = history.faults.back().in_force = 1500ms;
  EXPECT_FALSE(is_excused());
}

TEST_F(ChangesFromPeers, TheLossOfTheReplicasTellsAnIsolatedServerNothing) {
  fault(1s, "partition", "s3");
  fault(2500ms, "kill", "a0-2");
  EXPECT_FALSE(is_excused());
}

TEST(Changes, APausedServerMayReadAChangeOnWakingUnlessItWasCutOffFirst) {
  const auto broken_if_cut_at = [](Duration cut) {
    TwoAddresses run;
    run.fault(1s, "pause", "s3");
    run.change(2s, {.action = ChangeAction::kRemoveMember, .group = run.group, .members = {run.second}});
    run.fault(cut, "partition", "s3");
    run.fault(3s, "resume", "s3");
    return broken(run.pass_second_address());
  };
  EXPECT_THAT(broken_if_cut_at(2500ms), IsEmpty());
  EXPECT_THAT(broken_if_cut_at(1500ms), Contains(Promise::kStrictCap));
}

TEST(Changes, AServerThatIsReplacedWhilePausedHasReadNothing) {
  TwoAddresses run;
  run.fault(1s, "pause", "s3");
  run.change(2s, {.action = ChangeAction::kRemoveMember, .group = run.group, .members = {run.second}});
  run.fault(2500ms, "partition", "s3");
  TwoAddresses wiped = run;
  wiped.fault(3s, "wipe", "s3");
  EXPECT_THAT(broken(wiped.pass_second_address()), Contains(Promise::kStrictCap));
  run.fault(2700ms, "kill", "s3");
  run.fault(3s, "start", "s3");
  EXPECT_THAT(broken(run.pass_second_address()), Contains(Promise::kStrictCap));
}

TEST(Changes, AnAddressThatLeftAndIsStillLimitedIsALostChange) {
  TwoAddresses run;
  run.change(5s, {.action = ChangeAction::kRemoveMember, .group = run.group, .members = {run.second}});
  const auto drop_second_until = [&](Duration until) {
    Limiter limiter;
    return run.forward([&](const TimedPacket& packet) {
      return packet.row == 1 ? packet.at >= until : limiter.pass(packet, 20e6);
    });
  };
  const Report timely = drop_second_until(5310ms);
  EXPECT_THAT(broken(timely), IsEmpty());
  EXPECT_NEAR(to_seconds(timely.change_delay.max), 0.3, 0.002);
  EXPECT_EQ(drop_second_until(8s).lost_changes, 1);
}

}  // namespace
}  // namespace tidegate::audit

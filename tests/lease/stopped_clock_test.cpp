#include <gtest/gtest.h>

#include "lease/fleet.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

constexpr NodeId kS0 = server_id(0);
constexpr std::array kReplicas{allocator_id(0), allocator_id(1), allocator_id(2)};

class StoppedClock : public testing::Test {
 protected:
  StoppedClock() {
    fleet.run(2s);
    lease = terms().lease;
  }

  [[nodiscard]] const LeaseTerms& terms() const { return fleet.server(0).terms(); }

  // How long s0 goes on forwarding on its old lease, or in that lease's grace.
  Duration until_s0_lets_go() {
    return fleet.run_until(
        [&] { return terms().lease != lease || fleet.lease_state(0) == LeaseState::kAlone; });
  }

  void expect_a_new_lease_within(Duration limit) {
    EXPECT_LT(fleet.run_until([&] { return fleet.lease_state(0) == LeaseState::kLeased; }), limit);
    lease = terms().lease;
    fleet.run(3s);
    EXPECT_EQ(fleet.lease_state(0), LeaseState::kLeased);
    EXPECT_EQ(terms().lease, lease);
  }

  void isolate_s0() {
    for (const NodeId replica : kReplicas) fleet.cut(kS0, replica);
    for (const std::uint16_t peer : {1, 2, 3}) fleet.cut(kS0, server_id(peer));
  }

  Fleet fleet{{}};
  std::uint64_t lease = 0;
};

TEST_F(StoppedClock, AServerFindsTheNewsWaitingWhenItWakes) {
  for (const Duration pause : {300ms, 1500ms, 900'000ms}) {
    fleet.pause_machine(kS0, pause);
    fleet.run(pause - 1us);
    EXPECT_LE(until_s0_lets_go(), 1us);
    EXPECT_FALSE(fleet.is_vouched(0));
    expect_a_new_lease_within(kHeartbeatGap + 2 * kHurriedGap);
  }
}

TEST_F(StoppedClock, AShortPauseShowsInTheNextAnswer) {
  fleet.pause_machine(kS0, 20ms);
  fleet.run(20ms);
  EXPECT_LT(until_s0_lets_go(), 2 * kHeartbeatGap + 1ms);
  expect_a_new_lease_within(2 * kHurriedGap);
}

TEST_F(StoppedClock, ReplicasThatRestartedMeanwhileTellItWithinARoundTrip) {
  fleet.pause_machine(kS0, 2s);
  for (const NodeId replica : kReplicas) fleet.start(replica);
  fleet.run(2s);
  EXPECT_LT(until_s0_lets_go(), kHurriedGap + 1ms);
  expect_a_new_lease_within(2 * kHurriedGap);
}

TEST_F(StoppedClock, OneReminderFromAReplicaThatRestartedMeanwhileIsEnough) {
  fleet.run(1s);
  isolate_s0();
  fleet.pause_machine(kS0, 2s);
  for (const NodeId replica : kReplicas) fleet.start(replica);
  fleet.run(1930ms);
  fleet.heal();
  fleet.run(70ms - 1us);
  EXPECT_LE(until_s0_lets_go(), 1us);
}

TEST_F(StoppedClock, APeerTellsItOfAStopBetweenTwoRollCalls) {
  for (const NodeId replica : kReplicas) fleet.kill(replica);
  fleet.run(2s);
  for (int stop = 0; stop < 8; ++stop) {
    ASSERT_EQ(fleet.lease_state(0), LeaseState::kHeadless);
    fleet.pause_machine(kS0, 45ms);
    EXPECT_LT(fleet.run_until([&] { return terms().headless_until == kLongAgo; }), 90ms);
    fleet.run(1005ms);
  }
}

// s3 passes on a stamp from before a0's stop, and has had it for longer than a0's later stamps allow.
TEST_F(StoppedClock, APeersWordOfAReplicaThatHasStoppedSinceCostsNoLease) {
  for (const NodeId replica : {kReplicas[1], kReplicas[2]}) fleet.cut(server_id(3), replica);
  fleet.mute(kS0, server_id(3));
  for (const std::uint16_t peer : {1, 2}) fleet.cut(server_id(3), server_id(peer));
  fleet.run(1s);
  fleet.cut(server_id(3), kReplicas[0]);
  fleet.pause_machine(kReplicas[0], 50ms);
  fleet.run(3s);
  EXPECT_EQ(terms().lease, lease);
}

TEST_F(StoppedClock, ReplicasWhoseOwnClocksStoodStillJustBeforeTellItToo) {
  fleet.run(1s);
  for (const NodeId replica : kReplicas) fleet.pause_machine(replica, 500ms);
  fleet.run(450ms);
  fleet.pause_machine(kS0, 400ms);
  fleet.run(400ms - 1us);
  EXPECT_LE(until_s0_lets_go(), 1us);
}

TEST_F(StoppedClock, SuchReplicasTellItWithNoPeerAndNoBacklog) {
  for (const std::uint16_t peer : {1, 2, 3}) fleet.cut(kS0, server_id(peer));
  fleet.run(1s);
  for (const NodeId replica : kReplicas) fleet.pause_machine(replica, 500ms);
  fleet.run(450ms);
  fleet.pause_machine(kS0, 300ms);
  fleet.run(300ms - 1us);
  EXPECT_LE(until_s0_lets_go(), 1us);
}

TEST_F(StoppedClock, AServerInItsGraceLearnsFromTheBacklogOfAReplicaThatRestarted) {
  fleet.run(1s);
  for (const NodeId replica : kReplicas) fleet.kill(replica);
  fleet.run(kLeaseLength);
  ASSERT_EQ(fleet.lease_state(0), LeaseState::kGrace);
  fleet.pause_machine(kS0, 3s);
  fleet.start(kReplicas[0]);
  for (const std::uint16_t peer : {1, 2, 3}) fleet.cut(kS0, server_id(peer));
  fleet.network.delay = 20ms;
  fleet.run(3s - 1us);
  EXPECT_LE(until_s0_lets_go(), 1us);
}

// A second process with a replica's name hears no server, and reminds them all.
TEST_F(StoppedClock, TheRemindersOfAReplicasTwinCostNoLease) {
  fleet.run(1s);
  wire::LeaseMessage message;
  message.mutable_reminder()->set_spell(7);
  for (Duration up = kRemindAfter; up < 3s; up += kReminderGap) {
    message.mutable_reminder()->set_stamp(7 + to_wire(up));
    message.mutable_reminder()->set_held_us(to_wire(up));
    fleet.transmit(kReplicas[0], kS0, message);
    fleet.run(kReminderGap);
  }
  EXPECT_EQ(terms().lease, lease);
}

// They start as it wakes, so nothing that they say shows the pause.
TEST_F(StoppedClock, ALeaseThatWasProvedOverIsNotRenewedByReplicasThatHaveForgottenTheProof) {
  for (int phase = 0; phase < 20; ++phase) {
    for (const NodeId replica : kReplicas) fleet.cut(kS0, replica);
    fleet.pause_machine(kS0, 1s);
    fleet.run(1s);
    const Instant until = terms().lease_until;
    fleet.heal();
    for (const NodeId replica : kReplicas) fleet.start(replica);
    fleet.run_until([&] { return terms().lease != lease || terms().lease_until > until; });
    ASSERT_NE(terms().lease, lease);
    fleet.run(3s + 7ms);
    lease = terms().lease;
  }
}

TEST_F(StoppedClock, AServerThatWakesCutOffStopsAfterALeaseAndItsGrace) {
  isolate_s0();
  fleet.pause_machine(kS0, 5s);
  fleet.run(5s);
  EXPECT_LE(until_s0_lets_go(), kLeaseLength + kGraceLength + kHeartbeatGap);
}

TEST_F(StoppedClock, AServerThatSleptThroughTheAllocatorsReturnIsNotHeadless) {
  for (const NodeId replica : kReplicas) fleet.kill(replica);
  fleet.run(10s);
  ASSERT_EQ(fleet.lease_state(0), LeaseState::kHeadless);
  fleet.pause_machine(kS0, 3s);
  for (const NodeId replica : kReplicas) fleet.start(replica);
  fleet.run(3s);
  ASSERT_TRUE(fleet.is_vouched(1));
  EXPECT_LT(fleet.run_until([&] { return fleet.lease_state(0) != LeaseState::kHeadless; }),
            kHeartbeatGap + 1ms);
}

TEST_F(StoppedClock, AWallClockThatWasOnlySetCostsARoundTripAndNoLease) {
  fleet.network.delay = 20ms;
  fleet.kill(kReplicas[2]);
  for (int step = 0; step < 20; ++step) {
    fleet.run(303ms);
    ASSERT_TRUE(fleet.judge_clock(kS0, true));
    EXPECT_LE(fleet.run_until([&] { return !fleet.judge_clock(kS0, false); }), 40ms);
  }
  EXPECT_EQ(terms().lease, lease);
}

TEST_F(StoppedClock, AServerThatWakesCutOffLetsGoIfItsWallClockSawThePause) {
  isolate_s0();
  fleet.pause_machine(kS0, 5s);
  fleet.run(5s);
  ASSERT_TRUE(fleet.judge_clock(kS0, true));
  fleet.run_until([&] { return !fleet.judge_clock(kS0, false); }, kLeaseLength);
  EXPECT_EQ(fleet.lease_state(0), LeaseState::kAlone);
}

// They were on one host, which is still cut off. That replica has lost the same time, and so sees no stop.
TEST_F(StoppedClock, AReplicaThatSleptWithTheServerDoesNotExplainItsWallClock) {
  for (const NodeId other : {kReplicas[1], kReplicas[2], server_id(1), server_id(2), server_id(3)}) {
    fleet.cut(kS0, other);
    fleet.cut(kReplicas[0], other);
  }
  fleet.pause_machine(kS0, 5s);
  fleet.pause_machine(kReplicas[0], 5s);
  fleet.run(5s);
  ASSERT_TRUE(fleet.judge_clock(kS0, true));
  fleet.run_until([&] { return !fleet.judge_clock(kS0, false); }, kLeaseLength);
  EXPECT_EQ(fleet.lease_state(0), LeaseState::kAlone);
}

// Its stamps leap ahead once it knows.
TEST_F(StoppedClock, AReplicasOwnStopCostsNoServerItsLease) {
  fleet.pause_machine(kReplicas[2], 500ms);
  fleet.run(3s);
  EXPECT_EQ(terms().lease, lease);
}

// The stop outlasts a short lease, but not the echo. So the replicas take the first heartbeat after it, and
// only their answers to that one would say that it was late.
// The replicas' relayed reminders come to each peer only in its turn.
TEST(StoppedClockAmongMany, AServerFindsTheOnePeerThatItCanReach) {
  for (const std::uint16_t peer : {5, 35, 65, 95}) {
    Fleet fleet({.servers = 96});
    fleet.run(2s);
    const auto leave_only = [&](std::uint16_t reachable) {
      fleet.heal();
      for (const NodeId replica : kReplicas) fleet.cut(kS0, replica);
      for (std::uint16_t other = 1; other < 96; ++other) {
        if (other != reachable) fleet.cut(kS0, server_id(other));
      }
    };
    fleet.pause_machine(kS0, 500ms);
    leave_only(0);  // So the reminders that go through every peer are lost.
    fleet.run(450ms);
    leave_only(peer);
    fleet.run(50ms);
    EXPECT_LT(fleet.run_until([&] { return fleet.lease_state(0) == LeaseState::kAlone; }), 180ms) << peer;
  }
}

class StoppedClockWithLostAnswers : public StoppedClock {
 protected:
  static constexpr Duration kStop = kShortestLease + 20ms;

  // Calls `on_wake` at several points between two heartbeats.
  void wake_and_lose_the_first_answers(const std::function<void()>& on_wake,
                                       const std::function<void()>& check) {
    for (int phase = 0; phase < 10; ++phase) {
      SCOPED_TRACE(phase);
      fleet.run(3s + 11ms);
      lease = terms().lease;
      isolate_s0();
      fleet.pause_machine(kS0, kStop);
      fleet.run(kStop);
      fleet.heal();
      for (const NodeId replica : kReplicas) fleet.mute(replica, kS0);
      for (const std::uint16_t peer : {1, 2, 3}) fleet.cut(kS0, server_id(peer));
      on_wake();
      const Instant heard = fleet.replica(0).record(kS0).heard;
      fleet.run_until([&] { return fleet.replica(0).record(kS0).heard > heard; });
      fleet.run(1ms);
      fleet.heal();
      check();
    }
  }
};

TEST_F(StoppedClockWithLostAnswers, TheNextAnswerShowsIt) {
  wake_and_lose_the_first_answers([] {}, [&] { EXPECT_LT(until_s0_lets_go(), 2 * kHeartbeatGap + 1ms); });
}

TEST_F(StoppedClockWithLostAnswers, TheNextAnswerShowsItWithNoReminder) {
  fleet.network.loses_reminders = true;
  wake_and_lose_the_first_answers([] {}, [&] { EXPECT_LT(until_s0_lets_go(), 2 * kHeartbeatGap + 1ms); });
}

TEST_F(StoppedClockWithLostAnswers, ALaterHeartbeatDoesNotExplainTheWallClock) {
  wake_and_lose_the_first_answers([&] { ASSERT_TRUE(fleet.judge_clock(kS0, true)); },
                                  [&] {
                                    fleet.run_until([&] { return !fleet.judge_clock(kS0, false); });
                                    EXPECT_EQ(until_s0_lets_go(), 0s);
                                  });
}

TEST_F(StoppedClock, ReplicasThatStartedAsItWokeDoNotExplainItsWallClock) {
  isolate_s0();
  fleet.pause_machine(kS0, 1s);
  fleet.run(1s);
  for (const NodeId replica : kReplicas) fleet.start(replica);
  fleet.heal();
  for (const std::uint16_t peer : {1, 2, 3}) fleet.cut(kS0, server_id(peer));
  ASSERT_TRUE(fleet.judge_clock(kS0, true));
  fleet.run_until([&] { return !fleet.judge_clock(kS0, false); });
  EXPECT_EQ(until_s0_lets_go(), 0s);
}

TEST_F(StoppedClock, AWallClockThatWasOnlySetCostsNoLeaseThoughTheFirstQuestionsAreLost) {
  fleet.run(1s);
  isolate_s0();
  ASSERT_TRUE(fleet.judge_clock(kS0, true));
  fleet.heal();
  fleet.run_until([&] { return !fleet.judge_clock(kS0, false); }, kLeaseLength);
  fleet.run(1s);
  EXPECT_EQ(terms().lease, lease);
}

// Each would hold up a server's workers until it was read.
TEST_F(StoppedClock, AReplicaThatRestartsRemindsNoServerThatIsAwake) {
  const std::uint64_t before = fleet.reminders;
  for (int round = 0; round < 10; ++round) {
    fleet.kill(kReplicas[2]);
    fleet.run(511ms);
    fleet.start(kReplicas[2]);
    fleet.run(1s);
  }
  EXPECT_EQ(fleet.reminders, before);
}

TEST_F(StoppedClock, NorDoesOneWhoseAnswersAreLost) {
  const std::uint64_t before = fleet.reminders;
  fleet.mute(kReplicas[2], kS0);
  fleet.run(2s);
  EXPECT_EQ(fleet.reminders, before);
}

// They have no stamp to echo, like those of a peer that has just started.
TEST_F(StoppedClock, ARestartedReplicasRemindersRaiseNoDoubtWhenAPeerPassesThemOn) {
  fleet.network.jitter = 100ms;
  for (int round = 0; round < 5; ++round) {
    for (const NodeId replica : kReplicas) {
      fleet.cut(kS0, replica);
      fleet.kill(replica);
      fleet.start(replica);
    }
    fleet.run(2s);
  }
  EXPECT_FALSE(fleet.take_suspicion(kS0));
}

class HeadlessStoppedClock : public StoppedClock {
 protected:
  void expect_s0_to_know_on_waking(Duration pause, Duration heals_after,
                                   const std::function<void()>& meanwhile) {
    ASSERT_EQ(fleet.lease_state(0), LeaseState::kHeadless);
    fleet.pause_machine(kS0, pause);
    meanwhile();
    fleet.run(heals_after);
    fleet.heal();
    fleet.run(pause - heals_after - 1us);
    EXPECT_LE(fleet.run_until([&] { return fleet.lease_state(0) != LeaseState::kHeadless; }), 1us);
  }

  void cut_all() {
    for (std::uint16_t server = 0; server < 4; ++server) {
      for (const NodeId replica : kReplicas) fleet.cut(server_id(server), replica);
    }
  }
};

// The age of the echo no longer fits its field, and too few reminders come to make a backlog.
TEST_F(HeadlessStoppedClock, WordOfTheVouchesIsEnoughAfterALongPartition) {
  cut_all();
  fleet.run(73min);
  expect_s0_to_know_on_waking(800ms, 730ms, [&] {
    fleet.heal();
    isolate_s0();
  });
}

// They could fill its socket, and leave no room for those that tell of vouches.
TEST_F(HeadlessStoppedClock, ABacklogOfRemindersIsEnough) {
  for (const NodeId replica : kReplicas) fleet.kill(replica);
  fleet.run(10s);
  expect_s0_to_know_on_waking(2s, 0s, [&] { fleet.start(kReplicas[0]); });
}

TEST_F(HeadlessStoppedClock, AWallClockThatWasOnlySetHoldsPacketsUntilTheEvenShareIsProvedAnew) {
  fleet.network.delay = 20ms;
  for (const NodeId replica : kReplicas) fleet.kill(replica);
  fleet.run(10s);
  fleet.pause_machine(kS0, 0s);  // Only so that the rig allows a revocation.
  for (int step = 0; step < 20; ++step) {
    fleet.run(303ms);
    ASSERT_TRUE(fleet.judge_clock(kS0, true));
    EXPECT_LE(fleet.run_until([&] { return !fleet.judge_clock(kS0, false); }), kMaxRoundTrip);
    EXPECT_EQ(fleet.lease_state(0), LeaseState::kHeadless);
  }
}

TEST_F(HeadlessStoppedClock, RemindersCostNoEvenShareOnARunningClock) {
  for (const NodeId replica : kReplicas) fleet.kill(replica);
  fleet.run(10s);
  fleet.network = {.delay = 1ms, .jitter = 40ms, .loss = 0.02, .replay = 0.1};
  fleet.mute(kS0, kReplicas[0]);
  fleet.start(kReplicas[0]);
  EXPECT_EQ(fleet.run_until([&] { return fleet.lease_state(0) != LeaseState::kHeadless; }, 60s), 60s);
}

TEST_F(StoppedClock, TheReplayedRemindersOfOneOutageCostOneLeaseAtMost) {
  fleet.run(1s);
  fleet.pause_machine(kS0, 0s);  // Only so that the rig allows a revocation.
  wire::LeaseMessage old;
  old.mutable_reminder()->set_headless(true);
  old.mutable_reminder()->set_spell(7);
  for (int replay = 0; replay < 5; ++replay) {
    old.mutable_reminder()->set_stamp(7 + replay);
    fleet.transmit(server_id(1), kS0, old);
    fleet.run(1s);
  }
  EXPECT_EQ(terms().lease, lease + 1);
}

TEST_F(StoppedClock, ReplicasThatWakePassOnNoOldVouches) {
  for (const NodeId replica : kReplicas) fleet.pause_machine(replica, 3s);
  fleet.run(3s - 1ms);
  ASSERT_EQ(fleet.count(LeaseState::kHeadless), 4);
  const Instant headless_until = terms().headless_until;
  fleet.run_until([&] { return fleet.is_vouched(0); });
  EXPECT_TRUE(fleet.is_vouched(0));
  EXPECT_GE(fleet.clock_of(kS0), headless_until);
}

TEST_F(StoppedClock, RunningClocksAreNeverTakenForStoppedOnes) {
  fleet.network = {.delay = 1ms, .jitter = 40ms, .loss = 0.02, .replay = 0.1};
  fleet.cut(kS0, kReplicas[2]);
  fleet.run(600s);
  fleet.heal();
  fleet.run(1s);
  fleet.start(kReplicas[1]);
  fleet.run(5s);
  EXPECT_EQ(terms().lease, lease);
}

}  // namespace
}  // namespace tidegate::lease

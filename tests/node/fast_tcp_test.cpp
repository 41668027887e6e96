// TCP on a large slice waits at its worker, in front of a lane that stays open.
#include "node/worker_plane.h"
#include "support/known_issue.h"

namespace tidegate::worker_test {
namespace {

constexpr std::uint32_t kOffloaded = 62'500;
constexpr Duration kStep = 250us;  // The slice pays for one such packet in that time.
constexpr double kSliceBytes = 250e6;

PacketHeader tcp(std::uint32_t length) {
  PacketHeader header = packet_to(1, length);
  header.tcp_flow = kSomeTcpFlow;
  return header;
}

// One server has a slice of 2 Gbps, and the pool has nothing more for it.
class FastTcp : public testing::Test {
 protected:
  FastTcp() {
    server.make_full({});
    run(1s, {});
  }

  // So many packets come in each step. Returns the bytes of host 1 that pass.
  double run(Duration span, const std::vector<PacketHeader>& packets) {
    const std::uint64_t before = plane.passed_bytes[1];
    for (const Instant end = server.now + span; server.now < end; server.now += kStep) {
      plane.batch([&] { return server.now; }, packets);
      server.control();
    }
    return static_cast<double>(plane.passed_bytes[1] - before);
  }

  // The same while a thread is behind. Returns whether the lane still has its queue.
  bool press_for(Duration span, const std::vector<PacketHeader>& packets) {
    for (Duration left = span; left > 0s; left -= 1ms) {
      server.coordinator.lanes().press(server.now);
      run(1ms, packets);
    }
    return server.coordinator.lanes().queue(kIn) != LaneQueue::kNone;
  }

  // Windows that are worth 16 ms come at four times the slice's rate, and use 80% of it.
  void expect_windows_to_pass(std::uint32_t length) {
    const std::vector burst(4 * kOffloaded / length, tcp(length));
    double passed = 0;
    for (int i = 0; i < 100; ++i) passed += run(4ms, burst) + run(16ms, {});
    EXPECT_EQ(passed, 100 * 64 * kOffloaded);
    EXPECT_EQ(plane.reordered, 0);
  }

  Server server{1};
  Worker& worker = server.coordinator.worker(0);
  Plane plane{worker};
};

TEST_F(FastTcp, WindowsOfOffloadedPacketsLoseNothingBelowTheSlice) { expect_windows_to_pass(kOffloaded); }

TEST_F(FastTcp, WindowsOfSinglePacketsLoseNothingBelowTheSliceOfAFullCap) {
  server.make_full({.full = true});
  expect_windows_to_pass(1250);
}

TEST_F(FastTcp, ExcessWaitsTwentyMillisecondsWhichShowsAsDelayAndAsDemand) {
  server.make_full({.chance = 0.67, .full = true});
  const std::vector excess(75, tcp(1250));
  run(1s, excess);
  std::ignore = server.usage_of(kIn);
  const double passed = run(1s, excess);
  EXPECT_GT(passed, 0.99 * kSliceBytes);
  EXPECT_LE(passed, kSliceBytes);
  EXPECT_NEAR(worker.held(), excess.size() * (20ms / kStep), 2 * excess.size());
  EXPECT_FALSE(worker.has_releases()) << "its thread would spin";
  const Usage usage = server.usage_of(kIn);
  EXPECT_NEAR(usage.waited_byte_seconds / static_cast<double>(usage.forwarded_bytes), 0.02, 0.002);
  EXPECT_GT(server.gates().report(server.now, kIn).demand.rate, 1.25 * 1.5 * kSliceBytes);
}

TEST_F(FastTcp, ShortPacketsLeaveHalfOfTheWorkersTickets) {
  server.make_full({.chance = 0.67, .full = true});
  const std::vector excess(250, tcp(375));
  run(200ms, excess);
  EXPECT_NEAR(worker.held(), kMaxHeldPackets / 2.0, excess.size());
}

TEST_F(FastTcp, FloodGetsNoQueueWhetherItIsUdpOrTcp) {
  server.make_full({.chance = 0.33, .full = true});
  for (const PacketHeader& packet : {packet_to(1, 1250), tcp(1250)}) {
    EXPECT_GT(run(1s, std::vector(150, packet)), 0.98 * kSliceBytes);
    EXPECT_EQ(worker.held(), 0);
  }
}

TEST_F(FastTcp, GivesUpItsQueueOnlyToAThreadThatHasLongHeldItBelowItsSlice) {
  EXPECT_TRUE(press_for(2s, {tcp(kOffloaded), tcp(kOffloaded / 4)}));
  EXPECT_TRUE(press_for(900ms, {tcp(kOffloaded / 2)}));
  EXPECT_FALSE(press_for(300ms, {tcp(kOffloaded / 2)}));
}

TEST_F(FastTcp, KnownIssueWindowsLoseNothingBelowTheSliceOfAServerThatHasFallenBehind) {
  ASSERT_FALSE(press_for(1200ms, {tcp(kOffloaded / 2)}));
  known_issue::fails("fast-tcp-outruns-a-thread", [&] { expect_windows_to_pass(kOffloaded); });
}

TEST_F(FastTcp, WhatHasWaitedItsTimeGoesToAPoolThatHasRoom) {
  server.gates().advise(server.now, {kIn, 1, {}, /*slice_is_all=*/false});
  run(25ms, std::vector(4, tcp(kOffloaded)));
  EXPECT_EQ(server.gates().find(kIn)->held_bytes, 0);
  run(15ms, std::vector(4, tcp(kOffloaded)));
  EXPECT_GT(server.gates().find(kIn)->held_bytes, 0);
}

TEST_F(FastTcp, PacedSenderThatFillsItsSliceAsksForMoreOfACapWithRoom) {
  server.gates().advise(server.now, {kIn, 1, {}, /*slice_is_all=*/false});
  run(500ms, {tcp(kOffloaded)});
  run(500ms, {tcp(kOffloaded * 0.994)});
  EXPECT_LE(worker.held(), 1);
  EXPECT_GT(server.gates().report(server.now, kIn).demand.rate, 1.1 * kSliceBytes);
}

TEST_F(FastTcp, OneWindowAsksForALargerSliceBeforeItWaitsAndKeepsAskingThroughPauses) {
  const auto report = [&] { return server.gates().report(server.now, kIn).demand; };
  server.gates().advise(server.now, {kIn, 1, {}, /*slice_is_all=*/false});
  run(1ms, std::vector(2, tcp(kOffloaded)));
  EXPECT_EQ(report().wanted, 0);
  run(2750us, std::vector(2, tcp(kOffloaded)));
  EXPECT_EQ(worker.held(), 0);
  EXPECT_GT(report().wanted, 2 * kSliceBytes);
  run(1s, {});
  EXPECT_GT(report().wanted, 2 * kSliceBytes);
  EXPECT_GT(report().rate, 0);
  run(1100ms, {});
  EXPECT_EQ(report().wanted, 0);
  EXPECT_EQ(report().rate, 0);
}

TEST_F(FastTcp, WhatPassedWithNoCapIsNoDemandOnceThereIsOne) {
  const GroupLimits capped = server.gates().limits(group_of(kIn));
  GroupLimits free = capped;
  free.caps = {kUnlimited, kUnlimited};
  server.gates().set_limits(server.now, group_of(kIn), free);
  run(2s, std::vector(4, tcp(kOffloaded)));
  server.gates().set_limits(server.now, group_of(kIn), capped);
  run(2s, {});
  for (int i = 0; i < 40; ++i) {
    run(kStep, {tcp(kOffloaded / 2)});
    ASSERT_LT(server.gates().find(kIn)->demand.rate(), kSliceBytes);
  }
}

TEST_F(FastTcp, KnownIssueNorIsWhatWasNotTcp) {
  const GroupLimits capped = server.gates().limits(group_of(kIn));
  GroupLimits free = capped;
  free.caps = {kUnlimited, kUnlimited};
  server.gates().set_limits(server.now, group_of(kIn), free);
  run(2s, std::vector(4, packet_to(1, kOffloaded)));
  server.gates().set_limits(server.now, group_of(kIn), capped);
  run(2s, {});
  double highest = 0;
  for (int i = 0; i < 40; ++i) {
    run(kStep, {packet_to(1, kOffloaded / 2)});
    highest = std::max<double>(highest, server.gates().find(kIn)->demand.rate());
  }
  known_issue::fails("uncapped-bytes-become-demand", [&] { EXPECT_LT(highest, kSliceBytes); });
}

TEST_F(FastTcp, OneReleaseIsShortHoweverMuchRoomAStallHasLeft) {
  run(15ms, std::vector(2, tcp(kOffloaded)));
  server.now += 10ms;
  server.control();
  EXPECT_LE(run(kStep, {}), 7 * kOffloaded);
  EXPECT_TRUE(worker.has_releases());
}

// A shaper's queue is so many bytes, however long they have waited.
TEST_F(FastTcp, StallCostsNoPacketOfAQueueThatFits) {
  const std::uint64_t before = plane.passed_bytes[1];
  run(18ms, std::vector(2, tcp(kOffloaded)));
  server.now += 15ms;
  server.control();
  run(50ms, {});
  EXPECT_EQ(plane.passed_bytes[1] - before, 2 * (18ms / kStep) * kOffloaded);
}

TEST_F(FastTcp, ThreadThatKeepsStallingHoldsSixtyMillisecondsAtMost) {
  for (int i = 0; i < 50; ++i) {
    run(5ms, std::vector(4, tcp(kOffloaded)));
    ASSERT_LE(worker.held(), 4 * (30ms / kStep + 1));
    server.now += 5ms;
    server.control();
  }
}

TEST_F(FastTcp, PingThatTheLaneHasRoomForPassesTheQueue) {
  run(100ms, {tcp(kOffloaded), tcp(kOffloaded / 2)});
  ASSERT_GT(worker.held(), 0);
  EXPECT_EQ(server.offer(packet_to(1, 84)), Verdict::kForward);
  EXPECT_EQ(server.offer(tcp(84)), Verdict::kHold);
}

// On a router each held packet crosses a TAP, which dense traffic would swamp.
TEST_F(FastTcp, DenseUdpBesideItNeverWaitsAndLeavesItTheRestAndItsQueue) {
  server.make_full({.chance = 0.8, .full = true});
  const auto play = [&](Duration span) {
    std::uint64_t udp_held = 0;
    for (Duration left = span; left > 0s; left -= kStep) {
      for (int i = 0; i < 30; ++i) udp_held += server.offer(packet_to(1, 1250)) == Verdict::kForward ? 0 : 1;
      run(kStep, worker.held() < 20 ? std::vector{tcp(kOffloaded)} : std::vector<PacketHeader>{});
    }
    return udp_held;
  };
  run(100ms, {tcp(kOffloaded)});
  const std::uint64_t before = plane.passed_bytes[1];
  ASSERT_EQ(play(2s), 0);
  EXPECT_GT(plane.passed_bytes[1] - before, 2 * 0.39 * kSliceBytes);
  EXPECT_GT(worker.held(), 15);
}

TEST_F(FastTcp, UdpThatHasOnceHadToWaitSoonLeavesItsQueue) {
  std::vector mixed(25, packet_to(1, 1250, /*host=*/2));
  mixed.push_back(tcp(kOffloaded / 2));
  run(18ms, std::vector(2, tcp(kOffloaded)));
  run(kStep, std::vector(800, mixed.front()));
  ASSERT_GT(worker.held(), 100);
  run(100ms, mixed);
  EXPECT_EQ(server.offer(mixed.front()), Verdict::kForward);
  EXPECT_GT(worker.held(), 0);
  EXPECT_EQ(plane.reordered, 0);
}

TEST_F(FastTcp, UdpThatAFullLaneHasNoRoomForIsDroppedAtOnce) {
  server.make_full({.chance = 0.8, .full = true});
  run(100ms, {tcp(kOffloaded)});
  Verdict verdict = Verdict::kForward;
  while (verdict == Verdict::kForward) verdict = server.offer(packet_to(1, 1250));
  EXPECT_EQ(verdict, Verdict::kDrop);
}

TEST_F(FastTcp, IsMarkedOnlyOnceItsQueueIsNearlyFull) {
  server.make_full({.chance = 0.8, .full = true});
  PacketHeader markable = tcp(kOffloaded);
  markable.markable = true;
  run(16ms, {markable, markable});
  run(100ms, {markable});
  EXPECT_EQ(plane.marks, 0);
  run(5ms, {markable, markable});
  run(100ms, {markable});
  EXPECT_GT(plane.marks, 0);
}

// `explain` calls the pool's whatever passed beyond that figure.
TEST_F(FastTcp, UsageHasTheMeanSliceThoughThatWasCutJustBefore) {
  std::ignore = server.usage_of(kIn);
  const double passed = run(900ms, {tcp(kOffloaded)});
  std::ignore = server.gates().grant(server.now, kIn, 0, server.now, false);
  server.now += 100ms;
  const double slice = server.usage_of(kIn).slice;
  EXPECT_NEAR(slice, 0.9 * to_fraction(kEven), 0.001);
  EXPECT_LT(passed, 1.001 * slice * bytes_per_second(kWholeCap, kCap));
}

TEST_F(FastTcp, CallBesideItLosesNothing) {
  server.make_full({.chance = 0.5, .full = true});
  const std::vector twice(2, tcp(kOffloaded));
  run(1s, twice);
  std::vector with_call(1, tcp(kOffloaded));
  with_call.insert(with_call.end(), {tcp(kOffloaded), packet_to(1, 1000, /*host=*/2)});
  for (int i = 0; i < 200; ++i) run(kStep, with_call), run(5ms, twice);
  run(50ms, {});
  EXPECT_EQ(plane.passed_bytes[2], 200 * 1000);
}

}  // namespace
}  // namespace tidegate::worker_test

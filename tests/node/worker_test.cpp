// Workers and their coordinator, with the test in the owner's place. `worker_races` runs it under the thread
// sanitizer.
#include <thread>

#include "node/worker_plane.h"
#include "support/dice.h"

namespace tidegate::worker_test {
namespace {

// Offers the packets every 100 us.
void play(Server& server, Plane& plane, Duration span, const std::vector<PacketHeader>& packets) {
  for (const Instant end = server.now + span; server.now < end; server.now += 100us) {
    plane.batch([&] { return server.now; }, packets);
    server.control();
  }
}

// Dense flows then keep their lanes for two seconds.
void make_control_lag(Server& server, Plane& plane) {
  server.gates().set_limits(server.now, 4, {.caps = {Rate{1'000'000}, kCap}, .serial = 4});
  play(server, plane, 100us, std::vector(5000, packet_to(4, 64, 3)));
}

TEST(Worker, ServesAQuietCapByItselfAndItsBytesAreBilled) {
  Server server(2);
  Plane plane(server.coordinator.worker(1));
  play(server, plane, 100ms, {packet_to(1, 1000)});
  EXPECT_EQ(plane.holds, 0);
  EXPECT_EQ(plane.passed_bytes[1], 1'000'000);
  EXPECT_EQ(server.usage_of(kIn).forwarded_bytes, 1'000'000);
  EXPECT_EQ(server.usage_of(kIn).forwarded_bytes, 0);
}

TEST(Worker, CreditLetsNoShortPacketOvertakeAHeldOneInItsBatch) {
  for (const bool from_member : {false, true}) {
    Server server(1);
    std::array packets = {packet_to(1, 64), packet_to(1, 2'000'000), packet_to(1, 64), packet_to(3, 64)};
    for (PacketHeader& packet : packets) {
      if (from_member) packet.source = packet_to(2, 0).destination;
    }
    ASSERT_EQ(server.offer(packets[0]), Verdict::kForward);
    std::array<Decision, 4> decisions;
    server.coordinator.worker(0).admit(server.now, packets, decisions);
    EXPECT_THAT(decisions, testing::ElementsAre(has(Verdict::kForward), has(Verdict::kHold),
                                                has(Verdict::kHold), has(Verdict::kForward)));
  }
}

// The default slice's bucket holds 750 kB.
TEST(Worker, ManyWithIdleCreditLeaveOneHalfTheBucketAndTheWholeSlice) {
  Server server(16);
  for (std::size_t i = 1; i < 16; ++i) {
    Plane idle(server.coordinator.worker(i));
    play(server, idle, 100us, {packet_to(1, 64)});
    EXPECT_EQ(idle.holds, 0);
  }
  Plane plane(server.coordinator.worker(0));
  play(server, plane, 100us, std::vector(350, packet_to(1, 1000)));
  play(server, plane, 10ms, {});
  play(server, plane, 100ms, std::vector(11, packet_to(1, 1000)));
  EXPECT_EQ(plane.holds, 0);
  EXPECT_EQ(plane.passed_bytes[1], 1000 * plane.offered);
}

TEST(Worker, KeepsAFlowInOrderAsItsLaneClosesAndOpens) {
  Server server(1);
  server.gates().set_pool_far(0, true);
  Plane plane(server.coordinator.worker(0));
  for (int round = 0; round < 4; ++round) {
    play(server, plane, 12ms, std::vector(30, packet_to(1, 1000)));
    play(server, plane, 400ms, std::vector(3, packet_to(1, 1000)));
    const std::uint64_t holds = plane.holds;
    play(server, plane, 20ms, std::vector(3, packet_to(1, 1000)));
    EXPECT_EQ(plane.holds, holds) << "it is back in its lane";
  }
  EXPECT_GT(plane.holds, 1000);
  EXPECT_EQ(plane.reordered, 0);
  EXPECT_EQ(plane.decided, plane.offered);
  const Usage usage = server.usage_of(kIn);
  EXPECT_EQ(usage.forwarded_bytes, plane.passed_bytes[1]);
  EXPECT_EQ(usage.offered_bytes, 1000 * plane.offered);
}

// The default slice passes 12,500 bytes in each step, and its bucket 0.6% less.
TEST(Worker, ServesAFlowThatNearlyFillsItsSliceIfTheBucketIsFastEnough) {
  for (const auto& [length, fits] : {std::pair(1215U, true), {1248U, false}}) {
    Server server(1);
    server.gates().set_pool_far(0, true);
    Plane plane(server.coordinator.worker(0));
    const std::vector packets(10, packet_to(1, length));
    play(server, plane, 12ms, std::vector(30, packet_to(1, 1000)));
    play(server, plane, 2s, packets);
    ASSERT_GT(std::exchange(plane.holds, 0), 0);
    play(server, plane, 1s, packets);
    EXPECT_EQ(plane.holds, fits ? 0 : 100'000);
    EXPECT_EQ(plane.reordered, 0);
  }
}

TEST(Worker, DropsAFullCapsExcessByItselfAndSparesALightAddress) {
  Server server(1);
  server.make_full({.chance = 0.43F, .fair_rate = 240e6, .full = true});
  std::vector packets(50, packet_to(1, 1000));
  packets.push_back(packet_to(1, 1000, 2));
  Plane plane(server.coordinator.worker(0));
  play(server, plane, 300ms, packets);
  plane.holds = 0;
  plane.passed_bytes = {};
  play(server, plane, 500ms, packets);
  EXPECT_EQ(plane.holds, 0);
  EXPECT_EQ(plane.passed_bytes[2], 5'000'000);
  EXPECT_NEAR(static_cast<double>(plane.passed_bytes[1] + plane.passed_bytes[2]) / 125e6, 0.997, 0.003);
  EXPECT_NEAR(server.gates().find(kIn)->demand.rate(), 510e6, 10e6);
  EXPECT_GT(server.usage_of(kIn).dropped_bytes[static_cast<std::size_t>(DropCause::kOverCap)], 100'000'000);
  EXPECT_EQ(plane.marks, 0);

  for (PacketHeader& packet : packets) packet.markable = true;
  play(server, plane, 50ms, packets);
  EXPECT_GT(plane.marks, 1000);
  EXPECT_EQ(server.usage_of(kIn).marked_bytes, 1000 * plane.marks);
}

TEST(Worker, CountsMarksAtTheQuietEndToo) {
  Server server(1);
  server.make_full({.chance = 0.45F, .full = true});
  std::vector packets(50, packet_to(1, 1000));
  for (PacketHeader& packet : packets) packet.markable = true;
  Plane plane(server.coordinator.worker(0));
  play(server, plane, 300ms, packets);
  for (int i = 0; i < 3; ++i) std::ignore = server.usage_of(kIn);
  packets[20].source = packet_to(2, 0).destination;
  play(server, plane, 50ms, packets);
  EXPECT_GT(server.usage_of(cap_id(2, Direction::kEgress)).marked_bytes, 0);
}

TEST(Worker, PassesLongPacketsBesideAFloodOfShortOnesOnAThinSlice) {
  for (const auto& [lags, cut_after] : {std::pair(false, 0ms), {true, 0ms}, {false, 200ms}, {true, 200ms}}) {
    Server server(1);
    server.make_full({.chance = 0.06F, .fair_rate = 260e3, .full = true});
    Plane plane(server.coordinator.worker(0));
    const auto flood = [&](Duration span) { play(server, plane, span, std::vector(5, packet_to(1, 64))); };
    if (lags) make_control_lag(server, plane);
    flood(cut_after);
    std::ignore = server.gates().grant(server.now, kIn, kWholeCap / 3000, server.now, false);
    flood(300ms);
    plane.passed_bytes = {};
    for (int i = 0; i < 50; ++i) {
      play(server, plane, 100us, {packet_to(1, 1500, 2)});
      flood(20ms);
    }
    EXPECT_EQ(server.gates().find(kIn)->allowance.is_lent(), lags);
    EXPECT_EQ(plane.passed_bytes[2], 50 * 1500) << "control lags: " << lags;
    EXPECT_GT(plane.passed_bytes[1] + plane.passed_bytes[2], 0.97 * 1e9 / 3000);
  }
}

TEST(Worker, DoesNotIdleBehindAHeldPacketThatItsLaneCannotTake) {
  Server server(1);
  server.gates().set_pool_far(0, true);  // So that the queue outlasts the opening of the lane.
  server.make_full({.chance = 0.06F, .fair_rate = 260e3, .full = true});
  std::ignore = server.gates().grant(server.now, kIn, kWholeCap / 3000, server.now, false);
  Plane plane(server.coordinator.worker(0));
  const std::vector flood(5, packet_to(1, 64));
  make_control_lag(server, plane);
  play(server, plane, 100us, std::vector(20, packet_to(1, 6000, 2)));
  play(server, plane, 100ms, flood);
  plane.passed_bytes = {};
  play(server, plane, 100ms, flood);
  EXPECT_TRUE(server.gates().find(kIn)->allowance.is_lent());
  EXPECT_GT(plane.passed_bytes[1], 0.9 * 1e8 / 3000);
}

TEST(Worker, ThatBeginsToStallGetsItsQueueBack) {
  Server server(1);
  server.make_full({.chance = 0.45F, .full = true});
  Plane plane(server.coordinator.worker(0));
  play(server, plane, 300ms, std::vector(50, packet_to(1, 1000)));
  ASSERT_TRUE(server.gates().find(kIn)->allowance.is_lent());
  plane.passed_bytes = {};
  for (int stall = 0; stall < 200; ++stall) {
    play(server, plane, 2ms, std::vector(50, packet_to(1, 1000)));
    server.now += 2900us;
    play(server, plane, 100us, std::vector(1500, packet_to(1, 1000)));
  }
  EXPECT_GT(plane.passed_bytes[1], 0.95 * 250e6);
}

TEST(Worker, ThatNeverHoldsStillFillsItsSlice) {
  Server server(1, true);
  Plane plane(server.coordinator.worker(0));
  play(server, plane, 1s, std::vector(25, packet_to(1, 1000)));
  EXPECT_EQ(plane.holds, 0);
  EXPECT_NEAR(static_cast<double>(plane.passed_bytes[1]) / 125e6, 0.995, 0.005);
  EXPECT_NEAR(server.gates().find(kIn)->demand.rate(), 250e6, 10e6);
}

TEST(Worker, PaysACeilingAndItsGroupAndNothingForAnUnlimitedDirection) {
  Server server(1);
  server.gates().set_limits(server.now, 2, {.caps = {kUnlimited, kCap}, .serial = 2, .parent = 1});
  server.gates().set_limits(server.now, 3, {.caps = {kCap, kCap}, .serial = 3, .parent = 1});
  for (int i = 0; i < 10; ++i) {
    EXPECT_EQ(server.offer(packet_to(2, 100)), Verdict::kForward);
    EXPECT_EQ(server.offer(packet_to(3, 1000)), Verdict::kForward);
  }
  EXPECT_EQ(server.usage_of(kIn).forwarded_bytes, 11'000);

  server.gates().set_limits(server.now, 4, {.caps = {kUnlimited, kCap}, .serial = 4});
  for (int i = 0; i < 1000; ++i) ASSERT_EQ(server.offer(packet_to(4, 9000)), Verdict::kForward);
  server.gates().set_limits(server.now, 4, {.caps = {Rate{1'000'000}, kCap}, .serial = 4});
  EXPECT_EQ(server.offer(packet_to(4, 9000)), Verdict::kHold) << "the new cap binds at once";
}

TEST(Worker, DropsUnlimitedTrafficOnceItMayHaveMissedACap) {
  Server server(1);
  server.gates().set_limits(server.now, 4, {.caps = {kUnlimited, kCap}, .serial = 4});
  ASSERT_EQ(server.offer(packet_to(4, 100)), Verdict::kForward);
  server.coordinator.bulletin().uncapped_until.set(server.now);
  EXPECT_EQ(server.offer(packet_to(4, 100)), Verdict::kDrop);
  EXPECT_EQ(server.offer(packet_to(9, 100)), Verdict::kDrop);
  EXPECT_EQ(server.offer(packet_to(1, 100)), Verdict::kForward);
}

TEST(Worker, SendsNothingOnAVerdictFromBeforeARevocation) {
  for (const bool revoked : {false, true}) {
    Server server(1);
    server.gates().set_limits(server.now, 4, {.caps = {Rate{1'000'000}, kCap}, .serial = 4});
    ASSERT_EQ(server.offer(packet_to(4, 1000)), Verdict::kHold);
    server.control();
    if (revoked) server.gates().set_ladder(server.now, {});
    Worker& worker = server.coordinator.worker(0);
    Decision decision;
    ASSERT_EQ(worker.release(server.now, {&decision, 1}), 1);
    ASSERT_EQ(decision.verdict, Verdict::kForward);
    EXPECT_EQ(worker.send_deadline(no_reminders) > server.now, !revoked);
  }
}

TEST(Worker, TellsWhichPacketsNeedNoDeadline) {
  Server server(1);
  server.gates().set_limits(server.now, 2, {.caps = {kUnlimited, kCap}, .serial = 2, .parent = 1});
  server.gates().set_limits(server.now, 4, {.caps = {kUnlimited, kCap}, .serial = 4});
  const auto is_uncapped = [&](GroupId group) {
    return server.coordinator.worker(0).may_leave_late(server.now, packet_to(group, 100),
                                                       [](Instant) { return true; });
  };
  EXPECT_FALSE(is_uncapped(1));
  EXPECT_FALSE(is_uncapped(2)) << "its group has a cap";
  EXPECT_TRUE(is_uncapped(4));
  EXPECT_TRUE(is_uncapped(9));
  server.coordinator.bulletin().uncapped_until.set(server.now);
  EXPECT_FALSE(is_uncapped(4));
  EXPECT_FALSE(is_uncapped(9));
}

TEST(Worker, HoldsNoMoreThanItsTicketsWhileTheControlThreadIsAway) {
  Server server(1);
  server.gates().forfeit(server.now);
  std::size_t holds = 0;
  for (int i = 0; i < 40'000; ++i) holds += server.offer(packet_to(1, 100)) == Verdict::kHold ? 1 : 0;
  EXPECT_LT(holds, kMaxHeldPackets);
  EXPECT_EQ(server.offer(packet_to(2, 100)), Verdict::kHold) << "one flood leaves room for other groups";
  EXPECT_EQ(server.usage_of(kIn).offered_bytes, 100 * (40'000 - holds));
}

// The clock is a counter that the control thread advances, so a busy machine only makes workers look stalled.
TEST(Worker, ThreadsKeepTheBoundAndTheOrderWhileSharesAndTablesChange) {
  constexpr std::size_t kWorkers = 3;
  Server server(kWorkers);
  server.make_full({.chance = 0.2F, .full = true});
  std::atomic<Instant> time = server.now;
  std::atomic<std::uint64_t> batches = 0;
  std::deque<Plane> planes;
  std::vector<std::jthread> threads;
  threads.reserve(kWorkers);
  for (std::size_t i = 0; i < kWorkers; ++i) {
    threads.emplace_back(
        [&, &plane = planes.emplace_back(server.coordinator.worker(i))](const std::stop_token& stop) {
          const std::vector packets(16, packet_to(1, 9000));
          for (Instant last = kLongAgo; !stop.stop_requested(); std::this_thread::yield()) {
            if (const Instant now = time; std::exchange(last, now) == now) continue;
            plane.batch([&] { return time.load(); }, packets);
            ++batches;
          }
        });
  }
  Dice dice(1);
  for (std::uint32_t step = 0; step < 10'000; ++step) {
    const std::uint64_t before = batches;
    time = server.now += 250us;
    server.control();
    if (dice.one_in(50) && !server.gates().is_cutting(0))
      std::ignore = server.gates().grant(server.now, kIn, dice.pick({kEven, kEven / 10 * 9}),
                                         server.now + 500ms * dice.one_in(20), false);
    if (dice.one_in(800))
      server.gates().advise(server.now, {kIn, 1, {.chance = 0.2F, .full = true}, !dice.one_in(4)});
    if (step % 100 == 0) std::ignore = server.usage_of(kIn);
    server.table.insert(Prefix::single(Address::ipv4(0x0b000000 + step * 77)), 4);
    while (batches == before) std::this_thread::yield();
  }
  threads.clear();

  std::vector<std::pair<Instant, std::uint64_t>> sent;
  for (const Plane& plane : planes) {
    EXPECT_EQ(plane.reordered, 0);
    sent.insert(sent.end(), plane.sent.begin(), plane.sent.end());
  }
  std::ranges::sort(sent);
  std::uint64_t in_window = 0;
  std::uint64_t fullest = 0;
  for (auto first = sent.begin(), last = first; last != sent.end(); ++last) {
    for (in_window += last->second; first->first <= last->first - kWindow; ++first)
      in_window -= first->second;
    fullest = std::max(fullest, in_window);
  }
  EXPECT_LE(fullest, 250'000'000);
  EXPECT_GT(fullest, 50'000'000);
}

}  // namespace
}  // namespace tidegate::worker_test

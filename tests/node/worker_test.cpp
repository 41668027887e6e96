// Workers and their coordinator, with the test in the owner's place. `worker_races` runs it under the thread
// sanitizer.
#include <gmock/gmock.h>

#include <ctime>
#include <thread>

#include "lease/timing.h"
#include "node/worker_coordinator.h"
#include "support/dice.h"
#include "support/known_issue.h"

namespace tidegate {
namespace {

constexpr Rate kCap{8'000'000'000};  // A byte a nanosecond.
constexpr Share kEven = kWholeCap / 4;
constexpr CapId kIn = cap_id(1, Direction::kIngress);

// Group n has the addresses 10.0.n.0/24.
PacketHeader packet_to(GroupId group, std::uint32_t length, std::uint32_t host = 1) {
  return {Address::ipv4(0xc0000201), Address::ipv4(0x0a000000 + (group << 8U) + host), length};
}

bool no_reminders(Instant /*until*/) { return true; }

auto has(Verdict verdict) { return testing::Field(&Decision::verdict, verdict); }

class Server {
 public:
  explicit Server(std::size_t workers, bool never_holds = false)
      : coordinator(now, policer, table,
                    {.workers = workers, .lanes = {true, never_holds}, .sample_talkers = true}) {
    coordinator.bulletin().serves_until.set(kNever);
    coordinator.bulletin().uncapped_until.set(kNever);
    control();
    gates().set_default_slice(now, 0, kEven / 2, now);
    for (GroupId group = 1; group <= 4; ++group) {
      table.insert({Address::ipv4(0x0a000000 + (group << 8U)), 24}, group);
      gates().set_limits(now, group, {.caps = {kCap, kCap}, .serial = group});
    }
    for (int i = 0; i < 200; ++i, now += 10ms) control();
  }

  GateTable& gates() { return policer.gates(); }

  void control() {
    gates().set_ladder(now, {now + 400ms, now + 400ms, now + 800ms, now + 400ms, kLongAgo, kEven, kEven});
    coordinator.catch_up(now);
    coordinator.take_requests(now, [](const Charge&) {});
    coordinator.release(now);
    while (gates().has_reports(0)) std::ignore = gates().next_report(now, 0);
  }

  // The verdict of a batch of one.
  Verdict offer(const PacketHeader& packet) {
    Decision decision;
    coordinator.worker(0).admit(now, {&packet, 1}, {&decision, 1});
    coordinator.worker(0).sent(now);
    return decision.verdict;
  }

  Usage usage_of(CapId cap) {
    std::vector<Usage> usage;
    coordinator.collect_usage(now, usage);
    const auto found = std::ranges::find(usage, cap, &Usage::cap);
    return found == usage.end() ? Usage{} : *found;
  }

  void make_full(const Fairness& fairness) {
    std::ignore = gates().grant(now, kIn, kEven, now, false);
    gates().advise(now, {kIn, 1, fairness, true});
  }

  Instant now{100s};
  AddressTable table;
  Policer policer{0, {.count = 1}};
  WorkerCoordinator coordinator;
};

// One worker's data plane. It checks that each host's packets leave in order.
class Plane {
 public:
  explicit Plane(Worker& worker) : worker_(worker) {}

  // `clock` is read before the batch, as it leaves, and after it.
  void batch(const auto& clock, std::span<const PacketHeader> packets) {
    const Instant now = clock();
    std::vector<Decision> decisions(256);
    decisions.resize(worker_.release(now, decisions));
    for (const Decision& decision : decisions) decide(held_[decision.ticket], decision.verdict);
    decisions.resize(packets.size());
    worker_.admit(now, packets, decisions);
    for (std::size_t i = 0; i < packets.size(); ++i) {
      const Numbered packet{packets[i], ++offered};
      if (decisions[i].verdict == Verdict::kHold) {
        held_[decisions[i].ticket] = packet;
        ++holds;
      } else {
        decide(packet, decisions[i].verdict);
      }
    }
    const Instant left = clock();
    if (leaving_ > 0 && left < worker_.send_deadline(no_reminders)) sent.emplace_back(left, leaving_);
    leaving_ = 0;
    worker_.sent(clock());
  }

  std::uint64_t offered = 0;
  std::uint64_t decided = 0;
  std::uint64_t holds = 0;
  std::uint64_t marks = 0;
  std::uint64_t reordered = 0;
  std::array<std::uint64_t, 256> passed_bytes{};  // By host.
  std::vector<std::pair<Instant, std::uint64_t>> sent;

 private:
  struct Numbered {
    PacketHeader header;
    std::uint64_t number = 0;
  };

  void decide(const Numbered& packet, Verdict verdict) {
    ++decided;
    if (!passes(verdict)) return;
    const std::size_t host = packet.header.destination.low % 256;
    reordered += std::exchange(last_[host], packet.number) > packet.number ? 1 : 0;
    marks += verdict == Verdict::kMark ? 1 : 0;
    passed_bytes[host] += packet.header.length;
    leaving_ += packet.header.length;
  }

  Worker& worker_;
  std::vector<Numbered> held_{kMaxHeldPackets};
  std::array<std::uint64_t, 256> last_{};
  std::uint64_t leaving_ = 0;
};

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

// Gives the group one packet, and returns whether its lane has passed that.
bool passes_in_lane(Server& server, GroupId group) {
  const PacketHeader packet = packet_to(1, 100);
  const Charge charge{kNoGroup, group, packet.length};
  Decision decision;
  server.coordinator.worker(0).admit(server.now, {&packet, 1}, {&charge, 1}, {&decision, 1});
  const bool has_passed = decision.verdict == Verdict::kForward;
  server.control();
  std::ignore = server.coordinator.worker(0).release(server.now, {&decision, 1});
  server.coordinator.worker(0).sent(server.now);
  return has_passed;
}

TEST(Worker, KeepsTheLaneOfALateGroupForAsLongAsItHasTraffic) {
  constexpr GroupId kLate = 50'000;
  Server server(1);
  server.table.insert({packet_to(1, 0).destination, 32}, kLate);
  server.gates().set_limits(server.now, kLate, {.caps = {kCap, kCap}, .serial = kLate});
  int passed = 0;
  for (int step = 0; step < 450; ++step, server.now += 100ms) {
    server.control();
    if (step < 300) passed += passes_in_lane(server, kLate) ? 1 : 0;
    if (step % 10 == 0) std::ignore = server.usage_of(kIn);
    server.gates().tick(server.now);
  }
  EXPECT_GE(passed, 298);
  EXPECT_EQ(server.gates().find(cap_id(kLate, Direction::kIngress)), nullptr);
}

// Opens the ingress gates of all groups from 5 up to that one, in a scattered order.
void give_traffic_to_all(Server& server, GroupId end) {
  std::ignore = server.offer(packet_to(1, 100));
  for (std::uint64_t i = 0; i < end - 5; ++i) {
    const GroupId group = 5 + i * 7919 % (end - 5);
    server.gates().set_limits(server.now, group, {.caps = {kCap, kCap}, .serial = group});
    if (!passes_in_lane(server, group)) std::ignore = passes_in_lane(server, group);
  }
}

TEST(Worker, ShedsQuietGatesOnlyIfVeryManyHaveCostItALease) {
  constexpr GroupId kLate = 45'000;
  constexpr CapId kQuiet = cap_id(kLate, Direction::kIngress);
  constexpr CapId kGranted = cap_id(kLate + 1, Direction::kIngress);
  for (const auto& [groups, stalls] : {std::pair(70'000U, true), {70'000U, false}, {50'000U, true}}) {
    Server server(1);
    give_traffic_to_all(server, groups);
    std::ignore = server.gates().grant(server.now, kGranted, kEven, server.now, false);
    for (int i = 0; i < 300; ++i, server.now += 10ms) server.control();
    std::ignore = server.usage_of(kQuiet);
    ASSERT_TRUE(passes_in_lane(server, kLate));

    // Only the short lease ends, after which a new gate would start with a second's savings.
    const Instant start = server.now;
    server.gates().set_ladder(
        start, {start + 400ms, start + 100ms, start + 800ms, start + 400ms, kLongAgo, kEven, kEven});
    for (server.now += stalls ? 200ms : 0ms; server.now < start + 300ms; server.now += 10ms) {
      server.coordinator.catch_up(server.now);
      server.coordinator.release(server.now);
    }
    const bool sheds = stalls && groups == 70'000;
    EXPECT_EQ(server.gates().find(kQuiet) == nullptr, sheds);
    EXPECT_EQ(server.gates().open(server.now, kQuiet).allowance.meter().raised_at() > start, sheds);
    EXPECT_TRUE(server.gates().find(kGranted)->allowance.is_lent());
    EXPECT_TRUE(server.gates().find(kIn)->allowance.is_lent());
    EXPECT_EQ(server.usage_of(kQuiet).forwarded_bytes, 100);
  }
}

TEST(Worker, KnownIssueTrafficInVeryManyGroupsLeavesTimeToRenewALease) {
  Server server(1);
  give_traffic_to_all(server, 300'000);
  const std::clock_t before = std::clock();
  std::ignore = server.usage_of(kIn);
  server.now += 1s;
  server.control();  // The lease has lapsed, and a new one comes.
  const double seconds = static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC;
  known_issue::may_fail("very-many-busy-groups",
                        [&] { EXPECT_LT(seconds, to_seconds(lease::kShortestLease)); });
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
}  // namespace tidegate

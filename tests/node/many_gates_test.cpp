// Workers with traffic in very many groups.
#include <ctime>

#include "lease/timing.h"
#include "node/worker_plane.h"
#include "support/known_issue.h"

namespace tidegate::worker_test {
namespace {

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

TEST(Worker, ThatNeverHoldsShedsGatesTooAndOpensThemAgainOnceItsLeaseHolds) {
  constexpr GroupId kLate = 45'000;
  Server server(1, /*never_holds=*/true);
  for (GroupId group = 5; group < 70'000; ++group)
    server.gates().set_limits(server.now, group, {.caps = {kCap, kCap}, .serial = group});
  const auto run = [&](Duration span, Duration step = 100us) {
    for (const Instant end = server.now + span; server.now < end; server.now += step) server.control();
  };
  run(3s);
  server.now += 1s;
  run(10ms, 10ms);
  server.gates().set_default_slice(server.now, 0, kEven / 4, server.now);  // As a new lease brings it.
  run(300ms, 20ms);
  EXPECT_EQ(server.gates().find(cap_id(kLate, Direction::kIngress)), nullptr);
  EXPECT_TRUE(passes_in_lane(server, 5));
  run(3s);
  EXPECT_TRUE(passes_in_lane(server, kLate));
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

}  // namespace
}  // namespace tidegate::worker_test

// A flow pays a cap with room partly by a slice that is slow for its packets.
#include "sim/random_plan.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

// Seed 3571 is the schedule's own.
class RandomJumboPacketsOnASmallCap : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomJumboPacketsOnASmallCap, KeepTheFloor) {
  Plan plan = random_plan(3571, Family::kStorms);
  plan.scenario.seed = GetParam();
  const Outcome outcome = simulate(plan, {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  EXPECT_GT(outcome.report.floor.value().value, 0.92);
}

INSTANTIATE_TEST_SUITE_P(Redrawn, RandomJumboPacketsOnASmallCap,
                         testing::Values(3571, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15));

// The sender's cap has too much room to recall its default slices, and too little to enlarge one.
void expect_floor_through_one_of(std::uint16_t servers, std::uint32_t train, Duration delay) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(servers, 8s, seed);
    const std::uint32_t receiver = region.script.add_group("receiver", mbps(20));
    region.offer(receiver, mbps(23), 9000, {0});
    if (train > 1) {
      region.last_row().pacing = Pacing::kBurst;
      region.last_row().burst = train;
    }
    region.send_last_row_from(region.script.add_group("sender", mbps(92)));
    region.plan.conditions.delay = delay;
    region.expect_floor_above(0.93);
  }
}

TEST(SlowSliceWithRoom, IsNotOverbookedWhilePacketsWaitForAFullPool) {
  expect_floor_through_one_of(19, 2, 6ms);
}

// The pool's queue comes and goes, so packets leave it closer together than they were booked.
TEST(SlowSliceWithRoom, KeepsUpWithAFullPoolsTokens) { expect_floor_through_one_of(8, 1, 1500us); }

// The slice is quick for one packet, but not for a train.
TEST(SlowSliceWithRoom, IsNotOverbookedByTrains) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(3, 8s, seed);
    region.offer_trains(region.script.add_group("receiver", mbps(52)), mbps(17), 1500, 20, {0});
    region.send_last_row_from(region.script.add_group("sender", mbps(13)));
    region.plan.conditions.delay = 3ms;
    region.expect_floor_above(0.93);
  }
}

// The short packets earn each server a slice just above the even share. That slice is held only for the short
// lease, which is too short to pay for one of the long packets that follow.
TEST(SlowSliceWithRoom, LeavesPacketsThatItCannotPayForInTimeToThePool) {
  for (const auto [servers, cap, bytes] :
       {std::array<std::uint16_t, 3>{96, 20, 9000}, {60, 15, 9000}, {96, 10, 4000}}) {
    SCOPED_TRACE(testing::Message() << servers << " servers, " << cap << " Mbps, " << bytes << " bytes");
    Sharers region(servers, 9s);
    const std::uint32_t group = region.script.add_group("acme", mbps(cap));
    region.script.offer(
        group, {.end = 3s, .rate = Rate{190'000UL * cap}, .servers = server_range(0, servers * 3 / 7)});
    region.script.offer(group, {.start = 3s,
                                .end = 9s,
                                .rate = Rate{130'000UL * cap},
                                .bytes = bytes,
                                .servers = server_range(0, servers / 4)});
    EXPECT_EQ(region.play().shortfall.total.shortfall(), 0);
  }
}

}  // namespace
}  // namespace tidegate::sim

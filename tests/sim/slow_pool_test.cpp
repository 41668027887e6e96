// A flow queues at a full cap's pool, while it holds a token of a cap with room in another shard.
#include "sim/random_plan.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

void expect_floor(Rate offered, Duration delay) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(8, 9s, seed);
    region.plan.conditions.delay = delay;
    region.offer(region.script.add_group("receiver", mbps(10)), offered, 9000, {0, 1});
    region.last_row().pacing = Pacing::kEven;
    region.send_last_row_from(region.script.add_group("sender", mbps(30)));
    region.expect_floor_above(0.9);
  }
}

TEST(TokenBesideASlowPool, OutlastsTheShortLeaseThatItCameUnder) { expect_floor(Rate{14'500'000}, 24ms); }

// With so little overload, the pool's queue is at its longest.
TEST(TokenBesideASlowPool, CanBeFetchedAgainInTime) { expect_floor(mbps(12), 24ms); }

constexpr std::uint64_t kSeedsEach = 20;
using ShortTrainsBesideASlowPool = testing::TestWithParam<std::uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, ShortTrainsBesideASlowPool,
                         testing::Range<std::uint64_t>(1, 201, kSeedsEach));

// The sender's cap is never half full.
TEST_P(ShortTrainsBesideASlowPool, KeepTheFloor) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsEach; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(8, 9s, seed);
    region.plan.conditions.delay = 24ms;
    region.offer_trains(region.script.add_group("receiver", mbps(20)), mbps(29), 9000, 3, {0, 1});
    region.send_last_row_from(region.script.add_group("sender", mbps(60)));
    EXPECT_GE(region.play().floor.value().value, 0.9);
  }
}

// In both, a pool with room runs deep into debt while a near server's answers are slow.
TEST(TokenBesideASlowPool, LeavesANearPoolTimeForItsDebts) {
  for (const std::uint64_t seed : {225, 1358}) {
    for (const Violation& violation : simulate(random_plan(seed, Family::kStorms), {}).violations)
      ADD_FAILURE() << seed << ": " << violation.detail;
  }
}

}  // namespace
}  // namespace tidegate::sim

// TCP that comes in random trains can leave a full cap just under its floor, if the allocators are 20 ms
// away.
#include "sim/known_miss.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

// The flood, if any, goes to another address through three other servers.
void expect_miss(Rate cap, Rate tcp, std::uint32_t train, Rate flood, std::uint64_t first_seed) {
  double least = kFloor;
  for (std::uint64_t seed = first_seed; seed < first_seed + 200 && least >= kFloor; ++seed) {
    Sharers region(6, 8s, seed);
    const std::uint32_t group = region.script.add_group("acme", cap);
    region.offer_trains(group, tcp, 1400, train, {0});
    region.send_last_row_to_new_member(group);
    region.last_row().tcp = true;
    region.last_row().pacing = Pacing::kPoisson;
    if (flood != Rate{}) {
      region.offer(group, flood, 1400, server_range(2, 3));
      region.send_last_row_to_new_member(group);
    }
    region.lengthen_paths(10);
    least = deepest_miss(region.plan, {"floor"});
  }
  expect_known_miss("random-tcp-trains", least, 0.8);
}

TEST(FloorKnownIssue, RandomTcpTrainsAlone) { expect_miss(mbps(10), Rate{14'400'000}, 20, {}, 137); }
TEST(FloorKnownIssue, RandomTcpTrainsBesideAFlood) { expect_miss(mbps(100), mbps(45), 10, mbps(110), 1043); }

}  // namespace
}  // namespace tidegate::sim

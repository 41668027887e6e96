// A flood at one address must spare a quiet one in its group.
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

struct Neighbours {
  std::uint64_t cap_mbps;
  std::uint64_t flood_mbps;  // On s0.
  Rate quiet;
  std::uint16_t quiet_bytes;
  std::vector<std::uint16_t> quiet_servers;
};

// The quiet traffic comes from a group with room, whose figures are thus its own.
double quiet_rate(const Neighbours& scene, Rate flood) {
  Sharers region(4, 7s);
  const std::uint32_t visitor = region.script.add_group("visitor", mbps(100));
  const std::uint32_t group = region.script.add_group("acme", mbps(scene.cap_mbps));
  region.offer(group, flood, 1500, {0});
  region.offer(group, scene.quiet, scene.quiet_bytes, scene.quiet_servers);
  region.last_row().start = 1s;
  region.send_last_row_to_new_member(group);
  region.send_last_row_from(visitor);
  const audit::Report report = region.play();
  const auto found = std::ranges::find(report.watched, "visitor", &audit::Watched::group);
  return found == report.watched.end() ? 0 : found->mean_rate;
}

class QuietAddress : public testing::TestWithParam<Neighbours> {};

TEST_P(QuietAddress, LosesNothingBesideAFlood) {
  const double undisturbed = quiet_rate(GetParam(), mbps(1));
  ASSERT_GT(undisturbed, 0);
  EXPECT_NEAR(quiet_rate(GetParam(), mbps(GetParam().flood_mbps)) / undisturbed, 1, 0.02);
}

INSTANTIATE_TEST_SUITE_P(OnTheSameServer, QuietAddress,
                         testing::Values(Neighbours{10, 500, {1'800'000}, 1500, {0}}));
INSTANTIATE_TEST_SUITE_P(OnOtherServers, QuietAddress,
                         testing::Values(Neighbours{40, 80, {80'000}, 250, {1, 2, 3}},
                                         Neighbours{10, 20, {40'000}, 250, {1, 2, 3}},
                                         Neighbours{40, 80, {100'000}, 1500, {1, 2, 3}},
                                         Neighbours{10, 90, {400'000}, 1500, {1, 2, 3}}));

TEST(QuietAddressInACrowd, KeepsItsTrafficBesideEightBusyOnes) {
  Sharers region(4, 6s);
  const std::uint32_t visitor = region.script.add_group("visitor", mbps(100));
  const std::uint32_t group = region.script.add_group("acme", mbps(40));
  for (int address = 0; address <= 8; ++address) {
    region.offer(group, mbps(address < 8 ? 20 : 1), 1500, server_range(0, 4));
    region.send_last_row_to_new_member(group);
  }
  region.send_last_row_from(visitor);
  const audit::Report report = region.play();
  const auto quiet = std::ranges::find(report.watched, "visitor", &audit::Watched::group);
  ASSERT_NE(quiet, report.watched.end());
  EXPECT_GT(quiet->mean_rate, 0.95 * 0.01);
}

// Its server has no slice, and asks only once a second while it takes all packets for the flood's.
TEST(SparseAddress, GetsThroughWithinASecondBesideAFloodElsewhere) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Sharers region(4, 4s, seed);
    const std::uint32_t group = region.script.add_group("acme", mbps(10));
    region.offer(group, mbps(300), 1500, {0, 1});
    region.script.offer(group,
                        {.start = 1s, .end = kForever, .rate = Rate{60'000}, .bytes = 1500, .servers = {2}});
    region.last_row().pacing = Pacing::kEven;
    region.send_last_row_to_new_member(group);
    const auto is_lost = [](const audit::PacketRecord& packet) {
      return packet.row == 1 && packet.sent_us * 1us > 2s && !packet.received();
    };
    EXPECT_EQ(std::ranges::count_if(simulate(region.plan, {}).packets, is_lost), 0) << seed;
  }
}

}  // namespace
}  // namespace tidegate::sim

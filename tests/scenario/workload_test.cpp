#include "scenario/workload.h"

#include <gmock/gmock.h>

#include <map>

#include "scenario/schedule.h"
#include "scenario/script.h"

namespace tidegate::scenario {
namespace {

auto between(double low, double high) { return testing::AllOf(testing::Ge(low), testing::Le(high)); }

std::vector<TimedPacket> packets_of(const Scenario& scenario, const std::vector<std::uint16_t>& part = {}) {
  std::vector<TimedPacket> packets;
  Schedule schedule = part.empty() ? Schedule(scenario) : Schedule(scenario, part);
  for (; !schedule.done(); schedule.advance()) packets.push_back(schedule.packet());
  return packets;
}

TEST(Schedule, IsInOrderAndTheSameHoweverItIsShared) {
  const Scenario scenario =
      generate_workload({.servers = 8, .groups = 100, .members = 200, .offered = mbps(100), .duration = 12s});
  std::vector<TimedPacket> whole = packets_of(scenario);
  EXPECT_TRUE(std::ranges::is_sorted(whole, {}, &TimedPacket::at));
  EXPECT_NEAR(static_cast<double>(whole.size()) / expected_packets(scenario), 1, 0.01);
  std::vector<TimedPacket> shared;
  for (const std::vector<std::uint16_t>& part : {std::vector<std::uint16_t>{0, 3, 6}, {1, 4, 7}, {2, 5}})
    std::ranges::copy(packets_of(scenario, part), std::back_inserter(shared));
  const auto key = [](const TimedPacket& packet) {
    return std::tuple{packet.at, packet.row, packet.server, packet.bytes};
  };
  std::ranges::sort(whole, {}, key);
  std::ranges::sort(shared, {}, key);
  EXPECT_TRUE(whole == shared);
}

TEST(Schedule, EachPacingKeepsTheRateWithItsOwnGaps) {
  for (const auto& [pacing, burst, variance] :
       {std::tuple{Pacing::kEven, 1U, 0.0}, {Pacing::kPoisson, 1U, 1.0}, {Pacing::kBurst, 5U, 4.0}}) {
    const Row row{.start = 1s,
                  .end = 99s,
                  .rate = mbps(10),
                  .bytes = 1250,
                  .pacing = pacing,
                  .burst = burst,
                  .servers = {0}};
    const std::vector<TimedPacket> packets = packets_of({.servers = 1, .duration = 41s, .rows = {row}});
    EXPECT_NEAR(static_cast<double>(packets.size()), 40'000, 500);
    double squares = 0;
    for (std::size_t i = 1; i < packets.size(); ++i)
      squares += std::pow(1000 * to_seconds(packets[i].at - packets[i - 1].at) - 1, 2);
    EXPECT_NEAR(squares / static_cast<double>(packets.size()), variance, 0.05);
  }
}

// The shares of the bytes offered, by their groups' loads at the start and by pacing throughout.
struct Mix {
  double bits_per_second = 0;
  double over_cap = 0;
  double near_cap = 0;
  std::size_t nearly_idle_groups = 0;
  std::map<Pacing, double> by_pacing;

  explicit Mix(const Scenario& scenario, double offered = 4e9) {
    std::map<Prefix, std::uint32_t> owners;
    for (std::uint32_t group = 0; group < scenario.groups.size(); ++group) {
      for (const Prefix& member : scenario.groups[group].members) owners[member] = group;
    }
    std::map<CapId, double> demand;
    for (const Row& row : scenario.rows) {
      const auto rate = static_cast<double>(row.rate.bits_per_second);
      by_pacing[row.pacing] +=
          rate / offered * to_seconds(row.end - row.start) / to_seconds(scenario.duration);
      const bool ingress = row.source == outside_address(row.source.family);
      const auto owner =
          std::prev(owners.upper_bound(Prefix::single(ingress ? row.destination : row.source)));
      if (row.start == 0s)
        demand[cap_id(owner->second, ingress ? Direction::kIngress : Direction::kEgress)] += rate;
    }
    for (const auto& [id, rate] : demand) {
      const double load =
          rate /
          static_cast<double>(scenario.groups[group_of(id)].limits.cap(direction_of(id)).bits_per_second);
      bits_per_second += rate;
      if (load >= 0.5) (load > 1 ? over_cap : near_cap) += rate / offered;
      if (load <= 0.01) ++nearly_idle_groups;
    }
  }
};

TEST(Workload, ThePeakHasTheStatedMixForEverySeed) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const Scenario scenario = generate_workload({.members = 60'000, .duration = 20s, .seed = seed});
    Mix mix(scenario);
    EXPECT_THAT(mix.bits_per_second, between(3.95e9, 4e9));
    EXPECT_THAT(expected_packets(scenario) / 20, between(550e3, 650e3));
    EXPECT_THAT(mix.over_cap, between(0.2, 0.4));
    EXPECT_THAT(mix.near_cap, between(0.2, 0.4));
    EXPECT_GT(mix.nearly_idle_groups, 27'000);
    EXPECT_GE(mix.by_pacing[Pacing::kPoisson], 0.5);
    EXPECT_GE(mix.by_pacing[Pacing::kBurst], 0.1);
  }
}

TEST(Workload, ScaledCapsKeepThatMix) {
  const Scenario scenario =
      generate_workload({.members = 60'000, .offered = mbps(40'000), .cap_scale = 10, .duration = 20s});
  for (const Group& group : scenario.groups) ASSERT_GE(std::ranges::min(group.limits.caps), mbps(100));
  const Mix mix(scenario, 40e9);
  EXPECT_THAT(mix.bits_per_second, between(39.5e9, 40e9));
  EXPECT_THAT(mix.over_cap, between(0.2, 0.4));
  EXPECT_THAT(mix.near_cap, between(0.2, 0.4));
}

}  // namespace
}  // namespace tidegate::scenario

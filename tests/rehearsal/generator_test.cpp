#include "rehearsal/generator.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "rehearsal/acts.h"
#include "rehearsal/loads.h"
#include "scenario/script.h"

namespace tidegate::rehearsal {
namespace {

using scenario::mbps;
using scenario::Pacing;
using scenario::Scenario;
using scenario::Script;
using testing::HasSubstr;

struct Made {
  Duration at;
  tidegate_packet packet;
};

std::vector<Made> generate(const scenario::Row& row) {
  Scenario made{.servers = 2, .allocators = 3, .duration = 3s, .seed = 1};
  Script script(made, "test");
  script.offer(script.add_group("acme", mbps(10'000)), row);
  const ServerLoad load = decode(encode(share_out(made)->front())).value();
  std::vector<Made> all;
  Generator generator(load);
  for (Duration now{}; !generator.done(); now += Generator::kTick) {
    for (const tidegate_packet& packet : generator.next(now).packets) all.push_back({now, packet});
  }
  return all;
}

// The variance of the packets in a millisecond, over their mean.
double dispersion(const std::vector<Made>& all) {
  std::vector<double> counts(1001);
  for (const Made& made : all) ++counts.at((made.at - 1s) / 1ms);
  const double mean = static_cast<double>(all.size()) / 1000;
  double variance = 0;
  for (std::size_t i = 1; i < 1000; ++i) variance += (counts[i] - mean) * (counts[i] - mean) / 999;
  return variance / mean;
}

TEST(Generator, OffersEachPacingAtItsRateAndTime) {
  std::map<Pacing, double> dispersions;
  for (const Pacing pacing : {Pacing::kEven, Pacing::kPoisson, Pacing::kBurst}) {
    const auto all =
        generate({1s, 2s, {}, {}, mbps(4000), 1250, pacing, pacing == Pacing::kBurst ? 400U : 1U, {0, 1}});
    EXPECT_NEAR(static_cast<double>(all.size()), 200'000, 2000);
    EXPECT_GE(all.front().at, 1s);
    EXPECT_LE(all.back().at, 2s + Generator::kTick);
    EXPECT_EQ(all.back().packet.length, 1250);
    dispersions[pacing] = dispersion(all);
  }
  EXPECT_LT(dispersions[Pacing::kEven], 0.1);
  EXPECT_NEAR(dispersions[Pacing::kPoisson], 1, 0.2);
  EXPECT_NEAR(dispersions[Pacing::kBurst], 200, 5);
}

TEST(Generator, KeepsGapsLongerThanItsWheel) {
  const auto all = generate({.end = 3s, .rate = {100'000}, .bytes = 1250, .servers = {0}});
  ASSERT_EQ(all.size(), 30);
  EXPECT_NEAR(to_seconds(all[29].at - all[0].at), 2.9, 1e-4);
}

TEST(Generator, MixesLengthsAndGoesToEveryMember) {
  std::map<std::uint32_t, double> lengths;
  std::set<std::string> pairs;
  const auto all = generate({.end = 1s, .rate = mbps(500), .servers = {0}});
  for (const Made& made : all) {
    lengths[made.packet.length] += 12.0 / static_cast<double>(all.size());
    pairs.insert(to_string(load_address(Family::kIpv4, made.packet.source)) + " " +
                 to_string(load_address(Family::kIpv4, made.packet.destination)));
  }
  using testing::DoubleNear;
  using testing::Pair;
  EXPECT_THAT(lengths, testing::ElementsAre(Pair(64, DoubleNear(7, 0.1)), Pair(576, DoubleNear(4, 0.1)),
                                            Pair(1500, DoubleNear(1, 0.1))));
  EXPECT_THAT(pairs, testing::ElementsAre("198.51.100.7 198.18.0.1", "198.51.100.7 198.18.0.2"));
}

TEST(Loads, ADamagedOneIsRefused) {
  ServerLoad load{.lanes = {{.end = 1s, .gap_ns = 100, .step_us = 1000, .addresses = 1}}, .addresses = {{}}};
  const std::string bytes = encode(load);
  EXPECT_TRUE(decode(bytes).ok());
  EXPECT_FALSE(decode(bytes.substr(0, bytes.size() - 1)).ok());
  load.lanes[0].first_address = 1;
  EXPECT_FALSE(decode(encode(load)).ok());
}

TEST(Loads, WhateverCouldBreakAPromiseIsCountedByTheMillisecond) {
  Scenario made{.servers = 96, .allocators = 3, .duration = 3s};
  Script script(made, "test");
  for (const std::uint64_t offered : {5000, 4000, 100, 10, 10})
    script.offer(script.add_group("g", mbps(10'000)), {.end = 3s, .rate = mbps(offered), .servers = {0, 1}});
  script.change(1s, {.group = 4, .caps = {mbps(10), std::nullopt}});
  script.fault(1s, "partition", "s1", "a0-2");
  script.fault(1s, "kill", "leader");
  const auto steps_ms = [&](std::size_t server) {
    const std::vector<ServerLoad> loads = share_out(made).value();
    std::vector<std::uint32_t> steps;
    for (const Lane& lane : loads[server].lanes) steps.push_back(lane.step_us / 1000);
    return steps;
  };
  EXPECT_THAT(steps_ms(0), testing::ElementsAre(1, 10, 100, 100, 1));
  EXPECT_THAT(steps_ms(1), testing::ElementsAre(1, 1, 1, 100, 1));
  script.fault(2s, "pause", "follower");
  EXPECT_EQ(steps_ms(0), steps_ms(1)) << "without a majority, any server may lose its lease";
}

TEST(Loads, FaultsThatCannotBePlayedAreRefused) {
  for (const auto& [action, cause] :
       {std::pair{"partition", "one server from another"}, {"wipe", "cannot play wipe"}}) {
    Scenario made{.servers = 4, .allocators = 3, .duration = 3s};
    Script(made, "test").fault(1s, action, "s1");
    EXPECT_THAT(share_out(made).status().ToString(), HasSubstr(cause));
  }
}

TEST(Acts, AtFullScaleTheyOffer4TbpsAndMove200GbpsFrom4ServersTo90) {
  const Scenario made =
      write_acts({.members = 60'000, .offered = mbps(4'000'000), .cap_scale = 1000, .duration = 12s},
                 {"peak", "move"})
          .value();
  double bits = 0;
  double packets = 0;
  for (const scenario::Row& row : made.rows) {
    bits += row.start == 0s ? static_cast<double>(row.rate.bits_per_second) : 0;
    packets += row.start == 0s ? row.packets_per_second() : 0;
  }
  EXPECT_NEAR(bits, 4e12, 4e10);
  EXPECT_NEAR(packets, 6e8, 1.5e8);
  EXPECT_EQ(made.groups.back().limits.cap(Direction::kIngress), mbps(200'000));
  EXPECT_EQ(made.rows.end()[-2].servers.size(), 4);
  EXPECT_EQ(made.rows.back().servers.size(), 90);
  EXPECT_EQ(made.rows.back().start, 9s);
}

}  // namespace
}  // namespace tidegate::rehearsal

// Addresses and servers that still get less than their part of a full cap.
#include <numeric>

#include "sim/sharing_story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

// The part of each row's packets that arrived, of those that were sent after `from`.
std::vector<double> delivered(const Sharers& region, Duration from) {
  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  std::vector<double> sent(region.plan.scenario.rows.size());
  std::vector<double> parts = sent;
  for (const audit::PacketRecord& packet : outcome.packets) {
    if (packet.sent_us * 1us < from) continue;
    ++sent[packet.row];
    if (packet.received_us < audit::PacketRecord::kLostByHarness) ++parts[packet.row];
  }
  std::ranges::transform(parts, sent, parts.begin(), std::divides());
  return parts;
}

// The first row offers its address just its minimum, through server 0. The second is a flood.
Sharers minimum_beside_flood(Rate minimum, std::uint16_t flooded_server) {
  Sharers region(4, 10s);
  const std::uint32_t group = region.script.add_group("acme", mbps(100));
  region.offer(group, minimum, 1250, {0});
  region.send_last_row_to_new_member(group);
  region.plan.scenario.groups[group].minimums.push_back(
      {Prefix::single(region.last_row().destination), {minimum, Rate{}}});
  region.offer(group, mbps(200), 1250, {flooded_server});
  return region;
}

TEST(AMinimum, IsKeptIfItsTrafficBeginsInAnOutage) {
  Sharers region = minimum_beside_flood(mbps(20), 0);
  for (scenario::Row& row : region.plan.scenario.rows) row.start = 4s;
  region.script.fault(1s, "kill", "a0-1");
  EXPECT_GT(delivered(region, 7s)[0], 0.9);
}

TEST(AMinimum, IsKeptOnAServerThatIsTooFarForTokens) {
  Sharers region = minimum_beside_flood(mbps(20), 1);
  region.script.fault(0s, "degrade", "s0", "delay_ms=60");
  EXPECT_GT(delivered(region, 7s)[0], 0.9);
}

// The address uses 80% of its minimum, through a server that stalls for 140 ms in every 1,440.
double delivered_between_stalls(Rate minimum, std::vector<std::uint16_t> flooded_servers,
                                bool has_trickle = false) {
  constexpr Duration kStall = 140ms;
  constexpr Duration kPeriod = 1440ms;
  Sharers region(6, 14s);
  const std::uint32_t group = region.script.add_group("acme", mbps(20));
  region.offer(group, Rate{minimum.bits_per_second * 4 / 5}, 1000, {3});
  region.send_last_row_to_new_member(group);
  region.plan.scenario.groups[group].minimums.push_back(
      {Prefix::single(region.last_row().destination), {minimum, Rate{}}});
  if (has_trickle) {
    region.offer(group, Rate{800}, 100, {1});
    region.send_last_row_to_new_member(group);
    region.plan.scenario.groups[group].minimums.push_back(
        {Prefix::single(region.last_row().destination), {minimum, Rate{}}});
  }
  region.offer(group, mbps(60), 3000, std::move(flooded_servers));
  for (Duration at = 2 * kPeriod; at < 14s; at += kPeriod) {
    region.script.fault(at, "pause", "s3");
    region.script.fault(at + kStall, "resume", "s3");
  }
  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  double sent = 0;
  double arrived = 0;
  for (const audit::PacketRecord& packet : outcome.packets) {
    const Duration at = packet.sent_us * 1us;
    if (packet.row != 0 || at < 2 * kPeriod || at % kPeriod < kStall) continue;
    ++sent;
    if (packet.received_us < audit::PacketRecord::kLostByHarness) ++arrived;
  }
  return arrived / sent;
}

TEST(AMinimum, IsKeptOnAStallingServerBesideAFloodInThePool) {
  EXPECT_GT(delivered_between_stalls(mbps(1), server_range(0, 6)), 0.9);
}

TEST(FairnessKnownIssue, AMinimumOnAStallingServerBesideATrickleWithinAnother) {
  const double part = delivered_between_stalls(mbps(1), server_range(0, 6), /*has_trickle=*/true);
  EXPECT_GT(part, 0.4);
  known_issue::fails("pause-starves-a-minimum", [&] { EXPECT_GT(part, 0.9); });
}

TEST(AMinimum, IsKeptBesideALargerOneOnAStallingServer) {
  Sharers region(4, 14s);
  const std::uint32_t group = region.script.add_group("acme", mbps(10));
  for (const auto& [minimum, server] : {std::pair<Rate, std::uint16_t>{mbps(2), 1}, {mbps(7), 0}}) {
    region.offer(group, minimum, 1000, {server});
    region.send_last_row_to_new_member(group);
    region.plan.scenario.groups[group].minimums.push_back(
        {Prefix::single(region.last_row().destination), {minimum, Rate{}}});
  }
  region.offer(group, mbps(20), 1400, {2});
  for (Duration at = 3s; at < 14s; at += 1400ms) {
    region.script.fault(at, "pause", "s0");
    region.script.fault(at + 140ms, "resume", "s0");
  }
  EXPECT_GT(delivered(region, 5s)[0], 0.9);
}

TEST(FairnessKnownIssue, AMinimumOnAStallingServerBesideAFloodWithASlice) {
  const double part = delivered_between_stalls(mbps(14), {0});
  EXPECT_GT(part, 0.1);
  known_issue::fails("pause-starves-a-minimum", [&] { EXPECT_GT(part, 0.9); });
}

// The least part of its minimum that any address gets in a second, from 2 s after a1's planned stop.
double least_second_as_shards_return(bool restarts) {
  constexpr std::uint32_t kGroups = 9;
  constexpr Duration kLength = 9s;
  constexpr Duration kStep = 100ms;
  Sharers region(4, kLength);
  for (std::uint32_t index = 0; index < kGroups; ++index) {
    const std::uint32_t group = region.script.add_group("group" + std::to_string(index), mbps(10));
    region.offer(group, mbps(8), 1400, {0});
    region.last_row().pacing = Pacing::kEven;
    region.send_last_row_to_new_member(group);
    region.plan.scenario.groups[group].minimums.push_back(
        {Prefix::single(region.last_row().destination), {mbps(8), Rate{}}});
    region.offer(group, mbps(40), 1400, {1});
  }
  if (restarts) {
    region.script.fault(2s, "stop", "a1");
    region.script.fault(5s, "start", "a1");
  }
  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  std::vector<std::array<double, kLength / kStep + 1>> bits(kGroups);
  for (const audit::PacketRecord& packet : outcome.packets) {
    if (packet.row % 2 == 0 && packet.received_us < audit::PacketRecord::kLostByHarness)
      bits[packet.row / 2].at(packet.sent_us * 1us / kStep) += 1400 * 8;
  }
  double least = 1;
  for (const auto& steps : bits) {
    for (Duration from = 4s; from + 2s <= kLength; from += kStep) {
      const std::span second = std::span(steps).subspan(from / kStep, 1s / kStep);
      least = std::min(least, std::reduce(second.begin(), second.end()) / 8e6);
    }
  }
  return least;
}

TEST(FairnessKnownIssue, AMinimumWhoseShardMoves) {
  ASSERT_GT(least_second_as_shards_return(false), 0.9);
  const double least = least_second_as_shards_return(true);
  EXPECT_GT(least, 0.7);
  known_issue::fails("shard-move-starves-a-minimum", [&] { EXPECT_GT(least, 0.9); });
}

// The address uses 80% of its minimum.
double delivered_on_far_server(Rate minimum, std::uint16_t bytes, Pacing pacing) {
  Sharers region(3, 20s);
  const std::uint32_t group = region.script.add_group("acme", mbps(10));
  region.offer(group, Rate{minimum.bits_per_second * 4 / 5}, bytes, {0});
  region.send_last_row_to_new_member(group);
  region.last_row().pacing = pacing;
  region.last_row().start = 2s;
  region.plan.scenario.groups[group].minimums.push_back(
      {Prefix::single(region.last_row().destination), {minimum, Rate{}}});
  region.offer(group, mbps(15), 1400, {1});
  region.script.fault(0s, "degrade", "s0", "delay_ms=60");
  return delivered(region, 4s)[0];
}

TEST(AMinimum, OfAFewPacketsASecondIsKeptOnAFarServerToo) {
  for (const std::uint64_t times : {1, 2}) {
    EXPECT_GT(delivered_on_far_server(Rate{times * 100'000}, 1400, Pacing::kEven), 0.9);
    EXPECT_GT(delivered_on_far_server(Rate{times * 100'000}, 1400, Pacing::kPoisson), 0.9);
    EXPECT_GT(delivered_on_far_server(mbps(times), 9000, Pacing::kEven), 0.9);
  }
}

TEST(FairnessKnownIssue, AMinimumOfAFewJumboPacketsAtRandomOnAFarServer) {
  const double part = std::min(delivered_on_far_server(mbps(1), 9000, Pacing::kPoisson),
                               delivered_on_far_server(mbps(2), 9000, Pacing::kPoisson));
  EXPECT_GT(part, 0.8);
  known_issue::fails("minimums-need-an-owner", [&] { EXPECT_GT(part, 0.9); });
}

TEST(FairnessKnownIssue, ServersWithBurstyAndSmoothTrafficLoseAlike) {
  Sharers region(4, 10s);
  const std::uint32_t group = region.script.add_group("acme", mbps(100));
  region.offer(group, mbps(150), 1250, {0});
  region.offer_trains(group, mbps(10), 1250, 60, {1});
  const std::vector<double> parts = delivered(region, 3s);
  const double gap = std::abs(parts[0] - parts[1]);
  EXPECT_LT(gap, 0.3);
  known_issue::fails("uneven-parts-of-a-full-cap", [&] { EXPECT_LT(gap, 0.1); });
}

}  // namespace
}  // namespace tidegate::sim

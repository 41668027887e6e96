// The auditor against the definitions written out as plainly as possible, on random records.

#include <gmock/gmock.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "audit/planted_run.h"
#include "audit/quantiles.h"
#include "audit/render.h"
#include "scenario/workload.h"

namespace tidegate::audit {
namespace {

constexpr double kCap = 250'000;  // Bytes a second.
constexpr std::int64_t kSecond = 1'000'000;

double received_from(const std::vector<PacketRecord>& packets, std::int64_t start) {
  double bytes = 0;
  for (const PacketRecord& packet : packets) {
    if (packet.received() && packet.received_us >= start && packet.received_us < start + kSecond)
      bytes += packet.bytes;
  }
  return bytes;
}

double slow_worst_window(const std::vector<PacketRecord>& packets) {
  double worst = 0;
  for (const PacketRecord& packet : packets)
    worst = std::max(worst, received_from(packets, packet.received_us) / kCap);
  return worst;
}

double slow_floor(const std::vector<PacketRecord>& packets, std::int64_t first_start,
                  std::int64_t last_start) {
  double floor = received_from(packets, first_start) / kCap;
  for (const PacketRecord& packet : packets) {
    const std::int64_t start = std::int64_t{packet.received_us} + 1;
    if (start >= first_start && start <= last_start)
      floor = std::min(floor, received_from(packets, start) / kCap);
  }
  return std::min(floor, received_from(packets, last_start) / kCap);
}

double slow_excess_seconds(const std::vector<PacketRecord>& packets) {
  std::set<std::int64_t> starts;  // A window's bytes change only at these.
  for (const PacketRecord& packet : packets) {
    if (packet.received()) starts.insert({packet.received_us - kSecond + 1, packet.received_us + 1});
  }
  std::int64_t longest = 0;
  std::int64_t since = 0;
  bool in_excess = false;
  for (const std::int64_t start : starts) {
    if (!in_excess) since = start;
    longest = std::max(longest, start - since);
    in_excess = received_from(packets, start) > 1.01 * kCap;
  }
  return static_cast<double>(longest) / kSecond;
}

double slow_shortfall(const std::vector<PacketRecord>& packets, std::uint16_t dead_server,
                      std::int64_t died) {
  constexpr double kDepth = 3000;
  std::map<std::int64_t, std::pair<double, double>> bins;
  double tokens = kDepth;
  std::int64_t last = 0;
  for (const PacketRecord& packet : packets) {
    if (packet.server == dead_server && packet.sent_us >= died) continue;
    tokens =
        std::min(kDepth, tokens + static_cast<double>(packet.sent_us - std::exchange(last, packet.sent_us)) *
                                      kCap / kSecond);
    auto& [ideal, passed] = bins[packet.sent_us / kSecond];
    if (packet.received()) passed += packet.bytes;
    if (tokens < packet.bytes) continue;
    tokens -= packet.bytes;
    ideal += packet.bytes;
  }
  double owed = 0;
  double missing = 0;
  for (const auto& [second, bin] : bins) {
    owed += bin.first;
    missing += std::max(0.0, bin.first - bin.second);
  }
  return missing / owed;
}

class RandomRecords : public testing::TestWithParam<int> {};

TEST_P(RandomRecords, GiveTheSameFiguresAsTheDefinitions) {
  scenario::Random random(GetParam());
  PlantedRun run;
  run.scenario.seed = random.next();
  run.scenario.duration = 6s;
  const std::uint32_t group = run.script.add_group("acme", mbps(2), Mode::kLoose);
  run.script.offer(group, {.end = 6s,
                           .rate = mbps(4),
                           .bytes = 1500,
                           .pacing = scenario::Pacing::kBurst,
                           .burst = 3,
                           .servers = {0, 1, 2}});
  run.script.offer(group,
                   {.end = 6s, .rate = mbps(1), .pacing = scenario::Pacing::kPoisson, .servers = {1, 2, 3}});
  run.fault(1500ms, "kill", "s0");
  std::ignore = run.forward([&](const TimedPacket& packet) {
    return (packet.server != 0 || packet.at < 1500ms) && random.chance(0.5);
  });
  for (PacketRecord& packet : run.packets) {
    if (packet.received()) packet.received_us += random.below(300'000);
  }

  const Report report = audit(run.scenario, run.history, run.packets);
  EXPECT_DOUBLE_EQ(report.worst_loose_window.value, slow_worst_window(run.packets));
  EXPECT_DOUBLE_EQ(report.floor->value, slow_floor(run.packets, 2'500'000, 5 * kSecond));
  EXPECT_NEAR(report.shortfall.total.shortfall(), slow_shortfall(run.packets, 0, 1'500'000), 1e-3);
  EXPECT_NEAR(report.longest_loose_excess.value, slow_excess_seconds(run.packets), 1e-7);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRecords, testing::Range(1, 11));

TEST(Audit, DependsNeitherOnThreadsNorOnTheOrderOfRecords) {
  PlantedRun run;
  run.scenario = scenario::generate_workload(
      {.servers = 8, .groups = 200, .members = 1000, .offered = mbps(150), .duration = 6s});
  scenario::Random random(1);
  std::ignore = run.forward([&](const TimedPacket&) { return random.chance(0.8); });
  for (std::uint32_t i = 1; i < run.packets.size(); ++i) {
    run.packets[i].sent_us = std::max(run.packets[i].sent_us, run.packets[i - 1].sent_us + 1);  // No ties.
  }
  const auto expected = to_json(audit(run.scenario, run.history, run.packets));
  EXPECT_GT(expected["shortfall"], 0.05);
  std::ranges::reverse(run.packets);
  EXPECT_EQ(to_json(audit(run.scenario, run.history, run.packets, {.threads = 4})), expected);
}

TEST(Histogram, RoundsUpByAThirtySecondAtMost) {
  scenario::Random random(1);
  for (const double largest : {10.0, 1e4, 4e9}) {
    Histogram histogram;
    std::vector<Duration> values;
    for (int i = 0; i < 1000; ++i) {
      values.push_back(micros(static_cast<std::int64_t>(random.log_between(1, largest))));
      histogram.add(static_cast<std::uint32_t>(to_micros(values.back())));
    }
    const Quantiles exact = quantiles_of(values);
    EXPECT_THAT(histogram.quantiles().p50,
                testing::AllOf(testing::Ge(exact.p50), testing::Le(exact.p50 * 33 / 32)));
    EXPECT_THAT(histogram.quantiles().p99,
                testing::AllOf(testing::Ge(exact.p99), testing::Le(exact.p99 * 33 / 32)));
    EXPECT_EQ(histogram.quantiles().max, exact.max);
  }
}

}  // namespace
}  // namespace tidegate::audit

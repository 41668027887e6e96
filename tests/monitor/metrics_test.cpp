#include "monitor/metrics.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "telemetry/fake_region.h"
#include "watch/collected_traffic.h"
#include "watch/rollout_watch.h"

namespace tidegate::monitor {
namespace {

using testing::HasSubstr;

TEST(MetricsTest, AGroupsNameCannotLeaveItsLabel) {
  AllocatorMetrics metrics;
  metrics.busiest.caps.push_back({.key = 2, .name = "a\"} 1\nb\\"});
  EXPECT_THAT(render_metrics(metrics).body, HasSubstr(R"({group="a\"} 1\nb\\",direction="ingress")"));
}

TEST(MetricsTest, ShadowDropsAreNoDrops) {
  ServerMetrics metrics;
  metrics.bytes.add_second(sample_of({.usage = {{.cap = cap_id(1, Direction::kEgress),
                                                 .limits = {.shadow = true},
                                                 .dropped_bytes = {0, 7}}}})
                               .lines);
  const std::string text = render_metrics(metrics).body;
  EXPECT_THAT(text, HasSubstr("tidegate_server_shadow_dropped_bytes_total{direction=\"egress\"} 7\n"));
  EXPECT_THAT(text,
              HasSubstr("tidegate_server_dropped_bytes_total{direction=\"egress\",cause=\"slice_lag\"} 0\n"));
}

TEST(MetricsTest, WhatIsTooBigForTheNextHopIsDroppedBelowItsCap) {
  ServerMetrics metrics;
  metrics.bytes.add_second(
      sample_of({.usage = {{.cap = cap_id(1, Direction::kEgress), .too_big_bytes = 7}}}).lines);
  EXPECT_THAT(render_metrics(metrics).body,
              HasSubstr("tidegate_server_dropped_bytes_total{direction=\"egress\",cause=\"too_big\"} 7\n"));
}

// s0 counts the same whether or not s1 carries as much, so only the sum tells a burst from a flood.
TEST(MetricsTest, OnlyTheRegionsMetricsSayWhoseLossABurstIs) {
  const telemetry::Line line{.key = telemetry::key_of(1, Direction::kIngress),
                             .offered = 450,
                             .forwarded = 300,
                             .dropped = {150},
                             .cap = Rate{8000}};
  for (const std::uint16_t carriers : {1, 2}) {
    telemetry::FakeRegion region(2, 3);
    for (std::uint16_t index = 0; index < carriers; ++index) region.offer(server_id(index), line);
    region.run(8s);
    const telemetry::Busiest busiest = region.busiest(0);
    EXPECT_THAT(render_metrics(AllocatorMetrics{.busiest = busiest}).body,
                HasSubstr(fmt::format("tidegate_region_dropped_below_cap_bytes_per_second {}\n",
                                      carriers == 1 ? 150 : 0)));
  }
  ServerMetrics metrics;
  metrics.bytes.add_second({&line, 1});
  const std::string text = render_metrics(metrics).body;
  EXPECT_THAT(text, HasSubstr("{direction=\"ingress\",cause=\"over_share\"} 150\n"));
  EXPECT_THAT(text, testing::Not(HasSubstr("over_cap")));
}

TEST(MetricsTest, TheLongestWaitOutlastsAScrapeInterval) {
  ServerMetrics metrics;
  const CollectedTraffic collected{
      .usage = {
          {.forwarded_bytes = 1000, .marked_bytes = 9, .waited_byte_seconds = 2.5, .longest_wait = 125ms}}};
  metrics.bytes.add_second(sample_of(collected).lines);
  for (int second = 0; second < 14; ++second) metrics.bytes.add_second({});
  EXPECT_THAT(render_metrics(metrics).body,
              testing::AllOf(HasSubstr("server_waited_byte_seconds_total{direction=\"ingress\"} 2.5\n"),
                             HasSubstr("server_marked_bytes_total{direction=\"ingress\"} 9\n"),
                             HasSubstr("server_longest_wait_seconds{direction=\"ingress\"} 0.125\n")));
  metrics.bytes.add_second({});
  EXPECT_THAT(render_metrics(metrics).body, HasSubstr("longest_wait_seconds{direction=\"ingress\"} 0\n"));
}

FleetStatus fleet(std::uint64_t version, std::uint64_t applied, Duration silent_for = {}) {
  return {.version = version,
          .servers = {
              {.last_heard = silent_for, .lease_state = LeaseState::kLeased, .applied_version = applied}}};
}

TEST(RolloutWatchTest, TimesTheOldestChangeThatAServerLacks) {
  RolloutWatch watch;
  watch.observe(Instant{0s}, fleet(1, 1));
  watch.observe(Instant{1s}, fleet(2, 1));
  watch.observe(Instant{2s}, fleet(3, 1));
  watch.observe(Instant{4s}, fleet(3, 1));
  EXPECT_EQ(watch.delay(), 3s);
  watch.observe(Instant{5s}, fleet(3, 2));
  EXPECT_EQ(watch.delay(), 3s);
  watch.observe(Instant{6s}, fleet(3, 3));
  EXPECT_EQ(watch.delay(), 0s);
  EXPECT_EQ(watch.times_late(), 1);
}

TEST(RolloutWatchTest, ASilentServerIsLateOnlyOnceThereIsAChange) {
  RolloutWatch watch;
  for (int second = 0; second < 10; ++second) watch.observe(Instant{second * 1s}, fleet(second + 1, second));
  watch.observe(Instant{20s}, fleet(10, 10, 10s));
  watch.observe(Instant{21s}, fleet(11, 10, 11s));
  EXPECT_EQ(watch.times_late(), 0);
  watch.observe(Instant{24s}, fleet(11, 10, 14s));
  EXPECT_EQ(watch.times_late(), 1);
}

}  // namespace
}  // namespace tidegate::monitor

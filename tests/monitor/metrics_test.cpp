#include "monitor/metrics.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "monitor/collected_traffic.h"
#include "monitor/rollout_watch.h"
#include "support/known_issue.h"
#include "telemetry/fake_region.h"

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
TEST(MetricsTest, KnownIssueAServerCallsABurstWhatExplainDoes) {
  const telemetry::Line line{.key = telemetry::key_of(1, Direction::kIngress),
                             .offered = 600,
                             .forwarded = 300,
                             .dropped = {300},
                             .cap = Rate{8000}};
  for (const std::uint16_t carriers : {1, 2}) {
    telemetry::FakeRegion region(2, 3);
    region.run(3500ms);
    const telemetry::Second second = region.now();
    for (std::uint16_t index = 0; index < carriers; ++index) region.offer(server_id(index), line);
    region.run(1s);
    region.stop_traffic();
    region.run(3s);
    ASSERT_EQ(region.explain(0, 1, {second, second + 1}).directions[0].total.main_cause(),
              carriers == 1 ? telemetry::Cause::kBurst : telemetry::Cause::kOverCap);
  }
  ServerMetrics metrics;
  metrics.bytes.add_second({&line, 1});
  const auto& dropped = metrics.bytes.dropped[0];
  ASSERT_EQ(std::reduce(dropped.begin(), dropped.end()), 300);
  known_issue::fails("explain-blames-wrongly",
                     [&] { EXPECT_EQ(dropped[static_cast<std::size_t>(DropCause::kBurst)], 300); });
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

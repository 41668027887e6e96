#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "telemetry/fake_region.h"

namespace tidegate::telemetry {

inline constexpr Key kAcme = key_of(1, Direction::kIngress);
inline constexpr std::uint64_t kFullInterval = 4 * 1000 * kInterval;
inline constexpr NodeId kA0 = allocator_id(0);
inline constexpr NodeId kA1 = allocator_id(1);
inline constexpr NodeId kA2 = allocator_id(2);
inline constexpr NodeId kS1 = server_id(1);

// Four servers, each forwarding 1,000 bytes a second for one group.
class UsageTest : public testing::Test {
 protected:
  explicit UsageTest(std::uint64_t seed = 1, bool on_files = false) : region(4, 3, seed, on_files) {
    region.name({1, "acme"});
    for (std::uint16_t server = 0; server < 4; ++server)
      region.offer(server_id(server), passing(kAcme, 1000));
  }

  UsageReport report(std::uint16_t replica = 0) {
    return region.usage(replica, {.name = "acme"}).value().report;
  }
  static const DirectionUsage& ingress(const UsageReport& report) {
    return report.groups.at(0).directions[0];
  }

  static std::map<int, Second> gaps(const UsageReport& report) {
    std::map<int, Second> seconds;
    for (const IntervalState& interval : report.intervals) {
      for (const Gap& gap : interval.gaps) seconds[gap.server] += gap.seconds;
    }
    return seconds;
  }

  // Until this many seconds into the next interval.
  void run_into_next_interval(Second seconds) {
    region.run((interval_of(region.now()) + kInterval + seconds - region.now()) * 1s);
  }

  void stop_everything() {
    for (std::uint16_t server = 0; server < 4; ++server) region.stop(server_id(server));
    region.run(1s);
    for (const NodeId replica : {kA0, kA1, kA2}) region.kill(replica);
  }

  void start_the_rest() {
    for (std::uint16_t index = 0; index < 7; ++index) {
      const NodeId node = index < 4 ? server_id(index) : allocator_id(index - 4);
      if (!region.is_up(node)) region.start(node);
    }
  }

  void settle() {
    region.stop_traffic();
    region.run(3s);
  }

  void expect_exact_everywhere() {
    settle();
    for (std::uint16_t replica = 0; replica < 3; ++replica) {
      const UsageReport usage = report(replica);
      EXPECT_EQ(ingress(usage).total_bytes, region.forwarded(kAcme)) << "a" << replica;
      EXPECT_THAT(ingress(usage).bytes, testing::Each(testing::Le(kFullInterval)));
    }
  }

  FakeRegion region;
};

}  // namespace tidegate::telemetry

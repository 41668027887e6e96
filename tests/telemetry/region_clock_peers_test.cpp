#include <gtest/gtest.h>

#include <set>

#include "telemetry/clock/region_clock.h"

namespace tidegate::telemetry {
namespace {

TEST(RegionClockPeers, AServerThatGetsNoAnswerDoesNotConnectToTheWholeRoster) {
  struct : Outbox {
    void send(NodeId to, const wire::Envelope& /*message*/) override { asked.insert(to); }
    std::set<NodeId> asked;
  } outbox;
  Region region{.replicas = {{allocator_id(0)}}};
  for (std::uint16_t i = 0; i < 1000; ++i) region.servers.push_back({server_id(i)});
  Gatherer gatherer(outbox, 1);
  RegionClock clock(server_id(5), gatherer);
  clock.set_region(region);
  for (Instant now; now < Instant{20s}; now += 10ms) {
    clock.tick(now);
    gatherer.tick(now);
  }
  EXPECT_GT(outbox.asked.size(), 50) << "it goes on looking";
  EXPECT_LT(outbox.asked.size(), 100);
}

}  // namespace
}  // namespace tidegate::telemetry

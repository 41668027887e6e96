// The outage policy `keep-slices`, from the packets. Four servers share a cap of 40 Mbps.
#include "sim/story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

class KeepSlices : public testing::Test {
 protected:
  KeepSlices() { story.plan.outage_policy = OutagePolicy::kKeepSlices; }

  void cut_everything(TrueTime at) {
    for (const char* const node : {"s0", "s1", "s2", "s3"}) story.script.fault(at, "partition", node);
  }

  // As parts of the cap. The second starts then.
  [[nodiscard]] double second(TrueTime from) const {
    double bits = 0;
    for (const audit::PacketRecord& packet : outcome.packets) {
      const TrueTime at = micros(packet.received_us);
      if (packet.received() && at >= from && at < from + 1s) bits += 8.0 * packet.bytes;
    }
    return bits / 40e6;
  }
  [[nodiscard]] double fullest_second(TrueTime from = 0s) const {
    double most = 0;
    for (; from < story.plan.scenario.duration; from += 20ms) most = std::max(most, second(from));
    return most;
  }

  void play() { outcome = simulate(story.plan, {}); }

  Story story{12s};
  Outcome outcome;
};

TEST_F(KeepSlices, LeaveOneFlowItsWholeCapWithoutANetwork) {
  story.flood({0});
  cut_everything(2s);
  story.script.fault(8s, "heal");
  play();
  EXPECT_GT(second(2s), 0.5);
  for (TrueTime from = 3s; from < 7s; from += 100ms) EXPECT_GT(second(from), 0.95) << to_seconds(from);
  EXPECT_GT(second(10s), 0.95);
  EXPECT_LT(fullest_second(), 1.01);
}

// Such a cap is served from its pool.
TEST_F(KeepSlices, KeepWhatTokensGaveBesideATrickleOnAnotherServer) {
  story.plan.scenario.groups[story.group].limits.caps = {scenario::mbps(10), scenario::mbps(10)};
  for (const auto& [server, rate] :
       {std::pair<std::uint16_t, Rate>(0, Rate{800'000}), {1, scenario::mbps(16)}})
    story.script.offer(story.group, {.end = kForever, .rate = rate, .bytes = 1000, .servers = {server}});
  cut_everything(4s);
  play();
  EXPECT_GT(4 * second(6s), 0.9);
  EXPECT_LT(4 * fullest_second(), 1.1);
}

TEST_F(KeepSlices, AndWithoutAllocators) {
  story.flood({0});
  story.script.fault(2s, "kill", "a0-2");
  play();
  EXPECT_GT(second(4s), 0.95);
  EXPECT_LT(fullest_second(), 1.01);
}

TEST_F(KeepSlices, PassUnderTwiceTheCapIfAllLoseTheirLeasesTogether) {
  story.flood({0});
  cut_everything(2s);
  story.flood({1, 2, 3}, 3s);
  story.script.fault(7s, "heal");
  play();
  EXPECT_NEAR(second(5s), 1.75, 0.05);
  EXPECT_LT(fullest_second(), 2);
  EXPECT_LT(fullest_second(9s), 1.01);
}

TEST_F(KeepSlices, PassTheCapOnceMoreForEachServerThatIsCutOffInTurn) {
  for (std::uint16_t server = 0; server < 3; ++server) {
    story.flood({server}, server * 3s);
    if (server < 2) story.script.fault(server * 3s + 2s, "partition", to_string(server_id(server)));
  }
  play();
  EXPECT_NEAR(second(4s), 2, 0.1);
  EXPECT_NEAR(second(10s), 3, 0.1);
  EXPECT_LT(fullest_second(), 3 * 1.01);
}

TEST_F(KeepSlices, WaiveNothingForAFailoverAPauseOrARestart) {
  story.flood({0, 1});
  story.script.fault(1s, "kill", "owner");
  story.script.fault(3s, "pause", "s0");
  story.script.fault(5s, "resume", "s0");
  story.script.fault(7s, "kill", "s1");
  story.script.fault(7100ms, "start", "s1");
  std::ignore = story.play();
}

TEST_F(KeepSlices, KnownIssueBeginWithoutADip) {
  story.flood({0});
  cut_everything(2s);
  play();
  ASSERT_GT(second(3s), 0.95);
  known_issue::fails("kept-slices-begin-with-a-dip", [&] { EXPECT_GT(second(2s), 0.9); });
}

}  // namespace
}  // namespace tidegate::sim

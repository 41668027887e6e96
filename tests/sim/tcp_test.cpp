// TCP that does not back off, as that of many short connections, is owed the floor like other traffic.
#include "policy/tuning.h"
#include "sim/sharing_story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

struct Trains {
  std::uint64_t cap_mbps;
  std::uint64_t offered_mbps;
  std::uint32_t packets;  // In each.
  std::uint16_t servers;
  Pacing pacing = Pacing::kPoisson;
  int delay_ms = 0;
};

class TcpTrains : public testing::TestWithParam<Trains> {};

TEST_P(TcpTrains, KeepTheFloor) {
  const Trains& given = GetParam();
  Sharers region(8, 9s);
  region.offer_trains(region.script.add_group("acme", mbps(given.cap_mbps)), mbps(given.offered_mbps), 1400,
                      given.packets, server_range(0, given.servers));
  region.last_row().pacing = given.pacing;
  region.last_row().tcp = true;
  if (given.delay_ms > 0) region.lengthen_paths(given.delay_ms);
  region.expect_floor_above(0.9);
}

INSTANTIATE_TEST_SUITE_P(AtThePool, TcpTrains,
                         testing::Values(Trains{10, 15, 20, 4}, Trains{40, 60, 45, 4, Pacing::kPoisson, 5},
                                         Trains{10, 15, 20, 8, Pacing::kBurst}));
INSTANTIATE_TEST_SUITE_P(OnOneServer, TcpTrains, testing::Values(Trains{10, 15, 20, 1}));

// Such a sender goes no faster until it gets its window through quickly.
// Returns the part of its packets that pass within a shaper's queue.
double prompt_part_beside_flood(int delay_ms) {
  Sharers region(4, 8s);
  const std::uint32_t group = region.script.add_group("acme", mbps(100));
  region.offer_trains(group, mbps(3), 1400, 20, {0});
  region.send_last_row_to_new_member(group);
  region.last_row().tcp = true;
  region.last_row().pacing = Pacing::kPoisson;
  region.offer(group, mbps(300), 1400, {1});
  region.send_last_row_to_new_member(group);
  region.lengthen_paths(delay_ms);
  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  const std::int64_t longest_us = (tuning::kTcpQueue + delay_ms * 2ms) / 1us;
  double sent = 0;
  double prompt = 0;
  for (const audit::PacketRecord& packet : outcome.packets) {
    if (packet.row != 0 || packet.sent_us < 3'000'000) continue;
    ++sent;
    prompt += packet.received_us - packet.sent_us < longest_us ? 1 : 0;
  }
  return prompt / sent;
}

TEST(TcpThatHasBackedOff, GetsItsWindowsThroughAtOnceBesideAFloodsSlice) {
  EXPECT_GT(prompt_part_beside_flood(0), 0.95);
}

TEST(TcpThatHasBackedOff, KnownIssueAndOnALongPath) {
  const double prompt = prompt_part_beside_flood(10);
  EXPECT_GT(prompt, 0.2);
  known_issue::fails("tcp-beside-flood-halved", [&] { EXPECT_GT(prompt, 0.95); });
}

// It offers 80% of the cap for 150 ms of each second. A shaper with a queue for each address would drop
// some of those packets, but never ten in a row. A real sender that loses a window waits 200 ms.
TEST(TcpBesideAFloodOnItsServer, KnownIssueLosesNoWholeWindowWhenItOvershoots) {
  Sharers region(4, 10s);
  const std::uint32_t group = region.script.add_group("acme", mbps(100));
  region.offer(group, mbps(300), 1400, {0});
  for (Duration at = 3s; at < 10s; at += 1s) {
    region.script.offer(group,
                        {.start = at, .end = at + 150ms, .rate = mbps(80), .bytes = 1500, .servers = {0}}, 1);
    region.last_row().tcp = true;
    region.last_row().pacing = Pacing::kBurst;
    region.last_row().burst = 20;
  }
  Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
  std::ranges::stable_sort(outcome.packets, {}, &audit::PacketRecord::sent_us);
  int in_a_row = 0;
  int most = 0;
  for (const audit::PacketRecord& packet : outcome.packets) {
    if (packet.row == 0) continue;
    in_a_row = packet.received_us < audit::PacketRecord::kLostByHarness ? 0 : in_a_row + 1;
    most = std::max(most, in_a_row);
  }
  EXPECT_LT(most, 100);
  known_issue::fails("tcp-beside-flood-halved", [&] { EXPECT_LT(most, 10); });
}

// The control thread sees each packet of the TCP, and only samples of the flood, which has a lane.
TEST(TcpAtACeiling, CostsItsFloodedGroupNothing) {
  Sharers region(3, 6s);
  const std::uint32_t group = region.script.add_group("acme", mbps(400));
  region.offer(group, mbps(640), 1000, {0});
  region.last_row().pacing = Pacing::kEven;
  region.offer(group, mbps(40), 1000, {0});
  region.send_last_row_to_new_member(group);
  region.last_row().pacing = Pacing::kEven;
  region.last_row().tcp = true;
  region.plan.scenario.groups[group].ceilings.push_back(
      {Prefix::single(region.last_row().destination), {mbps(20), mbps(20)}});
  region.expect_floor_above(0.97);
}

TEST(PacedTcp, WaitsInNoLongerAQueueThanItNeeds) {
  Sharers region(4, 5s);
  region.offer(region.script.add_group("acme", mbps(10)), mbps(12), 1400, {0});
  region.last_row().pacing = Pacing::kEven;
  region.last_row().tcp = true;
  std::uint32_t longest_us = 0;
  for (const audit::PacketRecord& packet : simulate(region.plan, {}).packets) {
    if (packet.sent_us > 3'000'000 && packet.received_us < audit::PacketRecord::kLostByHarness)
      longest_us = std::max(longest_us, packet.received_us - packet.sent_us);
  }
  EXPECT_NEAR(longest_us, 20'000, 10'000);
}

}  // namespace
}  // namespace tidegate::sim

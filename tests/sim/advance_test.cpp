// A cap with room pays for its thin flows in advance, and takes that back when it must.
#include "sim/sharing_story.h"
#include "support/known_issue.h"

namespace tidegate::sim {
namespace {

// Of a second's packets of 1,250 bytes, from 2 s on.
double part_that_asks(std::uint64_t cap_mbps, std::uint64_t offered_mbps, std::uint16_t carriers) {
  Sharers region(96, 5s);
  region.offer(region.script.add_group("acme", mbps(cap_mbps)), mbps(offered_mbps), 1250,
               server_range(0, carriers));
  const Outcome outcome = simulate(region.plan, {});
  EXPECT_EQ(outcome.report.totals.received, outcome.report.totals.sent);
  double asks = 0;
  for (std::size_t second = 2; second < 5; ++second)
    asks += static_cast<double>(outcome.slice_traffic.at(second).token_requests);
  return asks / (3 * 100 * static_cast<double>(offered_mbps));
}

TEST(CapWithRoom, HardlyAsksAtHalfItsLimit) {
  EXPECT_LT(part_that_asks(200, 100, 96), 0.01);
  EXPECT_LT(part_that_asks(10, 5, 8), 0.01);
}

TEST(CapWithRoom, SeldomAsksNearItsLimit) { EXPECT_LT(part_that_asks(200, 170, 96), 0.05); }

TEST(CapWithRoom, LosesNothingWhenItsThinFlowsMove) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    Sharers region(32, 4s, seed);
    const std::uint32_t group = region.script.add_group("acme", mbps(20));
    region.offer(group, mbps(15), 1250, server_range(0, 16));
    region.last_row().end = 2s;
    region.offer(group, mbps(15), 1250, server_range(16, 16));
    region.last_row().start = 2s;
    const audit::Totals totals = region.play().totals;
    EXPECT_EQ(totals.received, totals.sent) << seed;
  }
}

TEST(CapWithRoom, KeepsTheFloorWhenItFillsElsewhere) {
  for (const Duration delay : {Duration{50us}, Duration{20ms}}) {
    Sharers region(32, 6s);
    const std::uint32_t group = region.script.add_group("acme", mbps(20));
    region.offer(group, mbps(10), 1250, server_range(0, 16));
    region.last_row().end = 3s;
    region.offer(group, mbps(24), 1250, server_range(16, 16));
    region.last_row().start = 3s;
    region.plan.conditions.delay = delay;
    region.expect_floor_above(0.9);
  }
}

TEST(CapWithRoom, KeepsTheFloorWhenItFillsAsItsServersAndItsOwnerDie) {
  Sharers region(32, 7s);
  const std::uint32_t group = region.script.add_group("acme", mbps(20));
  region.offer(group, mbps(14), 1250, server_range(0, 12));
  region.last_row().end = 3s;
  region.offer(group, mbps(24), 1250, server_range(16, 16));
  region.last_row().start = 3s;
  region.script.fault(3s, "kill", "s0-11 owner");
  region.expect_floor_above(0.9);
}

TEST(CapWithRoom, CostsNoFloorOfAFullCapThatSendsToIt) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Sharers region(6, 8s, seed);
    region.plan.conditions.delay = 776us;
    region.plan.conditions.loss = 0.01;
    const std::uint32_t sender = region.script.add_group("sender", mbps(10));
    const std::uint32_t receiver = region.script.add_group("receiver", mbps(40));
    region.offer(receiver, mbps(13), 1500, {2});
    region.offer_trains(receiver, mbps(13), 9000, 2, {0});
    region.send_last_row_from(sender);
    region.expect_floor_above(0.9);
  }
}

// Of 106,000.
std::ptrdiff_t packets_of_trains_lost_beside_a_full_sender(std::uint16_t senders_bytes) {
  Sharers region(4, 20s);
  const std::uint32_t sender = region.script.add_group("sender", mbps(10));
  const std::uint32_t receiver = region.script.add_group("receiver", mbps(100));
  for (std::uint64_t flow = 0; flow < 100; ++flow)  // 70 Mbps in all.
    region.offer_trains(receiver, Rate{502'000 + 4'001 * flow}, 1400, 20, {0});
  region.offer(receiver, mbps(18), senders_bytes, {0});
  region.send_last_row_from(sender);
  return std::ranges::count_if(simulate(region.plan, {}).packets, [](const auto& packet) {
    return packet.row < 100 && packet.sent_us * 1us > 3s &&
           packet.received_us >= audit::PacketRecord::kLostByHarness;
  });
}

TEST(CapWithRoom, KeepsItsTrainsBesideAFullCapThatSendsToIt) {
  EXPECT_EQ(packets_of_trains_lost_beside_a_full_sender(1400), 0);
}

TEST(CapWithRoom, KnownIssueKeepsItsTrainsBesideAThinFlowFromAFullCap) {
  const std::ptrdiff_t lost = packets_of_trains_lost_beside_a_full_sender(9000);
  EXPECT_LT(lost, 500);
  known_issue::fails("cap-with-room-drops-beside-a-full-sender", [&] { EXPECT_EQ(lost, 0); });
}

}  // namespace
}  // namespace tidegate::sim

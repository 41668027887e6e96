// A full cap is fair between its addresses, however many are busy and wherever they arrive.
#include <algorithm>
#include <iostream>
#include <numeric>

#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

enum class Layout : std::uint8_t { kOneServer, kSpread, kHalfSpread };

struct Crowd {
  std::uint32_t busy;
  std::uint64_t cap_mbps;
  std::uint16_t servers;
  Layout layout;
  std::size_t workers = 0;
  bool never_holds = false;
  std::uint64_t flood = 2;  // What the first busy address offers, in equal shares.
};

constexpr Duration kSettled = 2s;
constexpr Duration kLength = 7s;

// Row 0 is a light address. The others offer 2, 3 or 4 times an equal share.
void offer(Sharers& region, const Crowd& crowd) {
  const std::uint32_t group = region.script.add_group("acme", mbps(crowd.cap_mbps));
  const std::uint64_t equal = mbps(crowd.cap_mbps).bits_per_second / crowd.busy;
  region.offer(group, {std::min<std::uint64_t>(equal / 4, 200'000)}, 100, {1});
  for (std::uint32_t i = 0; i < crowd.busy; ++i) {
    std::vector<std::uint16_t> servers =
        server_range(0, crowd.layout == Layout::kOneServer ? 1 : crowd.servers);
    if (crowd.layout == Layout::kHalfSpread && i % 2 == 0) servers = server_range(i / 2 % crowd.servers, 1);
    region.offer(group, {(i == 0 ? crowd.flood : 2 + i % 3) * equal}, 1500, servers);
    region.send_last_row_to_new_member(group);
  }
}

class ManyAddresses : public testing::TestWithParam<Crowd> {};

TEST_P(ManyAddresses, SpareALightOneAndShareTheRestEqually) {
  Sharers region(GetParam().servers, kLength);
  region.plan.conditions.workers.count = GetParam().workers;
  region.plan.conditions.workers.never_hold = GetParam().never_holds;
  offer(region, GetParam());
  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations)
    ADD_FAILURE() << violation.check << ": " << violation.detail;

  std::vector<double> received(region.plan.scenario.rows.size());
  double light_sent = 0;
  for (const audit::PacketRecord& packet : outcome.packets) {
    if (packet.sent_us < to_micros(kSettled)) continue;
    if (packet.row == 0) ++light_sent;
    if (packet.received_us < audit::PacketRecord::kLostByHarness) ++received[packet.row];
  }
  const std::span busy = std::span(received).subspan(1);
  const double mean = std::reduce(busy.begin(), busy.end()) / GetParam().busy;
  const auto [least, most] = std::ranges::minmax(busy);
  std::cout << "light " << received[0] / light_sent << ", busy " << least / mean << " to " << most / mean
            << ", floor " << (outcome.report.floor ? outcome.report.floor->value : 0) << '\n';
  EXPECT_GE(received[0] / light_sent, 0.95);
  EXPECT_GE(least / mean, 0.8);
  EXPECT_LE(most / mean, 1.2);
}

INSTANTIATE_TEST_SUITE_P(AtSlices, ManyAddresses,
                         testing::Values(Crowd{5, 40, 4, Layout::kSpread},
                                         Crowd{16, 40, 4, Layout::kOneServer},
                                         Crowd{16, 40, 4, Layout::kHalfSpread},
                                         Crowd{200, 300, 8, Layout::kHalfSpread}));
INSTANTIATE_TEST_SUITE_P(AtThePool, ManyAddresses,
                         testing::Values(Crowd{8, 10, 32, Layout::kSpread},
                                         Crowd{16, 20, 48, Layout::kHalfSpread}));
INSTANTIATE_TEST_SUITE_P(
    BesideAFlood, ManyAddresses,
    testing::Values(
        Crowd{.busy = 16, .cap_mbps = 40, .servers = 4, .layout = Layout::kOneServer, .flood = 100},
        Crowd{.busy = 16, .cap_mbps = 40, .servers = 4, .layout = Layout::kSpread, .flood = 100},
        Crowd{.busy = 8, .cap_mbps = 10, .servers = 32, .layout = Layout::kSpread, .flood = 100}));
INSTANTIATE_TEST_SUITE_P(InLanes, ManyAddresses,
                         testing::Values(Crowd{200, 600, 2, Layout::kHalfSpread, 2},
                                         Crowd{16, 200, 4, Layout::kHalfSpread, 1, true}));

}  // namespace
}  // namespace tidegate::sim

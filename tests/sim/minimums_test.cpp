// An address gets 90% of its minimum within 2 s, whatever else fills its group.
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

struct Guarantee {
  std::uint64_t cap_mbps = 40;
  std::uint64_t minimum_mbps = 20;
  std::uint64_t offered_mbps = 20;  // To the address that has it, from kStart on.
  std::uint16_t servers = 4;
  std::uint16_t own_servers = 1;
  std::uint32_t others = 8;
  std::uint64_t flood = 5;  // What those are offered together, in caps.
  std::size_t workers = 0;
  bool never_holds = false;
  bool owner_dies = false;
};

constexpr Duration kStart = 1s;
constexpr int kSeconds = 6;

class Minimums : public testing::TestWithParam<Guarantee> {};

TEST_P(Minimums, AreKeptAndWhatIsLeftGoesToTheOthers) {
  const Guarantee& given = GetParam();
  Sharers region(given.servers, kSeconds * 1s);
  region.plan.conditions.workers.count = given.workers;
  region.plan.conditions.workers.never_hold = given.never_holds;
  const std::uint32_t group = region.script.add_group("acme", mbps(given.cap_mbps));
  region.offer(group, mbps(given.offered_mbps), 1500, server_range(0, given.own_servers));
  region.plan.scenario.groups[group].minimums.push_back(
      {Prefix::single(region.last_row().destination), {mbps(given.minimum_mbps), Rate{}}});
  region.last_row().start = kStart;
  for (std::uint32_t i = 0; i < given.others; ++i) {
    region.offer(group, {mbps(given.flood * given.cap_mbps).bits_per_second / given.others}, 1500,
                 server_range(0, given.servers));
    region.send_last_row_to_new_member(group);
  }
  if (given.owner_dies) region.script.fault(kStart + 200ms, "kill", "leader");
  const Outcome outcome = simulate(region.plan, {});
  for (const Violation& violation : outcome.violations)  // The group's floor is among these.
    ADD_FAILURE() << violation.check << ": " << violation.detail;

  std::array<double, kSeconds + 1> sent{};
  std::array<double, kSeconds + 1> received{};
  for (const audit::PacketRecord& packet : outcome.packets) {
    if (packet.row != 0) continue;
    ++sent.at(packet.sent_us / 1'000'000);
    if (packet.received_us < audit::PacketRecord::kLostByHarness) ++received.at(packet.sent_us / 1'000'000);
  }
  const double packets = static_cast<double>(mbps(given.minimum_mbps).bits_per_second) / (8 * 1500);
  double least = 1e9;
  for (auto second = (kStart + 2s) / 1s; second < kSeconds; ++second)
    least = std::min(least, received.at(second) / std::min(packets, sent.at(second)));
  EXPECT_GE(least, 0.9);
}

INSTANTIATE_TEST_SUITE_P(
    AtSlices, Minimums,
    testing::Values(Guarantee{}, Guarantee{.offered_mbps = 8},
                    Guarantee{.offered_mbps = 100, .own_servers = 4, .others = 200},
                    Guarantee{.minimum_mbps = 32, .offered_mbps = 64, .others = 1, .flood = 25},
                    Guarantee{.minimum_mbps = 40, .offered_mbps = 80},
                    Guarantee{.minimum_mbps = 1, .offered_mbps = 3, .others = 200},
                    Guarantee{.owner_dies = true}));
INSTANTIATE_TEST_SUITE_P(AtThePool, Minimums,
                         testing::Values(Guarantee{10, 6, 6, 32, 32}, Guarantee{10, 6, 18, 32, 1},
                                         Guarantee{10, 10, 20, 32, 32}));
INSTANTIATE_TEST_SUITE_P(InLanes, Minimums,
                         testing::Values(Guarantee{400, 300, 450, 2, 1, 16, 2, 2},
                                         Guarantee{200, 100, 100, 4, 4, 16, 3, 1, true}));

}  // namespace
}  // namespace tidegate::sim

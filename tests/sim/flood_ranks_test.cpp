// Minimums go before light addresses, and those before a flood, however mild it is.
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

constexpr int kSeconds = 9;

// A cap whose first rows of traffic each have an address that is owed some rate.
class FloodedCap {
 public:
  FloodedCap(std::uint16_t servers, Rate cap)
      : region_(servers, kSeconds * 1s), group_(region_.script.add_group("acme", cap)) {}

  scenario::Row& add_address(Rate offered, std::uint16_t bytes, std::vector<std::uint16_t> servers) {
    region_.offer(group_, offered, bytes, std::move(servers));
    region_.send_last_row_to_new_member(group_);
    region_.last_row().pacing = Pacing::kEven;
    return region_.last_row();
  }

  void give_last_address_minimum(Rate rate) {
    region_.plan.scenario.groups[group_].minimums.push_back(
        {Prefix::single(region_.last_row().destination), {rate, Rate{}}});
  }

  // In each second from 2 s after the start, each of the first `rows` gets 90% of `owed`.
  void expect_kept(std::size_t rows, Rate owed, int delay_ms = 0) {
    region_.lengthen_paths(delay_ms);
    const Outcome outcome = simulate(region_.plan, {});
    for (const Violation& violation : outcome.violations) ADD_FAILURE() << violation.detail;
    std::vector<std::array<double, kSeconds>> bits(rows);
    for (const audit::PacketRecord& packet : outcome.packets) {
      if (packet.row < rows && packet.received_us < audit::PacketRecord::kLostByHarness)
        bits[packet.row].at(packet.sent_us / 1'000'000) += 8 * packet.bytes;
    }
    for (const auto& seconds : bits)
      EXPECT_GE(*std::min_element(seconds.begin() + 4, seconds.end()), 0.9 * owed.bits_per_second);
  }

 private:
  Sharers region_;
  std::uint32_t group_;
};

// The flood in percent of the cap, the delay each way, and whether the quiet address has a minimum.
class MildFlood : public testing::TestWithParam<std::tuple<std::uint64_t, int, bool>> {};

TEST_P(MildFlood, SparesAQuietAddressOnAnyServer) {
  const auto [percent, delay_ms, has_minimum] = GetParam();
  constexpr Rate kQuiet{500'000};
  for (const std::uint16_t server : {0, 1}) {
    FloodedCap cap(4, mbps(10));
    cap.add_address(kQuiet, 1250, {server});
    if (has_minimum) cap.give_last_address_minimum(kQuiet);
    cap.add_address({percent * 100'000}, 1250, {0});
    cap.expect_kept(1, kQuiet, delay_ms);
  }
}

INSTANTIATE_TEST_SUITE_P(FromJustOverTheCap, MildFlood,
                         testing::Combine(testing::Values(101, 110, 120, 140), testing::Values(0, 20),
                                          testing::Bool()));

TEST(AMinimum, IsKeptBesideAScanOfJumboPackets) {
  FloodedCap cap(2, mbps(40));
  cap.add_address(mbps(40), 1400, {0});
  cap.give_last_address_minimum(mbps(20));
  for (int i = 0; i < 3000; ++i) cap.add_address({133'000}, 9000, {0}).pacing = Pacing::kPoisson;
  cap.expect_kept(1, mbps(20));
}

TEST(AMinimum, IsKeptByJumboTcpBesideAFloodOfShorterPackets) {
  constexpr Rate kMinimum{3'200'000};
  FloodedCap cap(2, mbps(40));
  for (int i = 0; i < 10; ++i) {
    cap.add_address(mbps(16), 9000, {0, 1}).tcp = true;
    cap.give_last_address_minimum(kMinimum);
  }
  for (int i = 0; i < 2; ++i) cap.add_address(mbps(60), 1400, {0}).ecn = true;
  cap.expect_kept(10, kMinimum);
}

TEST(AMinimum, IsKeptByJumboPacketsBesideAFloodThatIsDenseEnoughForALane) {
  constexpr Rate kMinimum{2'880'000};
  FloodedCap cap(2, mbps(100));
  cap.add_address(kMinimum, 9000, {0});
  cap.give_last_address_minimum(kMinimum);
  for (int i = 0; i < 300; ++i) cap.add_address(mbps(1), 1400, {0});
  cap.expect_kept(1, kMinimum);
}

TEST(SpreadMinimum, LosesNothingOnServersThatSeeItOnceASecond) {
  Sharers region(6, 30s);
  const std::uint32_t group = region.script.add_group("acme", mbps(10));
  region.offer(group, Rate{24'000}, 1250, {2, 3, 5});
  region.last_row().pacing = Pacing::kEven;
  region.send_last_row_to_new_member(group);
  const Address quiet = region.last_row().destination;
  region.plan.scenario.groups[group].minimums.push_back({Prefix::single(quiet), {mbps(1), Rate{}}});
  region.offer(group, Rate{60'000}, 1250, {4});
  region.last_row().destination = quiet;
  for (const std::uint16_t server : {0, 1, 4}) {
    region.offer_trains(group, mbps(6), 1250, 4, {server});
    region.send_last_row_to_new_member(group);
  }
  const auto is_lost = [](const audit::PacketRecord& packet) {
    return packet.row == 0 && packet.sent_us * 1us > 2s &&
           packet.received_us >= audit::PacketRecord::kLostByHarness;
  };
  EXPECT_EQ(std::ranges::count_if(simulate(region.plan, {}).packets, is_lost), 0);
}

}  // namespace
}  // namespace tidegate::sim

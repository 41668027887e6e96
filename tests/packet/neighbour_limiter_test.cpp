#include "packet/neighbour_limiter.h"

#include <gmock/gmock.h>

#include <array>
#include <functional>
#include <vector>

namespace tidegate {
namespace {

constexpr std::uint64_t kKey = 1;
constexpr NeighbourSender kFlooder{Address::ipv4(0x0a000001), 50'000, 0x020000000001,
                                   Address::ipv4(0x64400001)};

// Floods for ten seconds, while ten others ask twice a second through `tunnel`. Returns the flood's rate
// after its first burst, which stays the same when it then goes on alone.
int flood_rate(const std::function<void(NeighbourSender&, std::uint32_t)>& disguise, const Address& tunnel) {
  NeighbourLimiter limiter(kKey);
  std::array<int, 4> passed{};  // In each five seconds.
  std::array<int, 10> others_passed{};
  for (std::uint32_t i = 0; i < 200'000; ++i) {
    const Instant now = Instant{} + i * 100us;
    NeighbourSender sender = kFlooder;
    disguise(sender, i);
    passed[i / 50'000] += limiter.admit(now, sender) ? 1 : 0;
    if (i % 500 != 0 || now >= Instant{10s}) continue;
    const std::uint16_t other = i / 500 % 10;
    others_passed[other] += limiter.admit(now, {tunnel, other, other, Address::ipv4(other)}) ? 1 : 0;
  }
  EXPECT_THAT(others_passed, testing::Each(20));
  EXPECT_EQ(passed[3] / 5, passed[1] / 5);
  return passed[1] / 5;
}

TEST(NeighbourLimiter, AFloodUnderAnyOneFixedNameLeavesRoomForItsNeighbours) {
  const auto vary = [](bool mac, bool address, bool port) {
    return [=](NeighbourSender& sender, std::uint32_t i) {
      if (mac) sender.mac += i;
      if (address) sender.address.low += i;
      if (port) sender.port += i % 10'000;
    };
  };
  EXPECT_EQ(flood_rate(vary(false, false, false), kFlooder.tunnel), NeighbourLimiter::kPerHost);
  EXPECT_EQ(flood_rate(vary(false, true, true), kFlooder.tunnel), NeighbourLimiter::kPerHost);
  EXPECT_EQ(flood_rate(vary(true, false, true), kFlooder.tunnel), NeighbourLimiter::kPerHost);
  EXPECT_EQ(flood_rate(vary(true, true, false), kFlooder.tunnel), NeighbourLimiter::kPerPort);
}

TEST(NeighbourLimiter, AFloodUnderEverNewNamesStaysWithinItsTunnelsRoom) {
  const auto disguise = [](NeighbourSender& sender, std::uint32_t i) {
    sender = {sender.tunnel, static_cast<std::uint16_t>(i), i, Address::ipv4(i)};
  };
  EXPECT_EQ(flood_rate(disguise, Address::ipv4(0x0a000002)), NeighbourLimiter::kPerTunnel);
}

// For ten seconds `floods` customers send all they can, and another asks twice a second. Returns how many of
// each one's packets passed in the second half, the quiet one's first.
std::vector<int> shares(std::uint32_t floods,
                        const std::function<NeighbourSender(std::uint32_t host)>& sender_of) {
  NeighbourLimiter limiter(kKey);
  std::vector<int> passed(1 + floods);
  for (std::uint32_t i = 0; i < 100'000; ++i) {
    const Instant now = Instant{} + i * 100us;
    const std::uint32_t customer = i % 5000 == 4999 ? 0 : 1 + i % floods;
    NeighbourSender sender = sender_of(customer == 0 ? 0 : 1 + i % 97);
    sender.party.customer = GroupId{customer + 1};
    passed[customer] += limiter.admit(now, sender) && now >= Instant{5s} ? 1 : 0;
  }
  return passed;
}

TEST(NeighbourLimiter, CustomersWhoShareANameUseUpOnlyTheirOwnParts) {
  const std::vector<std::pair<int, std::function<NeighbourSender(std::uint32_t)>>> layouts = {
      {NeighbourLimiter::kPerHost,
       [](std::uint32_t) { return kFlooder; }},  // A gateway that answers them all.
      {NeighbourLimiter::kPerPort,
       [](std::uint32_t host) { return NeighbourSender{kFlooder.tunnel, 1, host, Address::ipv4(host)}; }},
      {NeighbourLimiter::kPerTunnel, [](std::uint32_t host) {
         return NeighbourSender{kFlooder.tunnel, static_cast<std::uint16_t>(host), host, Address::ipv4(host)};
       }}};
  for (const auto& [rate, sender_of] : layouts) {
    for (const int floods : {1, 2, 8}) {
      const std::vector<int> passed = shares(floods, sender_of);
      EXPECT_EQ(passed[0], 10) << floods << " floods at " << rate;
      for (int flood = 1; flood <= floods; ++flood)
        EXPECT_NEAR(passed[flood], (5.0 * rate - 10) / floods, 3) << floods << " floods at " << rate;
    }
  }
}

TEST(NeighbourLimiter, AFloodThatVariesItsTargetSilencesNobody) {
  NeighbourLimiter limiter(kKey);
  NeighbourSender sender = kFlooder;
  for (std::uint32_t i = 1; i <= 10'000; ++i) {
    const bool is_quiet = i % 100 == 0;
    sender.party = is_quiet ? Party{2, 3} : Party{1, i};
    EXPECT_TRUE(limiter.admit(Instant{} + i * 1ms, sender) || !is_quiet) << i;
  }
}

// A region has more groups than the limiter has counts, so each shares its counts with a few others.
TEST(NeighbourLimiter, AFloodSilencesNoneOfThirtyThousandCustomers) {
  NeighbourLimiter limiter(kKey);
  NeighbourSender sender = kFlooder;
  Instant now;
  std::vector<GroupId> silenced;
  for (GroupId customer = 2; customer <= 30'000; ++customer) {
    for (int i = 0; i < 20; ++i) {
      sender.party.customer = 1;
      std::ignore = limiter.admit(now += 5ms, sender);
    }
    sender.party.customer = customer;
    if (!limiter.admit(now, sender) && customer > 100) silenced.push_back(customer);
  }
  EXPECT_EQ(silenced, std::vector<GroupId>());
}

}  // namespace
}  // namespace tidegate

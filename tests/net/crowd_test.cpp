#include "net/crowd.h"

#include <gtest/gtest.h>

#include <vector>

namespace tidegate {
namespace {

std::ptrdiff_t place_of_leaver(const std::vector<Address>& hosts) {
  return next_to_give_way(hosts, std::identity()) - hosts.begin();
}

// Or connections that many hosts merely keep open would push out a caller who makes several at once.
TEST(Crowd, TheOldestGivesWayUntilOneHostHoldsOverAnEighth) {
  std::vector<Address> hosts(64);
  for (std::uint32_t i = 0; i < 64; ++i) hosts[i] = Address::ipv4(std::min(i, 56U));
  EXPECT_EQ(place_of_leaver(hosts), 0);
  hosts[55] = hosts[56];
  EXPECT_EQ(place_of_leaver(hosts), 55);
}

TEST(Crowd, ACallerOutlastsAFloodFromFewerHostsThanPlaces) {
  for (std::uint32_t flooders = 1; flooders < 63; ++flooders) {
    std::vector<Address> hosts = {Address::ipv4(1000)};
    for (std::uint32_t i = 0; i < 63; ++i) hosts.push_back(Address::ipv4(i % flooders));
    EXPECT_EQ(place_of_leaver(hosts), 1) << flooders;
  }
}

TEST(Crowd, AnIpv6NetworkIsOneHost) {
  std::vector<Address> hosts = {Address::ipv6(1, 1)};
  for (std::uint64_t i = 0; i < 63; ++i) hosts.push_back(Address::ipv6(2, i));
  EXPECT_EQ(place_of_leaver(hosts), 1);
}

}  // namespace
}  // namespace tidegate

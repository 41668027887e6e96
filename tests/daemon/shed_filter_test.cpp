#include "daemon/relay/shed_filter.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include "daemon/relay/data_reader.h"
#include "daemon/relay/overflow_watch.h"

namespace tidegate {
namespace {

using Bytes = std::vector<std::byte>;

Bytes datagram(const Address& source, const Address& destination, int tags = 0, int network = 0) {
  Bytes bytes(kVxlanOverhead + 72);
  build_vxlan({source, destination, 72}, bytes);
  bytes[6] = static_cast<std::byte>(network);
  for (; tags > 0; --tags) bytes.insert(bytes.begin() + 20, {std::byte{0x81}, {}, {}, std::byte{7}});
  return bytes;
}

class ShedFilter : public testing::Test {
 protected:
  // An ARP frame follows each copy, and shows that the kernel has dealt with it.
  int arrivals_of(const Bytes& bytes, int copies = 1) {
    Bytes last(60);
    last[20] = std::byte{0x08};
    last[21] = std::byte{0x06};
    const Endpoint to = Endpoint::of_socket(inlet_.get());
    int arrivals = 0;
    for (int i = 0; i < copies; ++i) {
      for (const Bytes& one : {bytes, last})
        sendto(sender_.get(), one.data(), one.size(), 0, to.data(), to.size());
      pollfd input{.fd = inlet_.get(), .events = POLLIN};
      while (poll(&input, 1, 10'000) == 1 && recv(inlet_.get(), nullptr, 0, MSG_TRUNC) != std::ssize(last))
        ++arrivals;
    }
    return arrivals;
  }

  const std::vector<DataSocket> sockets_ =
      open_data_sockets({.data = "127.0.0.1:0", .next_hop = "127.0.0.1:9"}, PortUse::kExclusive).value();
  const Fd& inlet_ = sockets_[0].inlet;
  const Fd sender_ = open_socket(AF_INET, SOCK_DGRAM);
  DataReader reader_{sockets_[0]};
};

TEST_F(ShedFilter, TellsApartEndsAddressesAndNetworksBehindAnyTags) {
  for (const auto& [one, other] : {std::pair(Address::ipv4(0xc000'0201), Address::ipv4(0xc000'0202)),
                                   std::pair(Address::ipv6(1, 2), Address::ipv6(2, 1))}) {
    for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
      for (int tags = 0; tags <= 2; ++tags) {
        reader_.set_rules(std::array{ShedRule{ShedKey::of(datagram(one, other, tags), direction), 0}});
        EXPECT_EQ(arrivals_of(datagram(one, other, 2 - tags)), 0);
        EXPECT_EQ(arrivals_of(datagram(other, one, tags)), 1);
        EXPECT_EQ(arrivals_of(datagram(one, other, tags, /*network=*/1)), 1);
        EXPECT_EQ(arrivals_of(datagram(one, one, tags)), direction == Direction::kIngress ? 1 : 0);
      }
    }
  }
}

TEST_F(ShedFilter, KeepsItsPartByTheLastOfTheMostRulesAndCallsNoneOfTheRestMalformed) {
  OverflowWatch watch(sockets_);
  PacketCounters counters;
  watch.hand_in(counters);
  const Bytes bytes = datagram(Address::ipv4(1), Address::ipv4(2));
  std::vector<ShedRule> rules(kMostShedRules, {{Direction::kIngress, UINT32_MAX}, 0});
  rules.back() = {ShedKey::of(bytes, Direction::kIngress), ShedRule::kAll / 4};
  reader_.set_rules(rules);
  const int arrivals = arrivals_of(bytes, 2000);
  EXPECT_NEAR(arrivals, 500, 150);

  reader_.set_rules({});
  EXPECT_EQ(arrivals_of(bytes, 100), 100);
  watch.hand_in(counters);
  EXPECT_EQ(counters.cancelled.get() + counters.overflowed.get(), 2000 - arrivals);
  EXPECT_EQ(counters.malformed.get(), 0);
}

TEST_F(ShedFilter, SparesNeighbourDiscovery) {
  Bytes bytes = datagram(Address::ipv6(1, 2), Address::ipv6(2, 1));
  reader_.set_rules(std::array{ShedRule{ShedKey::of(bytes, Direction::kIngress), 0}});
  bytes[kVxlanOverhead + 6] = std::byte{IPPROTO_ICMPV6};
  bytes[kVxlanOverhead + 7] = std::byte{254};
  EXPECT_EQ(arrivals_of(bytes), 0);
  bytes[kVxlanOverhead + 7] = std::byte{255};
  EXPECT_EQ(arrivals_of(bytes), 1);
}

}  // namespace
}  // namespace tidegate

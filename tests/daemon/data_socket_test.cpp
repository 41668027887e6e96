#include "daemon/relay/data_socket.h"

#include <gtest/gtest.h>
#include <netinet/udp.h>
#include <poll.h>

#include <thread>

#include "daemon/relay/data_reader.h"
#include "net/clock.h"

namespace tidegate {
namespace {

absl::StatusOr<std::vector<DataSocket>> open(const std::string& data, const std::string& next_hop) {
  return open_data_sockets({.data = data, .next_hop = next_hop}, PortUse::kExclusive);
}

TEST(DataSocket, TakesAZeroChecksumOverIpv6) {
  if (!bind_udp(*Endpoint::parse("[::1]:0")).ok()) GTEST_SKIP() << "this machine has no IPv6";
  const auto sockets = open("[::1]:0", "[::1]:9");
  ASSERT_TRUE(sockets.ok()) << sockets.status();
  const Endpoint address = Endpoint::of_socket(sockets->front().inlet.get());
  const Fd sender = open_socket(AF_INET6, SOCK_DGRAM);
  ASSERT_TRUE(set_option(sender, SOL_UDP, UDP_NO_CHECK6_TX, 1));
  ASSERT_EQ(sendto(sender.get(), "x", 1, 0, address.data(), address.size()), 1);
  pollfd input{.fd = sockets->front().inlet.get(), .events = POLLIN};
  EXPECT_EQ(poll(&input, 1, 5000), 1);
}

TEST(DataSocket, TellsHowLongAPacketLayInItUnlessTheWallClockWasStepped) {
  const std::vector<DataSocket> sockets = open("127.0.0.1:0", "127.0.0.1:9").value();
  const Endpoint address = Endpoint::of_socket(sockets[0].inlet.get());
  DataReader reader(sockets[0]);
  const auto unread_ms = [&](bool seemed_empty) {
    std::vector<std::byte> datagram(kVxlanOverhead + 100);
    build_vxlan({Address::ipv4(1), Address::ipv4(2), 100}, datagram);
    sendto(sockets[0].inlet.get(), datagram.data(), datagram.size(), 0, address.data(), address.size());
    std::this_thread::sleep_for(200ms);
    if (seemed_empty) reader.note_empty(local_now());
    EXPECT_EQ(reader.read(UINT16_MAX), 1);
    return reader.packets().headers.at(0).unread_ms;
  };
  std::ignore = unread_ms(false);  // The kernel takes a moment to begin dating packets.
  EXPECT_GE(unread_ms(false), 150);
  EXPECT_EQ(unread_ms(true), 0);
}

// IPV6_DONTFRAG is checked only against the first route, which a firewall's mark may change.
TEST(DataSocket, ForbidsFragmentsOnAnyIpv6Route) {
  if (!bind_udp(*Endpoint::parse("[::1]:0")).ok()) GTEST_SKIP() << "this machine has no IPv6";
  const std::vector<DataSocket> sockets = open("[::1]:0", "[::1]:9").value();
  int mode = 0;
  socklen_t size = sizeof mode;
  ASSERT_EQ(getsockopt(sockets[0].next_hops->front().outlet(0).socket().get(), SOL_IPV6, IPV6_MTU_DISCOVER,
                       &mode, &size),
            0);
  EXPECT_EQ(mode, IPV6_PMTUDISC_PROBE);
}

// Or the watch would never see that a datagram has left, and would stop the traffic.
TEST(DataSocket, StrayDatagramsLeaveAnOutletRoomForItsStamps) {
  const Fd far = bind_udp(Endpoint::loopback(0)).value();
  const std::vector<DataSocket> sockets =
      open("127.0.0.1:0", Endpoint::of_socket(far.get()).to_string()).value();
  const NextHop& hop = sockets[0].next_hops->front();
  ASSERT_TRUE(hop.knock());
  const Endpoint outlet = Endpoint::of_socket(hop.outlet(0).socket().get());
  for (int i = 0; i < 10; ++i) ASSERT_EQ(sendto(far.get(), "x", 1, 0, outlet.data(), outlet.size()), 1);
  EXPECT_FALSE(hop.has_passed());
  ASSERT_TRUE(hop.trace(true) && hop.knock());
  EXPECT_TRUE(hop.has_passed());
}

TEST(DataSocket, AnIcmpErrorIsNoStampAndStopsNoKnock) {
  const Fd far = bind_udp(Endpoint::loopback(0)).value();
  const Endpoint address = Endpoint::of_socket(far.get());
  ASSERT_EQ(connect(far.get(), address.data(), address.size()), 0);  // Its port is closed to others now.
  const std::vector<DataSocket> sockets = open("127.0.0.1:0", address.to_string()).value();
  const NextHop& hop = sockets[0].next_hops->front();
  ASSERT_TRUE(hop.knock());
  EXPECT_FALSE(hop.has_passed());
  ASSERT_TRUE(hop.knock());
  const Endpoint outlet = Endpoint::loopback(Endpoint::of_socket(hop.outlet(0).socket().get()).port());
  ASSERT_EQ(connect(far.get(), outlet.data(), outlet.size()), 0);
  EXPECT_TRUE(hop.knock());
  EXPECT_EQ(recv(far.get(), nullptr, 0, 0), 0);
}

TEST(DataSocket, ThreadsShareAPortThatASecondServerCannotJoin) {
  RegionFile::Server entry{.data = "127.0.0.1:0", .next_hop = "127.0.0.1:9", .threads = 3};
  const std::vector<DataSocket> sockets = open_data_sockets(entry, PortUse::kExclusive).value();
  entry.data = Endpoint::of_socket(sockets[0].inlet.get()).to_string();
  for (const DataSocket& socket : sockets)
    EXPECT_EQ(Endpoint::of_socket(socket.inlet.get()).to_string(), entry.data);
  EXPECT_FALSE(open_data_sockets(entry, PortUse::kExclusive).ok());
}

TEST(DataSocket, RefusesANextHopThatIsItself) {
  for (const char* data : {"127.0.0.1:4789", "0.0.0.0:4789", "[::]:4789"}) {
    EXPECT_EQ(open(data, "127.0.0.1:4789").status().message(), "the next hop is this server's own data port")
        << data;
  }
  const Fd neighbour = bind_udp(*Endpoint::parse("127.0.0.3:0")).value();
  const Endpoint hop = Endpoint::of_socket(neighbour.get());
  EXPECT_TRUE(open("127.0.0.2:" + std::to_string(hop.port()), hop.to_string()).ok());
}

TEST(DataSocket, RefusesANextHopThatIsNowhereOrItselfInDisguise) {
  for (const char* hop :
       {"0.0.0.0:4789", "[::]:4789", "[::ffff:0.0.0.0]:4789", "[::ffff:127.0.0.1]:4789", "127.0.0.2:0"})
    EXPECT_TRUE(absl::IsInvalidArgument(open("127.0.0.1:4789", hop).status())) << hop;
}

}  // namespace
}  // namespace tidegate

#include "lab/sinks.h"

#include <gtest/gtest.h>

#include "net/socket.h"
#include "packet/vxlan.h"
#include "scenario/workload.h"

namespace tidegate::lab {
namespace {

// Sends a packet to a sink through a server that sets these bits of its ECN field. Gives the numbers of
// marked and of spoilt packets.
std::pair<std::uint64_t, std::uint64_t> deliver(Family family, bool markable, unsigned bits,
                                                bool readdressed = false) {
  const auto sinks = Sinks::open(Endpoint::loopback(0), 1).value();
  PacketLog log(1);
  log.note_due({.bytes = 100});
  const Address address = scenario::outside_address(family);
  std::array<std::byte, kVxlanOverhead + 100> datagram{};
  build_vxlan({address, address, 100, markable}, datagram);
  const Identity identity{log.run(), 0, 100, markable, seal_of(datagram.data(), family, false)};
  std::memcpy(&datagram[vxlan_payload_offset(family)], &identity, sizeof identity);
  datagram[kVxlanOverhead + 1] |= static_cast<std::byte>(family == Family::kIpv6 ? bits << 4U : bits);
  if (readdressed) datagram[vxlan_payload_offset(family) - 9] ^= std::byte{1};

  const Endpoint sink = Endpoint::parse(sinks->address(0)).value();
  const Fd socket = open_socket(sink.family(), SOCK_DGRAM);
  EXPECT_GT(sendto(socket.get(), datagram.data(), datagram.size(), 0, sink.data(), sink.size()), 0);
  const std::stop_source stop;
  std::ignore = stop.request_stop();
  for (int i = 0; i < 1000 && sinks->bytes_received() == 0; ++i)
    sinks->run(0, 1, RunClock(RunClock::Wall::now()), log, stop.get_token());
  EXPECT_TRUE(log.finish()[0].received());
  return {sinks->marked(), sinks->spoilt()};
}

TEST(Sinks, CountAMarkedPacketAsForwardedAndRefuseAMarkThatWasNotAllowed) {
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    EXPECT_EQ(deliver(family, true, 0), std::pair(0UL, 0UL));
    EXPECT_EQ(deliver(family, true, 3), std::pair(1UL, 0UL));
    EXPECT_EQ(deliver(family, false, 0), std::pair(0UL, 0UL));
    EXPECT_EQ(deliver(family, false, 3), std::pair(1UL, 1UL));
  }
}

TEST(Sinks, RefuseAPacketWhoseAddressHasChanged) {
  for (const Family family : {Family::kIpv4, Family::kIpv6})
    EXPECT_EQ(deliver(family, false, 0, true), std::pair(0UL, 1UL));
}

}  // namespace
}  // namespace tidegate::lab

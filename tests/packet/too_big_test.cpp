#include "packet/too_big.h"

#include <gtest/gtest.h>

#include <array>
#include <string>

#include "packet/frames.h"
#include "packet/vxlan.h"

namespace tidegate {
namespace {

// Network 7 and VLAN 5, from MAC address 1 to 2, or back.
std::string framing(bool ipv4, bool back = false) {
  return absl::HexStringToBytes(back ? "0800000000000700020000000001020000000002"
                                     : "0800000000000700020000000002020000000001") +
         big_endian(0x8100'0005, 4) + big_endian(ipv4 ? 0x0800 : 0x86dd, 2);
}

struct LongIpv4 {
  unsigned flags = 0x4000;
  unsigned protocol = 17;
  std::uint32_t source = 0xc633'6407;
  std::uint32_t destination = 0x6440'0101;
  char filler = 'x';  // Also the type, if it is ICMP.

  [[nodiscard]] std::string datagram() const {
    std::string ip = big_endian(0x4500'0000 + 1500, 4) + big_endian(flags, 4) +
                     big_endian((0x4000 + protocol) << 16U, 4) + big_endian(source, 4) +
                     big_endian(destination, 4);
    ip.replace(10, 2, big_endian(~slow_sum(ip), 2));
    return framing(true) + ip + std::string(1480, filler);
  }
};

struct LongIpv6 {
  unsigned length = 1500;
  unsigned protocol = 17;
  std::string source = "one IPv6 address";
  std::string destination = "and then another";
  char filler = 'x';

  [[nodiscard]] std::string datagram() const {
    return framing(false) + big_endian(0x6000'0000, 4) + big_endian(length - 40, 2) +
           big_endian(protocol << 8U | 64U, 2) + source + destination + std::string(length - 40, filler);
  }
};

constexpr std::size_t kFraming = 26;

std::string reply_to(std::string datagram, std::size_t mtu = 1400) {
  PacketHeader header;
  EXPECT_EQ(parse_vxlan(bytes_of(datagram), header), PacketFault::kNone);
  if (!may_reply_too_big(bytes_of(datagram))) return "";
  std::array<std::byte, kLongestTooBigReply> room{};
  const auto reply = write_too_big_reply(bytes_of(datagram), kFraming + mtu, room);
  return {reinterpret_cast<const char*>(room.data()), reply.size()};
}

TEST(TooBigReply, Ipv4GetsFragmentationNeeded) {
  const std::string datagram = LongIpv4{}.datagram();
  const std::string reply = reply_to(datagram);
  ASSERT_EQ(reply.size(), kFraming + 576);
  EXPECT_EQ(reply.substr(0, kFraming), framing(true, /*back=*/true));
  const std::string ip = reply.substr(kFraming);
  EXPECT_EQ(absl::BytesToHexString(ip.substr(0, 10)), "45c00240000040004001");
  EXPECT_EQ(absl::BytesToHexString(ip.substr(12, 10)), "64400101c63364070304");
  EXPECT_EQ(ip.substr(24), big_endian(1400, 4) + datagram.substr(kFraming, 548));
  EXPECT_EQ(slow_sum(ip.substr(0, 20)), 0xffff);
  EXPECT_EQ(slow_sum(ip.substr(20)), 0xffff);
}

TEST(TooBigReply, Ipv6GetsPacketTooBig) {
  const std::string datagram = LongIpv6{}.datagram();
  const std::string reply = reply_to(datagram);
  ASSERT_EQ(reply.size(), kFraming + 1280);
  EXPECT_EQ(reply.substr(0, kFraming), framing(false, /*back=*/true));
  const std::string ip = reply.substr(kFraming);
  EXPECT_EQ(absl::BytesToHexString(ip.substr(0, 8)), "6000000004d83a40");
  EXPECT_EQ(ip.substr(8, 34), "and then anotherone IPv6 address" + big_endian(0x0200, 2));
  EXPECT_EQ(ip.substr(44), big_endian(1400, 4) + datagram.substr(kFraming, 1232));
  EXPECT_EQ(slow_sum(big_endian(1240 + 58, 2) + ip.substr(8)), 0xffff);
}

TEST(TooBigReply, Ipv6IsNeverToldLessThanItsMinimum) {
  EXPECT_EQ(reply_to(LongIpv6{.length = 1281}.datagram(), 1200).substr(kFraming + 44, 4),
            big_endian(1280, 4));
  EXPECT_EQ(reply_to(LongIpv6{.length = 1280}.datagram(), 1200), "");
}

TEST(TooBigReply, PingsGetOneButIcmpErrorsDoNot) {
  EXPECT_NE(reply_to(LongIpv4{.protocol = 1, .filler = 8}.datagram()), "");
  EXPECT_NE(reply_to(LongIpv6{.protocol = 58, .filler = '\x80'}.datagram()), "");
  for (const char type : {'\3', '\4', '\5', '\13', '\14'})
    EXPECT_EQ(reply_to(LongIpv4{.protocol = 1, .filler = type}.datagram()), "");
  for (const char type : {'\1', '\2', '\x7f', '\x89'})
    EXPECT_EQ(reply_to(LongIpv6{.protocol = 58, .filler = type}.datagram()), "");
}

TEST(TooBigReply, BothAddressesMustBeOfOneHost) {
  for (const std::uint32_t address : {0U, 0x7f00'0001U, 0xe000'0001U, 0xffff'ffffU}) {
    EXPECT_EQ(reply_to(LongIpv4{.source = address}.datagram()), "");
    EXPECT_EQ(reply_to(LongIpv4{.destination = address}.datagram()), "");
  }
  for (const std::string& address : {std::string(16, '\0'), std::string(16, '\xff')}) {
    EXPECT_EQ(reply_to(LongIpv6{.source = address}.datagram()), "");
    EXPECT_EQ(reply_to(LongIpv6{.destination = address}.datagram()), "");
  }
  EXPECT_EQ(reply_to(LongIpv4{}.datagram().replace(8, 6, 6, '\xff')), "");
}

TEST(TooBigReply, Ipv4NeedsDontFragmentAndASoundFirstHeader) {
  EXPECT_EQ(reply_to(LongIpv4{.flags = 0}.datagram()), "");
  EXPECT_EQ(reply_to(LongIpv4{.flags = 0x4001}.datagram()), "");
  EXPECT_EQ(reply_to(LongIpv4{}.datagram().replace(kFraming + 10, 2, "no")), "");
}

}  // namespace
}  // namespace tidegate

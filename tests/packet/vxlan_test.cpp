#include "packet/vxlan.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "packet/frames.h"

namespace tidegate {
namespace {

using Datagram = std::vector<std::byte>;

PacketHeader header(const char* source, const char* destination, std::uint32_t length,
                    Scope network = Scope::on(1)) {
  return {parse_address(source)->in(network), parse_address(destination)->in(network), length};
}

const PacketHeader kIpv4 = header("198.51.100.7", "100.64.0.1", 100);
const PacketHeader kIpv6 = header("2001:db8::7", "2001:db8:1::1", 100);

Datagram build(const PacketHeader& packet) {
  Datagram datagram(10'000);
  datagram.resize(build_vxlan(packet, datagram));
  return datagram;
}

PacketFault fault_in(std::span<const std::byte> datagram) {
  PacketHeader parsed;
  return parse_vxlan(datagram, parsed);
}

PacketFault fault_with(const PacketHeader& packet, std::size_t offset, int value) {
  Datagram datagram = build(packet);
  datagram[offset] = static_cast<std::byte>(value);
  return fault_in(datagram);
}

TEST(Vxlan, ReadsADatagramWrittenOutFromTheRfc) {
  const std::string bytes = absl::HexStringToBytes(
      "0800000000002a00"
      "0200000000020200000000010800"
      "4500001c0000400040010000c633640764400001"
      "0800f7ff00000000");
  PacketHeader parsed;
  ASSERT_EQ(parse_vxlan(std::as_bytes(std::span(bytes)), parsed), PacketFault::kNone);
  EXPECT_EQ(parsed, header("198.51.100.7", "100.64.0.1", 28, Scope::on(42)));
}

TEST(Vxlan, ReadsWhatItBuildsBehindUpToTwoTags) {
  for (const PacketHeader& packet : {kIpv4, kIpv6}) {
    Datagram datagram = build(packet);
    for (int tags = 0; tags <= 2; ++tags) {
      PacketHeader parsed;
      ASSERT_EQ(parse_vxlan(datagram, parsed), PacketFault::kNone);
      EXPECT_EQ(parsed, packet);
      const auto type = tags == 0 ? std::pair{0x81, 0x00} : std::pair{0x88, 0xa8};
      datagram.insert(datagram.begin() + 20,
                      {std::byte(type.first), std::byte(type.second), std::byte{0}, std::byte{7}});
    }
    EXPECT_EQ(fault_in(datagram), PacketFault::kNotIp);
  }
}

TEST(Vxlan, ChargesIpUnderTheOldServiceTag) {
  Datagram datagram = build(kIpv4);
  datagram.insert(datagram.begin() + 20, {std::byte{0x91}, std::byte{0}, std::byte{0}, std::byte{7}});
  PacketHeader parsed;
  ASSERT_EQ(parse_vxlan(datagram, parsed), PacketFault::kNone);
  EXPECT_EQ(parsed, kIpv4);
  EXPECT_EQ(inner_offset(datagram), kVxlanOverhead + 4);
}

TEST(Vxlan, TellsArpOfTheUsualSizeFromAnyOther) {
  std::string arp = arp_datagram(0x020000000105, kIpv4.source, kIpv4.destination);
  PacketHeader parsed;
  ASSERT_EQ(parse_vxlan(bytes_of(arp), parsed), PacketFault::kArp);
  EXPECT_EQ(parsed, header("198.51.100.7", "100.64.0.1", 28));
  EXPECT_EQ(ethernet::source_mac(frame_in(bytes_of(arp))), 0x020000000105);
  for (std::size_t field = kVxlanOverhead; field < kVxlanOverhead + 8; ++field) {
    std::string odd = arp;
    odd[field] = 0x33;
    EXPECT_EQ(fault_in(bytes_of(odd)), PacketFault::kNotIp) << field;
  }
  for (const auto& [size, fault] :
       {std::pair{27, PacketFault::kTruncated}, {46, PacketFault::kArp}, {51, PacketFault::kTrailingData}}) {
    arp.resize(kVxlanOverhead + size);
    EXPECT_EQ(fault_in(bytes_of(arp)), fault) << size;
  }
}

TEST(Vxlan, MarksNothingButTheEcnFieldAndTheChecksum) {
  std::mt19937 random(1);
  for (int i = 0; i < 20'000; ++i) {
    const bool ipv4 = i % 2 == 0;
    const unsigned traffic_class = random() % 256;
    const auto with_class = [&, id = random()](unsigned value) {
      std::string datagram(kVxlanOverhead + 100, '.');
      build_vxlan(ipv4 ? kIpv4 : kIpv6, bytes_of(datagram));
      if (!ipv4) return datagram.replace(22, 2, big_endian(0x6005 | value << 4U, 2));
      datagram.replace(23, 1, big_endian(value, 1)).replace(26, 2, big_endian(id, 2)).replace(32, 2, 2, 0);
      return datagram.replace(32, 2, big_endian(~slow_sum(datagram.substr(22, 20)), 2));
    };
    std::string datagram = with_class(traffic_class);
    PacketHeader parsed;
    ASSERT_EQ(parse_vxlan(bytes_of(datagram), parsed), PacketFault::kNone);
    ASSERT_EQ(parsed.markable, traffic_class % 4 != 0);
    if (!parsed.markable) continue;
    mark_congestion(bytes_of(datagram));
    ASSERT_EQ(datagram, with_class(traffic_class | 3U));
  }
  EXPECT_EQ(with_congestion(0xb9), 0xbb);
  EXPECT_EQ(with_congestion(0xb8), 0xb8);
}

TEST(Vxlan, BuildsAValidIpv4Checksum) {
  const Datagram datagram = build(kIpv4);
  unsigned sum = 0;
  for (std::size_t i = 0; i < 20; ++i)
    sum += std::to_integer<unsigned>(datagram[kVxlanOverhead + i]) << (i % 2 == 0 ? 8 : 0);
  EXPECT_EQ(sum % 0xffff, 0);
}

TEST(Vxlan, NamesEachFault) {
  EXPECT_EQ(fault_with(kIpv4, 0, 0xf7), PacketFault::kNotVxlan);
  EXPECT_EQ(fault_with(kIpv4, 0, 0xff), PacketFault::kNone);
  EXPECT_EQ(fault_with(kIpv4, 21, 0x06), PacketFault::kNotIp);
  EXPECT_EQ(fault_with(kIpv4, 22, 0x65), PacketFault::kBadIpHeader);
  EXPECT_EQ(fault_with(kIpv4, 22, 0x44), PacketFault::kBadIpHeader);
  EXPECT_EQ(fault_with(kIpv4, 25, 19), PacketFault::kBadIpHeader);
  EXPECT_EQ(fault_with(kIpv6, 22, 0x40), PacketFault::kBadIpHeader);
}

TEST(Vxlan, AllowsPaddingButNoUnchargedPayload) {
  Datagram padded = build(header("198.51.100.7", "100.64.0.1", 28));
  padded.resize(kVxlanOverhead + 46);
  EXPECT_EQ(fault_in(padded), PacketFault::kNone);
  EXPECT_EQ(fault_with(kIpv4, 25, 20), PacketFault::kTrailingData);
  EXPECT_EQ(fault_with(kIpv6, 27, 0), PacketFault::kTrailingData);
}

TEST(Vxlan, AFlowsHashFollowsItsAddressesAndPortsAlone) {
  for (const PacketHeader& packet : {kIpv4, kIpv6}) {
    const std::size_t hash = inner_flow_hash(build(packet));
    const std::size_t udp = vxlan_payload_offset(packet.source.family) - 8;
    EXPECT_EQ(inner_flow_hash(build({packet.source, packet.destination, 1400, true})), hash);
    EXPECT_NE(inner_flow_hash(build({packet.destination, packet.source, packet.length})), hash);
    for (std::size_t i = 0; i < 12; ++i) {
      Datagram changed = build(packet);
      changed[udp + i] ^= std::byte{1};
      EXPECT_EQ(inner_flow_hash(changed) == hash, i >= 4) << i;
    }
  }
}

TEST(Vxlan, RefusesEveryTruncation) {
  for (const PacketHeader& packet : {kIpv4, kIpv6}) {
    for (Datagram datagram = build(packet); !datagram.empty();) {
      datagram = Datagram(datagram.begin(), datagram.end() - 1);
      ASSERT_EQ(fault_in(datagram), PacketFault::kTruncated) << datagram.size();
    }
  }
}

TEST(Vxlan, NeverChargesMoreThanArrived) {
  std::mt19937 random(1);
  for (int i = 0; i < 50'000; ++i) {
    Datagram datagram = build(i % 2 == 0 ? kIpv4 : kIpv6);
    for (int flips = 0; flips < 3; ++flips) datagram[random() % 32] = static_cast<std::byte>(random());
    PacketHeader parsed;
    if (parse_vxlan(datagram, parsed) != PacketFault::kNone) continue;
    ASSERT_LE(parsed.length + kVxlanOverhead, datagram.size());
  }
}

}  // namespace
}  // namespace tidegate

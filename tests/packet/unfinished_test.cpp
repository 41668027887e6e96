#include "packet/unfinished.h"

#include <gtest/gtest.h>

#include <random>

#include "packet/frames.h"
#include "packet/vxlan.h"

namespace tidegate {
namespace {

constexpr unsigned kTcp = 6;
constexpr unsigned kUdp = 17;
constexpr std::size_t kLongestOnEthernet = 1472;

std::string length_field(std::size_t length) { return big_endian(length > 0xffff ? 0 : length, 2); }

struct Packet {
  bool ipv4 = true;
  unsigned protocol = kTcp;
  std::size_t options = 0;  // Of IP, in eights of bytes.
  std::uint32_t sequence = 0xffff'f000;
  unsigned id = 0xfffe;
  unsigned flags = 0x99;  // CWR, ACK, PSH and FIN.
  std::string payload;

  [[nodiscard]] std::size_t header_bytes() const { return (ipv4 ? 20 : 40) + 8 * options + 32; }

  [[nodiscard]] std::string datagram(bool finished) const {
    const std::string addresses =
        ipv4 ? "\xc6\x33\x64\x07\x64\x40\x01\x01" : "one IPv6 addressand then another";
    std::string transport = protocol == kUdp
                                ? "port" + big_endian(8 + payload.size(), 2) + big_endian(0, 2)
                                : "port" + big_endian(sequence, 4) + "ack." + big_endian(0x8000 | flags, 2) +
                                      "wn" + big_endian(0, 4) + "timestamps..";
    transport += payload;
    const std::string pseudo = addresses + big_endian(protocol, 2) + big_endian(transport.size(), 4);
    unsigned checksum = finished ? 0xffff - slow_sum(pseudo + transport) : slow_sum(pseudo);
    if (checksum == 0 && protocol == kUdp) checksum = 0xffff;
    transport.replace(protocol == kUdp ? 6 : 16, 2, big_endian(checksum, 2));
    return absl::HexStringToBytes("0800000000000100020000000002020000000001") +
           big_endian(ipv4 ? 0x0800 : 0x86dd, 2) + ip_header(addresses, transport.size()) + transport;
  }

  [[nodiscard]] std::string ip_header(const std::string& addresses, std::size_t rest) const {
    std::string extra(8 * options, '\0');
    if (!ipv4) {
      if (options > 0) extra.replace(0, 2, big_endian(protocol << 8U | (options - 1), 2));
      return big_endian(0x60000000, 4) + length_field(extra.size() + rest) +
             big_endian((options > 0 ? 60 : protocol) << 8U | 64U, 2) + addresses + extra;
    }
    std::string ip = big_endian(0x4500 + 0x200 * options, 2) + length_field(20 + extra.size() + rest) +
                     big_endian(id, 2) + big_endian(0x400040, 3) + big_endian(protocol << 16U, 3) +
                     addresses + extra;
    return ip.replace(10, 2, big_endian(~slow_sum(ip), 2));
  }
};

// What goes on in place of the datagram.
std::vector<std::string> finish(std::string datagram, std::size_t longest = kLongestOnEthernet,
                                std::size_t inner_mtu = kSafeInnerMtu) {
  PacketHeader header;
  if (parse_vxlan(bytes_of(datagram), header) != PacketFault::kNone) return {};
  const auto packet = UnfinishedPacket::find(bytes_of(datagram), header, longest, inner_mtu);
  if (!packet || !packet->can_be_finished()) return {datagram};
  if (packet->segments() == 1) {
    packet->finish();
    return {datagram};
  }
  std::vector<std::string> segments;
  std::string storage(UnfinishedPacket::kMostGrowth * datagram.size(), '\0');
  for (std::span room = bytes_of(storage); segments.size() < packet->segments();) {
    const std::size_t size = packet->write_segment(segments.size(), room, header).size();
    EXPECT_LE(size, std::min(longest, room.size()));
    EXPECT_EQ(header.length + kVxlanOverhead, size);
    segments.emplace_back(reinterpret_cast<const char*>(room.data()), size);
    room = room.subspan(size);
  }
  return segments;
}

std::vector<std::string> cut_to(const Packet& whole, std::size_t mtu) {
  const std::size_t each = mtu - whole.header_bytes();
  std::vector<std::string> segments;
  for (std::size_t offset = 0; offset < whole.payload.size(); offset += each) {
    Packet part = whole;
    part.payload = whole.payload.substr(offset, each);
    part.sequence += offset;
    part.id += segments.size();
    part.flags = 0x10U | (offset == 0 ? 0x80U : 0U) | (offset + each >= whole.payload.size() ? 0x09U : 0U);
    segments.push_back(part.datagram(true));
  }
  return segments;
}

class Unfinished : public testing::Test {
 protected:
  std::string noise(std::size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    return bytes;
  }

  Packet any_packet(unsigned protocol, std::size_t payload) {
    return {
        .ipv4 = random() % 2 == 0, .protocol = protocol, .options = random() % 3, .payload = noise(payload)};
  }

  std::mt19937 random{1};
};

TEST_F(Unfinished, TheFarEndIsNoLongerAskedForAChecksumThatIsFinished) {
  for (const auto& [protocol, size] : {std::pair{kUdp, 100}, {kTcp, 100}, {kTcp, 5000}}) {
    const Packet packet{.protocol = protocol, .payload = noise(size)};
    std::string asking = packet.datagram(false);
    asking[1] = '\x20';
    asking[7] = protocol == kUdp ? '\x91' : '\x11';
    EXPECT_EQ(finish(asking), finish(packet.datagram(false)));
  }
}

TEST_F(Unfinished, GetsItsChecksumAndAFinishedPacketIsLeftAlone) {
  for (int i = 0; i < 2000; ++i) {
    const Packet packet = any_packet(i % 2 == 0 ? kTcp : kUdp, random() % 1300);
    const std::vector<std::string> right = {packet.datagram(true)};
    ASSERT_EQ(finish(packet.datagram(false), kLongestOnEthernet, 1450), right);
    ASSERT_EQ(finish(right[0]), right);
  }
}

TEST_F(Unfinished, BigTcpIsCutThoughItsHeaderGivesNoLength) {
  for (const bool ipv4 : {true, false}) {
    for (const std::size_t size : {65'510, 185'000, 524'000}) {
      const Packet packet{.ipv4 = ipv4, .payload = noise(size)};
      EXPECT_TRUE(finish(packet.datagram(false)) == cut_to(packet, kSafeInnerMtu)) << ipv4 << " " << size;
    }
    EXPECT_TRUE(
        finish(Packet{.ipv4 = ipv4, .payload = noise(70'000)}.datagram(false).substr(0, 9000)).empty());
  }
}

TEST_F(Unfinished, BigTcpKeepsItsExtensionHeadersButForTheJumboOption) {
  const auto with_option = [](std::string datagram, char kind, char option) {
    datagram[kVxlanOverhead + 6] = kind;
    return datagram.insert(kVxlanOverhead + 40, {6, 0, option, 4, 0, 0, 0, 0});
  };
  const Packet packet{.ipv4 = false, .payload = noise(185'000)};
  std::vector<std::string> segments = cut_to(packet, kSafeInnerMtu - 8);
  EXPECT_TRUE(finish(with_option(packet.datagram(false), 0, '\xc2')) == segments);
  for (std::string& segment : segments) {
    segment = with_option(segment, 60, 1);
    octets::write16(std::as_writable_bytes(std::span(segment)), kVxlanOverhead + 4,
                    segment.size() - kVxlanOverhead - 40);
  }
  EXPECT_TRUE(finish(with_option(packet.datagram(false), 60, 1)) == segments);
}

TEST_F(Unfinished, ADamagedPacketAndAFragmentAreLeftAlone) {
  const Packet packet{.payload = noise(3000)};
  std::string damaged = packet.datagram(true);
  ++damaged.back();
  EXPECT_EQ(finish(damaged), std::vector{damaged});
  std::string fragment = packet.datagram(false);
  fragment[kVxlanOverhead + 6] = 0x20;
  EXPECT_EQ(finish(fragment), std::vector{fragment});
}

TEST_F(Unfinished, PaddingIsNoPartOfTheChecksum) {
  const Packet packet{.protocol = kUdp, .payload = "odd"};
  EXPECT_EQ(finish(packet.datagram(false) + "padding"), std::vector{packet.datagram(true) + "padding"});
}

TEST_F(Unfinished, SegmentsOfTheInnerMtuComeOutAsTheSenderMeant) {
  for (const auto& [mtu, longest] :
       {std::pair{1450, 1472}, {1450, 8972}, {1500, 8972}, {8950, 8972}, {1350, 1372}}) {
    for (int i = 0; i < 20; ++i) {
      Packet packet = any_packet(kTcp, 0);
      packet.payload = noise((1 + random() % (64'000 / mtu)) * (mtu - packet.header_bytes()));
      ASSERT_EQ(finish(packet.datagram(false), longest, mtu), cut_to(packet, mtu)) << mtu;
    }
  }
}

TEST_F(Unfinished, NoPieceIsLongerThanTheInnerMtu) {
  for (std::size_t size = 1; size < 4500; ++size) {
    const Packet packet{.payload = std::string(size, 'p')};
    ASSERT_TRUE(finish(packet.datagram(false), 8972) == cut_to(packet, 1280)) << size;
    ASSERT_TRUE(finish(packet.datagram(false), 8972, 1400) == cut_to(packet, 1400)) << size;
    ASSERT_TRUE(finish(packet.datagram(false), kLongestOnEthernet, 9000) == cut_to(packet, 1450)) << size;
  }
}

TEST_F(Unfinished, ByDefaultItIsCutToWhatEveryPathCarries) {
  for (const std::size_t size : {1401, 4000, 65'001}) {
    const Packet packet = any_packet(kTcp, size);
    EXPECT_EQ(finish(packet.datagram(false)), cut_to(packet, 1280));
  }
  const Packet most_headers{.ipv4 = false, .options = 23, .payload = noise(65'200)};
  EXPECT_EQ(finish(most_headers.datagram(false), kVxlanOverhead + 576), cut_to(most_headers, 576));
}

TEST_F(Unfinished, DamagedHeadersYieldOnlyValidPackets) {
  for (int i = 0; i < 20'000; ++i) {
    std::string datagram =
        any_packet(i % 2 == 0 ? kTcp : kUdp, i % 50 == 0 ? 3000 : random() % 8).datagram(false);
    for (int flips = 0; flips < 2; ++flips)
      datagram[random() % std::min<std::size_t>(datagram.size(), 110)] = static_cast<char>(random());
    PacketHeader header;
    for (std::string& piece : finish(datagram))
      ASSERT_EQ(parse_vxlan(bytes_of(piece), header), PacketFault::kNone);
  }
}

}  // namespace
}  // namespace tidegate

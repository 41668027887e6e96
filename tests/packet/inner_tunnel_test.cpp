// Checksums that a sender has left undone behind a source route, or inside a tunnel of its own.
#include <gtest/gtest.h>

#include "packet/frames.h"
#include "packet/offload_memory.h"
#include "packet/vxlan.h"
#include "support/known_issue.h"

namespace tidegate {
namespace {

using absl::HexStringToBytes;

// Bytes as they must arrive, and as Linux hands them on.
struct Both {
  std::string finished;
  std::string unfinished;

  [[nodiscard]] Both after(const std::string& header) const {
    return {header + finished, header + unfinished};
  }
};

struct Ip {
  std::string source;
  std::string destination;
  std::string extra;  // Options, or a routing header whose first byte is filled in.
  std::string route_end = destination;

  [[nodiscard]] std::string pseudo(unsigned protocol, std::size_t length) const {
    return source + route_end + big_endian(protocol, 2) + big_endian(length, 2);
  }

  [[nodiscard]] Both around(unsigned protocol, const Both& rest) const {
    const std::size_t length = extra.size() + rest.finished.size();
    if (source.size() == 16) {
      return rest.after(big_endian(0x60000000, 4) + big_endian(length, 2) +
                        big_endian((extra.empty() ? protocol : 43) << 8U | 64U, 2) + source + destination +
                        (extra.empty() ? "" : big_endian(protocol, 1) + extra.substr(1)));
    }
    std::string header = big_endian(0x4500 + 0x40 * extra.size(), 2) + big_endian(20 + length, 2) + "id" +
                         big_endian(0x400040, 3) + big_endian(protocol << 16U, 3) + source + destination +
                         extra;
    return rest.after(header.replace(10, 2, big_endian(~slow_sum(header), 2)));
  }

  [[nodiscard]] Both tcp(std::size_t payload = 101, const std::string& options = "") const {
    const std::string segment = "portseq.ack." + big_endian(0x5018 + 0x400 * options.size(), 2) + "wn" +
                                big_endian(0, 4) + options + std::string(payload, 'p');
    const auto with = [&](unsigned sum) { return std::string(segment).replace(16, 2, big_endian(sum, 2)); };
    return around(
        6, {with(~slow_sum(pseudo(6, segment.size()) + segment)), with(slow_sum(pseudo(6, segment.size())))});
  }

  // Its checksum is that of the finished packet.
  [[nodiscard]] Both udp(unsigned port, const Both& rest, bool checksum = true) const {
    const std::string header = "sp" + big_endian(port, 2) + big_endian(8 + rest.finished.size(), 2);
    const unsigned sum = ~slow_sum(pseudo(17, 8 + rest.finished.size()) + header + rest.finished);
    return around(17, rest.after(header + big_endian(checksum ? sum : 0, 2)));
  }
};

const Ip kIpv4{"from", "dest"};
const Ip kIpv6{"one IPv6 address", "and then another"};
const std::string kVxlan = HexStringToBytes("08000000000009000200000000020200000000010800");

std::string datagram_of(const std::string& ip) {
  return kVxlan.substr(0, 20) + big_endian(ip[0] >> 4 == 4 ? 0x0800 : 0x86dd, 2) + ip;
}

// The IP packet as it goes on, or what is done instead.
std::string forwarded(const std::string& ip, OffloadMemory& memory) {
  std::string datagram = datagram_of(ip);
  PacketHeader header;
  if (parse_vxlan(bytes_of(datagram), header) != PacketFault::kNone) return "malformed";
  if (const auto packet = memory.find(bytes_of(datagram), header, 8972, kSafeInnerMtu)) {
    if (!packet->can_be_finished()) return "counted";
    if (packet->segments() > 1) return "cut";
    packet->finish();
  }
  return datagram.substr(kVxlanOverhead);
}

std::string forwarded(const std::string& ip) {
  OffloadMemory memory;
  return forwarded(ip, memory);
}

void expect_finished(const Both& packet) {
  EXPECT_TRUE(forwarded(packet.unfinished) == packet.finished);
  EXPECT_TRUE(forwarded(packet.finished) == packet.finished);
}

TEST(InnerTunnel, TheInnermostChecksumIsFinished) {
  const std::string geneve = HexStringToBytes("2000655800000900") + std::string(128, 'o') + kVxlan.substr(8);
  for (const Ip& outer : {kIpv4, kIpv6}) {
    for (const Ip& inner : {kIpv4, kIpv6}) {
      for (const std::size_t payload : {0, 101, 5000}) {
        const Both tcp = inner.tcp(payload);
        expect_finished(outer.udp(8472, tcp.after(kVxlan)));
        expect_finished(outer.udp(8472, tcp.after(kVxlan), /*checksum=*/false));
        expect_finished(outer.udp(6081, tcp.after(geneve)));
        expect_finished(outer.around(inner.source.size() == 4 ? 4 : 41, tcp));
        expect_finished(outer.around(47, tcp.after(HexStringToBytes("00000800"))));
        const std::string gre = HexStringToBytes("80000800");
        const std::string sum = big_endian(~slow_sum(gre + tcp.finished) << 16U, 4);
        expect_finished(outer.around(47, tcp.after(gre + sum)));
        expect_finished(outer.udp(4789, inner.udp(8472, tcp.after(kVxlan)).after(kVxlan)));
      }
    }
  }
}

// Among all ports, each level's checksum comes to equal the sum of its pseudo-header.
TEST(InnerTunnel, ATunnelsChecksumThatLooksUndoneHidesNothingInside) {
  const Both tcp = kIpv4.tcp(1).after(kVxlan);
  for (unsigned port = 0; port < 65'536; ++port) {
    if (port == 6081) continue;  // Geneve's, whose header is another.
    for (const Both& packet : {kIpv4.udp(port, tcp), kIpv4.udp(4789, kIpv4.udp(port, tcp).after(kVxlan))})
      ASSERT_TRUE(forwarded(packet.unfinished) == packet.finished) << port;
  }
}

TEST(InnerTunnel, AMacAddressDoesNotPassForAnIpv6Header) {
  for (const Ip& inner : {kIpv4, kIpv6}) {
    const Both tcp = inner.tcp();
    const std::string mac = HexStringToBytes("6a000000") + big_endian(14 + tcp.finished.size() - 40, 2);
    expect_finished(kIpv4.udp(4789, tcp.after(datagram_of(tcp.finished).substr(0, 22).replace(8, 6, mac))));
  }
}

TEST(InnerTunnel, AnUnfinishedPacketThatIsOnlyDataStaysAsItIs) {
  const Both captured{kIpv4.tcp().unfinished, kIpv4.tcp().unfinished};
  expect_finished(kIpv4.udp(4789, captured.after(kVxlan)));
  expect_finished(kIpv4.around(1, captured.after("ICMP err")));
}

TEST(InnerTunnel, AChecksumCoversTheEndOfASourceRoute) {
  const std::string end = "the last address";
  const std::string hop = kIpv6.destination;
  expect_finished(Ip{kIpv6.source, end, HexStringToBytes("0002040000000000") + end}.tcp());
  expect_finished(Ip{kIpv6.source, hop, HexStringToBytes("0004040101000000") + end + hop, end}.tcp());
  expect_finished(Ip{kIpv6.source, hop, HexStringToBytes("0002020100000000") + end, end}.tcp());
  expect_finished(Ip{"from", "next", HexStringToBytes("01830704") + "last", "last"}.tcp());
}

TEST(InnerTunnel, KnownIssueAnUnknownOrLongHeaderHidesAnUnfinishedChecksum) {
  const Both tcp = kIpv4.tcp();
  for (const Both& packet : {kIpv4.around(253, tcp), kIpv4.udp(9, tcp.after(std::string(80, '\0')), false)}) {
    EXPECT_TRUE(forwarded(packet.finished) == packet.finished);
    known_issue::fails("inner-tunnel-damaged",
                       [&] { EXPECT_TRUE(forwarded(packet.unfinished) == packet.finished); });
  }
}

TEST(InnerTunnel, WhatCannotBeFollowedIsCounted) {
  const Ip compressed{kIpv6.source, kIpv6.destination, HexStringToBytes("0001030188000000") + "8 bytes."};
  EXPECT_EQ(forwarded(compressed.tcp().unfinished), "counted");
  Both deep = kIpv4.tcp();
  for (int i = 0; i < 4; ++i) deep = kIpv4.around(4, deep);
  EXPECT_EQ(forwarded(deep.unfinished), "counted");
}

TEST(InnerTunnel, DamagedHeadersAreReadWithinTheDatagram) {
  const Ip routed{kIpv6.source, kIpv6.destination, HexStringToBytes("0002040100000000") + kIpv6.destination};
  const Ip optioned{"from", "next", HexStringToBytes("01830704") + "last", "last"};
  const std::string whole = routed.udp(6081, optioned.tcp(0).after(kVxlan), false).unfinished;
  for (std::size_t at = 0; at < whole.size(); ++at) {
    for (int value = 0; value < 256; ++value) {
      const std::string result = forwarded(std::string(whole).replace(at, 1, big_endian(value, 1)));
      ASSERT_TRUE(result.size() == whole.size() || result == "malformed" || result == "counted");
    }
  }
}

TEST(SignedSegment, IsNeverCut) {
  for (const char* option : {"01011312", "01011d12"})
    expect_finished(kIpv4.tcp(8000, HexStringToBytes(option) + "sixteen byte sum"));
  EXPECT_EQ(forwarded(kIpv4.tcp(8000, HexStringToBytes("0101080a") + "\x13\x1d times").unfinished), "cut");
}

// The payload's last word takes the right checksum through all its values.
// Calls `each` with 65,535 finished packets that differ in one word, and so have every checksum.
template <typename Each>
void for_every_checksum(std::size_t payload, Each each) {
  constexpr std::size_t kChecksumAt = 20 + 16;
  std::string packet = kIpv4.tcp(payload).finished;
  packet.replace(kChecksumAt, 2, 2, '\0').replace(packet.size() - 2, 2, 2, '\0');
  const unsigned rest = slow_sum(kIpv4.pseudo(6, packet.size() - 20) + packet.substr(20));
  for (unsigned word = 1; word < 65'536; ++word) {
    packet.replace(packet.size() - 2, 2, big_endian(word, 2));
    packet.replace(kChecksumAt, 2, big_endian(~slow_sum(big_endian(rest, 2) + big_endian(word, 2)), 2));
    each(packet);
  }
}

// The one of them that is also what a sender would hand over unfinished.
std::string ambiguous_packet(std::size_t payload) {
  const std::string undone = kIpv4.tcp(payload).unfinished.substr(0, 40);
  std::string found;
  for_every_checksum(payload, [&](const std::string& packet) {
    if (packet.starts_with(undone)) found = packet;
  });
  return found;
}

TEST(FinishedSegment, NoneIsCutWhateverItsChecksum) {
  OffloadMemory memory;
  int changed = 0;
  for_every_checksum(
      1410, [&](const std::string& packet) { changed += forwarded(packet, memory) != packet ? 1 : 0; });
  EXPECT_EQ(changed, 0);
}

TEST(FinishedSegment, ItsLookalikeIsCutInAFlowThatIsOffloaded) {
  const std::string packet = ambiguous_packet(1410);
  OffloadMemory memory;
  EXPECT_TRUE(forwarded(packet, memory) == packet);
  forwarded(kIpv4.tcp(0).unfinished, memory);
  EXPECT_EQ(forwarded(packet, memory), "cut");
  forwarded(kIpv4.tcp(1410).finished, memory);
  EXPECT_TRUE(forwarded(packet, memory) == packet);
  EXPECT_EQ(forwarded(kIpv4.tcp(1410).unfinished, memory), "cut");
}

TEST(FinishedSegment, ItsLookalikeIsCutIfItCouldNotGoOnWhole) {
  EXPECT_EQ(forwarded(ambiguous_packet(20'000)), "cut");
}

TEST(Solicitation, NamesTheAddressThatItAsksFor) {
  const std::string wanted = "the last address";
  const std::string message = HexStringToBytes("8700000000000000") + wanted;
  const Ip multicast{kIpv6.source, HexStringToBytes("ff0200000000000000000001ff") + "ess"};
  const auto solicited = [](const Ip& ip, unsigned protocol, const std::string& rest) {
    std::string datagram = datagram_of(ip.around(protocol, {rest, rest}).finished);
    return solicited_address(bytes_of(datagram));
  };
  EXPECT_EQ(solicited(multicast, 58, message),
            load_address(Family::kIpv6, std::as_bytes(std::span(wanted)).data()).in(Scope::on(9)));
  EXPECT_FALSE(solicited(multicast, 58, message.substr(0, 23)));
  EXPECT_FALSE(solicited(multicast, 17, message));
  EXPECT_FALSE(solicited(kIpv6, 58, message));
  EXPECT_FALSE(solicited(kIpv4, 58, ""));
}

}  // namespace
}  // namespace tidegate

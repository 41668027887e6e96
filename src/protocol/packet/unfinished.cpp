#include "packet/unfinished.h"

#include <algorithm>
#include <array>

#include "packet/octets.h"
#include "packet/vxlan.h"

namespace tidegate {
namespace {

using namespace octets;  // NOLINT(google-build-using-namespace): nearly every line uses it.

constexpr unsigned kHopByHopOptions = 0;
constexpr unsigned kDestinationOptions = 60;
constexpr unsigned kFragmentBits = 0x3fff;
constexpr std::size_t kUdpHeaderBytes = 8;
constexpr std::size_t kTcpHeaderBytes = 20;
constexpr std::size_t kTcpFlagsOffset = 13;
constexpr std::byte kFinAndPush{0x09};
constexpr std::byte kSynResetAndUrgent{0x26};
constexpr std::byte kWindowReduced{0x80};

constexpr std::size_t kEthernetMtu = 1500;
constexpr std::size_t kSafeMtu = 1280;  // IPv6's minimum, which tunnels are built to carry.

// These two bound what repeating the headers adds, and so kMostGrowth.
constexpr std::size_t kLeastMtu = 576;
constexpr std::size_t kMostHeaderBytes = 256;

}  // namespace

std::optional<UnfinishedPacket> UnfinishedPacket::find(Writable datagram, const PacketHeader& header,
                                                       std::size_t longest_datagram) {
  UnfinishedPacket packet;
  packet.ip_ = inner_offset(datagram);
  packet.datagram_ = datagram.first(packet.ip_ + header.length);
  packet.family_ = header.source.family;
  if (!packet.find_transport()) return std::nullopt;
  // A sum is never zero, which in UDP stands for no checksum.
  const unsigned field = read16(datagram, packet.checksum_offset());
  if (field == 0 || field != packet.pseudo_header_sum(packet.datagram_.size())) return std::nullopt;
  if (packet.protocol_ == kTcp) packet.plan_segments(longest_datagram);
  return packet;
}

// A sender finishes a packet before it fragments it.
bool UnfinishedPacket::find_transport() {
  const std::size_t end = datagram_.size();
  if (family_ == Family::kIpv4) {
    if ((read16(datagram_, ip_ + 6) & kFragmentBits) != 0) return false;
    protocol_ = read8(datagram_, ip_ + 9);
    transport_ = ip_ + ipv4_header_bytes(datagram_.subspan(ip_));
  } else {
    protocol_ = read8(datagram_, ip_ + 6);
    transport_ = ip_ + kIpv6HeaderBytes;
    while ((protocol_ == kHopByHopOptions || protocol_ == kDestinationOptions) &&
           transport_ + 2 <= std::min(end, ip_ + kMostHeaderBytes)) {
      protocol_ = read8(datagram_, transport_);
      transport_ += (std::size_t{read8(datagram_, transport_ + 1)} + 1) * 8;
    }
  }
  if (protocol_ == kUdp) return transport_ + kUdpHeaderBytes <= end;
  if (protocol_ != kTcp || transport_ + kTcpHeaderBytes > end) return false;
  payload_ = transport_ + std::size_t{read8(datagram_, transport_ + 12) >> 4U} * 4;
  return transport_ + kTcpHeaderBytes <= payload_ && payload_ <= end;
}

std::size_t UnfinishedPacket::checksum_offset() const { return transport_ + (protocol_ == kTcp ? 16 : 6); }

unsigned UnfinishedPacket::pseudo_header_sum(std::size_t end) const {
  const Bytes addresses =
      family_ == Family::kIpv4 ? datagram_.subspan(ip_ + 12, 8) : datagram_.subspan(ip_ + 8, 32);
  return ones_sum(addresses, protocol_ + end - transport_);
}

// The size that the sender meant is not passed on, and a larger one may not fit the rest of the path. But a
// sender that has enough to say hands down a whole number of segments, which gives a usual MTU away.
void UnfinishedPacket::plan_segments(std::size_t longest_datagram) {
  const std::size_t hop_mtu = longest_datagram - std::min(longest_datagram, ip_);
  if (datagram_.size() - ip_ <= std::min(kEthernetMtu, hop_mtu)) return;
  const std::size_t headers = payload_ - ip_;
  if (hop_mtu < kLeastMtu || headers > kMostHeaderBytes ||
      (datagram_[transport_ + kTcpFlagsOffset] & kSynResetAndUrgent) != std::byte{0}) {
    return;
  }
  const std::array<std::size_t, 4> usual = {1450, kEthernetMtu, 9000, hop_mtu};
  const auto* const meant = std::ranges::find_if(usual, [&](std::size_t mtu) {
    return mtu <= hop_mtu && (datagram_.size() - payload_) % (mtu - headers) == 0;
  });
  segment_payload_ = (meant != usual.end() ? *meant : std::min(kSafeMtu, hop_mtu)) - headers;
}

std::size_t UnfinishedPacket::segments() const {
  return segment_payload_ == 0 ? 1 : (datagram_.size() - payload_ + segment_payload_ - 1) / segment_payload_;
}

void UnfinishedPacket::finish() const { set_checksum(datagram_); }

void UnfinishedPacket::set_checksum(Writable datagram) const {
  write16(datagram, checksum_offset(), 0);
  const unsigned checksum =
      ~ones_sum(datagram.subspan(transport_), pseudo_header_sum(datagram.size())) & 0xffffU;
  write16(datagram, checksum_offset(), checksum == 0 && protocol_ == kUdp ? 0xffff : checksum);
}

Writable UnfinishedPacket::write_segment(std::size_t index, Writable room, PacketHeader& header) const {
  const Bytes rest = datagram_.subspan(payload_ + index * segment_payload_);
  const Bytes payload = rest.first(std::min(rest.size(), segment_payload_));
  const Writable segment = room.first(payload_ + payload.size());
  std::ranges::copy(payload, std::ranges::copy(datagram_.first(payload_), segment.begin()).out);

  const Writable ip = segment.subspan(ip_);
  header.length = ip.size();
  if (family_ == Family::kIpv4) {
    write16(ip, 2, ip.size());
    write16(ip, 4, read16(ip, 4) + index);
    set_ipv4_checksum(ip);
  } else {
    write16(ip, 4, ip.size() - kIpv6HeaderBytes);
  }
  const Writable tcp = segment.subspan(transport_);
  write32(tcp, 4, read32(tcp, 4) + index * segment_payload_);
  if (index > 0) tcp[kTcpFlagsOffset] &= ~kWindowReduced;
  if (payload.size() < rest.size()) tcp[kTcpFlagsOffset] &= ~kFinAndPush;
  set_checksum(segment);
  return segment;
}

}  // namespace tidegate

#include "packet/unfinished.h"

#include <algorithm>

#include "packet/octets.h"
#include "packet/vxlan.h"

namespace tidegate {
namespace {

using namespace octets;  // NOLINT(google-build-using-namespace): nearly every line uses it.

constexpr std::size_t kTcpHeaderBytes = 20;
constexpr std::size_t kTcpFlagsOffset = 13;
constexpr std::byte kFinAndPush{0x09};
constexpr std::byte kSynResetAndUrgent{0x26};
constexpr std::byte kWindowReduced{0x80};

constexpr unsigned kMd5Option = 19;
constexpr unsigned kAuthenticationOption = 29;
constexpr int kMostLayers = 4;

// This and kLeastInnerMtu bound what repeating the headers adds, and so kMostGrowth.
constexpr std::size_t kMostHeaderBytes = 256;

// Linux's remote checksum offload: a flag in the VXLAN header, and the checksum's place in its last byte, ask
// the far end to finish the checksum. Doing that to a finished one spoils it.
void cancel_remote_checksum(Writable datagram) {
  constexpr std::byte kAsked{0x20};
  if ((datagram[1] & kAsked) == std::byte{0}) return;
  datagram[1] &= ~kAsked;
  datagram[7] = std::byte{0};
}

// It states the length of a whole BIG TCP packet, in a header of its own, and no segment may have it (RFC
// 2675). Returns how many bytes are gone.
std::size_t remove_jumbo_option(Writable ip) {
  constexpr std::size_t kBytes = 8;
  constexpr unsigned kJumbo = 0xc204;
  const Writable rest = ip.subspan(kIpv6HeaderBytes);
  if (read8(ip, 6) != 0 || read8(rest, 1) != 0 || read16(rest, 2) != kJumbo) return 0;
  ip[6] = rest[0];
  std::ranges::copy(rest.subspan(kBytes), rest.begin());
  write16(ip, 4, rest.size() - kBytes);
  return kBytes;
}

// The layer has one that covers what it carries.
bool has_checksum(Bytes datagram, const Layer& tunnel) {
  return tunnel.protocol == kUdp ? read16(datagram, tunnel.transport + 6) != 0
                                 : tunnel.protocol == kGre && read8(datagram, tunnel.transport) >= 0x80;
}

}  // namespace

std::optional<UnfinishedPacket> UnfinishedPacket::find(Writable datagram, const PacketHeader& header,
                                                       std::size_t longest_datagram, std::size_t inner_mtu) {
  const std::size_t ip = inner_offset(datagram);
  datagram = datagram.first(ip + header.length);
  std::optional<Layer> layer = Layer::read(datagram, ip);
  std::optional<Layer> tunnel;  // The outermost with a checksum.
  // A tunnel's own checksum looks undone by chance for one flow and size in 65,536, so the inside goes first.
  std::optional<UnfinishedPacket> found;
  for (int depth = 1; layer; ++depth) {
    UnfinishedPacket packet(datagram, *layer);
    if (!packet.can_be_finished()) return found.value_or(packet);
    if (packet.lacks_checksum() && (!tunnel || packet.completes(*tunnel))) {
      if (depth == 1 && layer->protocol == kTcp)
        packet.plan_segments(std::min(inner_mtu, longest_datagram - std::min(longest_datagram, ip)));
      found = packet;
    }
    const std::optional<Layer> inner = layer->inner(datagram);
    if (inner && !tunnel && has_checksum(datagram, *layer)) tunnel = layer;
    layer = inner;
    if (layer && depth == kMostLayers) layer->destination.reset();
  }
  return found;
}

bool UnfinishedPacket::lacks_checksum() const {
  const std::size_t length = datagram_.size() - layer_.transport;
  if (layer_.protocol == kTcp) {
    if (length < kTcpHeaderBytes) return false;
    const std::size_t header = payload_offset() - layer_.transport;
    if (header < kTcpHeaderBytes || header > length) return false;
  } else if (layer_.protocol != kUdp || length < kUdpHeaderBytes) {
    return false;
  }
  // A sum is never zero, which in UDP stands for no checksum.
  return read16(datagram_, checksum_offset()) == layer_.pseudo_header_sum(datagram_, length);
}

// Whether the tunnel's checksum will be right once this one is. Otherwise this is only data, such as a packet
// that was captured. A finished packet sums to the complement of its pseudo-header.
bool UnfinishedPacket::completes(const Layer& tunnel) const {
  const unsigned finished = ~read16(datagram_, checksum_offset()) & 0xffffU;
  const unsigned pseudo_header =
      tunnel.protocol == kUdp ? tunnel.pseudo_header_sum(datagram_, datagram_.size() - tunnel.transport) : 0;
  const Bytes between = datagram_.subspan(tunnel.transport, layer_.transport - tunnel.transport);
  return ones_sum(between, finished + pseudo_header) == 0xffff;
}

std::size_t UnfinishedPacket::checksum_offset() const {
  return layer_.transport + (layer_.protocol == kTcp ? 16 : 6);
}

std::size_t UnfinishedPacket::payload_offset() const {
  return layer_.transport + std::size_t{read8(datagram_, layer_.transport + 12) >> 4U} * 4;
}

// A signature (RFC 2385, RFC 5925) covers one whole segment, so no sender leaves such a packet to be cut.
bool UnfinishedPacket::is_signed() const {
  for (std::size_t at = layer_.transport + kTcpHeaderBytes; at + 2 <= payload_offset();) {
    const unsigned kind = read8(datagram_, at);
    if (kind == kMd5Option || kind == kAuthenticationOption) return true;
    if (kind == 0) break;
    at += kind == 1 ? 1 : std::max(read8(datagram_, at + 1), 2U);
  }
  return false;
}

// The size that the sender meant is not passed on, and cannot be told from the packet's: one segment for one
// path is two for another. So whatever is longer than the inner path is known to carry is cut.
void UnfinishedPacket::plan_segments(std::size_t mtu) {
  const std::size_t headers = payload_offset() - layer_.ip;
  if (datagram_.size() - layer_.ip <= mtu || mtu < kLeastInnerMtu || headers > kMostHeaderBytes ||
      (datagram_[layer_.transport + kTcpFlagsOffset] & kSynResetAndUrgent) != std::byte{0} || is_signed()) {
    return;
  }
  segment_payload_ = mtu - headers;
}

std::size_t UnfinishedPacket::segments() const {
  if (segment_payload_ == 0) return 1;
  return (datagram_.size() - payload_offset() + segment_payload_ - 1) / segment_payload_;
}

std::optional<TcpData> UnfinishedPacket::tcp_data() const {
  if (!can_be_finished() || layer_.protocol != kTcp || layer_.ip != inner_offset(datagram_))
    return std::nullopt;
  return TcpData{.sequence = read32(datagram_, layer_.transport + 4),
                 .length = static_cast<std::uint32_t>(datagram_.size() - payload_offset()),
                 .is_cut = segment_payload_ != 0};
}

void UnfinishedPacket::limit_segment_size(std::size_t bytes) {
  if (segment_payload_ == 0 || bytes < segment_payload_)
    plan_segments(std::max(payload_offset() - layer_.ip + bytes, kLeastInnerMtu));
}

bool UnfinishedPacket::may_be_finished() const {
  const Bytes transport = datagram_.subspan(layer_.transport);
  return ones_sum(transport, layer_.pseudo_header_sum(datagram_, transport.size())) == 0xffff;
}

void UnfinishedPacket::finish() const { set_checksum(datagram_); }

void UnfinishedPacket::set_checksum(Writable datagram) const {
  cancel_remote_checksum(datagram);
  write16(datagram, checksum_offset(), 0);
  const Bytes transport = datagram.subspan(layer_.transport);
  const unsigned checksum =
      ~ones_sum(transport, layer_.pseudo_header_sum(datagram, transport.size())) & 0xffffU;
  write16(datagram, checksum_offset(), checksum == 0 && layer_.protocol == kUdp ? 0xffff : checksum);
}

Writable UnfinishedPacket::write_segment(std::size_t index, Writable room, PacketHeader& header) const {
  const std::size_t headers = payload_offset();
  const Bytes rest = datagram_.subspan(headers + index * segment_payload_);
  const Bytes payload = rest.first(std::min(rest.size(), segment_payload_));
  const Writable segment = room.first(headers + payload.size());
  std::ranges::copy(payload, std::ranges::copy(datagram_.first(headers), segment.begin()).out);

  const Writable ip = segment.subspan(layer_.ip);
  if (layer_.ipv4) {
    write16(ip, 2, ip.size());
    write16(ip, 4, read16(ip, 4) + index);
    set_ipv4_checksum(ip);
  } else {
    write16(ip, 4, ip.size() - kIpv6HeaderBytes);
  }
  const Writable tcp = segment.subspan(layer_.transport);
  write32(tcp, 4, read32(tcp, 4) + index * segment_payload_);
  if (index > 0) tcp[kTcpFlagsOffset] &= ~kWindowReduced;
  if (payload.size() < rest.size()) tcp[kTcpFlagsOffset] &= ~kFinAndPush;
  set_checksum(segment);
  header.length = ip.size() - (layer_.ipv4 ? 0 : remove_jumbo_option(ip));
  return segment.first(layer_.ip + header.length);
}

}  // namespace tidegate

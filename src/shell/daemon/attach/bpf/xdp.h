#pragma once

#include "daemon/attach/bpf/departure.h"

// Polices and forwards the usual packets in the driver, before the kernel has done any work for them. Every
// other packet *climbs*: it goes on unchanged and unpaid, to the programs at tcx and the kernel's own path.
namespace tidegate::attach {
namespace {

// An Ethernet header's two addresses and its type.
struct Ethernet {
  XdpRoute::LinkAddress destination;
  XdpRoute::LinkAddress source;
  std::uint16_t type;
};

// The ones' complement sum of an IPv4 header without options, which is the same in either byte order.
std::uint16_t header_sum(const std::byte* ip) {
  const auto* const words = reinterpret_cast<const std::uint32_t*>(ip);
  std::uint64_t sum = std::uint64_t{words[0]} + words[1] + words[2] + words[3] + words[4];
  sum = (sum & 0xffffU) + (sum >> 16U);
  sum = (sum & 0xffffU) + (sum >> 16U);
  return sum + (sum >> 16U);
}

// As in DeviceFacts.
std::uint64_t number_of(const XdpRoute::LinkAddress& address) {
  return std::bit_cast<std::uint64_t>(std::array<std::uint16_t, 4>{address[0], address[1], address[2]});
}

bool is_ipv4(const Frame& frame) { return frame.header.source.family == Family::kIpv4; }

// The kernel drops packets from the others: unspecified, loopback, multicast, link-local and its own.
bool is_usual_source(const Address& source) {
  const unsigned first = source.family == Family::kIpv4 ? source.low >> 24U : source.high >> 56U;
  const bool is_special = source.family == Family::kIpv4 ? first == 127 || first >= 224 : first == 0xff;
  return first != 0 && !is_special && !is_own(source);
}

// Whether it is for this port, and is whole and sound plain IP without options, which a router only passes
// on.
bool read_usual(const xdp_md& context, const XdpPort& port, Frame& frame) {
  constexpr std::uint32_t kLongest = 16'383;  // More than a driver puts in one buffer.
  constexpr std::uint64_t kLeastPayload = ETH_ZLEN - ETH_HLEN;
  const std::byte* const start = start_of(context);
  if (!has_plain_headers(context, start)) return false;
  const auto& ethernet = *reinterpret_cast<const Ethernet*>(start);
  if (number_of(ethernet.destination) != port.address.get() ||
      !parse_plain(start, be16toh(ethernet.type), kAnyLength, frame))
    return false;

  const octets::Bytes ip(start + ETH_HLEN, octets::kIpv6HeaderBytes);
  const bool is_sound = is_ipv4(frame)
                            ? octets::read8(ip, 0) == 0x45 && octets::read8(ip, kTimeToLiveOffset) > 1 &&
                                  header_sum(ip.data()) == 0xffff
                            : octets::read8(ip, 0) >> 4U == 6 && octets::read8(ip, kHopLimitOffset) > 1 &&
                                  !is_ipv6_option(frame.protocol);
  const std::uint64_t length = wrapped<kLongest + 1>(frame.header.length);
  return is_sound && length == frame.header.length && has_bytes(context, ip.data(), length) &&
         !has_bytes(context, ip.data(), std::max(length, kLeastPayload) + 1) &&
         is_usual_source(frame.header.source);
}

XdpRoute next_hop(const Frame& frame) {
  const TrieKey key(Prefix{frame.header.destination, is_ipv4(frame) ? std::uint8_t{32} : std::uint8_t{128}});
  XdpRoute* const route = call<BPF_FUNC_map_lookup_elem, XdpRoute*>(&routes, &key);
  return route == nullptr ? XdpRoute{} : *route;
}

int send(const xdp_md& context, const Frame& frame, const XdpRoute& hop, bool marks_congestion) {
  std::byte* const start = start_of(context);
  if (!has_plain_headers(context, start)) return XDP_ABORTED;  // It has them, but the verifier has forgotten.
  const auto own =
      std::bit_cast<std::array<std::uint16_t, 4>>(wrapped_at(shared().xdp_ports, hop.device).address.get());
  auto& ethernet = *reinterpret_cast<Ethernet*>(start);
  ethernet.destination = hop.address;
  ethernet.source = {own[0], own[1], own[2]};

  auto* const ip = reinterpret_cast<std::uint8_t*>(start + ETH_HLEN);
  if (marks_congestion) *reinterpret_cast<std::uint16_t*>(ip) |= congestion_bits(is_ipv4(frame));
  if (is_ipv4(frame)) {
    auto& checksum = *reinterpret_cast<std::uint16_t*>(ip + octets::kIpv4ChecksumOffset);
    --ip[kTimeToLiveOffset];
    checksum = 0;
    checksum = ~header_sum(start + ETH_HLEN);
  } else {
    --ip[kHopLimitOffset];
  }
  return call<BPF_FUNC_redirect>(hop.device, 0UL);
}

// For the DriverWatch. It takes what an outgoing program returns, and returns that.
int count_for_driver(const Packet& packet, int action) {
  if (action != kGoOn || wrapped_at(shared().xdp_ports, packet.ifindex).device.load() != packet.ifindex)
    return action;
  if (CoreMemory* const core = this_core()) wrapped_at(core->kernel_frames, packet.ifindex).add(1);
  return action;
}

// For the RouteCopier's sockets. The kernel runs it inside the command that makes the change. Returns how
// many bytes of the notice to keep.
int count_notice(const Packet& packet) {
  ++shared().notices_come;
  return packet.len;
}

// Only a packet with one end to pay here stays in the driver: one that had paid its source could not climb.
int police_early(const xdp_md& context) {
  CoreMemory* const core = this_core();
  const std::uint32_t entered_at = context.ingress_ifindex;
  const XdpPort& entry = wrapped_at(shared().xdp_ports, entered_at);
  if (core == nullptr || entry.device.load() != entered_at) return XDP_PASS;
  Frame& frame = new_frame(*core);
  if (!read_usual(context, entry, frame)) return XDP_PASS;
  const XdpRoute hop = next_hop(frame);
  const XdpPort& exit = wrapped_at(shared().xdp_ports, hop.device);
  const bool is_from_member = entry.faces_members.get();
  if (hop.device == 0 || exit.device.load() != hop.device || exit.faces_members.get() == is_from_member ||
      frame.header.length > exit.mtu.get())
    return XDP_PASS;

  const Direction direction = is_from_member ? Direction::kEgress : Direction::kIngress;
  if (core->climbing_flows != 0 && (core->climbing_flows & climbing_bit(frame, direction)) != 0)
    return XDP_PASS;
  frame.is_in_driver = true;
  const bool is_current = shared().notices_heeded.load() == shared().notices_come.load();
  const Outcome outcome = is_current ? decide(*core, frame, direction) : Outcome{};
  if (outcome.verdict == Verdict::kHold) {
    core->climbing_flows |= climbing_bit(frame, direction);
    return XDP_PASS;
  }
  if (outcome.verdict == Verdict::kDrop) {
    core->dropped_packets.add(1);
    return XDP_DROP;
  }
  core->passed_packets.add(1);
  wrapped_at(core->xdp_frames, hop.device).add(1);
  bill(*core, outcome.cap, frame.header.length);
  return send(context, frame, hop, outcome.verdict == Verdict::kMark);
}

}  // namespace
}  // namespace tidegate::attach

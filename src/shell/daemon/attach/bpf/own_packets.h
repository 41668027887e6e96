#pragma once

#include "daemon/attach/bpf/frame.h"

// The number by which Linux tells the programs of this network namespace's sockets. It is 0 before
// Linux 6.13, whose verifier then skips the calls that it would refuse.
extern "C" {
[[gnu::section(".rodata.own")]] extern const volatile std::uint64_t own_namespace = 0;
}

// Tells the machine's own packets from those that it forwards, and from those of containers and virtual
// machines that share one of its devices.
namespace tidegate::attach {

// By their offsets in an Ethernet header.
enum class LinkEnd : std::uint8_t { kReceiver = 0, kSender = ETH_ALEN };

[[nodiscard]] inline std::uint64_t link_address(Packet& packet, LinkEnd end) {
  std::uint64_t address = 0;
  call<BPF_FUNC_skb_load_bytes>(&packet, static_cast<unsigned>(end), &address, ETH_ALEN);
  return address;
}

[[nodiscard]] inline bool has_own_link_address(Packet& packet, LinkEnd end) {
  const DeviceFacts facts = facts_of(packet.ifindex);
  return (facts.traits & kBare) != 0 || link_address(packet, end) == facts.link_address;
}

[[nodiscard]] inline Published<std::uint64_t>& place_of_own(std::uint64_t link_address) {
  return wrapped_at(shared().own_link_addresses, scramble(link_address) >> 32U);
}

// Whether containers share the device's own link address. The source that showed it may have been a new one
// of the machine's.
extern "C" [[gnu::noinline]] int has_guests(unsigned device) {
  const Address guest = wrapped_at(shared().exits, device).guest;
  return guest.low != 0 && !is_own(guest);
}

inline void note_guest(const Packet& packet, const Address& source) {
  if (has_guests(packet.ifindex) == 0) wrapped_at(shared().exits, packet.ifindex).guest = source;
}

// While no daemon runs, nothing tells the programs of the machine's new IP addresses.
extern "C" [[gnu::noinline]] int may_have_new_address(__sk_buff* packet, unsigned end) {
  if (!has_daemon_gone() || has_guests(packet->ifindex) != 0) return 0;
  const std::uint64_t address = link_address(*packet, static_cast<LinkEnd>(end));
  return has_own_link_address(*packet, static_cast<LinkEnd>(end)) ||
         (address != 0 && place_of_own(address).get() == address);
}

[[nodiscard]] inline bool has_seen_guests(const Packet& packet) {
  return wrapped_at(shared().exits, packet.ifindex).shares_link.get() || has_guests(packet.ifindex) != 0;
}

// Whether all that comes in at this port is for the machine, which can forward it only by an outgoing hook.
[[nodiscard]] inline bool has_no_guests(const Packet& packet) {
  return !has_seen_guests(packet) && has_trait(packet.ifindex, kOnlyOwnFrames);
}

// A new macvlan shows by its answers to ARP before the daemon finds it.
inline void note_link_sender(Packet& packet) {
  Published<bool>& shares_link = wrapped_at(shared().exits, packet.ifindex).shares_link;
  if (!shares_link.get() && has_trait(packet.ifindex, kOnlyOwnFrames | kBridged) &&
      !has_own_link_address(packet, LinkEnd::kSender) &&
      link_address(packet, LinkEnd::kReceiver) % 2 == 0)  // A bridge's port greets others by its own address.
    shares_link.set(true);
}

// Whether one of the machine's tunnels may have made it.
[[nodiscard]] inline bool may_be_tunnel(const Frame& frame) {
  constexpr unsigned kIcmp = 1;
  constexpr unsigned kIgmp = 2;
  constexpr unsigned kIcmpOfIpv6 = 58;
  return frame.protocol != octets::kTcp && frame.protocol != kIcmp && frame.protocol != kIgmp &&
         frame.protocol != kIcmpOfIpv6;
}

enum class WireGuard : std::uint8_t { kNone, kControl, kData };

// Each of its messages begins with a type from 1 to 4, and three zeros. The last type has a packet inside,
// unless it only keeps the way open. What does not show all its types may be data too.
extern "C" [[gnu::noinline]] int read_wireguard(__sk_buff* packet, FrameWords* words) {
  constexpr unsigned kData = 4;
  constexpr unsigned kEmptyBytes = 32;
  if (words == nullptr || !shared().has_wireguard.get()) return static_cast<int>(WireGuard::kNone);
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const bool is_ipv6 = frame.header.source.family == Family::kIpv6;
  const bool hides_type = frame.protocol == kFragment || (is_ipv6 && is_ipv6_option(frame.protocol)) ||
                          (frame.protocol == octets::kUdp && frame.segments > 1);
  if (hides_type && !is_multicast(frame.header.destination)) return static_cast<int>(WireGuard::kData);
  const std::uint32_t headers = frame.ip_header_bytes + octets::kUdpHeaderBytes;
  std::uint32_t type = 0;
  if (frame.protocol == octets::kUdp) std::ignore = load(*packet, frame.ip_offset + headers, type);
  type = le32toh(type);
  if (type == 0 || type > kData) return static_cast<int>(WireGuard::kNone);
  const bool has_data = type == kData && frame.header.length > headers + kEmptyBytes;
  return static_cast<int>(has_data ? WireGuard::kData : WireGuard::kControl);
}

enum class Owner : std::uint8_t { kUnknown, kMachine, kGuest };

// The kernel's own sockets, as for ICMP, go back to the first namespace while their packets may still wait.
[[nodiscard]] inline Owner owner_of(Packet& packet, const bpf_sock& socket) {
  constexpr unsigned kTapSocket = 0;  // AF_UNSPEC
  if (socket.family == kTapSocket) return Owner::kGuest;
  if (own_namespace == 0) return Owner::kUnknown;
  const auto number = call<BPF_FUNC_get_netns_cookie, std::uint64_t>(&packet);
  if (number == own_namespace) return Owner::kMachine;
  return number == call<BPF_FUNC_get_netns_cookie, std::uint64_t>(nullptr) ? Owner::kUnknown : Owner::kGuest;
}

// For an IP packet at an outgoing hook that has come in at no device. So has one from a macvlan's guest, one
// that a tunnel or PPP has wrapped, and a fragment that the machine has made of a forwarded IPv6 packet. A
// source that is not known as the machine's may be a new address, or a transparent proxy's.
extern "C" [[gnu::noinline]] int is_sent_by_machine(__sk_buff* packet, FrameWords* words) {
  constexpr unsigned kPacketSocket = 17;  // AF_PACKET
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const bool has_own_source = is_own(frame.header.source);
  const auto may_be_new = [&] {
    return may_have_new_address(packet, static_cast<unsigned>(LinkEnd::kSender)) != 0;
  };
  const bpf_sock* const socket = packet->sk;
  if (socket == nullptr) {
    if (frame.is_in_pppoe) return 0;
    if (!has_own_source) return !may_be_tunnel(frame) && may_be_new();
    // The copies that a bridge makes have no socket either.
    return !may_be_tunnel(frame) || is_multicast(frame.header.destination) ||
           is_own(frame.header.destination) ||
           static_cast<WireGuard>(read_wireguard(packet, words)) == WireGuard::kControl;
  }
  // A switch in user space sends other hosts' frames by a packet socket.
  const bool is_raw = socket->family == kPacketSocket;
  const Owner owner = owner_of(*packet, *socket);
  if (owner == Owner::kMachine && !is_raw) {
    const std::uint64_t sender = frame.link_bytes == 0 ? 0 : link_address(*packet, LinkEnd::kSender);
    place_of_own(sender).update(sender);
    return 1;
  }
  if (owner != Owner::kGuest && (has_own_source || may_be_new())) return 1;
  if (owner != Owner::kMachine && !stays_on_link(frame.header.destination) &&
      has_own_link_address(*packet, LinkEnd::kSender))
    note_guest(*packet, frame.header.source);
  return 0;
}

}  // namespace tidegate::attach

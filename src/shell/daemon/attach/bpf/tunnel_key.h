#pragma once

#include "daemon/attach/bpf/own_packets.h"

// A tunnel in `external` mode learns its far end from each packet's route, which a packet loses on its way
// through a TAP. So its Origin keeps that key.
namespace tidegate::attach {

static_assert(sizeof(bpf_tunnel_key) >= sizeof Origin::tunnel_key);

// Of the key's flags, in network order: see Linux's if_tunnel.h.
inline constexpr unsigned kTunnelChecksum = 0x01;
inline constexpr unsigned kTunnelSequence = 0x08;
inline constexpr unsigned kTunnelDontFragment = 0x0100;
inline constexpr unsigned kTunnelOptions = 0x5800;

[[nodiscard]] inline bpf_tunnel_key& key_in(auto& origin) {
  return reinterpret_cast<bpf_tunnel_key&>(origin.tunnel_key);
}

[[nodiscard]] inline bool read_tunnel_key(Packet& packet, unsigned version, auto& key) {
  return call<BPF_FUNC_skb_get_tunnel_key>(
             &packet, &key, sizeof key, (version == 6 ? BPF_F_TUNINFO_IPV6 : 0UL) | BPF_F_TUNINFO_FLAGS) == 0;
}

// A program cannot put options back, and Linux has room for only one of its keys on each core, so the next
// packet would overwrite that of one in a queue. Such a packet is routed again. Returns false if it cannot
// be.
[[nodiscard]] inline bool keep_tunnel_key(Packet& packet, Origin& origin) {
  origin.tunnel_version = 0;
  origin.needs_route = false;
  if (origin.toll.is_incoming || !has_trait(packet.ifindex, kWraps)) return true;
  origin.tunnel_version = read_tunnel_key(packet, 4, origin.tunnel_key)   ? 4
                          : read_tunnel_key(packet, 6, origin.tunnel_key) ? 6
                                                                          : 0;
  origin.needs_route =
      origin.tunnel_version != 0 && ((be16toh(key_in(origin).tunnel_flags) & kTunnelOptions) != 0 ||
                                     wrapped_at(shared().exits, packet.ifindex).has_queue.get());
  return !origin.needs_route || has_own_link_address(packet, LinkEnd::kSender);
}

// The second route may differ, as it does not go by the incoming device or the ports.
[[nodiscard]] inline bool has_same_key(Packet& packet, const Origin& origin) {
  decltype(Origin::tunnel_key) key{};
  if (!read_tunnel_key(packet, origin.tunnel_version, key)) return false;
  std::uint32_t differences = 0;
#pragma unroll
  for (unsigned i = 0; i < key.size(); ++i) differences |= key[i] ^ origin.tunnel_key[i];
  return differences == 0;
}

// Linux gives a key as its receiver sees it, and takes one as its sender does.
[[nodiscard]] inline bool restore_tunnel_key(Packet& packet, Origin& origin) {
  if (origin.tunnel_version == 0) return true;
  if (origin.needs_route) return has_same_key(packet, origin);
  bpf_tunnel_key& key = key_in(origin);
#pragma unroll
  for (unsigned i = 0; i < 4; ++i) std::swap(key.remote_ipv6[i], key.local_ipv6[i]);
  const unsigned had = be16toh(std::exchange(key.tunnel_flags, 0));
  const std::uint64_t flags = (origin.tunnel_version == 6 ? BPF_F_TUNINFO_IPV6 : 0) |
                              ((had & kTunnelChecksum) == 0 ? BPF_F_ZERO_CSUM_TX : 0) |
                              ((had & kTunnelSequence) != 0 ? BPF_F_SEQ_NUMBER : 0) |
                              ((had & kTunnelDontFragment) != 0 ? BPF_F_DONT_FRAGMENT : 0);
  return call<BPF_FUNC_skb_set_tunnel_key>(&packet, &key, sizeof origin.tunnel_key, flags) == 0;
}

}  // namespace tidegate::attach

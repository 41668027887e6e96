#pragma once

#include "daemon/attach/bpf/link_headers.h"

// The machine's devices, and a frame's link addresses.
namespace tidegate::attach {

[[nodiscard]] inline const Role* find_role(std::uint64_t key) {
  return call<BPF_FUNC_map_lookup_elem, const Role*>(&roles, &key);
}

[[nodiscard]] inline Role role_of(std::uint32_t device) {
  const Role* const role = find_role(device);
  return role == nullptr ? Role{} : *role;
}

inline constexpr unsigned kForHost = 0;       // PACKET_HOST
inline constexpr unsigned kForOtherHost = 3;  // PACKET_OTHERHOST

// By their offsets in an Ethernet header.
enum class LinkEnd : std::uint8_t { kReceiver = 0, kSender = ETH_ALEN };

[[nodiscard]] inline std::uint64_t link_address(Packet& packet, LinkEnd end) {
  std::uint64_t address = 0;
  call<BPF_FUNC_skb_load_bytes>(&packet, static_cast<unsigned>(end), &address, ETH_ALEN);
  return address;
}

[[nodiscard]] inline bool is_own(Packet& packet, LinkEnd end) {
  return find_role(Role::kByAddress + link_address(packet, end)) != nullptr;
}

[[nodiscard]] inline bool is_fellows(std::uint32_t device, std::uint64_t address) {
  return shared().may_be_fellow(address).get() &&
         find_role(Role::key_of_fellow(role_of(device).stack, address)) != nullptr;
}

[[nodiscard]] inline bool is_fellows(const Address& address) {
  return is_fellows(0, Role::as_link_address(address));
}

}  // namespace tidegate::attach

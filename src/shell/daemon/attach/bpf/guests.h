#pragma once

#include "daemon/attach/bpf/frame.h"

// The number by which Linux tells the programs of this network namespace's sockets. It is 0 before
// Linux 6.13, whose verifier then skips the calls that it would refuse.
extern "C" {
[[gnu::section(".rodata.own")]] extern const volatile std::uint64_t own_namespace = 0;
}

// Tells the machine's own frames from those of its *guests*: containers that share one of its devices.
namespace tidegate::attach {

enum class Owner : std::uint8_t { kUnknown, kMachine, kGuest };

// The kernel's own sockets, as for ICMP, go back to the first namespace while their packets may still wait.
[[nodiscard]] inline Owner owner_of_socket(Packet& packet) {
  if (own_namespace == 0 || packet.sk == nullptr) return Owner::kUnknown;
  const auto number = call<BPF_FUNC_get_netns_cookie, std::uint64_t>(&packet);
  if (number == own_namespace) return Owner::kMachine;
  return number == call<BPF_FUNC_get_netns_cookie, std::uint64_t>(nullptr) ? Owner::kUnknown : Owner::kGuest;
}

// Until a daemon looks, only the sockets that send from a new link address tell whose that is.
inline constexpr unsigned kOwnerAt = 8 * ETH_ALEN;

[[nodiscard]] inline Published<std::uint64_t>& place_of_owner(std::uint64_t address) {
  return wrapped_at(shared().link_owners, scramble(address) >> 32U);
}

inline void learn_sender(Packet& packet, Owner owner) {
  const std::uint64_t address = link_address(packet, LinkEnd::kSender);
  place_of_owner(address).update(address | static_cast<std::uint64_t>(owner) << kOwnerAt);
}

// As is_own(), but also for an address that the daemon has not seen. It returns `guess` if that has sent
// nothing.
extern "C" [[gnu::noinline]] int may_be_own(__sk_buff* packet, unsigned end, int guess) {
  if (is_own(*packet, static_cast<LinkEnd>(end))) return 1;
  const std::uint64_t address = link_address(*packet, static_cast<LinkEnd>(end));
  const std::uint64_t known = place_of_owner(address).get();
  if (known % (1ULL << kOwnerAt) != address) return guess;
  return static_cast<Owner>(known >> kOwnerAt) == Owner::kMachine && (guess != 0 || has_daemon_gone());
}

// For a packet that has come in at no device. A switch in user space hands the router other hosts'
// frames by way of a veth. A container sends by its macvlan, and a virtual machine by its macvtap. A tunnel
// in another namespace gets no note, nor does one with kTimed. PPP erases the incoming device of what is
// forwarded.
extern "C" [[gnu::noinline]] int is_sent_by_guest(__sk_buff* packet, FrameWords* words) {
  constexpr unsigned kPacketSocket = 17;  // AF_PACKET
  constexpr unsigned kMacvtapSocket = 0;  // AF_UNSPEC
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  if (frame.ip_header_bytes == 0) return 0;
  const bpf_sock* const socket = packet->sk;
  const bool is_raw = socket != nullptr && socket->family == kPacketSocket;
  const Owner owner =
      socket != nullptr && socket->family == kMacvtapSocket ? Owner::kGuest : owner_of_socket(*packet);
  if (owner != Owner::kUnknown && !is_raw && frame.link_bytes != 0) learn_sender(*packet, owner);
  if (is_own(frame.header.source))
    return socket == nullptr && shared().has_tunnels_without_notes.get() && may_be_tunnel(frame);
  if (is_raw && has_trait(packet->ifindex, kReenters)) return 1;
  if (frame.link_bytes == 0) return 0;
  if (owner == Owner::kGuest || (socket == nullptr && frame.is_in_pppoe)) return 1;
  if (!has_daemon_gone()) return !is_own(*packet, LinkEnd::kSender);
  // It is probably from a new device of the machine's, unless this one may have had macvlans before.
  const std::uint32_t traits = traits_of(packet->ifindex);
  const bool had_none =
      (traits & kAttached) == 0 || ((traits & (kGuarded | kOnlyWatched)) != 0 && (traits & kSharesLink) == 0);
  return may_be_own(packet, static_cast<unsigned>(LinkEnd::kSender), had_none) == 0;
}

// For a frame that comes in. What is for a guest meets no exit. The verifier wants a result.
extern "C" [[gnu::noinline]] int find_guard(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  auto& frame = reinterpret_cast<Frame&>(*words);
  const std::uint32_t traits = traits_of(packet->ifindex);
  const bool is_shared = (traits & kSharesLink) != 0;
  if ((is_shared || packet->pkt_type == kForOtherHost) &&
      may_be_own(packet, static_cast<unsigned>(LinkEnd::kReceiver), !is_shared) == 0)
    return 0;
  frame.tab.is_guarded = (traits & kGuarded) != 0;
  frame.is_only_watched = (traits & kOnlyWatched) != 0;
  return 0;
}

}  // namespace tidegate::attach

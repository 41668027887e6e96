#pragma once

#include "daemon/attach/bpf/frame.h"

// Tells the copies that the operator makes for a monitor, which pay nothing. A pair of mirrors may also serve
// as a wire between other hosts, and that must pay.
namespace tidegate::attach {

// Whether a filter has mirrored a frame that another of the machine's devices has sent or is to take. The
// filter makes its own device the incoming one.
extern "C" [[gnu::noinline]] int is_another_devices_frame(__sk_buff* packet) {
  const std::uint32_t traits = traits_of(packet->ingress_ifindex);
  const Role other = role_of(packet->ingress_ifindex);
  const Role own = role_of(packet->ifindex);
  CoreMemory* const core = this_core();
  if (core == nullptr || other.link_address == 0) return 0;
  const bool is_last = (traits & kSendsDown) == 0;
  if (is_last && core->traced_device.get() == packet->ingress_ifindex) return 1;
  const std::uint64_t sender = link_address(*packet, LinkEnd::kSender);
  if (sender == own.link_address) return 0;
  const bool is_apart = other.stack != own.stack;
  if (const Role* const role = find_role(Role::kByAddress + sender))
    return (sender == other.link_address && is_last) || (role->stack != 0 && role->stack != own.stack);
  const std::uint64_t receiver = link_address(*packet, LinkEnd::kReceiver);
  if (is_own(*packet, LinkEnd::kReceiver)) return receiver == other.link_address || is_apart;
  // A container that forwards by its macvlan has its own numbers for devices.
  const std::uint32_t guard = traits_of(packet->ifindex) & (kGuarded | kOnlyWatched | kSharesLink);
  return is_apart && (traits & kPort) != 0 && (guard == kGuarded || guard == kOnlyWatched);
}

// A container can give its own packets that priority, and a tunnel's packets may get it.
extern "C" [[gnu::noinline]] int is_firewalls_copy(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  packet->priority = 0;
  return packet->sk == nullptr && !is_own(frame.header.source) &&
         (frame.link_bytes == 0 || is_own(*packet, LinkEnd::kSender));
}

[[nodiscard]] inline bool is_for_monitor(Packet& packet, Frame& frame) {
  return (packet.priority == kCopysPriority &&
          is_firewalls_copy(&packet, reinterpret_cast<FrameWords*>(&frame)) != 0) ||
         (frame.link_bytes != 0 && has_trait(packet.ifindex, kMonitor) &&
          is_another_devices_frame(&packet) != 0);
}

// For any other frame with a note. A filter mirrors it before the router lowers its hop limit.
[[nodiscard]] inline bool is_mirrored(Packet& packet, const Frame& frame, const Passage& passage) {
  if (!has_trait(packet.ifindex, kMonitor)) return false;
  if (passage.tab.path != 0) return packet.ingress_ifindex == passage.device;
  return frame.hop_limit == passage.hop_limit &&
         (frame.link_bytes == 0 ||
          link_address(packet, LinkEnd::kSender) != role_of(packet.ifindex).link_address);
}

}  // namespace tidegate::attach

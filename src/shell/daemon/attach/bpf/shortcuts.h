#pragma once

#include "daemon/attach/bpf/own_packets.h"
#include "daemon/attach/bpf/stamps.h"

// A flowtable takes a packet at the lowest device, and may send it straight to the lowest. That is a
// *shortcut* past the hooks of a port that is a bridge or a VLAN. So the devices with kUnderPort stamp what
// comes in as unpaid, and charge what goes out without the port's receipt.
namespace tidegate::attach {

[[nodiscard]] inline DeviceFacts underside_of(const Packet& packet) {
  const auto find = [&](std::uint32_t vlan) {
    alignas(8) const Place place{static_cast<int>(packet.ifindex), vlan};
    return call<BPF_FUNC_map_lookup_elem, const DeviceFacts*>(&devices, &place);
  };
  const std::uint32_t vlan = packet.vlan_present != 0 ? packet.vlan_tci % Place::kAnyVlan : 0;
  const DeviceFacts* facts = vlan != 0 ? find(vlan) : nullptr;
  if (facts == nullptr) facts = find(Place::kAnyVlan);
  return facts == nullptr ? DeviceFacts{} : *facts;
}

[[nodiscard]] inline bool is_bridged_there(Packet& packet, const DeviceFacts& underside, LinkEnd end) {
  std::uint64_t address = 0;
  call<BPF_FUNC_skb_load_bytes>(&packet, static_cast<unsigned>(end), &address, ETH_ALEN);
  return (underside.traits & kBridged) != 0 && address != underside.link_address;
}

extern "C" {
// A flowtable heeds no link address. So a frame for another host gets a stamp too, but not the short one.
[[gnu::noinline]] int stamp_under_port(__sk_buff* packet, FrameWords* words) {
  const DeviceFacts underside = underside_of(*packet);
  if (words == nullptr || underside.traits == 0) return kGoOn;
  if (!is_bridged_there(*packet, underside, LinkEnd::kReceiver))
    return stamp_unpaid(packet, words, static_cast<unsigned>(Direction::kEgress));
  auto& frame = reinterpret_cast<Frame&>(*words);
  return Stamp::of_address(Stamp::kUnpaid, frame, Direction::kEgress).put_on(*packet) ? kGoOn : kDrop;
}

// Whether an outgoing packet has been routed to the port above. One that its bridge only passes on is free.
[[gnu::noinline]] int is_routed_under_port(__sk_buff* packet) {
  const DeviceFacts underside = underside_of(*packet);
  if (underside.traits == 0 || (packet->ingress_ifindex == 0 && !Stamp::on(*packet).is(Stamp::kRelease)))
    return 0;
  if (!is_bridged_there(*packet, underside, LinkEnd::kSender) ||
      !has_trait(packet->ingress_ifindex, kUnderPort))
    return 1;
  if (is_unpaid(*packet) && !ShortStamp::is_on(*packet)) Stamp::remove_from(*packet);
  return 0;
}
}

}  // namespace tidegate::attach

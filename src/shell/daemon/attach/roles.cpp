#include "daemon/attach/roles.h"

namespace tidegate::attach {
namespace {

std::uint64_t traits_of_kind(const Device& device) {
  if (is_plain_tunnel(device)) return kWraps | (device.leads_elsewhere ? 0 : kInner);
  if (device.kind == "ifb") return kReturns | kInner;
  if (device.peer != 0) return kInner;
  if (device.leads_elsewhere || device.is({"", "dsa", "dummy", "netkit", "tun", "veth"})) return 0;
  if (device.is({"bond", "bridge", "ipvlan", "ipvtap", "macvlan", "macvtap", "team", "vlan", "vrf"}))
    return kInner;
  return kOpaque | (device.kind == "wireguard" ? kEncrypts : 0);
}

// Whether it looks like a device that faces members. Other routers' members come by cards, or by the default
// route.
bool may_face_members(const Layout& layout, const Device& device, const DeviceSet& on_ports) {
  if (layout.default_ways.contains(device.index)) return false;
  return device.kind == "tun" || is_encrypted_tunnel(device) ||
         (device.kind == "veth" && device.leads_elsewhere && on_ports.contains(device.master));
}

}  // namespace

std::map<int, DeviceFacts> describe_devices(const Layout& layout) {
  std::map<int, int> port_by_bridge;
  for (const int port : layout.ports) {
    if (layout[port].kind != "vlan") port_by_bridge[layout.bridge_of(port)] = port;
  }
  port_by_bridge.erase(0);
  const DeviceSet below_ports = layout.stack_of(layout.ports);
  const DeviceSet on_ports = layout.all_on(layout.ports);

  std::map<int, DeviceFacts> all;
  for (const auto& [index, device] : layout.devices()) {
    const Device& master = layout[device.master];
    const auto port_above = port_by_bridge.find(master.index);
    const bool has_port_above = port_above != port_by_bridge.end();
    const Device& speaker = has_port_above            ? layout[port_above->second]
                            : master.kind == "bridge" ? master
                                                      : device;
    DeviceFacts& facts =
        all[index] = {.link_address = speaker.link_address, .traits = traits_of_kind(device)};
    const auto add = [&](Trait trait, bool applies) { facts.traits |= applies ? trait : 0; };
    add(kBare, !has_ethernet_headers(device));
    add(kBridged, master.is({"bridge", "openvswitch"}));
    add(kOnlyOwnFrames, layout.unshared.contains(index));
    add(kBelowFirewall, has_port_above && (layout.bridges_call_firewall || master.calls_firewall));
    add(kAskedFor, layout.asked_for.contains(index) && has_ethernet_headers(device) && device.kind != "ifb");
    add(kMayHideMember,
        !layout.are_uplinks && !below_ports.contains(index) && may_face_members(layout, device, on_ports));
  }
  return all;
}

}  // namespace tidegate::attach

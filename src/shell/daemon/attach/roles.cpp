#include "daemon/attach/roles.h"

namespace tidegate::attach {
namespace {

std::uint64_t traits_of_kind(const Device& device) {
  if (is_plain_tunnel(device)) return kWraps | (device.leads_elsewhere ? 0 : kInner);
  if (device.kind == "ifb") return kReturns | kInner;
  if (device.peer != 0) return kInner;
  if (device.kind.empty() && device.has_no_parent && has_ethernet_headers(device)) return kOpaque | kInner;
  if (device.leads_elsewhere || device.is({"", "dsa", "dummy", "netkit", "tun", "veth"})) return 0;
  if (device.is({"bond", "bridge", "ipvlan", "ipvtap", "macvlan", "macvtap", "team", "vlan", "vrf"}))
    return kInner;
  return kOpaque | (device.kind == "wireguard" ? kEncrypts : 0);
}

// Whether it looks like a port that has been forgotten. Cards do not, as other routers' members come by
// those. Nothing tells an uplink whose packets a tunnel has encrypted.
bool may_hide_member(const Layout& layout, const Device& device) {
  if (layout.default_ways.contains(device.index)) return false;
  if (is_encrypted_tunnel(device) || (device.kind == "tun" && carries_bare_ip(device))) return true;
  return !layout.are_uplinks && !is_own_tap(device) &&
         (device.kind == "tun" ||
          (device.kind == "veth" && device.leads_elsewhere && layout.lowers_of(device.master).size() > 1));
}

// What goes into a tunnel pays where that leaves the machine.
bool may_lead_outside(const Layout& layout, int index) {
  const auto is_tunnel = [&](int lower) { return (traits_of_kind(layout[lower]) & (kWraps | kOpaque)) != 0; };
  return (layout.gateway_ways.contains(index) ||
          (layout.addressed.contains(index) && lies_on_card(layout, index))) &&
         std::ranges::none_of(layout.stack_of(index), is_tunnel);
}

// A flowtable goes down through VLANs and bridges. `vlan` is the tag that the port's frames have at `upper`.
void follow_down(const Layout& layout, const Device& upper, std::uint32_t vlan, DeviceFacts facts,
                 Undersides& found) {
  if (!upper.is({"bridge", "vlan"})) return;
  const bool is_bridge = upper.kind == "bridge";
  if (layout.are_uplinks || layout.timed.contains(upper.index) ||
      (vlan != Place::kAnyVlan && (!is_bridge || upper.filters_vlans))) {
    found.unknown.merge(layout.stack_of(layout.lowers_of(upper.index)));
    return;
  }
  if (is_bridge) facts.traits |= kBridged;
  if (upper.vlan != 0) vlan = upper.vlan;
  for (const int lower : layout.lowers_of(upper.index)) {
    found.known[{lower, vlan}] = facts;
    follow_down(layout, layout[lower], vlan, facts, found);
  }
}

void add_undersides(const Layout& layout, std::map<Place, DeviceFacts>& all) {
  for (const int port : layout.ports) {
    for (const auto& [place, facts] : undersides_of(layout, port).known) {
      all[place] = facts;
      all[{place.device}].traits |= kUnderPort;
    }
  }
  // A VLAN device on a bridge's port takes its frames before the bridge does.
  for (const auto& [index, device] : layout.devices()) {
    if (device.vlan != 0 && all.contains({device.lower, Place::kAnyVlan}))
      all.try_emplace({device.lower, device.vlan});
  }
}

}  // namespace

DeviceSet ways_to_uplinks(const Layout& layout) {
  DeviceSet ways = layout.all_on(layout.ports);
  for (std::size_t before = 0; before < ways.size(); ways = layout.all_on(ways)) {
    before = ways.size();
    for (const auto& [index, device] : layout.devices()) {
      if (layout.ports.contains(device.peer) || ways.contains(layout[device.peer].master)) ways.insert(index);
    }
  }
  return ways;
}

bool lies_on_card(const Layout& layout, int index) {
  return std::ranges::any_of(layout.stack_of(index), [&](int lower) {
    return layout[lower].kind.empty() && !layout[lower].has_no_parent && has_ethernet_headers(layout[lower]);
  });
}

Undersides undersides_of(const Layout& layout, int port) {
  Undersides found;
  follow_down(layout, layout[port], Place::kAnyVlan,
              {.link_address = layout[port].link_address, .traits = kUnderPort}, found);
  return found;
}

std::map<Place, DeviceFacts> describe_devices(const Layout& layout) {
  std::map<int, int> port_by_bridge;
  for (const int port : layout.ports) {
    if (layout[port].kind != "vlan") port_by_bridge[layout.bridge_of(port)] = port;
  }
  port_by_bridge.erase(0);
  const DeviceSet below_ports = layout.stack_of(layout.ports);
  const DeviceSet ways = layout.are_uplinks ? ways_to_uplinks(layout) : DeviceSet();

  std::map<Place, DeviceFacts> all;
  for (const auto& [index, device] : layout.devices()) {
    const Device& master = layout[device.master];
    const auto port_above = port_by_bridge.find(master.index);
    const bool has_port_above = port_above != port_by_bridge.end();
    const Device& speaker = has_port_above            ? layout[port_above->second]
                            : master.kind == "bridge" ? master
                                                      : device;
    DeviceFacts& facts =
        all[{index}] = {.link_address = speaker.link_address, .traits = traits_of_kind(device)};
    const auto add = [&](Trait trait, bool applies) { facts.traits |= applies ? trait : 0; };
    add(kBare, !has_ethernet_headers(device));
    add(kBridged, master.is({"bridge", "openvswitch"}));
    add(kInsideBridge, has_port_above && layout.lowers_of(master.index).size() > 1);
    add(kUnwraps, layout.to_own_tunnels.contains(index));
    add(kOnlyOwnFrames, layout.unshared.contains(index));
    add(kBelowFirewall, has_port_above && (layout.bridges_call_firewall || master.calls_firewall));
    add(kAskedFor, layout.asked_for.contains(index) && has_ethernet_headers(device) && device.kind != "ifb");
    add(kMayHideMember, !below_ports.contains(index) && may_hide_member(layout, device));
    add(kMayLeadOutside, layout.are_uplinks && !below_ports.contains(index) && !ways.contains(index) &&
                             may_lead_outside(layout, index));
  }
  if (!layout.in_flowtables.empty()) add_undersides(layout, all);
  return all;
}

}  // namespace tidegate::attach

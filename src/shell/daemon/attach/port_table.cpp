#include "daemon/attach/port_table.h"

#include <fmt/core.h>

#include <array>
#include <optional>

#include "daemon/attach/roles.h"

namespace tidegate::attach {
namespace {

constexpr const char* kForBridges =
    "name its guests' ports in `attach`, as by `tap*`, or its port to the outside in `uplinks`";

// 0 if they have none in common.
int first_in_both(const DeviceSet& few, const DeviceSet& others) {
  const auto found = std::ranges::find_if(few, [&](int index) { return others.contains(index); });
  return found == few.end() ? 0 : *found;
}

DeviceSet all_below(const Layout& layout, const Device& device) {
  DeviceSet below = layout.stack_of(device.index);
  below.erase(device.index);
  return below;
}

// Each rule says what is wrong with one port, if anything.
using Rule = std::optional<Flaw>(const Layout&, const Device&);

std::optional<Flaw> kind_rule(const Layout& layout, const Device& port) {
  const auto unfit = [&](std::string text) { return Flaw{std::move(text), {port.index}}; };
  if (port.is({"ipvtap", "macvtap"})) {
    return unfit(
        fmt::format("it is of the kind {}, whose guest would have no caps: give the guest a TAP, or "
                    "name {} in `uplinks`",
                    port.kind, layout[port.lower].name));
  }
  if (port.kind == "openvswitch")
    return unfit(fmt::format("Open vSwitch takes packets past its own devices: {}", kForBridges));
  if (!has_ethernet_headers(port) && !carries_bare_ip(port))
    return unfit(
        "it is not an Ethernet device, nor one for bare IP: name the devices on the machine's other side");
  if (is_plain_tunnel(port) || is_encrypted_tunnel(port) ||
      port.is({"", "bond", "bridge", "dsa", "dummy", "ipvlan", "macsec", "macvlan", "netkit", "ppp", "team",
               "tun", "veth", "vlan"}))
    return std::nullopt;
  return unfit(
      fmt::format("packets may get round a device of the kind {}: name the cards instead", port.kind));
}

std::optional<Flaw> bond_rule(const Layout& layout, const Device& port) {
  const Device& master = layout[port.master];
  if (!master.is({"bond", "team"})) return std::nullopt;
  return Flaw{fmt::format("it is a port of {}: name that instead", master.name)};
}

// A bridge's hooks see only what the machine routes to and from it.
std::optional<Flaw> bridge_rule(const Layout& layout, const Device& port) {
  const int bridge = layout.bridge_of(port.index);
  if (bridge == 0 || (!layout.are_uplinks && layout.lowers_of(bridge).size() < 2)) return std::nullopt;
  const DeviceSet above = layout.all_on({port.index});
  const char* sign = nullptr;
  if (layout.are_uplinks) {
    sign = "";
  } else if (first_in_both(above, layout.main_ways) != 0) {
    sign = ", and a default route shows that one of them leads outside";
  } else if (first_in_both(above, layout.addressed) == 0) {
    sign = ", and it has no address to route by";
  } else {
    return std::nullopt;
  }
  return Flaw{fmt::format("the bridge {} passes frames between its ports without caps{}: {}",
                          layout[bridge].name, sign, kForBridges)};
}

std::optional<Flaw> twice_rule(const Layout& layout, const Device& port) {
  if (const int lower = first_in_both(all_below(layout, port), layout.ports); lower != 0)
    return Flaw{fmt::format("it lies on {}, so packets would pay twice: name only one of the two",
                            layout[lower].name)};
  if (port.peer < port.index || !layout.ports.contains(port.peer)) return std::nullopt;
  return Flaw{fmt::format("its other end is {}, so packets would pay twice: name only one of the two",
                          layout[port.peer].name)};
}

std::optional<Flaw> macsec_rule(const Layout& layout, const Device& port) {
  for (const int index : layout.all_on({port.index})) {
    if (const Device& upper = layout[index]; upper.kind == "macsec" && !layout.ports.contains(index))
      return Flaw{fmt::format("it cannot read the MACsec of {}: name that instead", upper.name), {index}};
  }
  return std::nullopt;
}

std::optional<Flaw> flowtable_rule(const Layout& layout, const Device& port) {
  if (const int card = first_in_both(layout.stack_of(port.index), layout.offloaded); card != 0)
    return Flaw{fmt::format("a flowtable has {} forward by itself: take `flags offload` out of it",
                            layout[card].name)};
  if (layout.in_flowtables.empty()) return std::nullopt;
  if (port.is({"ip6tnl", "ipip", "ppp"}))
    return Flaw{"a flowtable may take packets past it: name the card below, or delete the flowtable"};
  const int lower = first_in_both(undersides_of(layout, port.index).unknown, layout.in_flowtables);
  if (lower == 0) return std::nullopt;
  return Flaw{
      fmt::format("a flowtable takes packets past it at {0}: name {0} instead, or delete the flowtable",
                  layout[lower].name)};
}

// What such a guest sends goes out of the port, so the programs would look up the wrong end.
std::optional<Flaw> guest_rule(const Layout& layout, const Device& port) {
  if (layout.are_uplinks || !layout.with_guests.contains(port.index) ||
      first_in_both(layout.all_on({port.index}), layout.main_ways) == 0)
    return std::nullopt;
  return Flaw{
      "a default route leaves by it, and guests on its macvlans would have no caps: name it in `uplinks`"};
}

constexpr std::array<Rule*, 7> kRules = {kind_rule,   bond_rule,      bridge_rule, twice_rule,
                                         macsec_rule, flowtable_rule, guest_rule};

// Nothing tells a card that faces members from one that leads outside, if no route goes by it.
void find_bridged_cards(const Layout& layout, std::vector<Flaw>& flaws) {
  const DeviceSet on_ports = layout.all_on(layout.ports);
  for (const auto& [index, device] : layout.devices()) {
    if (layout[device.master].kind == "bridge" && on_ports.contains(device.master) &&
        !on_ports.contains(index) && lies_on_card(layout, index)) {
      flaws.push_back(
          {fmt::format("{} is a further card in {}, and may lead past the uplinks: name it in "
                       "`uplinks` too, or in `attach` if it faces members",
                       device.name, layout[device.master].name)});
    }
  }
}

// A packet between the two kinds of list would cross no port, or two.
void find_other_routers(const Layout& layout, std::vector<Flaw>& flaws) {
  const DeviceSet ways = ways_to_uplinks(layout);
  for (const int index : layout.gateway_ways) {
    if (ways.contains(index) || layout[index].index == 0) continue;
    flaws.push_back(
        {fmt::format("a route leads to another router by {}, past the uplinks, and other servers "
                     "have `attach`: give this one `attach` too",
                     layout[index].name)});
  }
}

void find_forgotten_uplinks(const Layout& layout, std::vector<Flaw>& flaws) {
  const DeviceSet ways = ways_to_uplinks(layout);
  const DeviceSet sound = layout.stack_of(layout.ports);
  for (const int index : layout.default_ways) {
    if (ways.contains(index) || layout[index].index == 0) continue;
    DeviceSet closed = layout.stack_of(index);
    std::erase_if(closed, [&](int lower) { return sound.contains(lower) && lower != index; });
    const bool is_switch = layout.bridge_of(index) != 0 || layout[index].kind == "openvswitch";
    flaws.push_back(
        {fmt::format(
             "a default route leaves by {}, past the uplinks: name {} in `uplinks` too, or use `attach`",
             layout[index].name, is_switch ? "its port to the outside" : "it"),
         sound.contains(index) ? DeviceSet() : closed});
  }
}

}  // namespace

std::vector<Flaw> find_flaws(const Layout& layout) {
  std::vector<Flaw> flaws;
  // That switch reads a device's frames before any hook, and passes its own TAPs by.
  if (std::ranges::any_of(layout.devices(),
                          [](const auto& entry) { return entry.second.name == "ovs-netdev"; })) {
    flaws.push_back(
        {"Open vSwitch's userspace datapath (ovs-netdev) takes packets past every port: use its "
         "kernel datapath, or police on another machine"});
  }
  for (const int index : layout.ports) {
    for (Rule* const rule : kRules) {
      std::optional<Flaw> flaw = rule(layout, layout[index]);
      if (!flaw) continue;
      flaw->text = fmt::format("cannot police at {}: {}", layout[index].name, flaw->text);
      flaws.push_back(*std::move(flaw));
      break;
    }
  }
  if (!layout.are_uplinks) return flaws;
  find_forgotten_uplinks(layout, flaws);
  find_bridged_cards(layout, flaws);
  if (layout.is_beside_attach) find_other_routers(layout, flaws);
  return flaws;
}

Flaw flaw_of_stray(const Layout& layout, int index) {
  const Device& device = layout[index];
  if (layout.are_uplinks && has_ethernet_headers(device) && !is_encrypted_tunnel(device)) {
    return {
        fmt::format("a member reaches a public address by {}, past the uplinks: name it in `uplinks` too, "
                    "use `attach`, or put that address in a group",
                    device.name)};
  }
  if (layout.are_uplinks)
    return {
        fmt::format("members' packets pass the uplinks inside {}: name it in `uplinks` too", device.name)};
  if (first_in_both(layout.all_on({device.master}), layout.ports) != 0) {
    return {fmt::format("members reach another router across the bridge {}, without caps: {}",
                        layout[device.master].name, kForBridges)};
  }
  if (device.kind != "tun" && !is_encrypted_tunnel(device) && (device.kind != "veth" || device.master == 0))
    return {fmt::format("a member is a guest on a macvlan or macvtap of {}: name the card in `uplinks`",
                        device.name)};
  // A guest's TAP leads to nothing else. Any other device may be a link to another router.
  return {fmt::format("a member is behind {}, which is no port: name it in `attach`", device.name),
          device.kind == "tun" && device.master != 0 ? DeviceSet{index} : DeviceSet()};
}

}  // namespace tidegate::attach

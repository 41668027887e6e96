#pragma once

#include <net/if_arp.h>

#include <sstream>
#include <string>
#include <vector>

#include "daemon/attach/layout.h"

namespace tidegate::attach {

// Each line is a device's name, its kind, and then any of "on LOWER", "in MASTER", "peer OTHER", "id VLAN",
// "far", "bare", "filtering" and the words for the Layout's sets. A card has the kind "card". The first
// device has the index 1, and each has its index for a link address.
inline Layout made_up_layout(const std::vector<std::string>& lines) {
  const auto index_of = [&](const std::string& name) {
    const auto line =
        std::ranges::find_if(lines, [&](const std::string& one) { return one.starts_with(name + " "); });
    return static_cast<int>(line - lines.begin()) + 1;
  };
  std::vector<Device> devices;
  std::map<std::string, DeviceSet> sets;
  for (const std::string& line : lines) {
    std::istringstream words(line);
    Device& device = devices.emplace_back();
    words >> device.name >> device.kind;
    device.link_address = device.index = index_of(device.name);
    device.type = device.kind == "loopback" ? ARPHRD_LOOPBACK : ARPHRD_ETHER;
    device.has_no_parent = device.kind != "card";
    if (device.is({"card", "l2tp", "loopback"})) device.kind.clear();
    for (std::string word, other; words >> word;) {
      sets[word].insert(device.index);
      device.leads_elsewhere |= word == "far";
      device.filters_vlans |= word == "filtering";
      if (word == "id") words >> device.vlan;
      if (word == "bare") device.type = ARPHRD_NONE;
      if (word == "on" && words >> other) device.lower = index_of(other);
      if (word == "in" && words >> other) device.master = index_of(other);
      if (word == "peer" && words >> other) device.peer = index_of(other);
    }
  }
  Layout layout(devices);
  layout.are_uplinks = sets.contains("uplink");
  layout.ports = sets[layout.are_uplinks ? "uplink" : "attach"];
  layout.addressed = sets["addressed"];
  layout.default_ways = layout.main_ways = sets["default"];
  layout.default_ways.merge(sets["other-table"]);
  layout.gateway_ways = sets["gateway"];
  layout.is_beside_attach = sets.contains("beside-attach");
  layout.with_guests = sets["guests"];
  layout.in_flowtables = sets["flowtable"];
  layout.timed = sets["timed"];
  layout.offloaded = sets["offloaded"];
  return layout;
}

}  // namespace tidegate::attach

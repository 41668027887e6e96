#pragma once

#include <map>
#include <set>
#include <vector>

#include "daemon/attach/links.h"

namespace tidegate::attach {

using DeviceSet = std::set<int>;  // Of indexes.

// A machine's network as plain data: all that the table of ports and the devices' roles go by.
class Layout {
 public:
  explicit Layout(const std::vector<Device>& devices);

  [[nodiscard]] const std::map<int, Device>& devices() const { return devices_; }

  // A device with no name and the index 0, if there is none.
  [[nodiscard]] const Device& operator[](int index) const;

  // The device, and all that it *lies on*: those to which it hands its frames as they are, as a VLAN, a bond
  // or a bridge does, and so on. A tunnel lies on nothing.
  [[nodiscard]] DeviceSet stack_of(int index) const;

  // Only the next step down.
  [[nodiscard]] DeviceSet lowers_of(int index) const;

  // As the first, for each of several.
  [[nodiscard]] DeviceSet stack_of(const DeviceSet& indexes) const;

  // The devices that lie on one of those, and those themselves.
  [[nodiscard]] DeviceSet all_on(const DeviceSet& indexes) const;

  // The bridge that it is, or lies on. 0 if there is none.
  [[nodiscard]] int bridge_of(int index) const;

  DeviceSet ports;                // The devices that the region file names.
  bool are_uplinks = false;       // Otherwise those face the members.
  bool is_beside_attach = false;  // As in the PortList.

  DeviceSet addressed;       // They have an address beyond their link's own.
  DeviceSet default_ways;    // A default route leaves by them, or routes to much of the Internet do.
  DeviceSet main_ways;       // Those of them that are so in the main table.
  DeviceSet gateway_ways;    // A route leads to another router by them.
  DeviceSet with_guests;     // Ports that take frames for a macvtap, or for a container's macvlan.
  DeviceSet to_own_tunnels;  // Veths into a namespace to which a tunnel of this one has been moved.
  DeviceSet timed;           // Their queues send by delivery time, so no stamp passes them.
  DeviceSet in_flowtables;   // Of nftables.
  DeviceSet offloaded;       // They are in a flowtable that hands its flows to the card.
  DeviceSet asked_for;       // Some outgoing filter matches the packets that have come in at them.
  DeviceSet unshared;        // Ports with no guests, and no incoming program or filter of others.
  bool bridges_call_firewall = false;  // As the module br_netfilter has them do.

 private:
  std::map<int, Device> devices_;
  std::multimap<int, int> lowers_;
  std::multimap<int, int> uppers_;
};

}  // namespace tidegate::attach

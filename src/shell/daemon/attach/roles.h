#pragma once

#include <map>

#include "daemon/attach/layout.h"
#include "daemon/attach/traits.h"

namespace tidegate::attach {

// What the programs must know of each device.
[[nodiscard]] std::map<Place, DeviceFacts> describe_devices(const Layout& layout);

// Where a flowtable may take a port's frames past it. See bpf/shortcuts.h.
struct Undersides {
  std::map<Place, DeviceFacts> known;
  DeviceSet unknown;  // The programs cannot tell the port's frames at these devices, or that they have paid.
};
[[nodiscard]] Undersides undersides_of(const Layout& layout, int port);

// Packets reach an uplink through what lies on it, and through a veth whose other end is on its bridge.
[[nodiscard]] DeviceSet ways_to_uplinks(const Layout& layout);

// Whether it is a card, or lies on one.
[[nodiscard]] bool lies_on_card(const Layout& layout, int index);

}  // namespace tidegate::attach

#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "daemon/attach/exits.h"

// An nftables flowtable takes a packet at the lowest device, and may send it straight to the lowest. That is
// a *shortcut* past the hooks of an attached bridge or VLAN. bpf/shortcuts.h polices such packets.
namespace tidegate::attach {

// Where a shortcut may take or leave an attached device's frames.
struct Underside {
  int device = 0;
  int vlan = 0;  // Of the tag that they have there. 0 stands for all of the device's frames.

  auto operator<=>(const Underside&) const = default;
};

struct Shortcuts {
  std::set<int> starts;             // The flowtables' devices.
  std::map<Underside, int> uppers;  // The attached device above each. 0 excepts a VLAN of a port.
  bool are_open =
      false;  // One of the first is an underside. Flows keep their shortcuts after that has ended.
};

// Empty without a flowtable, or without an underside.
[[nodiscard]] Shortcuts find_shortcuts(const std::set<int>& in_flowtables, const std::vector<Device>& devices,
                                       const std::vector<std::string>& attached);

[[nodiscard]] absl::StatusOr<std::set<int>> list_flowtable_devices(const std::vector<Device>& devices);

}  // namespace tidegate::attach

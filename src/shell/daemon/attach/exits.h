#pragma once

#include <string>
#include <vector>

#include "daemon/attach/program.h"

// The machine's devices. A member's packet may leave by any of them, and is billed there.
namespace tidegate::attach {

struct Device {
  std::string name;
  int index = 0;
  unsigned type = 0;  // One of the ARPHRD_ numbers.
  std::string kind;   // Of a virtual device, such as "vlan" or "bond".
  int lower = 0;      // The device of this namespace that it sends through, if there is just one.
  int master = 0;     // The bond or the bridge that it is a part of.
  int vlan = 0;       // Of a VLAN device.
  int mtu = 0;
  std::uint32_t drops = 0;  // Of outgoing packets, by its driver, ever.
  std::uint32_t sent = 0;
  bool is_up = false;
  bool has_xdp = false;
  bool has_no_parent = false;      // No bus has it. Some virtual devices have no kind, such as L2TP's.
  bool calls_firewall = false;     // As a bridge, by its own setting.
  bool filters_vlans = false;      // As a bridge.
  int peer = 0;                    // The other end of a veth, if that is in this namespace.
  bool leads_elsewhere = false;    // What it sends goes on in another namespace.
  int far_namespace = 0;           // That one's number here...
  int far_device = 0;              // ...and the device's index there.
  std::uint64_t link_address = 0;  // As in a Role.
};

// All devices of this network namespace.
[[nodiscard]] absl::StatusOr<std::vector<Device>> list_devices();

// The same for the namespace that has this number here.
[[nodiscard]] absl::StatusOr<std::vector<Device>> list_devices_in(int far_namespace);

// Whether it is a plain IP tunnel. Those keep a packet's delivery time.
[[nodiscard]] bool is_tunnel(const Device& device);

// The barrier cannot see the ports of a bond, so one that was made anew would forward without caps.
// What the guest of a macvtap sends goes out of that device, so the programs would look up the wrong end.
[[nodiscard]] absl::Status check_attachable(const std::vector<Device>& devices,
                                            const std::vector<std::string>& names);

// The program for what goes out of a device that is not attached. Null if packets cannot leave the machine by
// it, or if the program cannot read its headers.
[[nodiscard]] const Fd* exit_program(const Program& program, const Device& device);

// Whether packets come in at it without headers that they had before, as at a tunnel or a VLAN.
[[nodiscard]] bool unwraps(const Device& device);

}  // namespace tidegate::attach

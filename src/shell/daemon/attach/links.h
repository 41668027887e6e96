#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

// The machine's devices, as the kernel lists them.
namespace tidegate::attach {

struct Device {
  [[nodiscard]] bool is(std::initializer_list<std::string_view> kinds) const {
    return std::ranges::count(kinds, kind) > 0;
  }

  std::string name;
  int index = 0;
  unsigned type = 0;       // One of the ARPHRD_ numbers.
  std::string kind;        // Of a virtual device, such as "vlan" or "bond".
  int lower = 0;           // The device of this namespace that it sends through, if there is just one.
  int master = 0;          // The bond or the bridge that it is a part of.
  int peer = 0;            // The other end of a veth, if that is in this namespace.
  std::uint32_t vlan = 0;  // Of a VLAN device.
  int mtu = 0;
  std::uint32_t drops = 0;  // Of outgoing packets, by its driver, ever.
  std::uint32_t sent = 0;
  std::uint32_t received = 0;
  bool is_up = false;
  bool has_link = false;
  bool has_xdp = false;
  bool has_no_parent = false;      // No bus has it. Some virtual devices have no kind, such as L2TP's.
  bool calls_firewall = false;     // As a bridge, by its own setting.
  bool filters_vlans = false;      // As a bridge.
  bool leads_elsewhere = false;    // What it sends goes on in another namespace.
  int far_namespace = 0;           // That one's number here...
  int far_device = 0;              // ...and the device's index there.
  std::uint64_t link_address = 0;  // Its six bytes, and two of zero.
};

// All devices of this network namespace.
[[nodiscard]] absl::StatusOr<std::vector<Device>> list_devices();

// The same for the namespace that has this number here.
[[nodiscard]] absl::StatusOr<std::vector<Device>> list_devices_in(int far_namespace);

// The programs can read the packets of these two sorts of device.
[[nodiscard]] bool has_ethernet_headers(const Device& device);
[[nodiscard]] bool carries_bare_ip(const Device& device);

// Whether it is an IP tunnel of that sort. Only the plain ones keep a packet's delivery time.
[[nodiscard]] bool is_plain_tunnel(const Device& device);
[[nodiscard]] bool is_encrypted_tunnel(const Device& device);

// Whether it is one by which a daemon takes the packets that wait.
[[nodiscard]] bool is_own_tap(const Device& device);

}  // namespace tidegate::attach

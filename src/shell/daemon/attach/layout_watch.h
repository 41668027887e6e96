#pragma once

#include "base/time.h"
#include "daemon/attach/layout.h"
#include "daemon/attach/own_addresses.h"
#include "daemon/port_list.h"
#include "net/fd.h"

namespace tidegate::attach {

// Reads the Layout from the kernel. There may be very many routes and filters, so it reads those only after a
// change.
class LayoutWatch {
 public:
  explicit LayoutWatch(PortList ports) : list_(std::move(ports)) {}

  [[nodiscard]] absl::Status start();

  // A device stays a port when it is renamed.
  [[nodiscard]] absl::StatusOr<Layout> read(const std::vector<DeviceAddress>& addresses);

  // It is readable after any change of a route. Then call has_new_way().
  [[nodiscard]] const Fd& route_changes() const { return route_changes_; }
  [[nodiscard]] bool has_new_way();

  // The kernel says nothing when a route goes with its device's address or link.
  void doubt_routes() { are_routes_stale_ = true; }

 private:
  [[nodiscard]] absl::Status read_routes();
  [[nodiscard]] absl::Status read_queues_and_filters();
  [[nodiscard]] absl::Status read_flowtables(Layout& layout);

  PortList list_;
  DeviceSet ports_;
  DeviceSet default_ways_;
  DeviceSet main_ways_;
  DeviceSet gateway_ways_;
  DeviceSet in_flowtables_;
  DeviceSet asked_for_;
  DeviceSet timed_;
  DeviceSet to_own_tunnels_;
  bool are_routes_stale_ = true;
  bool are_filters_stale_ = true;
  Instant routes_due_ = kLongAgo;
  Instant namespaces_due_ = kLongAgo;
  Fd route_changes_;
  Fd filter_changes_;
};

// A program that goes with its device into a container keeps all of its memory for as long as that runs.
// Such a device is moved before it is first up, so until then it is left to the barrier.
[[nodiscard]] bool may_yet_be_moved(const Device& device);

}  // namespace tidegate::attach

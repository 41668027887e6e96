#pragma once

#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "base/node_id.h"
#include "net/socket.h"

namespace tidegate {

// The sockets of one of a node's control addresses. See Transport for their uses.
struct ControlSockets {
  Fd listener;
  Fd datagrams;
  Fd priority;  // There may be none.

  [[nodiscard]] static absl::StatusOr<ControlSockets> open(Role role, const Endpoint& address, PortUse use);

  // Takes those of `sockets` that are bound to `address`. They must be in the order of the fields.
  [[nodiscard]] static ControlSockets pick(std::span<Fd> sockets, const Endpoint& address);

  // For a slice thread: just one more for datagrams.
  [[nodiscard]] absl::StatusOr<ControlSockets> open_branch(PortUse use) const;

  void add_descriptors(std::vector<int>& all) const;
};

}  // namespace tidegate

#pragma once

#include <map>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "daemon/attach/shared_memory.h"
#include "net/fd.h"

// The kernel's neighbours, as XDP needs them.
namespace tidegate::attach {

struct Neighbour {
  std::uint32_t device = 0;
  Address address;

  auto operator<=>(const Neighbour&) const = default;
};

struct NeighboursLink {
  XdpRoute::LinkAddress bytes{};
  bool is_stale = false;
};

using Neighbours = std::map<Neighbour, NeighboursLink>;  // Those whose link address is known.

[[nodiscard]] absl::StatusOr<Neighbours> read_neighbours();

// Neighbours change state all the time. This picks out the notices that make a copy of the routes wrong.
class NeighbourWatch {
 public:
  [[nodiscard]] absl::Status start();

  // Whether one has lost or changed its link address since the last call.
  [[nodiscard]] bool has_any_moved();

 private:
  Fd notices_;
  Neighbours known_;
};

}  // namespace tidegate::attach

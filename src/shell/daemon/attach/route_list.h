#pragma once

#include <map>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "daemon/attach/neighbour_watch.h"
#include "daemon/attach/shared_memory.h"

// Reads the kernel's routes and neighbours, and says what the XDP program is to do with each prefix. All that
// is not plainly "send it to this neighbour" is left to the kernel.
namespace tidegate::attach {

struct RouteList {
  std::map<Prefix, XdpRoute> routes;  // The longest that holds a destination counts.
  std::vector<Neighbour> stale;       // In use, but the kernel has not heard from them lately.
};

// Fails, and says why, if there are too many, or if the kernel `checks_sources` and would refuse some.
[[nodiscard]] absl::StatusOr<RouteList> list_routes(Family family, bool checks_sources);

// Has the kernel ask whether the neighbour is still there, as it does by itself only for its own traffic.
void probe(const Neighbour& neighbour);

}  // namespace tidegate::attach

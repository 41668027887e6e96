#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "base/node_id.h"

namespace tidegate {

struct Placed {
  NodeId id;
  std::string_view zone;
};

// Picks so many nodes, or all if there are no more, that are unlikely to fail together. Each zone gets its
// part of them, give or take one, in whatever order the zones are listed. Within a zone, they lie far apart
// in the list but at no fixed stride, as racks may be listed in blocks or take turns. Sorted by id.
[[nodiscard]] std::vector<NodeId> pick_spread(std::vector<Placed> nodes, std::size_t count);

}  // namespace tidegate

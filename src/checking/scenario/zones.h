// How a test region's nodes are dealt into zones.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/node_id.h"

namespace tidegate::scenario {

inline constexpr std::uint16_t kMostZones = 26;

// The servers lie in equal, consecutive runs, and the allocators take the zones in turn.
[[nodiscard]] constexpr std::size_t zone_number(NodeId node, std::size_t servers, std::size_t zones) {
  return node.role == Role::kServer ? node.index * zones / servers : node.index % zones;
}

// From "a" on, or empty in a region without zones.
[[nodiscard]] inline std::string zone_name(NodeId node, std::size_t servers, std::size_t zones) {
  return zones == 0 ? "" : std::string(1, static_cast<char>('a' + zone_number(node, servers, zones)));
}

}  // namespace tidegate::scenario

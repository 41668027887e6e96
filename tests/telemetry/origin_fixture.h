#pragma once

#include "telemetry/usage_fixture.h"

// For tests of which region a server's usage belongs to.
namespace tidegate::telemetry {

// Starts the region over on empty disks, as one that 0.2.0 created.
inline void make_early(FakeRegion& region, std::uint16_t servers) {
  std::vector<NodeId> nodes = {kA0, kA1, kA2};
  for (std::uint16_t index = 0; index < servers; ++index) nodes.push_back(server_id(index));
  for (const NodeId node : nodes) region.wipe(node);
  region.set_id(consensus::kEarlyRegion);
  for (const NodeId node : nodes) region.start(node);
}

// Leaves a server's file as an earlier release wrote it.
inline void strip_region_id(Database& disk) { disk.define("DROP TABLE log_header; DROP TABLE askers"); }

// The seconds that named servers lack. Time in which every server was off may be a gap besides.
inline std::map<int, Second> of_servers(std::map<int, Second> gaps) {
  std::erase_if(gaps, [](const auto& gap) { return gap.first >= kMaxNodeIndex; });
  return gaps;
}

}  // namespace tidegate::telemetry

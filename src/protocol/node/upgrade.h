#pragma once

#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "node/status.h"

namespace tidegate {

// How far a rolling upgrade has come, as one replica sees it.
struct Upgrade {
  Upgrade(const FleetStatus& fleet, const Region& region);

  // "finished" if no node knows a higher level than the region's, "ready" if all do, and otherwise "rolling".
  [[nodiscard]] std::string_view state() const;

  // Whether the level may rise to `newest`. If not, the error names the nodes that it waits for.
  [[nodiscard]] absl::Status check_can_finish(bool skip_silent) const;

  Level level;                                                 // The region's.
  Level newest;                                                // That any node knows.
  std::vector<std::pair<NodeId, std::optional<Level>>> nodes;  // Each with its newest, if it is heard.
  std::vector<NodeId> behind;                                  // They do not know `newest`.
  std::vector<NodeId> silent;
};

}  // namespace tidegate

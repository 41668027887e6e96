#include "node/upgrade.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>

namespace tidegate {
namespace {

std::string names_of(const std::vector<NodeId>& nodes) {
  return absl::StrJoin(nodes, " ", [](std::string* out, NodeId node) { *out += to_string(node); });
}

}  // namespace

Upgrade::Upgrade(const FleetStatus& fleet, const Region& region) : level(region.level), newest(region.level) {
  for (const FleetReplica& replica : fleet.replicas) nodes.emplace_back(replica.id, replica.newest_level);
  for (const FleetServer& server : fleet.servers) {
    if (server.state != ServerState::kLeaving || server.newest_level)
      nodes.emplace_back(server.id, server.newest_level);
  }
  for (const auto& [id, known] : nodes) newest = std::max(newest, known.value_or(kFirstLevel));
  for (const auto& [id, known] : nodes) {
    if (known != newest) (known ? behind : silent).push_back(id);
  }
}

std::string_view Upgrade::state() const {
  if (newest == level) return "finished";
  return behind.empty() && silent.empty() ? "ready" : "rolling";
}

absl::Status Upgrade::check_can_finish(bool skip_silent) const {
  std::vector<std::string> causes;
  if (!behind.empty())
    causes.push_back(
        fmt::format("these do not know level {}, so upgrade them first: {}", newest, names_of(behind)));
  if (!silent.empty() && !skip_silent) {
    causes.push_back(
        "these are not heard, so start them, remove them, or give --skip-silent (in the API, "
        "skip_silent=true): " +
        names_of(silent));
  }
  return newest == level || causes.empty() ? absl::OkStatus()
                                           : absl::AbortedError(absl::StrJoin(causes, "; "));
}

}  // namespace tidegate

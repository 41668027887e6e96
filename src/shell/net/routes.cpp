#include "net/routes.h"

#include <utility>

namespace tidegate {

void Routes::list(NodeId node, const Endpoint& address) {
  Candidates& known = nodes_[node];
  if (known.listed == address) return;
  if (known.stated == address) known.stated.reset();
  known.listed = address;
  known.moved = false;
}

void Routes::state(NodeId node, const Endpoint& address) {
  Candidates& known = nodes_[node];
  if (known.listed != address) known.stated = address;
}

bool Routes::hear(NodeId node, const Endpoint& source) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end() || !found->second.stated || !found->second.listed) return false;
  Candidates& known = found->second;
  if (known.listed == source) known.stated.reset();
  return known.stated == source && !std::exchange(known.moved, true);
}

std::optional<Routes::Route> Routes::find(NodeId node) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return std::nullopt;
  const auto& [listed, stated, moved] = found->second;
  if (stated && (moved || !listed)) return Route{*stated};
  return listed ? std::optional(Route{*listed, stated}) : std::nullopt;
}

}  // namespace tidegate

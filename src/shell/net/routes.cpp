#include "net/routes.h"

#include <utility>

namespace tidegate {
namespace {

constexpr Duration kSilence = 1s;  // Several heartbeats.

}  // namespace

void Routes::list(NodeId node, const Endpoint& address) {
  Candidates& known = nodes_[node];
  if (known.listed == address) return;
  ++changes_;
  if (known.stated == address) known.stated.reset();
  known = {.listed = address, .stated = known.stated};
}

void Routes::state(NodeId node, const Endpoint& address) {
  Candidates& known = nodes_[node];
  if (known.listed != address) known.stated = address;
  ++changes_;
}

bool Routes::hear(Instant now, NodeId node, const Endpoint& source) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end() || !found->second.stated || !found->second.listed) return false;
  Candidates& known = found->second;
  if (known.listed == source) {
    known.silent_from = now + kSilence;
    if (known.stated_has_spoken) {
      known.stated.reset();
      ++changes_;
    }
  }
  if (known.stated != source) return false;
  known.stated_has_spoken = true;
  if (now < known.silent_from || std::exchange(known.moved, true)) return false;
  ++changes_;
  return true;
}

std::optional<Routes::Route> Routes::find(Instant now, NodeId node) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return std::nullopt;
  const Candidates& known = found->second;
  if (known.stated && (known.moved || !known.listed)) return Route{*known.stated};
  if (!known.listed) return std::nullopt;
  return Route{*known.listed, now >= known.silent_from ? known.stated : std::nullopt};
}

Routes Routes::settled() const {
  Routes routes;
  for (const auto& [node, known] : nodes_) {
    if (const std::optional<Route> route = find(kLongAgo, node)) routes.list(node, route->address);
  }
  return routes;
}

}  // namespace tidegate

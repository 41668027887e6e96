#include "net/routes.h"

#include <bit>
#include <utility>

namespace tidegate {
namespace {

constexpr Duration kSilence = 1s;   // Several heartbeats.
constexpr Duration kFirmPair = 5s;  // Two checks of the paths.
constexpr unsigned kMostStraysSkipped = 16;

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

void Routes::recall(NodeId node, const Endpoint& address) { nodes_[node].recalled = address; }

void Routes::pair(NodeId node, const Endpoint& first, const Endpoint& second) {
  changes_ += pairs_.try_emplace(node, Pair{first, second}).second ? 1 : 0;
}

bool Routes::hear_pair(Instant now, NodeId node, const Endpoint& first, const std::optional<Endpoint>& second,
                       bool came_on_first) {
  if (const std::optional<Route> route = find_first(now, node); !route || route->address != first)
    return false;
  Pair& known = pairs_[node];
  if (known.first != first || known.second != second) {
    if (!came_on_first && now < known.is_firm_until) return false;
    known = {first, second};
    ++changes_;
  }
  if (came_on_first) known.is_firm_until = now + kFirmPair;
  return true;
}

bool Routes::hear(Instant now, NodeId node, const Endpoint& source, bool may_be_old) {
  Candidates& known = nodes_[node];
  known.last_source = source;
  if (now >= std::exchange(known.heard_at, now) + kSilence) known.heard_since = now;
  if (known.recalled && (known.listed == source || known.stated == source)) {
    known.recalled.reset();
    ++changes_;
  }
  if (known.recalled == source && !may_be_old && !std::exchange(known.recalled_has_answered, true)) {
    ++changes_;
    if (known.is_hearsay) return true;
  }
  if (!known.stated || !known.listed) return false;
  if (known.listed == source && known.stated_has_spoken && may_be_old) {
    known.doubted_until = now + kSilence;
  } else if (known.listed == source) {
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

std::vector<std::pair<NodeId, Endpoint>> Routes::doubts(Instant now) const {
  std::vector<std::pair<NodeId, Endpoint>> found;
  for (const auto& [node, known] : nodes_) {
    if (known.recalled && !known.recalled_has_answered) found.emplace_back(node, *known.recalled);
    // A node that goes back to the other IP family speaks from another socket, so it has to be asked.
    if (known.recalled && known.listed && !known.stated) found.emplace_back(node, *known.listed);
    if (!known.stated || (!known.listed && !known.recalled)) continue;
    if (known.listed && now < known.doubted_until) found.emplace_back(node, *known.listed);
    if (!known.moved && now >= known.silent_from) found.emplace_back(node, *known.stated);
  }
  return found;
}

std::optional<Routes::Route> Routes::find(Instant now, NodeId node) const {
  std::optional<Route> route = find_first(now, node);
  const auto paired = pairs_.find(node);
  if (route && paired != pairs_.end() && paired->second.first == route->address)
    route->second = paired->second.second;
  return route;
}

std::optional<Routes::Route> Routes::find_first(Instant now, NodeId node) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return std::nullopt;
  const Candidates& known = found->second;
  if (known.recalled && known.recalled_has_answered) return Route{*known.recalled, known.stated};
  if (known.stated && (known.moved || !known.listed)) return Route{*known.stated};
  if (!known.listed) return std::nullopt;
  return Route{*known.listed, now >= known.silent_from ? known.stated : std::nullopt};
}

Duration Routes::heard_for(Instant now, NodeId node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() || now >= found->second.heard_at + kSilence ? 0s
                                                                           : now - found->second.heard_since;
}

std::optional<Endpoint> Routes::stray(Instant now, NodeId node) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end() || now >= found->second.heard_at + kSilence) return std::nullopt;
  const std::optional<Route> route = find(now, node);
  return route && route->address == found->second.last_source ? std::nullopt : found->second.last_source;
}

std::vector<std::pair<NodeId, Endpoint>> Routes::take_strays(Instant now) {
  std::vector<std::pair<NodeId, Endpoint>> found;
  for (auto& [node, known] : nodes_) {
    if (!known.listed) continue;
    // Most nodes of a large region are silent peers, which need no look-up.
    const bool strays = now < known.heard_at + kSilence && stray(now, node);
    const unsigned times = strays ? known.times_astray + 1 : 0;
    known.times_astray = times;
    if (std::has_single_bit(times) || times % kMostStraysSkipped == 1)
      found.emplace_back(node, *known.listed);
  }
  return found;
}

void Routes::confirm_stray(Instant now, NodeId node, const Endpoint& address) {
  if (stray(now, node) != address) return;
  Candidates& known = nodes_[node];
  if (known.listed == address || known.stated == address || known.recalled == address) return;
  known.recalled = address;
  known.is_hearsay = true;
  known.recalled_has_answered = false;
  ++changes_;
}

std::optional<Endpoint> Routes::move_from(NodeId node, const Endpoint& listed) const {
  const std::optional<Route> route = find(kLongAgo, node);
  if (!route || route->address == listed || nodes_.at(node).listed != listed) return std::nullopt;
  return route->address;
}

Routes Routes::settled() const {
  Routes routes;
  routes.pairs_ = pairs_;
  for (const auto& [node, known] : nodes_) {
    if (const std::optional<Route> route = find(kLongAgo, node)) routes.list(node, route->address);
  }
  return routes;
}

}  // namespace tidegate

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/region.h"

namespace tidegate::lease {

// A region's servers, quick to look up.
class Roster {
 public:
  Roster() = default;
  explicit Roster(const Region& region);

  [[nodiscard]] const std::vector<NodeId>& servers() const { return servers_; }
  [[nodiscard]] std::uint64_t version() const { return version_; }

  // Every server's index is below this.
  [[nodiscard]] std::size_t index_limit() const { return states_.size(); }

  [[nodiscard]] std::optional<ServerState> state_of(NodeId node) const {
    return node.role == Role::kServer && node.index < states_.size() ? states_[node.index] : std::nullopt;
  }
  [[nodiscard]] bool contains(NodeId node) const { return state_of(node).has_value(); }
  [[nodiscard]] bool is_active(NodeId node) const { return state_of(node) == ServerState::kActive; }

  // K + 1 and N - K. Any two such sets share a server, and no server vouches and pledges at once.
  [[nodiscard]] std::size_t vouches_needed() const { return tolerated_dead_ + 1; }
  [[nodiscard]] std::size_t pledges_needed() const {
    return servers_.size() > tolerated_dead_ ? servers_.size() - tolerated_dead_ : 1;
  }

 private:
  std::vector<NodeId> servers_;
  std::vector<std::optional<ServerState>> states_;
  std::uint64_t version_ = 0;
  std::size_t tolerated_dead_ = 0;
};

}  // namespace tidegate::lease

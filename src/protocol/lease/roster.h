#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/roster_key.h"
#include "lease/server_quorum.h"

namespace tidegate::lease {

// A region's servers, quick to look up.
class Roster {
 public:
  Roster() = default;
  explicit Roster(const Region& region);

  [[nodiscard]] const std::vector<NodeId>& servers() const { return servers_; }
  [[nodiscard]] std::uint64_t version() const { return key_.version; }
  [[nodiscard]] const RosterKey& key() const { return key_; }

  // Every server's index is below this.
  [[nodiscard]] std::size_t index_limit() const { return states_.size(); }

  [[nodiscard]] std::optional<ServerState> state_of(NodeId node) const {
    return node.role == Role::kServer && node.index < states_.size() ? states_[node.index] : std::nullopt;
  }
  [[nodiscard]] bool contains(NodeId node) const { return state_of(node).has_value(); }
  [[nodiscard]] bool is_active(NodeId node) const { return state_of(node) == ServerState::kActive; }

  [[nodiscard]] std::uint64_t limits_version() const { return limits_version_; }

  // With nothing counted yet.
  [[nodiscard]] const ServerQuorum& vouches() const { return vouches_; }
  [[nodiscard]] const ServerQuorum& pledges() const { return pledges_; }

  // The zones of which one may be dead, or else the whole roster. So many more may be dead in each.
  [[nodiscard]] const std::vector<std::vector<NodeId>>& groups() const { return groups_; }
  [[nodiscard]] std::size_t tolerated_dead() const { return tolerated_dead_; }

 private:
  std::vector<NodeId> servers_;
  std::vector<std::optional<ServerState>> states_;
  RosterKey key_;
  std::uint64_t limits_version_ = 0;
  ServerQuorum vouches_;
  ServerQuorum pledges_;
  std::vector<std::vector<NodeId>> groups_;
  std::size_t tolerated_dead_ = 0;
};

}  // namespace tidegate::lease

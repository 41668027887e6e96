#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "base/region.h"
#include "config/group.h"

namespace tidegate {

// The nodes that a server can ask for changes or for a table, and whose turn it is.
class FeedSources {
 public:
  FeedSources(NodeId self, const std::vector<NodeId>& seeds);

  // Who is known to hold a newer version than the server. Of the peers it keeps the first few that follow it
  // in the roster, or it would connect to each of hundreds before a replica had another turn.
  void note_ahead(NodeId holder, ConfigVersion version);
  void forget(NodeId holder) { ahead_.erase(holder); }
  void forget_up_to(ConfigVersion version);
  void forget_all() { ahead_.clear(); }
  [[nodiscard]] bool is_any_ahead() const { return !ahead_.empty(); }
  [[nodiscard]] ConfigVersion version_of(NodeId holder) const;  // Zero unless it is ahead.

  // Whom to ask after `last`, when so many requests have gone unanswered. `region` is null without a table.
  [[nodiscard]] NodeId next(const Region* region, std::optional<NodeId> last, int unanswered) const;

  // The replica that would feed this server if all were up and had equal parts of the roster.
  [[nodiscard]] NodeId own_replica(const Region* region) const;

  // The next few peers that might lend a table.
  [[nodiscard]] std::vector<NodeId> take_peers();

 private:
  [[nodiscard]] std::vector<NodeId> replicas(const Region* region) const;

  NodeId self_;
  std::vector<NodeId> seed_replicas_;
  std::vector<NodeId> peers_;
  std::size_t next_peer_;
  absl::btree_map<NodeId, ConfigVersion> ahead_;
};

}  // namespace tidegate

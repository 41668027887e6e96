#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "base/node_id.h"
#include "base/time.h"

namespace tidegate::lease {

// Which replicas are out of touch with servers that another one reaches, by what each says in its Presence.
// It costs no lease while a majority reaches each server, so nothing else shows it. Safety never rests on it.
class Reach {
 public:
  // The servers as a Presence lists them.
  [[nodiscard]] static std::string to_bits(const std::vector<NodeId>& servers);

  // `servers` is the roster. Call it for this replica's own list too.
  void note(Instant now, NodeId replica, const std::string& unreached, const std::vector<NodeId>& servers);

  // By its last word, which is recent.
  [[nodiscard]] bool reaches(Instant now, NodeId replica, NodeId server) const;

  // Only those for which it has lasted. None for a replica that has fallen silent.
  [[nodiscard]] std::vector<NodeId> missed_by(Instant now, NodeId replica) const;

 private:
  struct Report {
    Instant at = kLongAgo;
    std::string unreached;
    absl::btree_map<NodeId, Instant> missed_since;
  };

  absl::btree_map<NodeId, Report> reports_;
};

}  // namespace tidegate::lease

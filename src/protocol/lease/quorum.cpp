#include "lease/quorum.h"

namespace tidegate::lease {

Quorum::Quorum(const Region& region) : voters_(region.replicas.size()) {
  for (const ReplicaEntry& replica : region.replicas) members_.push_back(replica.id);
  for (const ReplicaEntry& replica : region.next_replicas) {
    if (!seat_of(replica.id)) members_.push_back(replica.id);
  }
}

std::optional<std::size_t> Quorum::seat_of(NodeId replica) const {
  const auto found = std::ranges::find(members_, replica);
  if (found == members_.end()) return std::nullopt;
  return found - members_.begin();
}

}  // namespace tidegate::lease

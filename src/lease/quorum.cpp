#include "lease/quorum.h"

namespace tidegate::lease {

Quorum::Quorum(const Region& region) {
  const auto seat_all = [this](const std::vector<ReplicaEntry>& replicas) {
    std::vector<std::size_t> seats;
    for (const ReplicaEntry& replica : replicas) {
      if (!seat_of(replica.id)) members_.push_back(replica.id);
      seats.push_back(*seat_of(replica.id));
    }
    return seats;
  };
  lists_ = {seat_all(region.replicas), seat_all(region.next_replicas)};
}

std::optional<std::size_t> Quorum::seat_of(NodeId replica) const {
  const auto found = std::ranges::find(members_, replica);
  if (found == members_.end()) return std::nullopt;
  return found - members_.begin();
}

}  // namespace tidegate::lease

#include "config/feed/feed_sources.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr std::size_t kPeersPerTry = 8;
constexpr std::ptrdiff_t kMostPeersAhead = 4;

}  // namespace

FeedSources::FeedSources(NodeId self, const std::vector<NodeId>& seeds)
    : self_(self), next_peer_(self.index) {
  for (const NodeId seed : seeds) {
    if (seed != self) (seed.role == Role::kAllocator ? seed_replicas_ : peers_).push_back(seed);
  }
}

void FeedSources::note_ahead(NodeId holder, ConfigVersion version) {
  ahead_[holder] = version;
  const auto first_replica = ahead_.lower_bound(allocator_id(0));
  if (std::distance(ahead_.begin(), first_replica) <= kMostPeersAhead) return;
  const auto nearest = ahead_.lower_bound(self_);
  ahead_.erase(std::prev(nearest == ahead_.begin() ? first_replica : nearest));
}

void FeedSources::forget_up_to(ConfigVersion version) {
  absl::erase_if(ahead_, [&](const auto& entry) { return entry.second <= version; });
}

ConfigVersion FeedSources::version_of(NodeId holder) const {
  const auto found = ahead_.find(holder);
  return found == ahead_.end() ? 0 : found->second;
}

// Those known to be ahead in turn. Replicas come first, but not for long: without a majority, one may attest
// a version that it cannot apply. Failing those, every replica in turn, with each server starting at another.
NodeId FeedSources::next(const Region* region, std::optional<NodeId> last, int unanswered) const {
  if (region != nullptr && !ahead_.empty()) {
    const auto first_replica = ahead_.lower_bound(allocator_id(0));
    const auto first = first_replica == ahead_.end() || unanswered > 1 ? ahead_.begin() : first_replica;
    const auto count = std::distance(first, ahead_.end());
    const auto holder = [&](int turn) { return std::next(first, (self_.index + turn) % count)->first; };
    return holder(unanswered > 0 && holder(unanswered) == last ? unanswered + 1 : unanswered);
  }
  const std::vector<NodeId> all = replicas(region);
  const auto asked = std::ranges::find(all, last.value_or(self_));
  const bool failed = unanswered > 0 && asked != all.end();
  return all.at((failed ? asked - all.begin() + 1 : self_.index + unanswered) % all.size());
}

NodeId FeedSources::own_replica(const Region* region) const {
  const std::vector<NodeId> all = replicas(region);
  return all.at(self_.index % all.size());
}

std::vector<NodeId> FeedSources::take_peers() {
  std::vector<NodeId> peers(std::min(kPeersPerTry, peers_.size()));
  for (NodeId& peer : peers) peer = peers_[next_peer_++ % peers_.size()];
  return peers;
}

std::vector<NodeId> FeedSources::replicas(const Region* region) const {
  if (region == nullptr || region->replicas.empty()) return seed_replicas_;
  std::vector<NodeId> replicas(region->replicas.size());
  std::ranges::transform(region->replicas, replicas.begin(), &ReplicaEntry::id);
  return replicas;
}

}  // namespace tidegate

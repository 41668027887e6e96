#include "watch/rollout_watch.h"

#include <algorithm>

namespace tidegate::monitor {
namespace {

constexpr std::size_t kMostVersions = 36'000;

}  // namespace

void RolloutWatch::observe(Instant now, const FleetStatus& fleet) {
  if ((first_seen_.empty() || first_seen_.back().first < fleet.version) &&
      first_seen_.size() < kMostVersions) {
    first_seen_.emplace_back(fleet.version, now);
  }

  Duration delay{};
  std::uint64_t oldest = fleet.version;
  for (const FleetServer& server : fleet.servers) {
    if (!server.last_heard || server.lease_state == LeaseState::kStarting ||
        server.state != ServerState::kActive)
      continue;
    oldest = std::min(oldest, server.applied_version);
    const auto lacking = std::ranges::upper_bound(first_seen_, server.applied_version, {},
                                                  [](const auto& entry) { return entry.first; });
    if (lacking != first_seen_.end()) delay = std::max(delay, now - lacking->second);
  }
  while (first_seen_.size() > 1 && first_seen_.front().first <= oldest) first_seen_.pop_front();

  times_late_ += delay > kPromised && delay_ <= kPromised ? 1 : 0;
  delay_ = delay;
}

}  // namespace tidegate::monitor

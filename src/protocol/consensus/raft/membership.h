#pragma once

#include <optional>
#include <set>
#include <vector>

#include "absl/status/status.h"
#include "base/region.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// The replicas that the region wants as voters: `next_replicas` during a change, else `replicas`.
[[nodiscard]] std::set<NodeIndex> wanted_voters(const Region& region);

// The member list that is one safe step nearer to what the region wants, if a step can be taken now. A
// newcomer follows the log as a learner until it is healthy. A leaver stays one until the change has
// finished, so that it hears of that. `leader` never removes itself.
[[nodiscard]] std::optional<wire::MemberList> next_members(const wire::MemberList& members,
                                                           const Region& region,
                                                           const std::set<NodeIndex>& healthy,
                                                           NodeIndex leader);

[[nodiscard]] absl::Status check_replica_change(const Region& region, const std::vector<NodeId>& next,
                                                const std::set<NodeIndex>& healthy);

}  // namespace tidegate::consensus

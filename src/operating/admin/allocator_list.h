#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "admin/calls.h"
#include "base/region.h"
#include "consensus/replica.h"

namespace tidegate::admin {

// The `allocators` of a status. `introduced` has the addresses of members that the region does not name.
[[nodiscard]] Json describe_allocators(const Region& region,
                                       const std::vector<consensus::MemberStatus>& members,
                                       const std::vector<ReplicaEntry>& introduced);

}  // namespace tidegate::admin

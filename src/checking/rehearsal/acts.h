#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "scenario/workload.h"

namespace tidegate::rehearsal {

// The last two kill the Raft leader and the owner of the slices, which may be one replica.
inline constexpr std::array<std::string_view, 6> kAllActs = {"peak",      "move",   "rack",
                                                             "partition", "leader", "owner"};

// The workload, with the acts laid over it one after another. They share its duration equally.
[[nodiscard]] absl::StatusOr<scenario::Scenario> write_acts(const scenario::WorkloadOptions& workload,
                                                            const std::vector<std::string>& acts);

}  // namespace tidegate::rehearsal

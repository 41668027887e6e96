#pragma once

#include <optional>

#include "consensus/raft/log.h"

// What a log's entries mean to the witnesses.
namespace tidegate::consensus {

// Zero if the entry is not there.
[[nodiscard]] std::uint64_t digest_of(const Log& log, Index index);

// Whether the entry may change anything that leases rest on. A report for the log of events does not.
[[nodiscard]] bool is_change(const Log& log, Index index);

// The most versions that the entry takes. None if it makes them leap, or changes the voters.
[[nodiscard]] std::optional<std::uint64_t> most_versions_of(const Log& log, Index index);

}  // namespace tidegate::consensus

#pragma once

#include <cstddef>

// The API's own limits. Those of the configuration are in config/group.h, and those of HTTP in http/server.h.
namespace tidegate::admin {

inline constexpr std::size_t kMaxGroupBodyBytes = std::size_t{16} << 20;

// Above the export of the largest region, 1.3 GB, and its backup, which has the groups twice during an
// import.
inline constexpr std::size_t kMaxBulkBodyBytes = std::size_t{1920} << 20;

// An answer is held in memory, so a backup's older usage comes in parts of its own.
inline constexpr std::size_t kMaxUsageBytesInAnswer = std::size_t{256} << 20;

inline constexpr std::size_t kMaxIdempotencyKeyBytes = 256;
inline constexpr std::size_t kProblemsKept = 3;  // Of a refused import, for a repeat under its key.

}  // namespace tidegate::admin

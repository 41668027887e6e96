#pragma once

#include <algorithm>
#include <cstdint>

// What tells one history of changes from another. Two regions differ by an id. Within a region, a recovery
// that gives changes up leaps to a new *stretch* of terms, versions, rosters and serials, so that whatever it
// gave up is older than all that follows, and no number is given twice. Replicas may give out serials before
// anyone knows that their disks are old, so serials also leap after each election.
namespace tidegate::consensus {

using RegionId = std::uint32_t;

inline constexpr RegionId kUnknownRegion = 0;

// Of every region that was created by a release without ids.
inline constexpr RegionId kEarlyRegion = 1;

[[nodiscard]] constexpr RegionId new_region_id(std::uint64_t random) {
  return static_cast<RegionId>(random) | 2U;
}

[[nodiscard]] constexpr RegionId stored_region_id(RegionId stored) { return std::max(stored, kEarlyRegion); }

// Versions stay below 2^53, and so are exact in JSON, and serials below 2^48.
inline constexpr std::uint64_t kTermStretch = 1'000'000'000;
inline constexpr std::uint64_t kVersionStretch = 1'000'000;
inline constexpr std::uint64_t kSerialStretch = 65'536;

// The start of a stretch that lies at least a whole one past `last`.
[[nodiscard]] constexpr std::uint64_t stretch_after(std::uint64_t last, std::uint64_t length) {
  return (last / length + 2) * length;
}

// A disk cannot tell what was numbered after it, so each second of the wall clock has a stretch. That also
// orders two recoveries from one disk.
[[nodiscard]] constexpr std::uint64_t stretch_at(std::int64_t unix_ms, std::uint64_t length) {
  return static_cast<std::uint64_t>(std::clamp<std::int64_t>(unix_ms / 1000, 1'000'000'000, 4'000'000'000)) *
         length;
}

[[nodiscard]] constexpr std::uint64_t leap(std::uint64_t last, std::uint64_t length, std::int64_t unix_ms) {
  return std::max(stretch_after(last, length), stretch_at(unix_ms, length));
}

}  // namespace tidegate::consensus

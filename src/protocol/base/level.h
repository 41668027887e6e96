#pragma once

#include <algorithm>
#include <cstdint>

namespace tidegate {

// Names one edition of all that nodes say to each other and write to their disks. A region has one level,
// and a program knows every level up to its newest. See docs/developers/levels.md.
using Level = std::uint32_t;
inline constexpr Level kFirstLevel = 1;
inline constexpr Level kSecondLevel = 2;
inline constexpr Level kThirdLevel = 3;  // Only wire/features.h compares with it.

// Messages and files leave the first level out.
[[nodiscard]] constexpr std::uint32_t level_to_wire(Level level) { return level == kFirstLevel ? 0 : level; }
[[nodiscard]] constexpr Level level_from_wire(std::uint32_t field) { return std::max(field, kFirstLevel); }

}  // namespace tidegate

#pragma once

#include <cstdint>

// The members that scripts/bench-wire imports.
namespace tidegate::bench {

inline constexpr std::uint32_t kCrowdGroups = 30'000;
inline constexpr std::uint32_t kMembersEach = 50;

// The first groups, which get a quarter of the packets.
inline constexpr std::uint32_t kBusyGroups = 10;

// Scattered over 11.0.0.0/10.
[[nodiscard]] constexpr std::uint32_t member_of(std::uint32_t group, std::uint32_t index) {
  return 11U << 24U | (group * kMembersEach + index) * 2'654'435'761U % (1U << 22U);
}

}  // namespace tidegate::bench

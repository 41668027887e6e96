#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace tidegate {

// What the operator lets a server do without proof. Heartbeats carry these values.
// It gains traffic where servers would drop everything, as with no majority and too many servers dead. Off,
// as it waives the caps. Turn it on in such an outage, if a leak costs less than the loss. The gain was not
// measured. See "The override" in journal/outages.md.
enum class OverrideMode : std::uint8_t {
  kNone = 0,
  kEvenShares = 1,  // Without a lease, it takes the even share of the table that it has.
  kForwardAll = 2,  // Without a lease that others vouch for, it forwards everything.
  kTrial = 3,       // The same for good, by the region's file.
};

inline constexpr std::array kOverrideModes = {OverrideMode::kNone, OverrideMode::kEvenShares,
                                              OverrideMode::kForwardAll, OverrideMode::kTrial};

[[nodiscard]] constexpr std::string_view to_string(OverrideMode mode) {
  constexpr std::array<std::string_view, 4> kNames = {"none", "even-shares", "forward-all", "trial"};
  return kNames.at(static_cast<std::size_t>(mode));
}

inline constexpr Duration kLongestOverride = 24h;

struct Override {
  OverrideMode mode = OverrideMode::kNone;
  Duration left{};  // Zero for a mode that does not lapse.
};

}  // namespace tidegate

#pragma once

#include <cstdint>
#include <string_view>

namespace tidegate {

// The step of the safe-share ladder that a server stands on. Heartbeats carry these values.
enum class Footing : std::uint8_t {
  kLeased = 0,
  kStarting = 1,  // It has had neither a lease nor an even share yet, and forwards nothing that has a cap.
  kGrace = 2,
  kAlone = 3,
  kHeadless = 4,
  kStopped = 5,  // It is leaving the roster, and forwards nothing.
};

[[nodiscard]] constexpr std::string_view to_string(Footing footing) {
  switch (footing) {
    case Footing::kLeased:
      return "leased";
    case Footing::kStarting:
      return "starting";
    case Footing::kGrace:
      return "grace";
    case Footing::kAlone:
      return "alone";
    case Footing::kHeadless:
      return "headless";
    case Footing::kStopped:
      return "stopped";
  }
  return "unknown";
}

}  // namespace tidegate

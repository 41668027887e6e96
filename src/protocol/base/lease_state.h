#pragma once

#include <cstdint>
#include <string_view>

namespace tidegate {

// What a server's lease allows it. Heartbeats carry these values, and telemetry stores them.
enum class LeaseState : std::uint8_t {
  kLeased = 0,    // Its whole slices, and tokens.
  kStarting = 1,  // It has had neither a lease nor an even share yet, and forwards nothing that has a cap.
  kGrace = 2,     // At most the even share, which the owner takes back only when the grace has ended.
  kAlone = 3,     // At most the alone rate, which the owner keeps back for a server without a lease.
  kHeadless = 4,  // Exactly the even share: nobody is above it.
  kStopped = 5,   // It is leaving the roster, and forwards nothing.

  // Only the Ladder tells these from kLeased, which is what is reported for them.
  kUnvouched = 6,  // Others may be headless: at most the even share.
  kLapsed = 7,     // The short lease has run out: at most the even share, and tokens.
};

[[nodiscard]] constexpr bool allows_tokens(LeaseState state) {
  return state == LeaseState::kLeased || state == LeaseState::kLapsed;
}

[[nodiscard]] constexpr bool is_leased(LeaseState state) {
  return allows_tokens(state) || state == LeaseState::kUnvouched;
}

[[nodiscard]] constexpr std::string_view to_string(LeaseState state) {
  switch (state) {
    case LeaseState::kLeased:
    case LeaseState::kUnvouched:
    case LeaseState::kLapsed:
      return "leased";
    case LeaseState::kStarting:
      return "starting";
    case LeaseState::kGrace:
      return "grace";
    case LeaseState::kAlone:
      return "alone";
    case LeaseState::kHeadless:
      return "headless";
    case LeaseState::kStopped:
      return "stopped";
  }
  return "unknown";
}

}  // namespace tidegate

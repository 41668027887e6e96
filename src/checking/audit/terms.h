#pragma once

#include <array>

#include "base/group.h"
#include "base/time.h"

// The numbers in the promises and in the definitions of the figures. They are stated here rather than taken
// from the servers' headers, so that a change to the product cannot loosen its audit.
namespace tidegate::audit {

inline constexpr Duration kWindow = 1s;
inline constexpr double kTolerated = 1.01;
inline constexpr Duration kLongestExcess = 3s;
inline constexpr double kFloorShare = 0.9;
inline constexpr Duration kTimeToFloor = 2s;
inline constexpr Duration kTimeToBind = 2s;
inline constexpr Duration kLease = 400ms;
inline constexpr Duration kGrace = 400ms;

inline constexpr Duration kTimeToStart = 2s;
inline constexpr Duration kTimeToStartMany = 10s;
inline constexpr std::size_t kManyStarts = 8;  // Within a second of each other.
inline constexpr Duration kSlowRoundTrip = 50ms;
inline constexpr double kHeavyLoss = 0.05;

inline constexpr double kIdealDepthSeconds = 0.01;
inline constexpr Duration kShortestWindow = 100ms;  // For recovery.
inline constexpr double kBusyLoad = 0.5;
inline constexpr Duration kHeldAfter = 1ms;
inline constexpr double kRoomyLoad = 0.9;  // A cap that is never offered this much should drop nothing.

inline constexpr double kLumpySeconds = 0.0025;  // A packet or a train, in seconds of its cap.
inline constexpr double kHugeSeconds = 0.025;
inline constexpr Duration kLumpsLinger = 2s;
inline constexpr Duration kLongestWait = 300ms;
inline constexpr Duration kLongestHugeWait = 1s;

inline constexpr Duration kForever = kNever.time_since_epoch();

[[nodiscard]] constexpr double bytes_per_second(Rate rate) {
  return static_cast<double>(rate.bits_per_second) / 8;
}

// Sums of rates are rounded, and a rate exactly at a cap is not above it.
[[nodiscard]] constexpr bool exceeds(double rate, double cap) { return rate > cap * (1 + 1e-9); }

[[nodiscard]] constexpr Direction opposite(Direction direction) {
  return direction == Direction::kIngress ? Direction::kEgress : Direction::kIngress;
}

inline constexpr std::array<Direction, 2> kDirections = {Direction::kIngress, Direction::kEgress};

}  // namespace tidegate::audit

#pragma once

#include <chrono>
#include <cstdint>

namespace tidegate {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace): durations are everywhere.

using Duration = std::chrono::nanoseconds;

// One machine's monotonic clock, which counts through suspend. Protocol code never reads it: time is an
// argument. It has no `now()` for that reason.
struct LocalClock {
  using duration = Duration;  // NOLINT(readability-identifier-naming): named by the standard.
};

// Meaningless on another machine, except echoed back to the one that made it.
using Instant = std::chrono::time_point<LocalClock, Duration>;

// Far enough out to lose every comparison, and near enough that sums and differences do not overflow.
inline constexpr Instant kNever{Duration{std::int64_t{1} << 61}};
inline constexpr Instant kLongAgo{-Duration{std::int64_t{1} << 61}};

// Any two clocks, true time included, may differ in rate by one part in this many (1,000 ppm).
inline constexpr std::int64_t kDriftDivisor = 1000;

// What to wait on this clock so that `span` has surely passed on any other.
[[nodiscard]] constexpr Duration at_least(Duration span) { return span + span / kDriftDivisor + 1us; }

// What may pass on this clock while `span` has surely not passed on any other.
[[nodiscard]] constexpr Duration at_most(Duration span) { return span - span / kDriftDivisor - 1us; }

// Times travel as microseconds, rounded down. at_least() and at_most() cover the rounding.
[[nodiscard]] constexpr std::int64_t to_micros(Duration span) {
  return std::chrono::floor<std::chrono::microseconds>(span).count();
}
[[nodiscard]] constexpr std::int64_t to_micros(Instant time) { return to_micros(time.time_since_epoch()); }
[[nodiscard]] constexpr Duration micros(std::int64_t count) { return std::chrono::microseconds{count}; }
[[nodiscard]] constexpr Instant instant_at_micros(std::int64_t count) { return Instant{micros(count)}; }

[[nodiscard]] constexpr double to_seconds(Duration span) { return static_cast<double>(span.count()) * 1e-9; }
[[nodiscard]] constexpr Duration from_seconds(double seconds) {
  return Duration{static_cast<std::int64_t>(seconds * 1e9)};
}

}  // namespace tidegate

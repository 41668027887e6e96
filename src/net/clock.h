#pragma once

#include <ctime>

#include "base/time.h"

namespace tidegate {

// Reads the clock that counts through suspend. Its origin is drawn at random for each process, so that a
// timestamp echoed from before a restart or a reboot is never taken for a recent one.
[[nodiscard]] Instant local_now();

// The reading of CLOCK_BOOTTIME at `time`.
[[nodiscard]] timespec to_boot_time(Instant time);

[[nodiscard]] constexpr Duration to_duration(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

// Negative spans become zero.
[[nodiscard]] timespec to_timespec(Duration span);

}  // namespace tidegate

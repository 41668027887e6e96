#pragma once

#include <atomic>
#include <ctime>

#include "base/time.h"

namespace tidegate {

// Reads a clock that counts through suspend, and that nothing slews. Its origin is drawn at random for each
// process, so that a timestamp echoed from before a restart or a reboot is never taken for a recent one.
[[nodiscard]] Instant local_now();

// For a data plane that has a clock of its own, in nanoseconds. Null is the system's. Call it before
// anything keeps an Instant. The first choice stands: it returns false for any other.
using ClockSource = std::int64_t (*)();
[[nodiscard]] bool choose_clock_source(ClockSource source);

// Whether the kernel says that a time daemon keeps the wall clock right. A filter of system calls may kill
// the process for asking, so under one this is false unless TIDEGATE_MAY_CALL_ADJTIMEX is set.
[[nodiscard]] bool is_wall_clock_synchronised();

// What local_now() adds to its source's readings.
[[nodiscard]] Instant clock_origin();

// A reading that CLOCK_BOOTTIME reaches no later than `time`, however it is slewed meanwhile.
[[nodiscard]] timespec to_boot_time(Instant time);

// Linux has no such clock. A time daemon may run CLOCK_BOOTTIME and CLOCK_MONOTONIC a tenth fast or slow to
// correct the wall clock, which would leak every cap; CLOCK_MONOTONIC_RAW stops in a suspend. But the first
// two differ by just the time suspended. Safe in any thread, and in a signal handler.
class UnslewedClock {
 public:
  // The readings must be taken in this order. A pause between them then makes no suspend look longer.
  [[nodiscard]] Duration combine(Duration boot, Duration monotonic, Duration raw);

 private:
  std::atomic<Duration> suspended_ = Duration::min();  // The most that has been seen.
};

[[nodiscard]] constexpr Duration to_duration(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

// Negative spans become zero.
[[nodiscard]] timespec to_timespec(Duration span);

}  // namespace tidegate

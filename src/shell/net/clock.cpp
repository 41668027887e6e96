#include "net/clock.h"

#include <sys/prctl.h>
#include <sys/timex.h>

#include <algorithm>
#include <cstdlib>

#include "net/secrets.h"

namespace tidegate {
namespace {

constinit std::atomic<ClockSource> clock_source = nullptr;

// Of that source, which may count from any epoch and so read more than kNever.
constinit std::atomic<Duration> first_reading = 0ns;

Duration read(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return to_duration(time);
}

}  // namespace

bool is_wall_clock_synchronised() {
  static const bool may_ask =
      prctl(PR_GET_SECCOMP) <= 0 || secure_getenv("TIDEGATE_MAY_CALL_ADJTIMEX") != nullptr;
  timex state{};
  return may_ask && adjtimex(&state) >= 0 && (state.status & STA_UNSYNC) == 0;
}

Duration UnslewedClock::combine(Duration boot, Duration monotonic, Duration raw) {
  const Duration seen = boot - monotonic;
  Duration known = suspended_.load(std::memory_order_relaxed);
  while (known < seen && !suspended_.compare_exchange_weak(known, seen, std::memory_order_relaxed)) {
  }
  return raw + std::max(known, seen);
}

Instant clock_origin() {
  constexpr std::uint64_t kOrigins = std::uint64_t{1} << 57;  // 4.5 years: 7 bytes of microseconds.
  static const Instant origin{Duration{random_seed() % kOrigins}};
  return origin - first_reading.load(std::memory_order_relaxed);
}

bool choose_clock_source(ClockSource source) {
  static const ClockSource chosen = [&] {
    if (source != nullptr) first_reading = Duration{source()};
    return clock_source = source;
  }();
  return source == chosen;
}

Instant local_now() {
  if (const ClockSource source = clock_source.load(std::memory_order_acquire))
    return clock_origin() + Duration{source()};
  constinit static UnslewedClock clock;
  const Duration boot = read(CLOCK_BOOTTIME);
  const Duration monotonic = read(CLOCK_MONOTONIC);
  return clock_origin() + clock.combine(boot, monotonic, read(CLOCK_MONOTONIC_RAW));
}

timespec to_boot_time(Instant time) {
  const Duration boot = read(CLOCK_BOOTTIME);  // First, so that a pause can only make the result earlier.
  const Duration ahead = time - local_now();
  return to_timespec(boot + std::min(ahead, ahead - ahead / 8));  // adjtimex(2) slows it by a tenth at most.
}

timespec to_timespec(Duration span) {
  span = std::max(span, Duration::zero());
  return {.tv_sec = span / 1s, .tv_nsec = (span % 1s).count()};
}

}  // namespace tidegate

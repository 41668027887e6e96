#include "net/clock.h"

#include <algorithm>

#include "net/secrets.h"

namespace tidegate {
namespace {

Instant boot_instant() {
  constexpr std::uint64_t kOrigins = std::uint64_t{1}
                                     << 57;  // 4.5 years: 7 bytes as microseconds on the wire.
  static const Instant origin{Duration{random_seed() % kOrigins}};
  return origin;
}

}  // namespace

Instant local_now() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return boot_instant() + to_duration(time);
}

timespec to_boot_time(Instant time) { return to_timespec(time - boot_instant()); }

timespec to_timespec(Duration span) {
  span = std::max(span, Duration::zero());
  return {.tv_sec = span / 1s, .tv_nsec = (span % 1s).count()};
}

}  // namespace tidegate

#pragma once

#include <cstdint>
#include <optional>
#include <random>

#include "base/time.h"

namespace tidegate::lease {

// Spreads a seed over all 64 bits, so that neighbouring seeds give unrelated stamps, leases and ballots.
[[nodiscard]] inline std::uint64_t scramble(std::uint64_t seed) { return std::mt19937_64(seed)(); }

// Turns instants into stamps for peers to echo. A restarted clock can repeat the readings of the last one, so
// each process shifts its stamps by a random amount, and those of any other process read as nothing.
class Stamper {
 public:
  static constexpr Duration kLeap = 10min;  // See void_stamps().

  Stamper(Instant start, std::uint64_t random) : start_us_(to_micros(start)), shift_(random) {}

  [[nodiscard]] std::uint64_t stamp(Instant now) const {
    return shift_ + static_cast<std::uint64_t>(to_micros(now) - start_us_);
  }

  // Rounds down, so whatever is timed from the result ends early rather than late.
  [[nodiscard]] std::optional<Instant> read(Instant now, std::uint64_t echo) const {
    const std::uint64_t since_start = echo - shift_;
    if (since_start > static_cast<std::uint64_t>(to_micros(now) - start_us_)) return std::nullopt;
    return instant_at_micros(start_us_ + static_cast<std::int64_t>(since_start));
  }

  // For a clock that has stood still: no stamp made so far can be read any more. Later stamps leap ahead, so
  // that a peer does not take the same pause for a new one.
  void void_stamps(Instant now) {
    shift_ = stamp(now + kLeap);
    start_us_ = to_micros(now);
  }

  // Whether one process made both stamps, `stamp` after `other` and within an hour of it. A longer reach
  // would mistake the stamps of other processes more often, so whoever keeps a stamp must renew it.
  [[nodiscard]] static bool follows(std::uint64_t stamp, std::uint64_t other) {
    constexpr auto kLongestGap = static_cast<std::uint64_t>(to_micros(Duration{1h}));
    return stamp != other && stamp - other < kLongestGap;
  }

  // For stamps that one process is known to have made, however far apart.
  [[nodiscard]] static bool is_later(std::uint64_t stamp, std::uint64_t other) {
    return static_cast<std::int64_t>(stamp - other) > 0;
  }

  // On their maker's clock. Zero unless `later` follows `earlier`.
  [[nodiscard]] static Duration between(std::uint64_t earlier, std::uint64_t later) {
    return follows(later, earlier) ? micros(static_cast<std::int64_t>(later - earlier)) : 0s;
  }

  // Whether the order of two stamps is known.
  [[nodiscard]] static bool are_related(std::uint64_t one, std::uint64_t other) {
    return one == other || follows(one, other) || follows(other, one);
  }

 private:
  std::int64_t start_us_;
  std::uint64_t shift_;
};

}  // namespace tidegate::lease

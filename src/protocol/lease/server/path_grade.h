#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cmath>
#include <cstddef>
#include <cstdint>

#include "lease/timing.h"

namespace tidegate::lease {

// How well one replica would serve one server as the owner, by its answers to the last heartbeats.
class PathGrade {
 public:
  void on_beat() { (missed_ <<= 1U).set(0); }

  // `age` is the number of heartbeats that have followed the one that was answered.
  void on_answer(std::size_t age, Duration round_trip) {
    std::ranges::rotate(round_trips_, round_trips_.end() - 1);
    round_trips_.front() = round_trip;
    // On a path that is only just quick, the owner's own work would make its answers alone late.
    constexpr Duration kWork = 5ms;
    const Duration usual = std::min(std::ranges::min(round_trips_), kQuickRoundTrip);
    if (round_trip <= std::max(kQuickRoundTrip, usual + kWork) && age < kJudgedBeats) missed_.reset(age);
  }

  // The answer to the last heartbeat may still be on its way.
  [[nodiscard]] bool has_missed_any() const { return (missed_ >> 1U).any(); }

  // The least of the last few, which a stall does not move. A second if none was quick.
  [[nodiscard]] Duration round_trip() const { return missed_.all() ? 1s : std::ranges::min(round_trips_); }

  // Up to kJudgedBeats: the quick answers, discounted where another replica is as near as `nearest`. Each
  // token takes a round trip, and each lost one several. Only a close replica is worth the stop of a
  // takeover.
  [[nodiscard]] std::uint32_t grade(Duration nearest) const {
    constexpr Duration kHalvedBy = 20ms;
    if (nearest > kCloseRoundTrip && round_trip() <= kQuickRoundTrip) nearest = round_trip();
    const double weight = to_seconds(kHalvedBy + nearest) / to_seconds(kHalvedBy + round_trip());
    return std::lround(weight * static_cast<double>(kJudgedBeats - missed_.count()));
  }

 private:
  std::bitset<kJudgedBeats> missed_;  // Heartbeats without a quick answer; bit 0 is the last.
  std::array<Duration, 4> round_trips_{1s, 1s, 1s, 1s};
};

}  // namespace tidegate::lease

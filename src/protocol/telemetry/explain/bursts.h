#pragma once

#include <array>

#include "telemetry/lines.h"

// Servers are told that a cap is full within a tenth of a second, and then blame every drop on it. But a cap
// is what may pass in a second, so only the seconds around tell a burst from the start or the end of a flood.
namespace tidegate::telemetry {

inline constexpr Second kSecondsAround = 2;  // On either side.

[[nodiscard]] constexpr Span with_seconds_around(Span span) {
  return {span.from - kSecondsAround, span.until + kSecondsAround};
}

// All servers' lines for one cap or ceiling in one second.
struct Pooled {
  Line sum;
  Profile profile;

  void merge(const Line& line) {
    sum.merge(line);
    profile.spread(line.offered, line.profile);
  }
};

// With the second to be judged in the middle.
using Surroundings = std::array<Pooled, 2 * kSecondsAround + 1>;

// Whether no sliding second that overlaps the middle one seems to have reached the cap.
[[nodiscard]] bool stayed_under_cap(const Surroundings& seconds);

}  // namespace tidegate::telemetry

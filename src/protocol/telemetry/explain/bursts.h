#pragma once

#include <array>
#include <map>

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

// What all servers recorded of one cap in one second.
struct CapSecond : Pooled {
  std::uint64_t socket_bytes = 0;
  std::map<Serial, Pooled> ceilings;
  bool has_all_ceilings = true;
};

template <typename Each>
using Around = std::array<Each, 2 * kSecondsAround + 1>;  // With the second to be judged in the middle.

// Relabels in `sum`, which is of that second, what servers blamed on a cap or ceiling that no sliding second
// seems to have reached. Returns each ceiling's part.
std::map<Serial, std::uint64_t> excuse_burst(const Around<const CapSecond*>& seconds, Line& sum);

// Whether other seconds could make that relabel anything.
[[nodiscard]] bool may_be_burst(const CapSecond& second);

}  // namespace tidegate::telemetry

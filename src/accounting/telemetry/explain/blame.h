#pragma once

#include <array>
#include <map>

#include "telemetry/lines.h"

// Whose loss a cap's drops are. `explain`, rates, events, the status page and the region's metrics all go by
// judge_second(), and then by attribute().
//
// A server blames a drop on the cap if it has been told that the cap is full, and otherwise on the provider.
// That word comes a tenth of a second late, and says nothing of how much passes. So only all servers' records
// of the seconds around can tell.
namespace tidegate::telemetry {

inline constexpr Second kSecondsAround = 2;  // On either side.

inline constexpr double kFloor = 0.9;  // The part of its cap that steady demand is promised.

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
  bool has_all_servers = true;
};

template <typename Each>
using Around = std::array<Each, 2 * kSecondsAround + 1>;  // With the second to be judged in the middle.

// Relabels the drops of `judged`, which is the middle second, and of its ceilings:
// - If no sliding second reached the cap, all are the provider's.
// - If the cap was overloaded throughout, they are the provider's as far as too little passed.
// - What came faster than the cap, around a second that reached it, is the customer's.
// Returns how many more bytes each ceiling is to blame for.
std::map<Serial, std::int64_t> judge_second(const Around<const CapSecond*>& seconds, CapSecond& judged);

// Until the next seconds are recorded: leaves the provider only what judge_second() is sure to leave it.
void judge_early(CapSecond& second);

// Whether judge_second() could relabel anything.
[[nodiscard]] bool needs_seconds_around(const CapSecond& second);

}  // namespace tidegate::telemetry

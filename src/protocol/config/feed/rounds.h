#pragma once

#include <algorithm>

#include "base/region.h"
#include "base/time.h"

namespace tidegate {

inline constexpr Duration kShortestRoundGap = 20ms;

// A change after a quiet spell leaves at once; a stream of them leaves in rounds this far apart. A round
// costs an answer and a request for each of a replica's servers, however little it holds, so a large region
// has fewer. The longest gap and a heartbeat's must fit in the window of feed_backlog.cpp.
[[nodiscard]] inline Duration round_gap(const Region& region) {
  constexpr Duration kGapPerServer = 400us;
  const auto servers = std::ssize(region.servers) / std::max<std::ptrdiff_t>(1, std::ssize(region.replicas));
  return std::clamp<Duration>(kGapPerServer * servers, kShortestRoundGap, 150ms);
}

// What longer rounds add to a server's wait for a replica: the gap, and the time that a round takes to send.
// A server that gave up sooner would ask the other replicas too, just when all are busy.
[[nodiscard]] inline Duration wait_for_round(const Region& region) {
  return 2 * (round_gap(region) - kShortestRoundGap);
}

}  // namespace tidegate

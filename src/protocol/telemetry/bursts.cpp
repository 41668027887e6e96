#include "telemetry/bursts.h"

#include <algorithm>

namespace tidegate::telemetry {
namespace {

double load(const Line& line) {
  const std::uint64_t bytes = line.offered - std::min(line.offered, line.over_ceiling + line.too_big);
  return bytes == 0 ? 0 : 8.0 * bytes / std::max<std::uint64_t>(line.cap.bits_per_second, 1);
}

// A second with drops may hold part of another flood.
double steady_load(const Line& line) {
  return line.dropped[static_cast<std::size_t>(DropCause::kOverCap)] == 0 ? load(line) : 0;
}

}  // namespace

// What two seconds have above a steady load on both sides of them may have come within one.
bool stayed_under_cap(const Surroundings& seconds) {
  for (std::size_t first = kSecondsAround - 1; first <= kSecondsAround; ++first) {
    const double one = load(seconds[first]);
    const double other = load(seconds[first + 1]);
    const double steady =
        std::min({steady_load(seconds[first - 1]), one, other, steady_load(seconds[first + 2])});
    if (one + other - steady > 1) return false;
  }
  return true;
}

}  // namespace tidegate::telemetry

#include "telemetry/bursts.h"

#include <algorithm>

namespace tidegate::telemetry {
namespace {

// A sender that backs off on loss keeps a cap full without offering more than it.
constexpr double kFull = 0.9;

double part_of_cap(std::uint64_t bytes, const Line& line) {
  return bytes == 0 ? 0 : 8.0 * bytes / std::max<std::uint64_t>(line.cap.bits_per_second, 1);
}

double load(const Line& line) {
  return part_of_cap(line.offered - std::min(line.offered, line.over_ceiling + line.too_big), line);
}

}  // namespace

bool stayed_under_cap(const Surroundings& seconds) {
  for (std::size_t each = kSecondsAround - 1; each <= kSecondsAround + 1; ++each) {
    if (load(seconds[each]) > 1 || part_of_cap(seconds[each].passed(), seconds[each]) >= kFull) return false;
  }
  // What two seconds both have above their neighbours may have come within one.
  for (std::size_t first = kSecondsAround - 1; first <= kSecondsAround; ++first) {
    const double steady = std::max(load(seconds[first - 1]), load(seconds[first + 2]));
    if (load(seconds[first]) + load(seconds[first + 1]) - steady > 1) return false;
  }
  return true;
}

}  // namespace tidegate::telemetry

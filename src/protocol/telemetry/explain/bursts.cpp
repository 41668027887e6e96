#include "telemetry/explain/bursts.h"

#include <algorithm>
#include <numeric>

namespace tidegate::telemetry {
namespace {

// Times the cap. A sender that keeps the cap full and backs off stays under this.
constexpr double kSteep = 1.5;

double load(const Line& line) {
  const std::uint64_t bytes = line.offered - std::min(line.offered, line.over_ceiling + line.too_big);
  return bytes == 0 ? 0 : 8.0 * bytes / std::max<std::uint64_t>(line.cap.bits_per_second, 1);
}

// A second with drops may hold part of another flood.
double steady_load(const Line& line) {
  return line.dropped[static_cast<std::size_t>(DropCause::kOverCap)] == 0 ? load(line) : 0;
}

// Whether the bytes of two seconds came in bursts, no second's worth of which fills the cap. Windows are one
// part short, or those of bursts that come once a second would hold two at the least jitter.
bool came_in_lesser_bursts(const Pooled& one, const Pooled& other) {
  constexpr int kWindow = Profile::kParts - 1;
  std::array<double, std::size_t{2} * Profile::kParts> rates{};  // In caps.
  std::size_t next = 0;
  for (const Pooled* const second : {&one, &other}) {
    if (load(second->sum) > 1) return false;
    const double scale = load(second->sum) * Profile::kParts / std::max(second->profile.sum(), 1.0);
    for (const float bytes : second->profile.parts) rates[next++] = bytes * scale;
  }
  for (std::size_t from = 0; from + kWindow <= rates.size(); ++from) {
    if (std::reduce(rates.begin() + from, rates.begin() + from + kWindow) > kWindow) return false;
  }
  return std::ranges::max(rates) > kSteep;
}

}  // namespace

// What two seconds have above a steady load on both sides of them may have come within one.
bool stayed_under_cap(const Surroundings& seconds) {
  for (std::size_t first = kSecondsAround - 1; first <= kSecondsAround; ++first) {
    const double one = load(seconds[first].sum);
    const double other = load(seconds[first + 1].sum);
    const double steady =
        std::min({steady_load(seconds[first - 1].sum), one, other, steady_load(seconds[first + 2].sum)});
    if (one + other - steady > 1 && !came_in_lesser_bursts(seconds[first], seconds[first + 1])) return false;
  }
  return true;
}

}  // namespace tidegate::telemetry

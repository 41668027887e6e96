#include "telemetry/explain/bursts.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

namespace tidegate::telemetry {
namespace {

// Times the cap. A sender that keeps the cap full and backs off stays under this.
constexpr double kSteep = 1.5;

constexpr auto kOverCap = static_cast<std::size_t>(DropCause::kOverCap);
constexpr auto kBurst = static_cast<std::size_t>(DropCause::kBurst);

double load(const Line& line) {
  const std::uint64_t bytes = line.offered - std::min(line.offered, line.over_ceiling + line.too_big);
  return bytes == 0 ? 0 : 8.0 * bytes / std::max<std::uint64_t>(line.cap.bits_per_second, 1);
}

// A second with drops may hold part of another flood.
double steady_load(const Line& line) { return line.dropped[kOverCap] == 0 ? load(line) : 0; }

// Whether the bytes of two seconds came in bursts, no second's worth of which fills the cap. Windows are one
// part short, or those of bursts that come once a second would hold two at the least jitter. That part counts
// as the quietest.
bool came_in_lesser_bursts(const Pooled& one, const Pooled& other) {
  constexpr int kWindow = Profile::kParts - 1;
  std::array<double, std::size_t{2} * Profile::kParts> rates{};  // In caps.
  std::size_t next = 0;
  for (const Pooled* const second : {&one, &other}) {
    if (load(second->sum) > 1) return false;
    const double scale = load(second->sum) * Profile::kParts / std::max(second->profile.sum(), 1.0);
    for (const float bytes : second->profile.parts) rates[next++] = bytes * scale;
  }
  const double quietest = std::ranges::min(rates);
  for (std::size_t from = 0; from + kWindow <= rates.size(); ++from) {
    if (std::reduce(rates.begin() + from, rates.begin() + from + kWindow, quietest) > Profile::kParts)
      return false;
  }
  return std::ranges::max(rates) > kSteep;
}

// Whether no sliding second that overlaps the middle one seems to have reached the cap.
// What two seconds have above a steady load on both sides of them may have come within one.
bool stayed_under_cap(const Around<Pooled>& seconds) {
  for (std::size_t first = kSecondsAround - 1; first <= kSecondsAround; ++first) {
    const double one = load(seconds[first].sum);
    const double other = load(seconds[first + 1].sum);
    const double steady =
        std::min({steady_load(seconds[first - 1].sum), one, other, steady_load(seconds[first + 2].sum)});
    if (one + other - steady > 1 && !came_in_lesser_bursts(seconds[first], seconds[first + 1])) return false;
  }
  return true;
}

}  // namespace

std::map<Serial, std::uint64_t> excuse_burst(const Around<const CapSecond*>& seconds, Line& sum) {
  Around<Pooled> lines;
  std::ranges::transform(seconds, lines.begin(), [](const CapSecond* each) {
    Pooled second{each->sum, each->profile};
    second.sum.offered += each->socket_bytes;
    second.profile.spread(each->socket_bytes, 0);
    return second;
  });
  if (sum.blocked == 0 && stayed_under_cap(lines))
    sum.dropped[kBurst] += std::exchange(sum.dropped[kOverCap], 0);

  std::map<Serial, std::uint64_t> excused;
  if (!std::ranges::all_of(seconds, &CapSecond::has_all_ceilings)) return excused;
  for (const auto& [ceiling, pooled] : seconds[kSecondsAround]->ceilings) {
    std::ranges::transform(seconds, lines.begin(), [ceiling](const CapSecond* each) {
      return each->ceilings.contains(ceiling) ? each->ceilings.at(ceiling) : Pooled{};
    });
    if (!stayed_under_cap(lines)) continue;
    excused[ceiling] = std::min(pooled.sum.dropped[kOverCap], sum.over_ceiling);
    sum.over_ceiling -= excused[ceiling];
    sum.dropped[kBurst] += excused[ceiling];
  }
  return excused;
}

bool may_be_burst(const CapSecond& second) {
  const auto was_blamed_with_room = [](const Pooled& pooled) {
    return pooled.sum.dropped[kOverCap] > 0 && pooled.sum.blocked == 0 && load(pooled.sum) <= 1;
  };
  return was_blamed_with_room(second) ||
         std::ranges::any_of(std::views::values(second.ceilings), was_blamed_with_room);
}

}  // namespace tidegate::telemetry

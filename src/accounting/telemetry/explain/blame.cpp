#include "telemetry/explain/blame.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <span>
#include <utility>

#include "telemetry/explain/traffic.h"

namespace tidegate::telemetry {
namespace {

// Times the cap. A sender that keeps the cap full and backs off stays under this.
constexpr double kSteep = 1.5;

// A part of the cap. Servers end their seconds a few milliseconds apart, and more when they are busy.
constexpr double kSamplingError = 0.03;
constexpr double kFull = 1 - kSamplingError;

constexpr auto kNoLease = static_cast<std::size_t>(DropCause::kNoLease);
constexpr auto kSliceLag = static_cast<std::size_t>(DropCause::kSliceLag);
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
    if (one + other - steady > kFull && !came_in_lesser_bursts(seconds[first], seconds[first + 1]))
      return false;
  }
  return true;
}

// The drops that a server blamed on the provider, and would have blamed on a cap that it knew to be full.
std::uint64_t unforeseen(const Line& line) { return line.dropped[kSliceLag] + line.dropped[kBurst]; }

// In caps, as are the next two: what a policer that lets no burst through would have passed.
double due(const Pooled& second) {
  const double scale = load(second.sum) / std::max(second.profile.sum(), 1.0);
  double sum = 0;
  for (const float bytes : second.profile.parts) sum += std::min(bytes * scale, 1.0 / Profile::kParts);
  return sum;
}

double passed(const Line& line) {
  return 8.0 * line.passed() / std::max<std::uint64_t>(line.cap.bits_per_second, 1);
}

// What the servers that were heard had to fill. The others may have filled the rest.
double in_sight(const Line& line, bool has_all_servers) {
  return has_all_servers ? 1 : std::min(1.0, line.slice_ppm / 1e6);
}

bool presses_on_cap(const Pooled& second) {
  const double steepest =
      std::ranges::max(second.profile.parts) * Profile::kParts / std::max(second.profile.sum(), 1.0);
  return passed(second.sum) >= kFull || steepest * load(second.sum) > 1;
}

// The bytes in a shortfall of so many caps that no loss of another kind explains.
std::uint64_t unexplained(double shortfall, const Line& line, std::uint64_t socket_bytes) {
  if (shortfall <= kSamplingError) return 0;
  return minus(std::llround(shortfall * cap_bytes(line)),
               line.dropped[kNoLease] + line.unsent + socket_bytes);
}

// In caps. It takes three overloaded seconds, since one that traffic starts or ends in is rightly not full.
// A lull excuses one second, but lumpy traffic does not excuse all three.
double shortfall_under_overload(const Around<Pooled>& seconds, bool has_all_servers) {
  const Pooled& middle = seconds[kSecondsAround];
  double lasting = 1;
  for (const Pooled& each : std::span(seconds).subspan(kSecondsAround - 1, 3)) {
    if (each.sum.cap != middle.sum.cap || load(each.sum) < kFull) return 0;
    lasting = std::min(lasting, in_sight(each.sum, has_all_servers) - passed(each.sum));
  }
  return std::max(lasting, std::min(due(middle), in_sight(middle.sum, has_all_servers)) - passed(middle.sum));
}

struct Doubts {
  bool has_all_servers = true;
  bool may_be_held_elsewhere = false;  // A ceiling inside a full cap need not be filled.
  std::uint64_t socket_bytes = 0;
};

// Relabels up to so many bytes, and returns the rest.
std::uint64_t relabel(std::uint64_t bytes, std::uint64_t& from, std::uint64_t& to) {
  const std::uint64_t moved = std::min(bytes, from);
  from -= moved;
  to += moved;
  return bytes - moved;
}

bool is_judged(const Line& line) {
  return line.blocked == 0 && line.cap != kBlocked && line.cap != kUnlimited;
}

// For a second around which the cap was reached. `line` is its sum.
void blame_overshoot(const Pooled& second, std::uint64_t socket_bytes, Line& line) {
  if (!is_judged(line) || !presses_on_cap(second)) return;
  const double shortfall = passed(second.sum) >= kFloor ? 0 : due(second) - passed(second.sum);
  const std::uint64_t overshot = minus(unforeseen(line), unexplained(shortfall, line, socket_bytes));
  auto& dropped = line.dropped;
  relabel(relabel(overshot, dropped[kBurst], dropped[kOverCap]), dropped[kSliceLag], dropped[kOverCap]);
}

// `line` is of the middle second.
void judge(const Around<Pooled>& seconds, const Doubts& doubts, Line& line) {
  if (!is_judged(line)) return;
  auto& dropped = line.dropped;
  if (stayed_under_cap(seconds)) {
    if (doubts.has_all_servers) dropped[kBurst] += std::exchange(dropped[kOverCap], 0);
    return;
  }
  const Line labelled = line;
  blame_overshoot(seconds[kSecondsAround], doubts.socket_bytes, line);
  if (doubts.may_be_held_elsewhere) return;
  const std::uint64_t lacking =
      unexplained(shortfall_under_overload(seconds, doubts.has_all_servers), line, doubts.socket_bytes);
  const std::uint64_t bursts =
      std::min(minus(lacking, unforeseen(line)), labelled.dropped[kBurst] - dropped[kBurst]);
  relabel(bursts, dropped[kOverCap], dropped[kBurst]);  // The server was right about those.
  relabel(minus(lacking, unforeseen(line)), dropped[kOverCap], dropped[kSliceLag]);
}

Pooled with_socket_loss(const CapSecond& second) {
  Pooled all{second.sum, second.profile};
  all.sum.offered += second.socket_bytes;
  all.profile.spread(second.socket_bytes, 0);
  return all;
}

// A group counts a ceiling's drops as its own, unless they are over that ceiling. Returns the rise of those.
std::int64_t follow_ceiling(const Line& before, const Line& after, Line& group) {
  const std::uint64_t blamed = group.over_ceiling;
  for (const std::size_t cause : {kBurst, kSliceLag}) {
    relabel(minus(before.dropped[cause], after.dropped[cause]), group.dropped[cause], group.over_ceiling);
    relabel(minus(after.dropped[cause], before.dropped[cause]), group.over_ceiling, group.dropped[cause]);
  }
  return static_cast<std::int64_t>(group.over_ceiling - blamed);
}

}  // namespace

std::map<Serial, std::int64_t> judge_second(const Around<const CapSecond*>& seconds, CapSecond& judged) {
  Around<Pooled> lines;
  std::ranges::transform(seconds, lines.begin(),
                         [](const CapSecond* each) { return with_socket_loss(*each); });
  const bool has_all_servers = std::ranges::all_of(seconds, &CapSecond::has_all_servers);
  judge(lines, {.has_all_servers = has_all_servers, .socket_bytes = judged.socket_bytes}, judged.sum);

  const Doubts doubts{has_all_servers && std::ranges::all_of(seconds, &CapSecond::has_all_ceilings),
                      load(judged.sum) >= kFull || judged.sum.dropped[kOverCap] > 0};
  std::map<Serial, std::int64_t> blamed;
  for (auto& [ceiling, pooled] : judged.ceilings) {
    std::ranges::transform(seconds, lines.begin(), [ceiling](const CapSecond* each) {
      return each->ceilings.contains(ceiling) ? each->ceilings.at(ceiling) : Pooled{};
    });
    const Line before = pooled.sum;
    judge(lines, doubts, pooled.sum);
    blamed[ceiling] = follow_ceiling(before, pooled.sum, judged.sum);
  }
  return blamed;
}

void judge_early(CapSecond& second) {
  blame_overshoot(with_socket_loss(second), second.socket_bytes, second.sum);
  for (auto& [ceiling, pooled] : second.ceilings) {
    const Pooled before = pooled;
    blame_overshoot(before, 0, pooled.sum);
    follow_ceiling(before.sum, pooled.sum, second.sum);
  }
}

bool needs_seconds_around(const CapSecond& second) {
  const auto is_in_doubt = [&](const Pooled& pooled) {
    const Line& line = pooled.sum;
    if (!is_judged(line)) return false;
    const bool may_be_short =
        load(line) >= kFull && in_sight(line, second.has_all_servers) - passed(line) > kSamplingError;
    if (line.dropped[kOverCap] > 0 && (may_be_short || (second.has_all_servers && load(line) <= 1)))
      return true;
    return unforeseen(line) > 0 && passed(line) < 1 && presses_on_cap(pooled);
  };
  return is_in_doubt(second) || std::ranges::any_of(std::views::values(second.ceilings), is_in_doubt);
}

}  // namespace tidegate::telemetry

#include "telemetry/explain/ceilings.h"

#include <algorithm>

#include "telemetry/explain/explanation.h"

namespace tidegate::telemetry {
namespace {

constexpr Second kLinesPerAnswer = 8192;  // In each direction.

// Servers blame these on the provider.
constexpr std::array kDoubtfulCauses = {DropCause::kNoLease, DropCause::kSliceLag, DropCause::kBurst};

std::pair<std::uint64_t, std::uint64_t> weight(const Line& line) {
  return {line.all_dropped() - line.dropped[static_cast<std::size_t>(DropCause::kOverCap)], line.forwarded};
}

}  // namespace

std::size_t ceilings_in_answer(Span span) {
  return std::min<std::size_t>(kLinesPerAnswer / std::max<Second>(span.length(), 1), kMostCeilingLines);
}

std::uint64_t blame_ceiling(const Line& ceiling, Line& group) {
  const Traffic judged = attribute(ceiling, 0, false);
  std::uint64_t bytes = 0;
  for (const DropCause cause : kDoubtfulCauses) {
    const auto index = static_cast<std::size_t>(cause);
    const std::uint64_t excess =
        std::min(ceiling.dropped[index] - judged.dropped_by(cause_of(cause)), group.dropped[index]);
    group.dropped[index] -= excess;
    bytes += excess;
  }
  group.over_ceiling += bytes;
  return bytes;
}

std::uint64_t excuse_ceiling(const Line& ceiling, Line& group) {
  const auto below = [&](bool stranded) { return attribute(ceiling, 0, stranded).dropped_below_cap(); };
  const std::uint64_t bytes = std::min(below(true) - below(false), group.over_ceiling);
  group.over_ceiling -= bytes;
  group.dropped[static_cast<std::size_t>(DropCause::kSliceLag)] += bytes;
  return bytes;
}

void thin_ceilings(std::vector<Line>& ceilings, std::size_t limit, std::vector<Line>& groups) {
  std::ranges::stable_sort(ceilings, [](const Line& one, const Line& other) {
    return one.key != other.key ? one.key < other.key : weight(one) > weight(other);
  });
  std::size_t kept = 0;
  for (const Line& ceiling : ceilings) {
    if (limit > 0 && (kept < limit || ceilings[kept - limit].key != ceiling.key)) {
      ceilings[kept++] = ceiling;
    } else if (const auto group = std::ranges::lower_bound(groups, ceiling.key, {}, &Line::key);
               group != groups.end() && group->key == ceiling.key) {
      blame_ceiling(ceiling, *group);
    }
  }
  ceilings.resize(kept);
}

}  // namespace tidegate::telemetry

#include "telemetry/explain/backlog.h"

#include <algorithm>
#include <map>

#include "telemetry/explain/server_log.h"

namespace tidegate::telemetry {
namespace {

using BySecond = std::map<Second, Line>;

// A stall that is too short to be averaged still ends a lease, and may have begun in the second before.
std::vector<Span> find_stalls(const wire::Answer::Detail& detail) {
  std::vector<Span> stalls;
  Span recorded;
  for (const wire::Spell& spell : detail.spells()) {
    recorded = {spell.from() == recorded.until ? recorded.from : spell.from(), spell.until()};
    if (!spell.averaged() && spell.lease_state() != static_cast<std::uint32_t>(LeaseState::kGrace)) continue;
    const Second from = std::max(recorded.from, spell.from() - (spell.averaged() ? 0 : 1));
    if (stalls.empty() || stalls.back().until < from) stalls.push_back({from, from});
    stalls.back().until = spell.until();
  }
  return stalls;
}

// Takes up to `bytes` of a line's drops out of it.
std::uint64_t take_drops(Line& line, std::uint64_t bytes) {
  std::uint64_t taken = 0;
  const auto take = [&](std::uint64_t& dropped) {
    const std::uint64_t part = std::min(dropped, bytes - taken);
    dropped -= part;
    taken += part;
  };
  std::ranges::for_each(line.dropped, take);
  take(line.over_ceiling);
  line.offered -= taken;
  if (line.shadow) line.forwarded -= taken;
  return taken;
}

// No second of the stall is raised above the mean, and no later one is lowered below it.
void spread(Span stall, Direction direction, BySecond& lines) {
  const auto first = lines.lower_bound(stall.from);
  const auto end = lines.lower_bound(stall.until + kBacklogSeconds);
  if (first == end) return;
  const Second last = std::prev(end)->first;
  std::uint64_t offered = 0;
  for (auto line = first; line != end; ++line) offered += line->second.offered;
  const std::uint64_t mean = offered / (std::max(last + 1, stall.until) - stall.from);

  for (Second late = std::max(stall.from + 1, stall.until - 1); late <= last; ++late) {
    const auto found = lines.find(late);
    if (found == lines.end()) continue;
    Line& backlog = found->second;
    for (Second second = stall.from; second < std::min(late, stall.until); ++second) {
      const std::uint64_t had = lines.contains(second) ? lines[second].offered : 0;
      if (had >= mean || backlog.offered <= mean) continue;
      const std::uint64_t bytes = take_drops(backlog, std::min(mean - had, backlog.offered - mean));
      if (bytes == 0) break;
      const Line empty{.key = key_of(second, direction), .cap = backlog.cap, .shadow = backlog.shadow};
      Line& line = lines.try_emplace(second, empty).first->second;
      line.offered += bytes;
      line.forwarded += backlog.shadow ? bytes : 0;
      line.dropped[static_cast<std::size_t>(DropCause::kNoLease)] += bytes;
    }
  }
}

}  // namespace

std::vector<Line> spread_backlogs(const wire::Answer::Detail& detail, std::vector<Line> lines) {
  const std::vector<Span> stalls = find_stalls(detail);
  if (stalls.empty() || lines.empty()) return lines;
  BySecond by_second;
  for (const Line& line : lines) by_second[static_cast<Second>(serial_of(line.key))] = line;
  for (const Span stall : stalls) spread(stall, direction_in(lines.front().key), by_second);
  lines.clear();
  for (const auto& [second, line] : by_second) lines.push_back(line);
  return lines;
}

std::vector<Line> without_backlogs(Second second, const std::vector<wire::Spell>& spells,
                                   const std::function<std::vector<Line>(Second)>& read) {
  std::vector<Line> lines = read(second);
  wire::Answer::Detail detail;
  detail.mutable_spells()->Add(spells.begin(), spells.end());
  std::vector<Span> stalls = find_stalls(detail);
  std::erase_if(stalls,
                [&](Span stall) { return stall.from >= second || stall.until + kBacklogSeconds <= second; });
  if (stalls.empty()) return lines;

  std::map<std::pair<Key, Serial>, BySecond> histories;
  for (const Line& line : lines) {
    if (line.all_dropped() > 0) histories[{line.key, line.ceiling}][second] = line;
  }
  for (Second earlier = stalls.front().from; earlier < second; ++earlier) {
    for (const Line& line : read(earlier)) {
      if (const auto history = histories.find({line.key, line.ceiling}); history != histories.end())
        history->second[earlier] = line;
    }
  }
  for (Line& line : lines) {
    const auto history = histories.find({line.key, line.ceiling});
    if (history == histories.end()) continue;
    for (const Span stall : stalls) spread(stall, direction_in(line.key), history->second);
    line = history->second[second];
  }
  return lines;
}

}  // namespace tidegate::telemetry

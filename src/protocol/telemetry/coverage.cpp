#include "telemetry/coverage.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/node_id.h"
#include "telemetry/seal.h"

namespace tidegate::telemetry {
namespace {

using Seconds = Coverage::Seconds;
using Edges = google::protobuf::RepeatedField<std::uint32_t>;

Seconds before(Second end) { return ~(Seconds().set() << static_cast<std::size_t>(end)); }

Seconds from_edges(const Edges& edges) {
  Seconds seconds;
  for (const std::uint32_t edge : edges) seconds ^= before(edge);
  return seconds;
}

void add_edges(const Seconds& seconds, Edges& edges) {
  for (std::uint32_t second = 0; second <= kInterval; ++second) {
    if ((second < kInterval && seconds[second]) != (edges.size() % 2 == 1)) edges.Add(second);
  }
}

Second count(const Seconds& seconds) { return static_cast<Second>(seconds.count()); }

}  // namespace

bool is_well_formed(const wire::Statement& statement) {
  return 0 < statement.from() && statement.from() < statement.until() &&
         interval_of(statement.from()) == interval_of(statement.until() - 1);
}

Coverage::Coverage(const wire::Coverage& columns) {
  const int rows = std::min(
      {columns.servers_size(), columns.reached_size(), columns.covered_size(), columns.stopped_size()});
  for (int row = 0; row < rows; ++row) {
    if (columns.servers(row) >= kMaxNodeIndex) continue;
    parts_.emplace_hint(parts_.end(), columns.servers(row),
                        Part{.reached = std::min<Second>(columns.reached(row), kInterval),
                             .stopped = columns.stopped(row),
                             .recorded = before(columns.covered(row))});
  }
  for (const wire::Coverage::Seconds& seconds : columns.seconds()) {
    const auto part = parts_.find(seconds.server());
    if (part == parts_.end()) continue;
    part->second.recorded = from_edges(seconds.recorded());
    part->second.idle = from_edges(seconds.idle());
    part->second.doubted = from_edges(seconds.doubted());
  }
}

wire::Coverage Coverage::to_wire() const {
  wire::Coverage columns;
  for (const auto& [server, part] : parts_) {
    columns.add_servers(server);
    columns.add_reached(part.reached);
    columns.add_covered(count(part.covered()));
    columns.add_stopped(part.stopped);
    if (part.recorded == before(count(part.recorded)) && part.idle.none() && part.doubted.none()) continue;
    wire::Coverage::Seconds& seconds = *columns.add_seconds();
    seconds.set_server(server);
    add_edges(part.recorded, *seconds.mutable_recorded());
    add_edges(part.idle, *seconds.mutable_idle());
    add_edges(part.doubted, *seconds.mutable_doubted());
  }
  return columns;
}

bool Coverage::admit(std::uint16_t server, const Entry& entry) {
  const Second start = interval_of(entry.span.from);
  const Second from = entry.span.from - start;
  const Second until = entry.span.until - start;
  const Seconds seconds = before(until) & ~before(from);
  Part& part = parts_[server];
  if (entry.doubted) part.doubted |= seconds & ~part.recorded;
  if (from < part.reached) return false;
  part.reached = until;
  part.stopped = entry.stopped;
  (entry.idle ? part.idle : part.recorded) |= seconds;
  return true;
}

Second Coverage::Part::first_second() const {
  const Seconds known = recorded | idle | doubted;
  Second second = 0;
  while (second < reached && !known[second]) ++second;
  return second;
}

Coverage::Part Coverage::part(std::uint16_t server) const {
  const auto found = parts_.find(server);
  return found == parts_.end() ? Part{} : found->second;
}

Second Coverage::missing_seconds(std::uint16_t server, Span owed) const {
  const Part part = this->part(server);
  return count(before(std::max(part.reached, owed.until)) & ~before(owed.from) & ~part.covered());
}

bool Coverage::exceeds(const Coverage& other) const {
  const auto has_more = [](const Coverage& one, const Coverage& another) {
    return std::ranges::any_of(one.parts_, [&](const auto& entry) {
      return (entry.second.recorded & ~another.part(entry.first).recorded).any();
    });
  };
  const auto reaches_further = [&](const auto& entry) {
    return entry.second.reached > other.part(entry.first).reached;
  };
  return !has_more(other, *this) && (has_more(*this, other) || std::ranges::any_of(parts_, reaches_further));
}

void Coverage::succeed(const Coverage& replaced) {
  learn(replaced);
  for (const auto& [server, earlier] : replaced.parts_) {
    Part& part = parts_[server];
    if (earlier.reached <= part.reached) continue;
    part.reached = earlier.reached;
    part.stopped = earlier.stopped;
  }
}

void Coverage::learn(const Coverage& other) {
  for (const auto& [server, theirs] : other.parts_) {
    if (theirs.idle.none() && theirs.doubted.none()) continue;
    parts_[server].idle |= theirs.idle;
    parts_[server].doubted |= theirs.doubted;
  }
}

// With nothing idle or in doubt this is the count of covered seconds, which earlier releases stored.
std::int64_t Coverage::digest() const {
  Second recorded = 0;
  std::string marks;
  for (const auto& [server, part] : parts_) {
    recorded += count(part.recorded);
    if (part.idle.none() && part.doubted.none()) continue;
    marks += fmt::format("{} {} {}{}", server, part.reached, part.idle.to_string(), part.doubted.to_string());
  }
  return recorded + (marks.empty() ? 0 : std::int64_t{checksum_of(marks)} * (std::int64_t{1} << 24U));
}

}  // namespace tidegate::telemetry

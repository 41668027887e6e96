#include "telemetry/billing/coverage.h"

#include <algorithm>
#include <bit>

#include "base/node_id.h"
#include "telemetry/storage/seal.h"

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

// Each booking does this five times for every server, so it takes 64 seconds at a time.
void add_edges(const Seconds& seconds, Edges& edges) {
  Seconds changes = seconds ^ (seconds << 1U);
  for (std::uint32_t first = 0; changes.any(); first += 64, changes >>= 64U) {
    for (std::uint64_t word = (changes & Seconds(UINT64_MAX)).to_ullong(); word != 0; word &= word - 1)
      edges.Add(first + std::countr_zero(word));
  }
  if (seconds[kInterval - 1]) edges.Add(kInterval);
}

Second count(const Seconds& seconds) { return static_cast<Second>(seconds.count()); }

Seconds seconds_in(Span span) { return seconds_of(span, interval_of(span.from)); }

// Of a part that is stored as a count.
Second vagueness_of(const Coverage::Part& part) {
  return count(part.recorded) < part.reached ? part.reached : 0;
}

}  // namespace

Seconds seconds_of(Span span, Second start) {
  const auto up_to = [start](Second end) {
    return before(std::clamp(end, start, start + kInterval) - start);
  };
  return up_to(span.until) & ~up_to(span.from);
}

bool is_well_formed(const wire::Statement& statement) {
  const Second shared = statement.remainder().second();
  if (statement.has_remainder() && (shared <= 0 || shared >= statement.until())) return false;
  return 0 < statement.from() && statement.from() < statement.until() &&
         interval_of(statement.from()) == interval_of(statement.until() - 1);
}

Coverage::Coverage(const wire::Coverage& columns) : witnessed_(from_edges(columns.witnessed())) {
  const int rows = std::min(
      {columns.servers_size(), columns.reached_size(), columns.covered_size(), columns.stopped_size()});
  for (int row = 0; row < rows; ++row) {
    if (columns.servers(row) >= kMaxNodeIndex) continue;
    Part part{.reached = std::min<Second>(columns.reached(row), kInterval),
              .stopped = columns.stopped(row),
              .recorded = before(columns.covered(row)),
              .listed = witnessed_};
    part.vague_until = vagueness_of(part);
    parts_.emplace_hint(parts_.end(), columns.servers(row), part);
  }
  for (const wire::Coverage::Seconds& seconds : columns.seconds()) {
    const auto part = parts_.find(seconds.server());
    if (part == parts_.end()) continue;
    part->second.recorded = from_edges(seconds.recorded());
    part->second.idle = from_edges(seconds.idle());
    part->second.doubted = from_edges(seconds.doubted());
    part->second.listed = witnessed_ & ~from_edges(seconds.unlisted());
    part->second.remainders = from_edges(seconds.remainders());
    part->second.vague_until = seconds.vague_until();
  }
}

wire::Coverage Coverage::to_wire() const {
  wire::Coverage columns;
  add_edges(witnessed_, *columns.mutable_witnessed());
  for (const auto& [server, part] : parts_) {
    columns.add_servers(server);
    columns.add_reached(part.reached);
    columns.add_covered(count(part.covered()));
    columns.add_stopped(part.stopped);
    const bool plain = part.recorded == before(count(part.recorded)) && part.idle.none() &&
                       part.doubted.none() && part.listed == witnessed_ && part.remainders.none();
    if (plain && part.vague_until == vagueness_of(part)) continue;
    wire::Coverage::Seconds& seconds = *columns.add_seconds();
    seconds.set_server(server);
    add_edges(part.recorded, *seconds.mutable_recorded());
    add_edges(part.idle, *seconds.mutable_idle());
    add_edges(part.doubted, *seconds.mutable_doubted());
    add_edges(witnessed_ & ~part.listed, *seconds.mutable_unlisted());
    add_edges(part.remainders, *seconds.mutable_remainders());
    seconds.set_vague_until(part.vague_until);
  }
  return columns;
}

bool Coverage::admit(std::uint16_t server, const Entry& entry) {
  const Second start = interval_of(entry.span.from);
  const Second from = entry.span.from - start;
  const Second until = entry.span.until - start;
  const Seconds seconds = seconds_in(entry.span);
  Part& part = parts_[server];
  if (entry.doubted) part.doubted |= seconds & ~part.recorded;
  if (entry.idle ? from < part.reached : !can_take(server, entry.span)) return false;
  if (until > part.reached) {
    part.reached = until;
    part.stopped = entry.stopped;
  }
  (entry.idle ? part.idle : part.recorded) |= seconds;
  return true;
}

bool Coverage::admit_remainder(std::uint16_t server, const wire::Statement::Remainder& remainder) {
  if (remainder.partial()) doubt(server, remainder.second());
  Seconds& added = parts_[server].remainders;
  if (remainder.tallies().bytes().empty() || added[remainder.second() % kInterval]) return false;
  added.set(remainder.second() % kInterval);
  return true;
}

void Coverage::note_roster(const wire::Statement& statement) {
  const Seconds seconds = from_edges(statement.leased()) & seconds_in({statement.from(), statement.until()});
  if (seconds.none() || statement.roster().empty()) return;
  witnessed_ |= seconds;
  std::uint32_t server = 0;
  for (int edge = 0; edge + 1 < statement.roster_size(); edge += 2) {
    const std::uint32_t end = std::min<std::uint32_t>(statement.roster(edge + 1), kMaxNodeIndex);
    for (server = std::max(server, statement.roster(edge)); server < end; ++server)
      parts_[server].listed |= seconds;
  }
}

void Coverage::excuse(std::uint16_t server, Span span) { parts_[server].idle |= seconds_in(span); }

bool Coverage::can_take(std::uint16_t server, Span span) const {
  const Part part = this->part(server);
  return span.from % kInterval >= part.vague_until && (part.recorded & seconds_in(span)).none();
}

bool Coverage::Part::has_more_than(const Part& other) const {
  return (recorded & ~other.recorded).any() || (remainders & ~other.remainders).any();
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

Seconds Coverage::missing_seconds(std::uint16_t server, Span owed) const {
  const Part part = this->part(server);
  return before(std::max(part.reached, owed.until)) & ~before(owed.from) & ~part.covered();
}

bool Coverage::has_more_than(const Coverage& other) const {
  return std::ranges::any_of(
      parts_, [&](const auto& entry) { return entry.second.has_more_than(other.part(entry.first)); });
}

bool Coverage::exceeds(const Coverage& other) const {
  const auto reaches_further = [&](const auto& entry) {
    return entry.second.reached > other.part(entry.first).reached;
  };
  return !other.has_more_than(*this) &&
         (has_more_than(other) || std::ranges::any_of(parts_, reaches_further));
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

bool Coverage::join(const Coverage& other) {
  const auto may_have = [](const Part& part) { return part.recorded | before(part.vague_until); };
  const auto overlaps = [&](const auto& entry) {
    const Part ours = part(entry.first);
    return (may_have(ours) & may_have(entry.second)).any() ||
           (ours.remainders & entry.second.remainders).any();
  };
  if (std::ranges::any_of(other.parts_, overlaps)) return false;
  for (const auto& [server, theirs] : other.parts_) {
    Part& part = parts_[server];
    part.recorded |= theirs.recorded;
    part.remainders |= theirs.remainders;
    part.vague_until = std::max(part.vague_until, theirs.vague_until);
  }
  succeed(other);
  return true;
}

void Coverage::vouch(const Seconds& known, const std::map<std::uint16_t, Seconds>& missing) {
  witnessed_ = known;
  for (auto& [server, part] : parts_) part.listed &= part.covered() & known;
  for (const auto& [server, seconds] : missing) {
    if (seconds.none()) continue;
    parts_[server].idle &= ~seconds;
    parts_[server].listed |= seconds & known;
  }
}

void Coverage::learn(const Coverage& other) {
  witnessed_ |= other.witnessed_;
  for (const auto& [server, theirs] : other.parts_) {
    if (theirs.idle.none() && theirs.doubted.none() && theirs.listed.none()) continue;
    parts_[server].listed |= theirs.listed;
    parts_[server].idle |= theirs.idle;
    parts_[server].doubted |= theirs.doubted;
  }
}

// Earlier releases stored only the count of covered seconds, which two different books can have in common.
std::int64_t Coverage::digest(wire::Coverage columns) const {
  Second recorded = 0;
  for (const auto& [server, part] : parts_) recorded += count(part.recorded);
  columns.clear_stopped();  // Books do not exchange it.
  return recorded + std::int64_t{checksum_of(columns.SerializeAsString())} * kDigestUnit;
}

}  // namespace tidegate::telemetry

#include "telemetry/lines.h"

#include <algorithm>
#include <numeric>

#include "wire/compression.h"

namespace tidegate::telemetry {
namespace {

// Columns that most pages leave out, and that those of earlier releases lack.
struct SparseColumn {
  std::uint64_t Line::* field;
  google::protobuf::RepeatedField<std::uint64_t>* (wire::Lines::*column)();
};
constexpr std::array kSparseColumns = {
    SparseColumn{&Line::over_ceiling, &wire::Lines::mutable_over_ceiling},
    SparseColumn{&Line::too_big, &wire::Lines::mutable_too_big},
    SparseColumn{&Line::unsent, &wire::Lines::mutable_unsent},
    SparseColumn{&Line::marked, &wire::Lines::mutable_marked},
    SparseColumn{&Line::waited_byte_millis, &wire::Lines::mutable_waited_byte_millis},
    SparseColumn{&Line::longest_wait_micros, &wire::Lines::mutable_longest_wait_micros},
    SparseColumn{&Line::refused_elsewhere, &wire::Lines::mutable_refused_elsewhere},
    SparseColumn{&Line::other_group, &wire::Lines::mutable_other_group},
    SparseColumn{&Line::ceiling, &wire::Lines::mutable_ceiling},
    SparseColumn{&Line::profile, &wire::Lines::mutable_profile},
    SparseColumn{&Line::blocked, &wire::Lines::mutable_blocked}};

bool is_rectangular(const wire::Lines& columns) {
  const int rows = columns.key_steps_size();
  return columns.forwarded_size() == rows && columns.offered_beyond_forwarded_size() == rows &&
         columns.dropped_size() == rows * static_cast<int>(kDropCauses) && columns.slice_ppm_size() == rows &&
         columns.cap_bits_per_second_size() == rows && columns.shadow_size() == rows;
}

}  // namespace

std::uint64_t Line::all_dropped() const {
  return std::reduce(dropped.begin(), dropped.end(), over_ceiling + too_big + unsent);
}

std::uint64_t Line::passed() const {
  if (!shadow) return forwarded;
  // Once a backlog has been moved to the seconds that it came in, a line may have forwarded more than came.
  const std::uint64_t judged = std::min(forwarded, offered - std::min(offered, too_big + unsent));
  return judged - std::min(judged, all_dropped() - too_big - unsent);
}

void Line::add(const Line& other) {
  offered += other.offered;
  forwarded += other.forwarded;
  for (std::size_t cause = 0; cause < kDropCauses; ++cause) dropped[cause] += other.dropped[cause];
  too_big += other.too_big;
  unsent += other.unsent;
  blocked += other.blocked;
  over_ceiling += other.over_ceiling;
  if (other.refused_elsewhere > refused_elsewhere) other_group = other.other_group;
  refused_elsewhere += other.refused_elsewhere;
  marked += other.marked;
  waited_byte_millis += other.waited_byte_millis;
  longest_wait_micros = std::max(longest_wait_micros, other.longest_wait_micros);
  if (profile == 0) profile = other.profile;
  slice_ppm += other.slice_ppm;
  cap = std::max(cap, other.cap);
  shadow = shadow || other.shadow;
}

void Line::merge(const Line& other) {
  const Line& real = shadow ? other : *this;
  if (shadow == other.shadow || std::reduce(real.dropped.begin(), real.dropped.end(), real.over_ceiling) == 0)
    return add(other);
  *this = enforced();
  add(other.enforced());
}

Line Line::enforced() const {
  if (!shadow) return *this;
  Line line = *this;
  line.dropped = {};
  line.over_ceiling = 0;
  line.shadow = false;
  return line;
}

std::vector<Line> sorted_and_merged(std::vector<Line> lines) {
  const auto identity = [](const Line& line) { return std::pair(line.key, line.ceiling); };
  // A server's usage mostly comes as two sorted runs.
  const std::ranges::subrange rest(std::ranges::is_sorted_until(lines, {}, identity), lines.end());
  if (!std::ranges::is_sorted(rest, {}, identity)) std::ranges::stable_sort(rest, {}, identity);
  std::ranges::inplace_merge(lines, rest.begin(), {}, identity);
  std::size_t kept = 0;
  for (const Line& line : lines) {
    if (kept > 0 && identity(lines[kept - 1]) == identity(line)) {
      lines[kept - 1].merge(line);
      lines[kept - 1].slice_ppm = line.slice_ppm;
    } else {
      lines[kept++] = line;
    }
  }
  lines.resize(kept);
  return lines;
}

std::string pack(std::span<const Line> lines) {
  wire::Lines columns;
  Key previous = 0;
  for (const Line& line : lines) {
    columns.add_key_steps(line.key - previous);
    previous = line.key;
    columns.add_forwarded(line.forwarded);
    columns.add_offered_beyond_forwarded(static_cast<std::int64_t>(line.offered - line.forwarded));
    columns.add_slice_ppm(line.slice_ppm);
    columns.add_cap_bits_per_second(line.cap.bits_per_second);
    columns.add_shadow(line.shadow);
  }
  for (std::size_t cause = 0; cause < kDropCauses; ++cause) {
    for (const Line& line : lines) columns.add_dropped(line.dropped[cause]);
  }
  for (const auto& [field, column] : kSparseColumns) {
    if (std::ranges::none_of(lines, field)) continue;
    for (const Line& line : lines) (columns.*column)()->Add(line.*field);
  }
  return compress(columns.SerializeAsString());
}

std::optional<std::vector<Line>> unpack(std::string_view packed) {
  const std::optional<std::string> plain = decompress(packed);
  wire::Lines columns;
  if (!plain || !columns.ParseFromString(*plain) || !is_rectangular(columns)) return std::nullopt;

  const int rows = columns.key_steps_size();
  std::vector<Line> lines(rows);
  Key key = 0;
  for (int row = 0; row < rows; ++row) {
    Line& line = lines[row];
    line.key = key += columns.key_steps(row);
    line.forwarded = columns.forwarded(row);
    line.offered = line.forwarded + static_cast<std::uint64_t>(columns.offered_beyond_forwarded(row));
    for (std::size_t cause = 0; cause < kDropCauses; ++cause) {
      line.dropped[cause] = columns.dropped(static_cast<int>(cause) * rows + row);
    }
    line.slice_ppm = columns.slice_ppm(row);
    line.cap = Rate{columns.cap_bits_per_second(row)};
    line.shadow = columns.shadow(row);
  }
  for (const auto& [field, column] : kSparseColumns) {
    const auto& values = *(columns.*column)();
    for (int row = 0; row < std::min(rows, values.size()); ++row) lines[row].*field = values[row];
  }
  return lines;
}

wire::Tallies to_wire(const Tallies& tallies, KeyRange keys) {
  wire::Tallies columns;
  Key previous = 0;
  for (auto it = tallies.lower_bound(keys.first); it != tallies.end() && it->first <= keys.last; ++it) {
    columns.add_key_steps(it->first - previous);
    columns.add_bytes(it->second);
    previous = it->first;
  }
  return columns;
}

void add_to(Tallies& tallies, const wire::Tallies& more, KeyRange keys) {
  Key key = 0;
  for (int row = 0; row < std::min(more.key_steps_size(), more.bytes_size()); ++row) {
    key += more.key_steps(row);
    if (keys.contains(key)) tallies[key] += more.bytes(row);
  }
}

}  // namespace tidegate::telemetry

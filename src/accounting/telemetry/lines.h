#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_map.h"
#include "base/group.h"
#include "packet/verdict.h"
#include "wire/telemetry.pb.h"

namespace tidegate::telemetry {

// A second of the region's clock, counted from the Unix epoch.
using Second = std::int64_t;

// Names a group for good, where a GroupId is reused after a deletion.
using Serial = std::uint64_t;

// One group in one direction, for good.
using Key = std::uint64_t;

[[nodiscard]] constexpr Key key_of(Serial serial, Direction direction) {
  return serial * 2 + static_cast<Key>(direction);
}
[[nodiscard]] constexpr Serial serial_of(Key key) { return key / 2; }
[[nodiscard]] constexpr Direction direction_in(Key key) { return static_cast<Direction>(key % 2); }

// Of the line for the packets between two groups, which the lines of both include.
inline constexpr Key kBetweenGroupsKey = key_of(0, direction_of(kBetweenGroups));

struct KeyRange {
  Key first = 0;
  Key last = std::numeric_limits<std::int64_t>::max();

  [[nodiscard]] bool contains(Key key) const { return first <= key && key <= last; }
};

[[nodiscard]] constexpr KeyRange keys_of(Serial first, Serial last) {
  return {key_of(first, Direction::kIngress), key_of(last, Direction::kEgress)};
}

// The seconds from `from` up to, but not including, `until`.
struct Span {
  Second from = 0;
  Second until = 0;

  bool operator==(const Span&) const = default;
  [[nodiscard]] std::int64_t length() const { return until - from; }
  [[nodiscard]] bool contains(Second second) const { return from <= second && second < until; }
};

// One cap's bytes on one server in one second.
struct Line {
  Key key = 0;
  std::uint64_t offered = 0;
  std::uint64_t forwarded = 0;
  std::array<std::uint64_t, kDropCauses> dropped{};  // In shadow mode, these were forwarded too.
  std::uint32_t slice_ppm = 0;                       // Of the cap, at the second's end.
  Rate cap;
  bool shadow = false;
  std::uint64_t too_big = 0;       // Dropped before policing, in shadow mode too.
  std::uint64_t over_ceiling = 0;  // Dropped as well, at ceilings inside the group.
  std::uint64_t unsent = 0;        // The server failed to send them, in shadow mode too.

  // Of the forwarded bytes.
  std::uint64_t marked = 0;
  std::uint64_t waited_byte_millis = 0;
  std::uint64_t longest_wait_micros = 0;

  // Not among the offered or dropped bytes: a cap at the packets' other end has counted them.
  std::uint64_t refused_elsewhere = 0;
  Serial other_group = 0;  // One of those that refused them.

  Serial ceiling = 0;  // Unless 0, the line is of this ceiling inside the key's cap.

  Profile::Packed profile = 0;  // Of the offered bytes. It means nothing in a sum over servers or seconds.

  std::uint64_t blocked = 0;  // Of the bytes dropped over the cap, those from while it was blocked.

  bool operator==(const Line&) const = default;
  [[nodiscard]] std::uint64_t all_dropped() const;
  [[nodiscard]] std::uint64_t passed() const;  // What enforcing lets through, in shadow mode too.

  // Adds the other's bytes and slice, and keeps the more generous setting.
  void add(const Line& other);

  // Likewise, for a line of the same second. If shadow mode was switched in it, only real drops are kept.
  void merge(const Line& other);

  // Without what shadow mode only would have dropped.
  [[nodiscard]] Line enforced() const;
};

// Sorts lines by key and ceiling, and sums those that have both in common. The last one's slice stands.
[[nodiscard]] std::vector<Line> sorted_and_merged(std::vector<Line> lines);

// `lines` must be sorted by key.
[[nodiscard]] std::string pack(std::span<const Line> lines);
[[nodiscard]] std::optional<std::vector<Line>> unpack(std::string_view packed);

// Forwarded bytes.
using Tallies = absl::btree_map<Key, std::uint64_t>;

[[nodiscard]] wire::Tallies to_wire(const Tallies& tallies, KeyRange keys = {});
void add_to(Tallies& tallies, const wire::Tallies& more, KeyRange keys = {});

}  // namespace tidegate::telemetry

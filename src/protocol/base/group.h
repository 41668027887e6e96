#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <limits>
#include <string_view>

namespace tidegate {

struct Rate {
  std::uint64_t bits_per_second = 0;

  auto operator<=>(const Rate&) const = default;
};

// The range that the meters' integer arithmetic covers. A region's minimum cap lies within it.
inline constexpr Rate kLowestCap{1'000'000};
inline constexpr Rate kHighestCap{100'000'000'000'000};
// In place of a cap: nothing is refused in this direction. Compare with it, and do no arithmetic on it.
inline constexpr Rate kUnlimited{std::numeric_limits<std::uint64_t>::max()};
// In place of a cap: nothing passes in this direction. It is below every cap, so to set it is to cut one.
inline constexpr Rate kBlocked{1};

// A group's slot: small, dense, and reused after a deletion. Slot 0 stands for "in no group".
using GroupId = std::uint32_t;
inline constexpr GroupId kNoGroup = 0;
inline constexpr GroupId kMaxGroups = (1U << 21U) - 1;  // Every slot lies below it.

enum class Direction : std::uint8_t { kIngress, kEgress };
// A loose group borrows a silent server's share at once: it recovered from four dead servers in 12 ms, where
// a strict one took 174 (simulated; journal/short-lease.md). Off, as it may then pass its cap for up to 3 s.
// Turn it on for a customer whose traffic matters more than a brief excess.
//
// The members of an exempt group are peers whose traffic with any other group is neither capped nor billed.
enum class Mode : std::uint8_t { kStrict, kLoose, kExempt };

[[nodiscard]] constexpr std::string_view to_string(Mode mode) {
  if (mode == Mode::kExempt) return "exempt";
  return mode == Mode::kStrict ? "strict" : "loose";
}

// One group in one direction: the unit that has a cap, slices and a meter.
using CapId = std::uint32_t;

[[nodiscard]] constexpr CapId cap_id(GroupId group, Direction direction) {
  return group * 2 + static_cast<CapId>(direction);
}
[[nodiscard]] constexpr GroupId group_of(CapId id) { return id / 2; }
[[nodiscard]] constexpr Direction direction_of(CapId id) { return static_cast<Direction>(id % 2); }

// What enforcement needs to know of a group, or of a ceiling inside one. A ceiling has a slot and a
// serial of its own, and its group's mode and shadow. Its packets pay its cap and then the group's.
struct GroupLimits {
  std::array<Rate, 2> caps;  // By Direction. May be kUnlimited or kBlocked. Zero in an unused slot.
  Mode mode = Mode::kStrict;
  // Forward everything, and count what enforcing would drop. That predicted the real loss to within 0.6% of
  // it (journal/past-figures.md). Off, as the cap is not kept. Turn it on to try a cap before it binds.
  bool shadow = false;
  std::uint64_t serial = 0;   // Tells this group from every other that has had or will have its slot.
  GroupId parent = kNoGroup;  // A ceiling's group, which is never itself a ceiling. kNoGroup for a group.

  bool operator==(const GroupLimits&) const = default;
  [[nodiscard]] Rate cap(Direction direction) const { return caps[static_cast<std::size_t>(direction)]; }
};

}  // namespace tidegate

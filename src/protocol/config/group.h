#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/ceiling.h"
#include "base/group.h"
#include "base/minimum.h"
#include "config/plan.h"
#include "config/state/packed_list.h"
#include "config/state/paged_vector.h"
#include "config/state/refusal.h"
#include "config/tokens.h"
#include "wire/config.pb.h"

namespace tidegate {

// Counts the commands applied, so it means the same on every replica and server.
using ConfigVersion = std::uint64_t;

// What the API's commands ask for.
inline constexpr wire::Rules kPresentRules = wire::SIXTH_RULES;

// In place of a time, for a stage or an upload that no wall clock ends.
inline constexpr std::int64_t kUntimed = INT64_MAX;

// A prefix counts as one member.
inline constexpr std::size_t kMaxGroupCount = 1'200'000;  // Ceilings included.
inline constexpr std::size_t kMaxRegionMembers = 25'000'000;
inline constexpr std::size_t kMaxGroupMembers = 200'000;
inline constexpr std::size_t kMaxGroupCeilings = 10'000;
inline constexpr std::size_t kMaxGroupMinimums = 1'000;  // Each counts as one of the region's members.
inline constexpr std::size_t kMaxNameBytes = 128;

// For one command. An import takes any size.
inline constexpr std::size_t kMaxCommandChanges = 2'000;
inline constexpr std::size_t kMaxCommandMembers = 2 * kMaxGroupMembers;
inline constexpr std::size_t kMaxCommandCeilings = 2 * kMaxGroupCeilings;

// Work on members of up to this table_weight() takes an event loop a millisecond or two. More is heavy: it is
// done on another thread, or in parts.
inline constexpr std::size_t kLightWeight = 8'192;

inline constexpr std::size_t kSlotWeight = 4;  // Of a group or a ceiling, besides its addresses.

struct PlacedCeiling : Ceiling {
  GroupId id = kNoGroup;
  std::uint64_t serial = 0;

  bool operator==(const PlacedCeiling&) const = default;
};

struct Group {
  std::string name;
  GroupId id = kNoGroup;
  GroupLimits limits;         // In force. But for its serial, only derive_limits() writes it.
  ConfigVersion version = 0;  // Rises with each change to this group.
  GroupPlan plan;
  PassingStates passing;
  GroupTokens tokens;
  std::size_t member_count = 0;
  std::size_t member_weight = 0;
  std::size_t mapped_count = 0;  // See mapped_members.h.
  PackedList packed_members;     // As they were given. A group's own members may overlap.
  PackedList packed_cover;  // Empty if the members are their own cover. Kept so that an edit need not sort.
  std::vector<PlacedCeiling> ceilings;  // Sorted, disjoint, and each wholly among the members.
  std::vector<Minimum> minimums;        // Likewise.

  void derive_limits();  // After any change of `plan` or `passing`.

  // When its boost, its month or a token next runs out, in Unix milliseconds. Zero if none will.
  [[nodiscard]] std::int64_t next_end() const;

  // For one that is to take the place of `live`, which may be null: it keeps what no file brings.
  void succeed(const Group* live, bool is_from_backup);

  [[nodiscard]] std::vector<Prefix> members() const { return packed_members.unpack(); }
  [[nodiscard]] std::vector<Prefix> cover() const { return disjoint().unpack(); }
  void set_members(std::span<const Prefix> members, std::span<const Prefix> cover);

  // The same addresses as a cover.
  [[nodiscard]] const PackedList& disjoint() const {
    return packed_cover.empty() ? packed_members : packed_cover;
  }
  // A part of that, with at least the prefixes that overlap another cover.
  [[nodiscard]] std::vector<Prefix> cover_near(std::span<const Prefix> other) const {
    return disjoint().unpack(disjoint().runs_near(other));
  }
  [[nodiscard]] bool has_nested_members() const { return disjoint().size() != packed_members.size(); }

  [[nodiscard]] wire::GroupSpec spec() const;
  [[nodiscard]] std::size_t weight() const { return member_weight + 2 * kSlotWeight * ceilings.size(); }

  // Whether they differ in nothing but their slots and versions.
  [[nodiscard]] bool is_like(const Group& other) const;

  // The ceiling that holds all of `member`, or null.
  [[nodiscard]] const PlacedCeiling* ceiling_over(const Prefix& member) const;
  [[nodiscard]] GroupLimits limits_of(const PlacedCeiling& ceiling) const {
    return {ceiling.caps, limits.mode, limits.shadow, ceiling.serial, id};
  }
};

using GroupPtr = std::shared_ptr<const Group>;

[[nodiscard]] inline std::size_t members_in(const GroupPtr& group) { return group ? group->member_count : 0; }

// Those in force. Where a quota has lowered a cap below their sum, they shrink alike to fit it.
[[nodiscard]] std::vector<Minimum> minimums_in(const GroupPtr& group);

// What the limits of a region count.
struct RegionSize {
  std::size_t slots = 0;  // Groups and ceilings.
  std::size_t members = 0;

  void add(const Group& group) {
    slots += 1 + group.ceilings.size();
    members += group.member_count + group.minimums.size();
  }
  [[nodiscard]] bool fits() const { return slots <= kMaxGroupCount && members <= kMaxRegionMembers; }
};

// Groups by GroupId.
using GroupSlots = PagedVector<Group>;

[[nodiscard]] std::vector<GroupPtr> sorted_by_name(const GroupSlots& groups);

// The limits in force, in a wire::GroupEdit.
template <typename Message>
[[nodiscard]] GroupLimits limits_of(const Message& message, std::uint64_t serial = 0) {
  return {.caps = {Rate{message.ingress_cap()}, Rate{message.egress_cap()}},
          .mode = mode_of(message),
          .shadow = message.shadow(),
          .serial = serial};
}

template <typename Message>
void write_limits(const GroupLimits& limits, Message& message) {
  message.set_ingress_cap(limits.cap(Direction::kIngress).bits_per_second);
  message.set_egress_cap(limits.cap(Direction::kEgress).bits_per_second);
  write_mode(limits.mode, message);
  message.set_shadow(limits.shadow);
}

[[nodiscard]] wire::GroupSpec to_spec(const PlanEdit& plan, std::span<const Prefix> members,
                                      std::span<const Ceiling> ceilings,
                                      std::span<const Minimum> minimums = {});

[[nodiscard]] constexpr const char* cap_field(Direction direction) {
  return direction == Direction::kIngress ? "ingress_cap" : "egress_cap";
}

// The checks that need no other group.
[[nodiscard]] std::optional<Refusal> check_name(std::string_view name);
[[nodiscard]] std::optional<Refusal> check_cap(Rate cap, Direction direction, Rate min_cap,
                                               bool may_be_unlimited);

[[nodiscard]] Refusal too_many_members(const std::string& group);
[[nodiscard]] Refusal region_full();
[[nodiscard]] Refusal overlap(const Prefix& member, const std::string& group, const Prefix& held,
                              const std::string& holder);

// Gives a group the fields of its plan that `edit` states, if they pass the checks above.
[[nodiscard]] std::optional<Refusal> edit_plan(const PlanEdit& edit, Rate min_cap, bool may_be_unlimited,
                                               Group& group);

// Likewise gives a named group all that `spec` has.
[[nodiscard]] std::optional<Refusal> fill_group(const wire::GroupSpec& spec, Rate min_cap, Group& group,
                                                std::vector<Prefix>& cover);

}  // namespace tidegate

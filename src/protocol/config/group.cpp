#include "config/group.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/excerpt.h"
#include "base/units.h"
#include "config/state/ceilings.h"
#include "config/state/members.h"
#include "config/state/minimums.h"
#include "config/state/settings.h"

namespace tidegate {

std::vector<Prefix> Group::members() const { return unpack_members(packed_members).value(); }

std::vector<Prefix> Group::cover() const { return unpack_members(disjoint()).value(); }

void Group::set_members(std::span<const Prefix> members, std::span<const Prefix> cover) {
  member_count = members.size();
  member_weight = weight_of(members);
  has_mapped_members = std::ranges::any_of(members, is_mapped, &Prefix::base);
  packed_members = pack_members(members);
  packed_cover = std::ranges::equal(members, cover) ? std::string() : pack_members(cover);
}

wire::GroupSpec Group::spec() const {
  wire::GroupSpec spec;
  write_limits(limits, spec);
  spec.set_members(packed_members);
  spec.set_may_be_unlimited(std::ranges::count(limits.caps, kUnlimited) > 0);
  if (is_protected) spec.set_is_protected(true);
  for (const Ceiling& ceiling : ceilings) *spec.add_ceilings() = to_spec(ceiling);
  for (const Minimum& minimum : minimums) *spec.add_minimums() = to_spec(minimum);
  return spec;
}

bool Group::is_like(const Group& other) const {
  return limits == other.limits && is_protected == other.is_protected &&
         packed_members == other.packed_members && minimums == other.minimums &&
         std::ranges::equal(ceilings, other.ceilings,
                            [](const Ceiling& a, const Ceiling& b) { return a == b; });
}

const PlacedCeiling* Group::ceiling_over(const Prefix& member) const {
  const auto next = std::ranges::upper_bound(ceilings, member, {}, &Ceiling::member);
  return next != ceilings.begin() && next[-1].member.contains(member) ? &next[-1] : nullptr;
}

wire::GroupSpec to_spec(const GroupLimits& limits, std::span<const Prefix> members,
                        std::span<const Ceiling> ceilings, std::span<const Minimum> minimums) {
  wire::GroupSpec spec = Group{.limits = limits, .packed_members = pack_members(members)}.spec();
  for (const Ceiling& ceiling : ceilings) *spec.add_ceilings() = to_spec(ceiling);
  for (const Minimum& minimum : minimums) *spec.add_minimums() = to_spec(minimum);
  return spec;
}

std::vector<GroupPtr> sorted_by_name(const GroupSlots& groups) {
  std::vector<GroupPtr> sorted;
  for (std::size_t id = 0; id < groups.extent(); ++id) {
    if (groups[id]) sorted.push_back(groups[id]);
  }
  std::ranges::sort(sorted, {}, &Group::name);
  return sorted;
}

std::optional<Refusal> check_name(std::string_view name) {
  const auto refuse = [&](std::string_view cause) {
    return Refusal{.field = "name", .message = fmt::format("{} {}", excerpt(name), cause)};
  };
  const auto allowed = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("._:@-").find(c) != std::string_view::npos;
  };
  if (name.empty()) return refuse("is empty");
  if (name.size() > kMaxNameBytes) return refuse(fmt::format("is longer than {} characters", kMaxNameBytes));
  if (!std::ranges::all_of(name, allowed)) return refuse("may hold only A-Z a-z 0-9 . _ : @ -");
  if (!absl::ascii_isalnum(name.front())) return refuse("must start with a letter or a digit");
  return std::nullopt;
}

std::optional<Refusal> check_cap(Rate cap, Direction direction, Rate min_cap, bool may_be_unlimited) {
  if ((cap >= min_cap && cap <= kHighestCap) || (cap == kUnlimited && may_be_unlimited)) return std::nullopt;
  if (cap == kBlocked) return std::nullopt;
  const bool low = cap < min_cap;
  return Refusal{.field = cap_field(direction),
                 .message = fmt::format("{} is {} cap of {}{}", to_string(cap),
                                        low ? "below the region's minimum" : "above the highest",
                                        to_string(low ? min_cap : kHighestCap),
                                        cap == Rate{} ? "; to pass nothing, give blocked" : "")};
}

Refusal too_many_members(const std::string& group) {
  return {absl::StatusCode::kResourceExhausted, "members",
          fmt::format("a group holds at most {} members; a prefix counts as one", kMaxGroupMembers), group};
}

Refusal region_full() {
  return {.code = absl::StatusCode::kResourceExhausted,
          .message = fmt::format("a region holds at most {} groups and ceilings together, and {} members",
                                 kMaxGroupCount, kMaxRegionMembers)};
}

Refusal overlap(const Prefix& member, const std::string& group, const Prefix& held,
                const std::string& holder) {
  return {absl::StatusCode::kAlreadyExists, "members",
          fmt::format("{} overlaps {} of group '{}'", to_string(member), to_string(held), holder), group};
}

std::optional<Refusal> fill_group(const wire::GroupSpec& spec, Rate min_cap, Group& group,
                                  std::vector<Prefix>& cover) {
  if (auto refusal = check_name(group.name)) return refusal;
  group.limits = limits_of(spec, group.limits.serial);
  const auto named = [&](std::optional<Refusal> refusal) {
    if (refusal) refusal->group = group.name;
    return refusal;
  };
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    if (auto refusal = check_cap(group.limits.cap(direction), direction, min_cap, spec.may_be_unlimited()))
      return named(refusal);
  }
  const auto members = unpack_members(spec.members());
  if (!members) return Refusal{.field = "members", .message = "the list is malformed", .group = group.name};
  if (members->size() > kMaxGroupMembers) return too_many_members(group.name);
  cover = cover_of(*members);
  group.set_members(*members, cover);
  group.ceilings.clear();
  if (spec.has_is_protected()) group.is_protected = spec.is_protected();
  if (auto refusal = set_ceilings(spec.ceilings(), min_cap, cover, group)) return named(refusal);
  group.minimums.clear();
  if (auto refusal = set_minimums(spec.minimums(), cover, group)) return named(refusal);
  return check_settings(group);
}

}  // namespace tidegate

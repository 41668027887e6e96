#include "config/state/ceilings.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/state/members.h"

namespace tidegate {
namespace {

Refusal refuse(const Prefix& member, std::string_view cause) {
  return {.field = "ceilings", .message = fmt::format("{} {}", to_string(member), cause)};
}

Refusal malformed() { return {.field = "ceilings", .message = "the list is malformed"}; }

bool is_wholly_in(std::span<const Prefix> cover, const Prefix& member) {
  const std::span<const Prefix> pieces = overlapping(cover, member);
  if (pieces.empty()) return false;
  Uint128 addresses = 0;  // All of IPv6 wraps round to zero, on both sides.
  for (const Prefix& piece : pieces) addresses += piece.host_mask() + 1;
  return pieces.front().contains(member) || addresses == member.host_mask() + 1;
}

const PlacedCeiling* find_exactly(const Group* group, const Prefix& member) {
  const PlacedCeiling* const found = group != nullptr ? group->ceiling_over(member) : nullptr;
  return found != nullptr && found->member == member ? found : nullptr;
}

std::optional<Refusal> read_ceiling(const wire::CeilingSpec& spec, Rate min_cap, const Group& group,
                                    PlacedCeiling& ceiling) {
  std::string_view packed = spec.member();
  const std::optional<Prefix> member = take_member(packed);
  if (!member || !packed.empty()) return malformed();
  if (const PlacedCeiling* const present = find_exactly(&group, *member)) ceiling = *present;
  ceiling.member = {member->base, member->length};
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    const Rate cap{direction == Direction::kIngress ? spec.ingress_cap() : spec.egress_cap()};
    if (cap == Rate{}) continue;
    if (const auto refusal = check_cap(cap, direction, min_cap, /*may_be_unlimited=*/true))
      return refuse(*member, fmt::format("has a bad {}: {}", refusal->field, refusal->message));
    ceiling.caps[static_cast<std::size_t>(direction)] = cap;
  }
  return std::nullopt;
}

}  // namespace

wire::CeilingSpec to_spec(const Ceiling& ceiling) {
  wire::CeilingSpec spec;
  append_member(*spec.mutable_member(), ceiling.member);
  spec.set_ingress_cap(ceiling.caps[0].bits_per_second);
  spec.set_egress_cap(ceiling.caps[1].bits_per_second);
  return spec;
}

std::optional<Refusal> set_ceilings(const CeilingSpecs& specs, Rate min_cap, std::span<const Prefix> cover,
                                    Group& group) {
  if (specs.empty()) return std::nullopt;
  std::vector<PlacedCeiling> all;
  for (const wire::CeilingSpec& spec : specs) {
    if (auto refusal = read_ceiling(spec, min_cap, group, all.emplace_back())) return refusal;
  }
  std::ranges::sort(all, {}, &Ceiling::member);
  const std::size_t given = all.size();
  for (const PlacedCeiling& ceiling : group.ceilings) {
    if (!std::ranges::binary_search(std::span(all).first(given), ceiling.member, {}, &Ceiling::member))
      all.push_back(ceiling);
  }
  if (all.size() > kMaxGroupCeilings) {
    return Refusal{absl::StatusCode::kResourceExhausted, "ceilings",
                   fmt::format("a group has at most {}", kMaxGroupCeilings)};
  }
  std::ranges::sort(all, {}, &Ceiling::member);
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (i > 0 && all[i - 1].member.contains(all[i].member))
      return refuse(all[i].member, "overlaps the ceiling of " + to_string(all[i - 1].member));
    if (!is_wholly_in(cover, all[i].member))
      return refuse(all[i].member, "is not wholly among the group's members");
  }
  group.ceilings = std::move(all);
  return std::nullopt;
}

std::optional<Refusal> remove_ceilings(std::string_view packed, Group& group) {
  auto members = unpack_members(packed);
  if (!members) return malformed();
  for (const Prefix& member : *members) {
    if (find_exactly(&group, member) == nullptr) return refuse(member, "has no ceiling of its own");
  }
  std::ranges::sort(*members);
  std::erase_if(group.ceilings,
                [&](const Ceiling& ceiling) { return std::ranges::binary_search(*members, ceiling.member); });
  return std::nullopt;
}

std::optional<Refusal> prune_ceilings(std::span<const Prefix> cover, Group& group) {
  std::erase_if(group.ceilings,
                [&](const Ceiling& ceiling) { return overlapping(cover, ceiling.member).empty(); });
  for (const Ceiling& ceiling : group.ceilings) {
    if (is_wholly_in(cover, ceiling.member)) continue;
    Refusal refusal =
        refuse(ceiling.member, "would lose only some of its addresses; remove its ceiling first");
    refusal.code = absl::StatusCode::kAborted;
    refusal.group = group.name;
    return refusal;
  }
  return std::nullopt;
}

void compare_ceilings(const Group* before, const Group* after,
                      absl::FunctionRef<void(const PlacedCeiling* was, const PlacedCeiling* is)> visit) {
  if (before != nullptr && after != nullptr && before->ceilings == after->ceilings &&
      before->limits_of({}) == after->limits_of({}))
    return;
  const auto twin_in = [](const Group* group, const PlacedCeiling& ceiling) {
    const PlacedCeiling* const twin = find_exactly(group, ceiling.member);
    return twin != nullptr && twin->id == ceiling.id ? twin : nullptr;
  };
  for (std::size_t i = 0; before != nullptr && i < before->ceilings.size(); ++i) {
    if (twin_in(after, before->ceilings[i]) == nullptr) visit(&before->ceilings[i], nullptr);
  }
  for (std::size_t i = 0; after != nullptr && i < after->ceilings.size(); ++i) {
    const PlacedCeiling& is = after->ceilings[i];
    const PlacedCeiling* const was = twin_in(before, is);
    if (was == nullptr || before->limits_of(*was) != after->limits_of(is)) visit(was, &is);
  }
}

}  // namespace tidegate

#include "config/group.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/excerpt.h"
#include "base/units.h"
#include "config/quota.h"
#include "config/state/ceilings.h"
#include "config/state/members.h"
#include "config/state/minimums.h"
#include "config/state/settings.h"

namespace tidegate {
namespace {

// An earlier restore may have brought an older backup of the same other region.
wire::QuotaMonth with_later_backup(wire::QuotaMonth live, const wire::QuotaMonth& restored) {
  if (restored.until_unix_ms() != live.until_unix_ms() || restored.carried_at() <= live.carried_at())
    return live;
  live.set_extra(std::max(live.extra(), restored.extra()));
  live.set_carried_at(restored.carried_at());
  *live.mutable_carried() = restored.carried();
  return live;
}

}  // namespace

void Group::derive_limits() {
  const std::uint64_t serial = limits.serial;
  limits = limits_in_force(plan, passing);
  limits.serial = serial;
}

std::int64_t Group::next_end() const {
  std::int64_t next = 0;
  const auto note = [&next](std::int64_t end) { next = end != 0 && (next == 0 || end < next) ? end : next; };
  note(passing.boost.until_unix_ms);
  note(passing.month->until_unix_ms());
  for (const wire::GroupToken& token : tokens->all()) note(token.until_unix_ms());
  return next;
}

// A table holds only plans. A backup has its own states, but a group that has lived on knows its month
// better.
void Group::succeed(const Group* live, bool is_from_backup) {
  const bool lives_on = live != nullptr && live->limits.serial == limits.serial;
  if (!is_from_backup) passing = live != nullptr ? live->passing : PassingStates{};
  if (lives_on && live->passing.month) {
    passing.month = Boxed(with_later_backup(*live->passing.month, *passing.month));
    hold_pool(live->plan, *live->passing.month, plan, passing);
  }
  tokens = lives_on ? live->tokens : GroupTokens();
  derive_limits();
}

std::vector<Minimum> minimums_in(const GroupPtr& group) {
  if (!group) return {};
  std::vector<Minimum> minimums = group->minimums;
  for (std::size_t i = 0; i < group->limits.caps.size(); ++i) {
    const Rate cap = group->limits.caps[i];
    std::uint64_t sum = 0;
    for (const Minimum& minimum : minimums) sum += minimum.rates[i].bits_per_second;
    if (sum <= cap.bits_per_second || cap == kBlocked) continue;
    for (Minimum& minimum : minimums) {
      std::uint64_t& bits = minimum.rates[i].bits_per_second;
      bits = absl::Uint128Low64(absl::uint128(bits) * cap.bits_per_second / sum);
    }
  }
  return minimums;
}

void Group::set_members(std::span<const Prefix> members, std::span<const Prefix> cover) {
  member_count = members.size();
  member_weight = weight_of(members);
  mapped_count = std::ranges::count_if(members, is_mapped, &Prefix::base);
  packed_members = PackedList(members);
  packed_cover = std::ranges::equal(members, cover) ? PackedList() : PackedList(cover);
}

wire::GroupSpec Group::spec() const {
  wire::GroupSpec spec = to_spec(edit_of(plan), {}, {}, minimums);
  spec.set_members(packed_members.bytes());
  if (passing != PassingStates{}) *spec.mutable_passing() = to_spec(passing);
  for (const Ceiling& ceiling : ceilings) *spec.add_ceilings() = to_spec(ceiling);
  return spec;
}

bool Group::is_like(const Group& other) const {
  return plan == other.plan && passing == other.passing && tokens == other.tokens &&
         limits.serial == other.limits.serial && packed_members == other.packed_members &&
         minimums == other.minimums &&
         std::ranges::equal(ceilings, other.ceilings,
                            [](const Ceiling& a, const Ceiling& b) { return a == b; });
}

const PlacedCeiling* Group::ceiling_over(const Prefix& member) const {
  const auto next = std::ranges::upper_bound(ceilings, member, {}, &Ceiling::member);
  return next != ceilings.begin() && next[-1].member.contains(member) ? &next[-1] : nullptr;
}

wire::GroupSpec to_spec(const PlanEdit& plan, std::span<const Prefix> members,
                        std::span<const Ceiling> ceilings, std::span<const Minimum> minimums) {
  wire::GroupSpec spec;
  write_edit(plan, spec);
  spec.set_members(pack_members(members));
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

std::optional<Refusal> edit_plan(const PlanEdit& edit, Rate min_cap, bool may_be_unlimited, Group& group) {
  for (const auto& [direction, cap] :
       {std::pair(Direction::kIngress, edit.ingress_cap), std::pair(Direction::kEgress, edit.egress_cap)}) {
    if (auto refusal = cap ? check_cap(*cap, direction, min_cap, may_be_unlimited) : std::nullopt)
      return refusal;
  }
  if (const Rate cap = edit.over_quota.value_or(Rate{}); cap != Rate{}) {
    if (auto refusal = check_cap(cap, Direction::kIngress, min_cap, /*may_be_unlimited=*/true))
      return Refusal{.field = "over_quota", .message = refusal->message};
  }
  amend(edit, group.plan);
  group.derive_limits();
  return std::nullopt;
}

std::optional<Refusal> fill_group(const wire::GroupSpec& spec, Rate min_cap, Group& group,
                                  std::vector<Prefix>& cover) {
  if (auto refusal = check_name(group.name)) return refusal;
  if (spec.has_passing()) group.passing = passing_of(spec.passing());
  const auto named = [&](std::optional<Refusal> refusal) {
    if (refusal) refusal->group = group.name;
    return refusal;
  };
  const GroupPlan before = group.plan;
  if (auto refusal = edit_plan(edit_in(spec), min_cap, spec.may_be_unlimited(), group)) return named(refusal);
  keep_terms(spec.kept_terms(), before, group.plan);
  group.derive_limits();
  const auto members = unpack_members(spec.members());
  if (!members) return Refusal{.field = "members", .message = "the list is malformed", .group = group.name};
  if (members->size() > kMaxGroupMembers) return too_many_members(group.name);
  cover = cover_of(*members);
  group.set_members(*members, cover);
  group.ceilings.clear();
  if (auto refusal = set_ceilings(spec.ceilings(), min_cap, cover, group)) return named(refusal);
  group.minimums.clear();
  if (auto refusal = set_minimums(spec.minimums(), cover, group)) return named(refusal);
  return check_settings(group);
}

}  // namespace tidegate

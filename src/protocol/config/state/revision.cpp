#include "config/state/revision.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/units.h"
#include "config/feed/gap_code.h"
#include "config/quota.h"
#include "config/state/ceilings.h"
#include "config/state/members.h"
#include "config/state/minimums.h"
#include "config/state/passing.h"

namespace tidegate {
namespace {

const Group& or_empty(const GroupPtr& group) {
  static const Group empty;
  return group ? *group : empty;
}

void take_difference(const PackedList& before, const PackedList& after, Revision& revision) {
  auto [removed, added] = before.difference_to(after);
  revision.removed = std::move(removed);
  revision.added = std::move(added);
}

GroupLimits limits_in(const GroupPtr& group) { return group ? group->limits : GroupLimits{}; }

std::string name_a_few(const std::vector<Prefix>& members) {
  constexpr std::size_t kNamed = 3;
  std::string text;
  for (std::size_t i = 0; i < std::min(members.size(), kNamed); ++i) {
    text += (i == 0 ? "" : " ") + to_string(Prefix{members[i].base, members[i].length});
  }
  return members.size() > kNamed ? fmt::format("{} and {} more", text, members.size() - kNamed) : text;
}

std::string describe(const Group& group) {
  return fmt::format("{}{}{}, ingress_cap {}, egress_cap {}, {} member{}{}", to_string(group.plan.mode),
                     group.plan.shadow ? ", shadow" : "", group.plan.is_protected ? ", protected" : "",
                     to_string(group.plan.ingress_cap), to_string(group.plan.egress_cap), group.member_count,
                     group.member_count == 1 ? "" : "s",
                     group.ceilings.empty() ? ""
                                            : fmt::format(", {} ceiling{}", group.ceilings.size(),
                                                          group.ceilings.size() == 1 ? "" : "s"));
}

void describe_ceilings(const Group& before, const Group& after, std::vector<std::string>& parts) {
  if (const auto gone = ceilings_lacking(before, after, false); !gone.empty())
    parts.push_back("removed the ceiling of " + name_a_few(gone));
  const std::vector<Prefix> set = ceilings_lacking(after, before, true);
  if (set.empty()) return;
  parts.push_back("set the ceiling of " + name_a_few(set));
  if (set.size() > 1) return;
  const auto& caps = after.ceiling_over(set.front())->caps;
  parts.back() += fmt::format(" to ingress {}, egress {}", to_string(caps[0]), to_string(caps[1]));
}

void describe_minimums(const Group& before, const Group& after, std::vector<std::string>& parts) {
  if (const auto gone = minimums_lacking(before, after, false); !gone.empty())
    parts.push_back("removed the minimum of " + name_a_few(gone));
  const std::vector<Prefix> set = minimums_lacking(after, before, true);
  if (set.empty()) return;
  parts.push_back("set the minimum of " + name_a_few(set));
  if (set.size() > 1) return;
  const auto& rates = find_minimum(after, set.front())->rates;
  parts.back() +=
      fmt::format(" to ingress {}, egress {}", minimum_to_string(rates[0]), minimum_to_string(rates[1]));
}

void append_ceilings(const Group* before, const Group* after, wire::TableEdit& edit) {
  compare_ceilings(before, after, [&](const PlacedCeiling* was, const PlacedCeiling* is) {
    if (is == nullptr) {
      append_member(*edit.mutable_removed_ceilings(), was->member);
      append_limits(was->id, {}, edit);
    } else if (was == nullptr) {
      append_new_ceiling(*after, *is, edit);
    } else {
      append_limits(is->id, after->limits_of(*is), edit);
    }
  });
}

}  // namespace

Revision::Revision(GroupPtr before_change, GroupPtr after_change)
    : before(std::move(before_change)), after(std::move(after_change)) {
  take_difference(or_empty(before).disjoint(), or_empty(after).disjoint(), *this);
}

std::optional<Revision> as_listed(const Revision& revision) {
  const Group& before = or_empty(revision.before);
  const Group& after = or_empty(revision.after);
  if (!before.has_nested_members() && !after.has_nested_members()) return std::nullopt;
  Revision listed = revision;
  take_difference(before.packed_members, after.packed_members, listed);
  return listed;
}

std::vector<Prefix> ceilings_lacking(const Group& from, const Group& in, bool with_caps) {
  std::vector<Prefix> members;
  if (from.ceilings == in.ceilings) return members;
  for (const Ceiling& ceiling : from.ceilings) {
    const Ceiling* const twin = in.ceiling_over(ceiling.member);
    if (twin == nullptr || twin->member != ceiling.member || (with_caps && twin->caps != ceiling.caps))
      members.push_back(ceiling.member);
  }
  return members;
}

std::string summarize(const Revision& revision) {
  if (!revision.after) return "deleted: " + describe(*revision.before);
  std::vector<std::string> parts;
  if (!revision.before) {
    parts.push_back("created: " + describe(*revision.after));
    if (revision.after->plan.has_quota()) parts.push_back(describe_quota(revision.after->plan));
    describe_passing({}, revision.after->passing, parts);
    return absl::StrJoin(parts, "; ");
  }
  const GroupPlan& was = revision.before->plan;
  const GroupPlan& is = revision.after->plan;
  const auto describe_cap = [&parts](const char* field, Rate from, Rate to) {
    if (from != to) parts.push_back(fmt::format("{} {} -> {}", field, to_string(from), to_string(to)));
  };
  describe_cap("ingress_cap", was.ingress_cap, is.ingress_cap);
  describe_cap("egress_cap", was.egress_cap, is.egress_cap);
  if (was.mode != is.mode)
    parts.push_back(fmt::format("mode {} -> {}", to_string(was.mode), to_string(is.mode)));
  if (const auto from = revision.before->limits.serial, to = revision.after->limits.serial; from != to)
    parts.push_back(fmt::format("serial {} -> {}", from, to));
  if (was.shadow != is.shadow) parts.emplace_back(is.shadow ? "shadow on" : "shadow off");
  if (was.is_protected != is.is_protected)
    parts.emplace_back(is.is_protected ? "protection on" : "protection off");
  if (was.has_quota() || is.has_quota()) {
    if (const std::string words = describe_quota(is); words != describe_quota(was)) parts.push_back(words);
  }
  describe_passing(revision.before->passing, revision.after->passing, parts);
  describe_tokens(revision.before->tokens, revision.after->tokens, parts);
  if (!revision.removed.empty()) parts.push_back("removed " + name_a_few(revision.removed));
  if (!revision.added.empty()) parts.push_back("added " + name_a_few(revision.added));
  describe_ceilings(*revision.before, *revision.after, parts);
  describe_minimums(*revision.before, *revision.after, parts);
  if (!parts.empty()) return absl::StrJoin(parts, "; ");
  if (revision.before->passing.month != revision.after->passing.month)
    return revision.after->passing.month ? "the quota's count was brought up to date"
                                         : "the quota's month ended";
  return revision.before->packed_members == revision.after->packed_members
             ? "no change"
             : "the same addresses, listed anew";
}

void note_limits(const GroupPtr& before, const GroupPtr& after, ConfigUpdate& update) {
  if (limits_in(before) != limits_in(after) || !std::ranges::equal(minimums_in(before), minimums_in(after)))
    update.set_limits((after ? after : before)->id, limits_in(after));
  compare_ceilings(before.get(), after.get(), [&](const PlacedCeiling* was, const PlacedCeiling* is) {
    is != nullptr ? update.set_limits(is->id, after->limits_of(*is)) : update.set_limits(was->id, {});
  });
}

wire::GroupEdit& append_limits(GroupId id, const GroupLimits& limits, wire::TableEdit& edit) {
  wire::GroupEdit& group = *edit.add_groups();
  group.set_id(id);
  group.set_serial(limits.serial);
  group.set_parent(limits.parent);
  write_limits(limits, group);
  return group;
}

void write_minimums(std::span<const Minimum> minimums, wire::GroupEdit& group) {
  wire::GroupEdit::Minimums& list = *group.mutable_minimums();
  for (const Minimum& minimum : minimums) *list.add_all() = to_spec(minimum);
}

void append_edit(const Revision& revision, wire::TableEdit& edit, bool with_minimums) {
  edit.set_weight(edit.weight() + weight_of(revision.removed) + weight_of(revision.added));
  const auto has_scope = [](const Prefix& member) { return !member.base.scope.is_plain(); };
  if (std::ranges::any_of(revision.removed, has_scope) || std::ranges::any_of(revision.added, has_scope))
    edit.set_has_scopes(true);
  if (!revision.removed.empty()) edit.add_removed(to_gaps(pack_members(revision.removed)));
  wire::GroupEdit& group = append_limits(revision.either().id, limits_in(revision.after), edit);
  group.set_added_gaps(to_gaps(pack_members(revision.added)));
  if (with_minimums && !std::ranges::equal(minimums_in(revision.before), minimums_in(revision.after)))
    write_minimums(minimums_in(revision.after), group);
  const int slots = edit.groups_size();
  append_ceilings(revision.before.get(), revision.after.get(), edit);
  edit.set_weight(edit.weight() + kSlotWeight * (edit.groups_size() - slots));
}

void append_new_ceiling(const Group& group, const PlacedCeiling& ceiling, wire::TableEdit& edit) {
  append_limits(ceiling.id, group.limits_of(ceiling), edit)
      .set_added_gaps(to_gaps(pack_members({&ceiling.member, 1})));
}

}  // namespace tidegate

#include "config/revision.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>
#include <iterator>

#include "base/units.h"
#include "config/gap_code.h"
#include "config/members.h"

namespace tidegate {
namespace {

std::vector<Prefix> cover_of_group(const GroupPtr& group) {
  return group ? group->cover() : std::vector<Prefix>();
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
  return fmt::format("{}{}, ingress_cap {}, egress_cap {}, {} member{}", to_string(group.limits.mode),
                     group.limits.shadow ? ", shadow" : "", to_string(group.limits.cap(Direction::kIngress)),
                     to_string(group.limits.cap(Direction::kEgress)), group.member_count,
                     group.member_count == 1 ? "" : "s");
}

}  // namespace

Revision::Revision(GroupPtr before_change, GroupPtr after_change, std::vector<Prefix> cover)
    : before(std::move(before_change)), after(std::move(after_change)) {
  if (before && after && before->disjoint() == after->disjoint()) return;
  if (cover.empty()) cover = cover_of_group(after);
  const std::vector<Prefix> old_cover = cover_of_group(before);
  std::ranges::set_difference(old_cover, cover, std::back_inserter(removed));
  std::ranges::set_difference(cover, old_cover, std::back_inserter(added));
}

std::string summarize(const Revision& revision) {
  if (!revision.before) return "created: " + describe(*revision.after);
  if (!revision.after) return "deleted: " + describe(*revision.before);
  const GroupLimits& was = revision.before->limits;
  const GroupLimits& is = revision.after->limits;
  std::vector<std::string> parts;
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    if (was.cap(direction) == is.cap(direction)) continue;
    parts.push_back(fmt::format("{} {} -> {}", cap_field(direction), to_string(was.cap(direction)),
                                to_string(is.cap(direction))));
  }
  if (was.mode != is.mode)
    parts.push_back(fmt::format("mode {} -> {}", to_string(was.mode), to_string(is.mode)));
  if (was.serial != is.serial) parts.push_back(fmt::format("serial {} -> {}", was.serial, is.serial));
  if (was.shadow != is.shadow) parts.emplace_back(is.shadow ? "shadow on" : "shadow off");
  if (!revision.removed.empty()) parts.push_back("removed " + name_a_few(revision.removed));
  if (!revision.added.empty()) parts.push_back("added " + name_a_few(revision.added));
  if (!parts.empty()) return absl::StrJoin(parts, "; ");
  return revision.before->packed_members == revision.after->packed_members
             ? "no change"
             : "the same addresses, listed anew";
}

void note_limits(const GroupPtr& before, const GroupPtr& after, ConfigUpdate& update) {
  if (limits_in(before) != limits_in(after))
    update.set_limits((after ? after : before)->id, limits_in(after));
}

wire::GroupEdit& append_limits(GroupId id, const GroupLimits& limits, wire::TableEdit& edit) {
  wire::GroupEdit& group = *edit.add_groups();
  group.set_id(id);
  group.set_serial(limits.serial);
  write_limits(limits, group);
  return group;
}

void append_edit(const Revision& revision, wire::TableEdit& edit) {
  edit.set_weight(edit.weight() + weight_of(revision.removed) + weight_of(revision.added));
  edit.mutable_removed()->append(pack_members(revision.removed));
  append_limits(revision.either().id, limits_in(revision.after), edit)
      .set_added_gaps(to_gaps(pack_members(revision.added)));
}

}  // namespace tidegate

#include "config/state/mapped_members.h"

#include "config/state/members.h"

namespace tidegate {
namespace {

constexpr std::size_t kMembersPerCommand = 2'000;

// What other groups hold of the group's mapped members, as a cover.
std::vector<Prefix> held_by_others(const Group& group, std::vector<Prefix> members,
                                   const MemberIndex& index) {
  std::erase_if(members, [](const Prefix& member) { return !is_mapped(member.base); });
  std::vector<Prefix> held;
  for (const Prefix& member : cover_of(std::move(members))) {
    for (const auto& entry : index.overlapping(unmapped(member), kMaxRegionMembers)) {
      if (entry.group != group.id) held.push_back(entry.prefix);
    }
  }
  return cover_of(std::move(held));
}

std::vector<Prefix> unmapped_members(const Group& group, const MemberIndex& index) {
  std::vector<Prefix> members = group.members();
  const std::vector<Prefix> held = held_by_others(group, members, index);
  for (Prefix& member : members) member = unmapped(member);
  if (auto rest = cut_out(members, held, kMaxGroupMembers)) return *std::move(rest);
  // The pieces would be too many for one group, so the contested members go whole.
  std::erase_if(members, [&](const Prefix& member) { return !overlapping(held, member).empty(); });
  return members;
}

}  // namespace

wire::GroupChanges unmap_some(const Catalog& catalog) {
  wire::GroupChanges changes;
  std::size_t members = 0;
  for (const GroupId id : catalog.with_mapped_members()) {
    const Group& group = *catalog.find(id);
    const std::vector<Prefix> rewritten = unmapped_members(group, catalog.index());
    members += std::max(group.member_count, rewritten.size());
    if (members > kMembersPerCommand && changes.changes_size() > 0) break;
    wire::GroupChange& change = *changes.add_changes();
    change.set_name(group.name);
    change.set_if_version(group.version);
    *change.mutable_put() = group.spec();
    change.mutable_put()->set_members(pack_members(rewritten));
  }
  return changes;
}

}  // namespace tidegate

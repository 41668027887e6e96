#include "config/catalog.h"

#include <algorithm>

#include "base/slots.h"

namespace tidegate {

const GroupPtr& Catalog::find(std::string_view name) const {
  const auto found = names_.find(name);
  return slots_[found == names_.end() ? kNoGroup : found->second];
}

std::vector<GroupPtr> Catalog::list(std::string_view after, std::size_t limit) const {
  std::vector<GroupPtr> page;
  for (auto entry = names_.upper_bound(after); entry != names_.end() && page.size() < limit; ++entry) {
    page.push_back(slots_[entry->second]);
  }
  return page;
}

std::optional<Refusal> Catalog::revise(std::span<const Revision> revisions) {
  if (auto refusal = check_room(revisions)) return refusal;
  if (auto refusal = reindex(revisions)) return refusal;
  for (const Revision& revision : revisions) put(revision.either().id, revision.after);
  return std::nullopt;
}

void Catalog::put(GroupId id, GroupPtr group) {
  const GroupPtr& before = slots_[id];
  if (!before) names_.emplace(group->name, id);
  if (!group) names_.erase(before->name);
  member_count_ += members_in(group) - members_in(before);
  with_mapped_members_.erase(id);
  if (group && group->has_mapped_members) with_mapped_members_.insert(id);
  cover_slot(outlines_, id);
  outlines_[id] = group ? Outline{group->limits, group->version} : Outline{};
  slots_.set(id, std::move(group));
}

std::optional<Refusal> Catalog::check_room(std::span<const Revision> revisions) const {
  std::size_t groups = group_count();
  std::size_t members = member_count_;
  for (const Revision& revision : revisions) {
    groups += (revision.after ? 1 : 0) - (revision.before ? 1 : 0);
    members += members_in(revision.after) - members_in(revision.before);
  }
  if (groups <= kMaxGroupCount && members <= kMaxRegionMembers) return std::nullopt;
  return region_full();
}

std::optional<Refusal> Catalog::reindex(std::span<const Revision> revisions) {
  for (const Revision& revision : revisions) {
    for (const Prefix& member : revision.removed) index_.erase(member);
  }
  std::size_t insertions = 0;
  for (const Revision& revision : revisions) {
    for (const Prefix& member : revision.added) {
      if (const auto clash = index_.insert(member, revision.after->id)) {
        undo_reindex(revisions, insertions);
        const auto revised =
            std::ranges::find(revisions, clash->group, [](const Revision& r) { return r.either().id; });
        const Group& holder = revised == revisions.end() ? *slots_[clash->group] : revised->either();
        return overlap(member, revision.after->name, clash->prefix, holder.name);
      }
      ++insertions;
    }
  }
  return std::nullopt;
}

void Catalog::undo_reindex(std::span<const Revision> revisions, std::size_t insertions) {
  for (const Revision& revision : revisions) {
    const auto inserted = std::span(revision.added).first(std::min(insertions, revision.added.size()));
    for (const Prefix& member : inserted) index_.erase(member);
    insertions -= inserted.size();
  }
  for (const Revision& revision : revisions) {
    for (const Prefix& member : revision.removed) index_.insert(member, revision.before->id);
  }
}

std::optional<Refusal> Catalog::Loader::add(GroupPtr group, std::span<const Prefix> cover) {
  const GroupId id = group->id;
  if (id == kNoGroup || id >= kMaxGroups || catalog_.find(id) || catalog_.find(group->name))
    return Refusal{.message = "its slot or name is not its own", .group = group->name};
  catalog_.put(id, std::move(group));
  index_.add(cover, id);
  return catalog_.check_room({});
}

std::optional<Refusal> Catalog::Loader::finish(Catalog& into) && {
  if (const auto clash = index_.sort()) {
    const auto& [held, member] = *clash;
    return overlap(member.prefix, catalog_.find(member.group)->name, held.prefix,
                   catalog_.find(held.group)->name);
  }
  catalog_.index_ = std::move(index_).build();
  into = std::move(catalog_);
  return std::nullopt;
}

}  // namespace tidegate

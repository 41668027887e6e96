#include "config/state/catalog.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/check.h"
#include "config/state/ceilings.h"
#include "config/state/digests.h"
#include "config/state/members.h"

namespace tidegate {
namespace {

std::size_t ceilings_in(const GroupPtr& group) { return group ? group->ceilings.size() : 0; }

// Whether two revisions add the same address. The later one is blamed.
std::optional<Refusal> check_among(std::span<const Revision> revisions) {
  if (revisions.size() < 2) return std::nullopt;
  MemberIndex::Builder added;
  for (GroupId place = 0; place < revisions.size(); ++place) added.add(revisions[place].added, place);
  auto clash = added.sort();
  if (!clash) return std::nullopt;
  auto& [held, member] = *clash;
  if (member.group < held.group) std::swap(held, member);
  return overlap(member.prefix, revisions[member.group].after->name, held.prefix,
                 revisions[held.group].after->name);
}

}  // namespace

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

std::vector<GroupPtr> Catalog::holders_of(const Prefix& prefix) const {
  constexpr std::size_t kMostMembers = 1'000;
  std::vector<GroupPtr> holders;
  const auto add = [&](GroupId id) {
    if (holders.empty() || (holders.size() == 1 && holders[0]->id != id)) holders.push_back(slots_[id]);
  };
  std::vector<MemberIndex::Entry> entries = index_.overlapping(prefix, kMostMembers);
  for (const Chore& chore : chores_) {
    const std::span<const Prefix> pending = overlapping(chore.members, prefix);
    if (pending.empty()) continue;
    if (chore.holder != kNoGroup) {
      add(chore.holder);
    } else {
      std::erase_if(entries,
                    [&](const auto& entry) { return std::ranges::binary_search(pending, entry.prefix); });
    }
  }
  for (const MemberIndex::Entry& entry : entries) add(entry.group);
  return holders;
}

std::vector<Prefix> Catalog::on_networks(const Prefix& prefix) const {
  constexpr std::size_t kMostNetworks = 8;
  std::vector<Prefix> held;
  for (const MemberIndex::Entry& entry : index_.on_networks(prefix, kMostNetworks))
    held.push_back(prefix.in(Scope::on(entry.prefix.base.scope.network())));
  std::ranges::sort(held);
  held.erase(std::ranges::unique(held).begin(), held.end());
  return held;
}

const MemberIndex& Catalog::index() const {
  tidegate::check(settled(), "the index is read only when it is whole");
  return index_;
}

std::optional<Refusal> Catalog::check(std::span<const Revision> revisions) const {
  if (auto refusal = check_room(revisions)) return refusal;
  if (auto refusal = check_against_index(revisions)) return refusal;
  return check_among(revisions);
}

void Catalog::revise(std::vector<Revision> revisions) {
  tidegate::check(settled(), "one change settles before the next");
  unsettled_ = std::move(revisions);
  for (const Revision& revision : unsettled_) {
    put(revision.either().id, revision.after);
    if (!revision.removed.empty()) chores_.push_front({revision.removed});
    if (!revision.added.empty()) chores_.push_back({revision.added, revision.after->id});
  }
  if (settled()) unsettled_.clear();
}

std::size_t Catalog::settle(std::size_t most_members) {
  std::size_t done = 0;
  while (!settled() && done < most_members) {
    auto& [members, holder] = chores_.front();
    const std::size_t count = std::min(members.size(), most_members - done);
    for (const Prefix& member : members.first(count)) {
      if (holder == kNoGroup) {
        index_.erase(member);
      } else {
        tidegate::check(!index_.insert(member, holder), "members that passed the check overlap none");
      }
    }
    done += count;
    members = members.subspan(count);
    if (members.empty()) chores_.pop_front();
  }
  if (settled()) unsettled_.clear();
  return done;
}

Catalog::Stamped Catalog::stamp(const Catalog& live, ConfigVersion version) const {
  Stamped stamped;
  for (GroupId id = 1; id < extent(); ++id) {
    if (!is_taken(id)) continue;
    Outline next = outline(id);
    GroupPtr group = slots_[id];
    if (group && next.version != live.outline(id).version) {
      auto copy = std::make_shared<Group>(*group);
      next.version = copy->version = version;
      group = std::move(copy);
    }
    stamped.outlines.set(id, next);
    if (group) stamped.slots.set(id, std::move(group));
  }
  return stamped;
}

void Catalog::swap(Stamped& stamped) {
  std::swap(slots_, stamped.slots);
  std::swap(outlines_, stamped.outlines);
}

void Catalog::put(GroupId id, GroupPtr group) {
  const GroupPtr& before = slots_[id];
  if (!before) names_.emplace(group->name, id);
  if (!group) names_.erase(before->name);
  member_count_ += members_in(group) - members_in(before);
  const std::uint64_t digest = digest_of(group);
  digest_ += digest - (before ? outline(id).digest : 0);
  if (before) ends_.erase({before->next_end(), id});
  if (group && group->next_end() != 0) ends_.emplace(group->next_end(), id);
  with_mapped_members_.erase(id);
  if (group && group->mapped_count > 0) with_mapped_members_.insert(id);
  minimum_count_ += minimums_in(group).size() - minimums_in(before).size();
  ceiling_count_ += ceilings_in(group) - ceilings_in(before);
  compare_ceilings(before.get(), group.get(), [&](const PlacedCeiling* was, const PlacedCeiling* is) {
    is == nullptr ? set_outline(was->id, std::nullopt) : set_outline(is->id, Outline{group->limits_of(*is)});
  });
  set_outline(id, group ? std::optional(Outline{group->limits, group->version, digest}) : std::nullopt);
  passing_[id] = group && (group->passing != PassingStates{} || group->plan.has_quota());
  slots_.set(id, std::move(group));
}

void Catalog::set_outline(GroupId id, const std::optional<Outline>& outline) {
  outlines_.set(id, outline.value_or(Outline{}));
  if (id >= free_.size()) free_.resize(extent(), true);
  passing_.resize(free_.size());
  free_[id] = !outline;
}

GroupId Catalog::first_free(GroupId from) const {
  return is_taken(from) ? static_cast<GroupId>(std::min(free_.find_next(from), free_.size())) : from;
}

GroupId Catalog::first_group(GroupId from) const {
  for (GroupId id = from; id < slots_.extent(); ++id) {
    if (slots_[id]) return id;
  }
  return kMaxGroups;
}

bool Catalog::enforces_otherwise(GroupId id, const Catalog& before) const {
  if (outline(id).limits != before.outline(id).limits) return true;
  return minimum_count_ + before.minimum_count_ > 0 && outline(id).version != before.outline(id).version &&
         !std::ranges::equal(minimums_in(find(id)), minimums_in(before.find(id)));
}

RegionSize Catalog::size_after(std::span<const Revision> revisions) const {
  std::size_t groups = slots_taken();
  std::size_t members = member_count_ + minimum_count_;
  for (const Revision& revision : revisions) {
    groups += (revision.after ? 1 : 0) - (revision.before ? 1 : 0);
    groups += ceilings_in(revision.after) - ceilings_in(revision.before);
    members += minimums_in(revision.after).size() - minimums_in(revision.before).size();
    members += members_in(revision.after) - members_in(revision.before);
  }
  return {groups, members};
}

std::optional<Refusal> Catalog::check_room(std::span<const Revision> revisions) const {
  if (size_after(revisions).fits()) return std::nullopt;
  return region_full();
}

std::optional<Refusal> Catalog::check_against_index(std::span<const Revision> revisions) const {
  absl::flat_hash_map<GroupId, std::span<const Prefix>> leaving;
  for (const Revision& revision : revisions) {
    if (!revision.removed.empty()) leaving[revision.before->id] = revision.removed;
    for (const Prefix& member : revision.added) index_.prefetch(member);
  }
  const auto stays = [&](const MemberIndex::Entry& entry) {
    const auto found = leaving.find(entry.group);
    return found == leaving.end() || !std::ranges::binary_search(found->second, entry.prefix);
  };
  for (const Revision& revision : revisions) {
    for (const Prefix& member : revision.added) {
      if (const auto clash = index().first_overlapping(member, stays))
        return overlap(member, revision.after->name, clash->prefix, slots_[clash->group]->name);
    }
  }
  return std::nullopt;
}

std::optional<Refusal> Catalog::Loader::add(GroupPtr group, std::span<const Prefix> cover) {
  const GroupId id = group->id;
  std::vector<GroupId> slots = {id};
  for (const PlacedCeiling& ceiling : group->ceilings) slots.push_back(ceiling.id);
  std::ranges::sort(slots);
  const auto is_bad = [&](GroupId slot) {
    return slot == kNoGroup || slot >= kMaxGroups || catalog_.is_taken(slot);
  };
  if (std::ranges::any_of(slots, is_bad) || std::ranges::adjacent_find(slots) != slots.end() ||
      catalog_.find(group->name))
    return Refusal{.message = "its slot or name is not its own", .group = group->name};
  catalog_.put(id, std::move(group));
  index_.add(cover, id);
  return catalog_.check_room({});
}

std::optional<Refusal> Catalog::Loader::finish(Catalog& into) && {
  if (const auto clash = std::move(index_).build(catalog_.index_)) {
    const auto& [held, member] = *clash;
    return overlap(member.prefix, catalog_.find(member.group)->name, held.prefix,
                   catalog_.find(held.group)->name);
  }
  into = std::move(catalog_);
  return std::nullopt;
}

}  // namespace tidegate

#include "config/state/change_planner.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/shard_map.h"
#include "config/events/change_events.h"
#include "config/feed/table_shape.h"
#include "config/state/draft.h"
#include "config/state/members.h"
#include "config/state/settings.h"
#include "config/tables/table_room.h"

namespace tidegate {
namespace {

// Slots are reused in rotation among this many spare ones, so that a report about a deleted group is unlikely
// to find another in its place.
constexpr std::size_t kSpareSlots = 64;
// To stay in its group's column, a ceiling may lie this far beyond the slots in use. That holds a thousand
// ceilings of one group, and bounds the gaps in all tables that go by slot.
constexpr std::size_t kCeilingReach = 1'000 * std::size_t{kSlotColumns};
static_assert(kMaxGroupCount < kMaxOldAndNewSlots && kMaxOldAndNewSlots < kMaxGroups);
static_assert(kSlotColumns % ShardMap{}.count == 0);

// The limit on groups and ceilings before THIRD_RULES. A saved command that it refused must stay refused.
constexpr std::size_t kEarlierGroupCount = 450'000;

constexpr std::size_t kMembersPerCarry = 4'000;
constexpr std::size_t kGroupsPerCarry = 1'000;

// An import is recorded group by group only as far as that keeps the record short.
constexpr std::size_t kMostGroupsNoted = 1'000;
constexpr std::size_t kMostMembersCompared = 40'000;

constexpr std::size_t kHoleWeight = 480;  // Cutting an address out of ::/0 leaves this much.

// Counts no further than it takes to know that the list is heavy.
std::size_t weigh_list(std::string_view packed, std::size_t extra_each = 0) {
  std::size_t weight = 0;
  for (auto member = take_member(packed); member && weight <= kLightWeight; member = take_member(packed))
    weight += table_weight(*member) + extra_each;
  return weight;
}

bool is_protected(const GroupPtr& group) { return group && group->is_protected; }

// What an import does to the live groups.
struct Differences {
  std::size_t created = 0;
  std::size_t changed = 0;
  std::size_t deleted = 0;
  std::vector<GroupId> first;      // Up to one more than can be noted.
  std::optional<Refusal> refusal;  // Of the first deletion that is not allowed.
};

Differences compare(const Catalog& live, const Catalog& next, std::vector<GroupId>& switched) {
  Differences differences;
  for (GroupId id = 1; id < std::max(live.extent(), next.extent()); ++id) {
    const Catalog::Outline before = live.outline(id);
    const Catalog::Outline after = next.outline(id);
    if (next.enforces_otherwise(id, live)) switched.push_back(id);
    if (before.version == after.version) continue;
    ++(before.version == 0  ? differences.created
       : after.version == 0 ? differences.deleted
                            : differences.changed);
    if (after.version == 0 && !differences.refusal) differences.refusal = check_deletion(*live.find(id));
    if (differences.first.size() <= kMostGroupsNoted) differences.first.push_back(id);
  }
  return differences;
}

void note_import(std::string_view kind, const Catalog& live, const Catalog& next,
                 const Differences& differences, ChangePlan& plan) {
  const auto& [created, changed, deleted, slots, refusal] = differences;
  std::size_t members = 0;
  for (const GroupId id : slots) members += members_in(live.find(id)) + members_in(next.find(id));
  const bool itemized = slots.size() <= kMostGroupsNoted && members <= kMostMembersCompared;
  for (const GroupId id : std::span(slots).first(itemized ? slots.size() : 0)) {
    const Revision revision(live.find(id), next.find(id));
    plan.notes.push_back(note_of(revision));
  }
  plan.notes.push_back({.summary = fmt::format("{}: {} groups created, {} changed, {} deleted", kind, created,
                                               changed, deleted),
                        .any_group = !itemized,
                        .event = import_event(created, changed, deleted, itemized)});
}

}  // namespace

Refusal too_many_replaced() {
  return {.code = absl::StatusCode::kResourceExhausted,
          .message =
              fmt::format("the region's groups and ceilings, with those that an import creates, may number "
                          "at most {}; delete some of the old ones first",
                          kMaxOldAndNewSlots)};
}

bool ChangePlanner::is_staging(const wire::Command& command) const {
  return stage_ != nullptr && command.has_stage() && command.stage().stage() == stage_->id;
}

std::size_t ChangePlanner::weigh(const wire::Command& command) const {
  if (command.stage().has_begin())
    return std::size_t{kDenseMembers} * command.stage().begin().shape().dense_ranges_size();
  if (!is_staging(command)) return weigh(command.groups());
  if (command.stage().commit())
    return live_.extent() + stage_->catalog.extent() + live_.member_count() + stage_->catalog.member_count();
  if (!command.stage().carry()) return weigh(command.stage().add());
  std::size_t weight = 0;
  for (const GroupPtr& group : walk().first) weight += kSlotWeight + (stage_->replace ? 0 : group->weight());
  return weight;
}

std::size_t ChangePlanner::weigh(const wire::GroupChanges& changes) const {
  std::size_t weight = 0;
  for (const wire::GroupChange& change : changes.changes()) {
    if (weight > kLightWeight) break;
    const wire::GroupPatch& patch = change.patch();
    weight += kSlotWeight + weight_of_group(change.name()) + weigh_list(change.put().members()) +
              weigh_list(patch.add()) + weigh_list(patch.remove(), kHoleWeight) +
              weigh_holders(patch.move()) +
              2 * kSlotWeight * (change.put().ceilings_size() + patch.set_ceilings_size());
  }
  return weight;
}

std::size_t ChangePlanner::weigh_holders(std::string_view moved) const {
  std::size_t weight = weigh_list(moved, kHoleWeight);
  if (!live_.settled()) return weight;
  for (auto member = take_member(moved); member && weight <= kLightWeight; member = take_member(moved)) {
    std::ignore = live_.index().first_overlapping(*member, [&](const MemberIndex::Entry& entry) {
      weight += kSlotWeight + live_.find(entry.group)->weight();
      return weight > kLightWeight;
    });
  }
  return weight;
}

std::size_t ChangePlanner::weight_of_group(std::string_view name) const {
  const auto in = [&](const Catalog& catalog) {
    const GroupPtr& group = catalog.find(name);
    return group ? group->weight() : 0;
  };
  return std::max(in(live_), stage_ != nullptr ? in(stage_->catalog) : 0);
}

ChangePlan ChangePlanner::plan(const wire::Command& command) && {
  rules_ = command.rules();
  if (command.has_groups()) plan_.refusal = change(command.groups());
  if (command.stage().has_begin())
    plan_.empty_stage = std::make_unique<Catalog>(to_plan(command.stage().begin().shape()));
  if (is_staging(command)) plan_.refusal = advance(command.stage());
  return std::move(plan_);
}

std::optional<Refusal> ChangePlanner::amend(const Catalog& catalog, std::vector<Revision> revisions) {
  if (out_of_slots_) return too_many_replaced();
  if (rules_ < wire::THIRD_RULES && catalog.size_after(revisions).slots > kEarlierGroupCount)
    return region_full();
  if (auto refusal = catalog.check(revisions); refusal || revisions.empty()) return refusal;
  const bool live = &catalog == &live_;
  wire::Delta delta;
  wire::TableEdit& edit = live ? *delta.mutable_live() : *delta.mutable_staged();
  for (const Revision& revision : revisions) append_edit(revision, edit);
  ChangePlan::Amendment& amendment = live ? plan_.live : plan_.staged;
  amendment = {std::move(revisions), cut_delta(delta), edit.weight(),
               std::ranges::max_element(edit.groups(), {}, &wire::GroupEdit::id)->id()};
  return std::nullopt;
}

std::optional<Refusal> ChangePlanner::change(const wire::GroupChanges& changes) {
  Draft draft(live_, min_cap_, rules_);
  if (auto refusal = draft.change_all(changes)) return refusal;
  std::vector<Revision> revisions = std::move(draft).revisions([&](Group& group) {
    group.version = version_;
    number(group);
  });
  if (auto refusal = amend(live_, std::move(revisions))) return refusal;
  plan_.room = room_for(plan_.live.revisions);
  for (const Revision& revision : plan_.live.revisions) {
    plan_.notes.push_back(note_of(revision));
    const GroupPtr& before = revision.before;
    if (before && (!revision.after || revision.after->limits.serial != before->limits.serial))
      plan_.departures.push_back({before->name, before->limits.serial});
  }
  if (stage_ != nullptr) plan_.stage_conflict = amend(stage_->catalog, mirror(plan_.live.revisions));
  return std::nullopt;
}

void ChangePlanner::number_ceilings(Group& group) {
  const std::array namesakes = {live_.find(group.name),
                                stage_ != nullptr ? stage_->catalog.find(group.name) : nullptr};
  for (PlacedCeiling& ceiling : group.ceilings) {
    for (const GroupPtr& namesake : namesakes) {
      const PlacedCeiling* const twin = namesake ? namesake->ceiling_over(ceiling.member) : nullptr;
      if (ceiling.id == kNoGroup && twin != nullptr && twin->member == ceiling.member)
        ceiling = {ceiling, twin->id, twin->serial};
    }
    if (ceiling.id == kNoGroup) {
      const GroupId slot = rules_ < wire::THIRD_RULES ? free_slot() : free_slot_beside(group.id);
      ceiling = {ceiling, slot, ++plan_.numbering.serial};
    }
  }
}

void ChangePlanner::number(Group& group) {
  if (rules_ >= wire::THIRD_RULES) number_group(group);
  if (!group.ceilings.empty()) number_ceilings(group);
  number_group(group);
}

void ChangePlanner::number_group(Group& group) {
  if (group.id != kNoGroup) return;
  GroupPtr namesake = live_.find(group.name);
  // A staged group may have the serial of one that has been deleted, and so its usage.
  const bool inherits = namesake || (stage_ != nullptr && stage_->source == wire::UNSTATED_SOURCE);
  if (!namesake && stage_ != nullptr) namesake = stage_->catalog.find(group.name);
  if (group.limits.serial == 0)
    group.limits.serial = namesake && inherits ? namesake->limits.serial : ++plan_.numbering.serial;
  group.id = namesake ? namesake->id : free_slot();
}

std::size_t ChangePlanner::slots_in_use() const {
  return live_.slots_taken() + (stage_ != nullptr ? stage_->catalog.slots_taken() : 0) + given_.size();
}

bool ChangePlanner::take_slot(GroupId slot) {
  return slot != kNoGroup && !live_.is_taken(slot) &&
         (stage_ == nullptr || !stage_->catalog.is_taken(slot)) && given_.insert(slot).second;
}

GroupId ChangePlanner::free_slot() {
  const auto last = static_cast<GroupId>(std::min<std::size_t>(slots_in_use() + kSpareSlots, kMaxGroups - 1));
  GroupId& slot = plan_.numbering.slot;
  for (int laps = 0; !out_of_slots_; out_of_slots_ = laps > 1) {
    laps += slot < last ? 0 : 1;
    slot = live_.first_free(slot < last ? slot + 1 : 1);
    slot = std::min(stage_ != nullptr ? stage_->catalog.first_free(slot) : slot, last);
    if (take_slot(slot)) return slot;
  }
  return kNoGroup;
}

// One owner then pays a packet's ceiling and group together. Any other slot works too, but needs two tokens.
GroupId ChangePlanner::free_slot_beside(GroupId group) {
  const GroupId column = group % kSlotColumns;
  const std::size_t rows = std::min<std::size_t>(slots_in_use() + kCeilingReach, kMaxGroups) / kSlotColumns;
  GroupId& row = plan_.numbering.ceiling_rows.at(column);
  for (std::size_t tried = 0; tried < rows && !full_columns_[column]; ++tried) {
    row = row + 1 < rows ? row + 1 : 0;
    if (const GroupId slot = row * kSlotColumns + column; take_slot(slot)) return slot;
  }
  full_columns_[column] = true;
  return free_slot();
}

std::vector<Revision> ChangePlanner::mirror(std::span<const Revision> revisions) {
  std::vector<Revision> mirrored;
  for (const Revision& revision : revisions) {
    const GroupId id = revision.either().id;
    const GroupPtr& staged = stage_->catalog.find(id);
    if (stage_->is_imported(id)) {
      // The import takes effect later, so it wins, and its version must be the higher.
      auto renumbered = std::make_shared<Group>(*staged);
      renumbered->version = version_ + 1;
      // But for new protection, of which its row may say nothing.
      renumbered->is_protected |= is_protected(revision.after) && !is_protected(revision.before);
      if (stage_->source == wire::TABLE_SOURCE)
        renumbered->limits.serial = revision.after ? revision.after->limits.serial : ++plan_.numbering.serial;
      if (stage_->source == wire::BACKUP_SOURCE && !revision.before)
        plan_.departures.push_back({staged->name, revision.after->limits.serial});
      mirrored.emplace_back(staged, std::move(renumbered));
    } else if (id < stage_->carried_below) {
      mirrored.push_back(revision);
    }
  }
  return mirrored;
}

std::optional<Refusal> ChangePlanner::advance(const wire::StageStep& step) {
  if (step.has_add()) return stage_groups(step.add());
  if (step.carry()) return carry();
  if (step.commit()) return commit(step);
  return Refusal{.message = "the step says nothing to do"};
}

std::optional<Refusal> ChangePlanner::stage_groups(const wire::GroupChanges& changes) {
  if (stage_->carried_below != 0) return out_of_order("groups cannot be staged once the carrying has begun");
  if (!std::ranges::all_of(changes.changes(), &wire::GroupChange::has_put)) {
    return Refusal{.message = "only whole groups can be staged"};
  }
  Draft draft(stage_->catalog, min_cap_, rules_);
  if (auto refusal = draft.change_all(changes)) return refusal;
  absl::flat_hash_set<std::string> state_protection;
  for (const wire::GroupChange& change : changes.changes()) {
    if (change.put().has_is_protected()) state_protection.insert(change.name());
  }
  std::vector<Revision> revisions = std::move(draft).revisions([&](Group& group) {
    number(group);
    const GroupPtr& live = live_.find(group.id);
    if (!state_protection.contains(group.name)) group.is_protected = is_protected(live);
    group.version = live && live->is_like(group) ? live->version : version_;
    if (live && live->limits.serial != group.limits.serial)
      plan_.departures.push_back({live->name, live->limits.serial});
  });
  return amend(stage_->catalog, std::move(revisions));
}

std::pair<std::vector<GroupPtr>, GroupId> ChangePlanner::walk() const {
  std::vector<GroupPtr> groups;
  std::size_t members = 0;
  GroupId id = std::max<GroupId>(stage_->replace ? stage_->departed_below : stage_->carried_below, 1);
  for (; id < live_.slots().extent() && members < kMembersPerCarry && groups.size() < kGroupsPerCarry; ++id) {
    if (stage_->is_imported(id) || !live_.find(id)) continue;
    groups.push_back(live_.find(id));
    if (!stage_->replace) members += groups.back()->member_count + groups.back()->ceilings.size();
  }
  return {std::move(groups), id < live_.slots().extent() ? id : kMaxGroups};
}

std::optional<Refusal> ChangePlanner::carry() {
  const auto [groups, next] = walk();
  plan_.walked_below = next;
  std::vector<Revision> revisions;
  for (const GroupPtr& group : groups) {
    if (stage_->replace) {
      plan_.departures.push_back({group->name, group->limits.serial, /*by_import=*/true});
    } else {
      revisions.emplace_back(nullptr, group);
    }
  }
  return amend(stage_->catalog, std::move(revisions));
}

std::optional<Refusal> ChangePlanner::commit(const wire::StageStep& step) {
  // An earlier release, whose snapshot this stage may be from, had a lower kMaxGroups.
  const std::size_t end = std::clamp<std::size_t>(live_.slots().extent(), 1, kMaxGroups);
  if (!stage_->replace && stage_->carried_below < end) {
    return out_of_order("the other groups have not all been carried over");
  }
  const Differences differences = compare(live_, stage_->catalog, plan_.switched);
  if (differences.refusal) return differences.refusal;
  if (step.has_allow_mass_delete()) {
    if (auto refusal = check_deletions(differences.deleted, live_.group_count());
        refusal && !step.allow_mass_delete())
      return refusal;
    wire::ImportCounts& counts = plan_.counts.emplace();
    counts.set_created(differences.created);
    counts.set_changed(differences.changed);
    counts.set_deleted(differences.deleted);
    counts.set_unchanged(std::ranges::count(stage_->imported, true) - differences.created -
                         differences.changed);
  }
  // Earlier logs leave a group with the version at which it was staged.
  if (stage_->source != wire::UNSTATED_SOURCE) plan_.stamped = stage_->catalog.stamp(live_, version_);
  note_import(stage_->replace ? "replaced all groups" : "import", live_, stage_->catalog, differences, plan_);
  return std::nullopt;
}

}  // namespace tidegate

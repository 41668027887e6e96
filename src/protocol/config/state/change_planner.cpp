#include "config/state/change_planner.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/shard_map.h"
#include "config/events/change_events.h"
#include "config/feed/table_shape.h"
#include "config/quota.h"
#include "config/state/draft.h"
#include "config/state/member_edits.h"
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

// A full step ends the walk only if it stops at a multiple of this. Saved imports depend on it.
constexpr GroupId kWalkStride = 512;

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

bool is_protected(const GroupPtr& group) { return group && group->plan.is_protected; }

bool leaves_remains(const Group& group) { return group.passing.month || !group.plan.quota_pool.empty(); }

std::size_t count_minimums(const Catalog& catalog) {
  return catalog.size_after({}).members - catalog.member_count();
}

// An edit that gives a table all of the catalog's minimums, and changes nothing else.
ChangePlan::Amendment all_minimums(const Catalog& catalog, bool live) {
  if (count_minimums(catalog) == 0) return {};
  wire::Delta delta;
  wire::TableEdit& edit = live ? *delta.mutable_live() : *delta.mutable_staged();
  for (GroupId id = catalog.first_group(1); id < kMaxGroups; id = catalog.first_group(id + 1)) {
    const Group& group = *catalog.find(id);
    if (!group.minimums.empty()) write_minimums(group.minimums, append_limits(id, group.limits, edit));
  }
  edit.set_weight(kSlotWeight * edit.groups_size() + count_minimums(catalog));
  return {.edit = cut_delta(delta), .weight = edit.weight()};
}

std::size_t weigh_all_minimums(const Catalog& catalog) {
  const std::size_t minimums = count_minimums(catalog);
  return minimums == 0 ? 0 : kSlotWeight * catalog.group_count() + minimums;
}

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

Effects::Note note_of_import(std::string_view kind, const Differences& differences, bool itemized) {
  const auto& [created, changed, deleted, slots, refusal] = differences;
  return {.summary =
              fmt::format("{}: {} groups created, {} changed, {} deleted", kind, created, changed, deleted),
          .any_group = !itemized,
          .event = import_event(created, changed, deleted, itemized)};
}

void note_import(std::string_view kind, const Catalog& live, const Catalog& next,
                 const Differences& differences, wire::Rules rules, ChangePlan& plan) {
  const std::vector<GroupId>& slots = differences.first;
  std::size_t members = 0;
  for (const GroupId id : slots) members += members_in(live.find(id)) + members_in(next.find(id));
  const bool itemized = slots.size() <= kMostGroupsNoted && members <= kMostMembersCompared;
  for (const GroupId id : std::span(slots).first(itemized ? slots.size() : 0))
    add_notes({live.find(id), next.find(id)}, rules, plan.notes);
  plan.notes.push_back(note_of_import(kind, differences, itemized));
}

wire::ImportCounts counts_of(const Differences& differences, std::size_t rows) {
  wire::ImportCounts counts;
  counts.set_created(differences.created);
  counts.set_changed(differences.changed);
  counts.set_deleted(differences.deleted);
  counts.set_unchanged(rows - differences.created - differences.changed);
  return counts;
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

// Below the second level, servers' tables have no minimums. So the change that raises it brings them.
bool ChangePlanner::brings_minimums(const wire::Command& command) const {
  return level_ < kSecondLevel && command.raise_level() >= kSecondLevel;
}

std::size_t ChangePlanner::weigh(const wire::Command& command) const {
  if (brings_minimums(command))
    return weigh_all_minimums(live_) + (stage_ != nullptr ? weigh_all_minimums(stage_->catalog) : 0);
  if (command.stage().has_begin())
    return std::size_t{kDenseMembers} * command.stage().begin().shape().dense_ranges_size();
  if (!is_staging(command)) return weigh(command.groups());
  if (command.stage().commit())
    return live_.extent() + stage_->catalog.extent() + live_.member_count() + stage_->catalog.member_count();
  if (!command.stage().carry()) return weigh(command.stage().add());
  std::size_t weight = 0;
  for (const GroupPtr& group : walk().groups) weight += kSlotWeight + (stage_->replace ? 0 : group->weight());
  return weight;
}

std::size_t ChangePlanner::weigh(const wire::GroupChanges& changes) const {
  std::size_t weight = 0;
  for (const wire::GroupChange& change : changes.changes()) {
    if (weight > kLightWeight) break;
    const wire::GroupPatch& patch = change.patch();
    weight += kSlotWeight + weigh_group_in(change) + weigh_list(change.put().members()) +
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
      weight += kSlotWeight + weigh_member_edit(*live_.find(entry.group), {&*member, 1}, /*cuts=*/true);
      return weight > kLightWeight;
    });
  }
  return weight;
}

std::size_t ChangePlanner::weigh_group_in(const wire::GroupChange& change) const {
  const wire::GroupPatch& patch = change.patch();
  const bool is_local = (change.has_patch() || change.has_passing()) &&
                        patch.ByteSizeLong() <= kLightWeight &&
                        patch.set_ceilings_size() + patch.set_minimums_size() == 0;
  const std::vector<Prefix> touched =
      cover_of(unpack_members(is_local ? patch.add() + patch.remove() + patch.move() : "")
                   .value_or(std::vector<Prefix>()));
  const bool may_change_ceilings = patch.has_loose() || patch.has_shadow() ||
                                   !patch.remove_ceilings().empty() || change.passing().has_suspended();
  const auto in = [&](const Catalog& catalog) -> std::size_t {
    const GroupPtr& group = catalog.find(change.name());
    if (!group || !is_local) return group ? group->weight() : 0;
    return weigh_member_edit(*group, touched, !patch.remove().empty()) +
           (may_change_ceilings ? group->weight() - group->member_weight : 0);
  };
  return std::max(in(live_), stage_ != nullptr ? in(stage_->catalog) : 0);
}

ChangePlan ChangePlanner::plan(const wire::Command& command) && {
  rules_ = command.rules();
  least_serial_ = command.least_serial();
  unix_ms_ = command.unix_ms();
  if (command.has_groups())
    plan_.refusal = change(command.groups(), command.may_be_staged() && rules_ >= wire::FIFTH_RULES);
  if (command.stage().has_begin())
    plan_.empty_stage = std::make_unique<Catalog>(to_plan(command.stage().begin().shape()));
  if (is_staging(command)) plan_.refusal = advance(command.stage());
  if (brings_minimums(command)) {
    plan_.live = all_minimums(live_, /*live=*/true);
    if (stage_ != nullptr) plan_.staged = all_minimums(stage_->catalog, /*live=*/false);
  }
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
  for (const Revision& revision : revisions) append_edit(revision, edit, level_ >= kSecondLevel);
  ChangePlan::Amendment& amendment = live ? plan_.live : plan_.staged;
  amendment = {std::move(revisions), cut_delta(delta), edit.weight(),
               std::ranges::max_element(edit.groups(), {}, &wire::GroupEdit::id)->id()};
  return std::nullopt;
}

std::optional<Refusal> ChangePlanner::change(const wire::GroupChanges& changes, bool is_import) {
  Draft draft(live_, live_, min_cap_, rules_);
  if (auto refusal = draft.change_all(changes)) return refusal;
  std::vector<Revision> revisions = std::move(draft).revisions([&](Group& group) {
    group.version = version_;
    if (const GroupPtr& live = live_.find(group.name); live && is_import) {
      keep_live_serial(group);
      group.succeed(live.get(), /*is_from_backup=*/false);
    }
    number(group);
  });
  const std::size_t rows = revisions.size();
  std::erase_if(revisions, [&](const Revision& revision) {
    const bool is_idle = (is_import || rules_ >= wire::SIXTH_RULES) && revision.before && revision.after &&
                         revision.before->is_like(*revision.after);
    if (is_idle) plan_.unchanged_since = std::max(plan_.unchanged_since, revision.before->version);
    return is_idle;
  });
  if (auto refusal = amend(live_, std::move(revisions))) return refusal;
  plan_.room = room_for(plan_.live.revisions);
  for (const Revision& revision : plan_.live.revisions) {
    add_notes(revision, rules_, plan_.notes);
    const GroupPtr& before = revision.before;
    if (before && (!revision.after || revision.after->limits.serial != before->limits.serial))
      note_departure(*before);
  }
  if (is_import) {
    Differences differences;
    for (const Revision& revision : plan_.live.revisions)
      ++(revision.before ? differences.changed : differences.created);
    plan_.counts = counts_of(differences, rows);
    if (rules_ < wire::SIXTH_RULES || !plan_.live.revisions.empty())
      plan_.notes.push_back(note_of_import("import", differences, /*itemized=*/true));
  }
  if (stage_ != nullptr) plan_.stage_conflict = mirror(plan_.live.revisions);
  return std::nullopt;
}

void ChangePlanner::note_departure(const Group& group, bool by_import) {
  Departure& departure = plan_.departures.emplace_back(group.name, group.limits.serial, by_import);
  if (!leaves_remains(group)) return;
  wire::QuotaRemains remains;
  *remains.mutable_month() = *group.passing.month;
  remains.set_quota(group.plan.quota);
  remains.set_quota_direction(static_cast<std::uint32_t>(group.plan.quota_direction));
  remains.set_quota_pool(group.plan.quota_pool);
  remains.set_slot(group.id);
  remains.set_last_serial(plan_.numbering.serial);
  remains.set_unix_ms(unix_ms_);
  departure.remains = Boxed(std::move(remains));
}

std::uint64_t ChangePlanner::next_serial() {
  return plan_.numbering.serial = std::max(plan_.numbering.serial + 1, least_serial_);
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
      ceiling = {ceiling, slot, next_serial()};
    }
  }
}

void ChangePlanner::number(Group& group) {
  if (rules_ >= wire::THIRD_RULES) number_group(group);
  if (!group.ceilings.empty()) number_ceilings(group);
  number_group(group);
}

// A table's row brings back a lost group's serial, unless a group of its name has been made meanwhile.
void ChangePlanner::keep_live_serial(Group& group) const {
  if (const GroupPtr& live = live_.find(group.name)) group.limits.serial = live->limits.serial;
}

void ChangePlanner::number_group(Group& group) {
  if (group.id != kNoGroup) return;
  GroupPtr namesake = live_.find(group.name);
  // A staged group may have the serial of one that has been deleted, and so its usage.
  const bool inherits = namesake || (stage_ != nullptr && stage_->source == wire::UNSTATED_SOURCE);
  if (!namesake && stage_ != nullptr) namesake = stage_->catalog.find(group.name);
  if (group.limits.serial == 0)
    group.limits.serial = namesake && inherits ? namesake->limits.serial : next_serial();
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

std::optional<Refusal> ChangePlanner::mirror(std::span<const Revision> revisions) {
  std::vector<Revision> mirrored;
  for (const Revision& revision : revisions) {
    const GroupId id = revision.either().id;
    const GroupPtr& staged = stage_->catalog.find(id);
    if (stage_->is_imported(id)) {
      // The import takes effect later, so it wins, and its version must be the higher.
      auto renumbered = std::make_shared<Group>(*staged);
      renumbered->version = version_ + 1;
      // But for protection, of which its row may say nothing.
      const bool protects = is_protected(revision.after);
      if (protects != is_protected(revision.before) &&
          (rules_ < wire::FIFTH_RULES ? protects : !stage_->has_own_protection(id)))
        renumbered->plan.is_protected = protects;
      // Nor need it say anything of quotas.
      keep_terms(stage_->kept_terms, revision.after ? revision.after->plan : GroupPlan{}, renumbered->plan);
      if (auto refusal = check_quota(renumbered->plan)) {
        refusal->group = staged->name;
        return refusal;
      }
      if (stage_->source == wire::TABLE_SOURCE)
        renumbered->limits.serial = revision.after ? revision.after->limits.serial : next_serial();
      renumbered->succeed(revision.after.get(), stage_->source == wire::BACKUP_SOURCE);
      if (stage_->source == wire::BACKUP_SOURCE && !revision.before)
        plan_.departures.push_back({staged->name, revision.after->limits.serial});
      mirrored.emplace_back(staged, std::move(renumbered));
    } else if (id < stage_->carried_below) {
      mirrored.push_back(revision);
    } else if (id < stage_->departed_below && revision.after &&
               (leaves_remains(*revision.after) || (revision.before && leaves_remains(*revision.before)))) {
      note_departure(*revision.after, /*by_import=*/true);  // The walk's record is out of date.
    }
  }
  return amend(stage_->catalog, std::move(mirrored));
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
  Draft draft(stage_->catalog, live_, min_cap_, rules_);
  if (auto refusal = draft.change_all(changes)) return refusal;
  absl::flat_hash_set<std::string> state_protection;
  for (const wire::GroupChange& change : changes.changes()) {
    if (change.put().has_is_protected()) state_protection.insert(change.name());
    plan_.kept_terms = change.put().kept_terms();
  }
  std::vector<Revision> revisions = std::move(draft).revisions([&](Group& group) {
    if (stage_->source == wire::TABLE_SOURCE && rules_ >= wire::FIFTH_RULES) keep_live_serial(group);
    number(group);
    const GroupPtr& live = live_.find(group.id);
    if (!state_protection.contains(group.name)) {
      group.plan.is_protected = is_protected(live);
    } else if (rules_ >= wire::FIFTH_RULES) {
      plan_.protection_stated.push_back(group.id);
    }
    // A table's row has a month only if it brings a group back. See identity.h.
    if (live || stage_->source != wire::TABLE_SOURCE)
      group.succeed(live.get(), stage_->source == wire::BACKUP_SOURCE);
    group.version = live && live->is_like(group) ? live->version : version_;
    if (live && live->limits.serial != group.limits.serial) note_departure(*live);
  });
  return amend(stage_->catalog, std::move(revisions));
}

ChangePlanner::Walk ChangePlanner::walk() const {
  Walk walk;
  std::size_t members = 0;
  for (GroupId id = live_.first_group(stage_->replace ? stage_->departed_below : stage_->carried_below);
       id < kMaxGroups; id = live_.first_group(id + 1)) {
    if (stage_->is_imported(id)) continue;
    const GroupPtr& group = walk.groups.emplace_back(live_.find(id));
    if (!stage_->replace) members += group->member_count + group->ceilings.size();
    walk.is_full = members >= kMembersPerCarry || walk.groups.size() == kGroupsPerCarry;
    if (!walk.is_full) continue;
    if ((id + 1) % kWalkStride != 0 || live_.first_group(id + 1) < kMaxGroups) walk.next = id + 1;
    break;
  }
  return walk;
}

std::optional<Refusal> ChangePlanner::carry() {
  const auto [groups, next, is_full] = walk();
  plan_.walked_below = next;
  // Even after the last group, as a replica of an earlier release may not have seen that it was the last.
  plan_.walks_on = is_full;
  std::vector<Revision> revisions;
  for (const GroupPtr& group : groups) {
    if (stage_->replace) {
      note_departure(*group, /*by_import=*/true);
    } else {
      revisions.emplace_back(nullptr, group);
    }
  }
  return amend(stage_->catalog, std::move(revisions));
}

std::optional<Refusal> ChangePlanner::commit(const wire::StageStep& step) {
  if (!stage_->replace &&
      (stage_->carried_below == 0 || live_.first_group(stage_->carried_below) < kMaxGroups)) {
    return out_of_order("the other groups have not all been carried over");
  }
  const Differences differences = compare(live_, stage_->catalog, plan_.switched);
  if (differences.refusal) return differences.refusal;
  if (step.has_allow_mass_delete()) {
    if (auto refusal = check_deletions(differences.deleted, live_.group_count());
        refusal && !step.allow_mass_delete())
      return refusal;
    plan_.counts = counts_of(differences, std::ranges::count(stage_->imported, true));
  }
  // Earlier logs leave a group with the version at which it was staged.
  if (stage_->source != wire::UNSTATED_SOURCE) plan_.stamped = stage_->catalog.stamp(live_, version_);
  note_import(stage_->replace ? "replaced all groups" : "import", live_, stage_->catalog, differences, rules_,
              plan_);
  return std::nullopt;
}

}  // namespace tidegate

#include "config/customers.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>
#include <utility>

#include "config/draft.h"

namespace tidegate {
namespace {

// Slots are reused in rotation among this many spare ones, so that a report about a deleted group is unlikely
// to find another in its place.
constexpr std::size_t kSpareSlots = 64;
static_assert(2 * (kMaxGroupCount + kMaxCommandChanges) + kSpareSlots < kMaxGroups);

constexpr std::int64_t kStageLifetimeMs = 120'000;  // Since its last step.
constexpr std::size_t kMembersPerCarry = 4'000;
constexpr std::size_t kGroupsPerCarry = 1'000;

// An import is recorded group by group only as far as that keeps its last step brief.
constexpr std::size_t kMostGroupsNoted = 1'000;
constexpr std::size_t kMostMembersCompared = 40'000;

Refusal out_of_order(const char* cause) { return {.code = absl::StatusCode::kAborted, .message = cause}; }

void retire(Catalog catalog, Effects& effects) {
  constexpr std::size_t kMostFreedAtOnce = 1'000;
  if (catalog.group_count() + catalog.member_count() > kMostFreedAtOnce)
    effects.update.spent.push_back(std::make_shared<Catalog>(std::move(catalog)));
}

// What an import does to the live groups.
struct Differences {
  std::size_t created = 0;
  std::size_t changed = 0;
  std::size_t deleted = 0;
  std::vector<GroupId> first;  // Up to one more than can be noted.
};

Differences compare(const Catalog& live, const Catalog& next, ConfigUpdate& update) {
  Differences differences;
  for (GroupId id = 1; id < std::max(live.slots().extent(), next.slots().extent()); ++id) {
    const Catalog::Outline before = live.outline(id);
    const Catalog::Outline after = next.outline(id);
    if (before.version == after.version) continue;
    ++(before.version == 0  ? differences.created
       : after.version == 0 ? differences.deleted
                            : differences.changed);
    if (differences.first.size() <= kMostGroupsNoted) differences.first.push_back(id);
    if (before.limits != after.limits) update.mark_switched(id);
  }
  return differences;
}

void note_import(std::string_view kind, const Catalog& live, const Catalog& next, Effects& effects) {
  const auto [created, changed, deleted, slots] = compare(live, next, effects.update);
  std::size_t members = 0;
  for (const GroupId id : slots) members += members_in(live.find(id)) + members_in(next.find(id));
  const bool itemized = slots.size() <= kMostGroupsNoted && members <= kMostMembersCompared;
  for (const GroupId id : std::span(slots).first(itemized ? slots.size() : 0)) {
    const Revision revision(live.find(id), next.find(id));
    effects.notes.push_back({revision.either().name, summarize(revision)});
  }
  effects.notes.push_back({.summary = fmt::format("{}: {} groups created, {} changed, {} deleted", kind,
                                                  created, changed, deleted),
                           .any_group = !itemized});
}

}  // namespace

GroupSlots Customers::share_staged() const { return stage_ ? stage_->catalog.slots().share() : GroupSlots(); }

TablePlan Customers::staged_plan() const {
  return stage_ ? stage_->catalog.index().census().plan() : TablePlan();
}

std::optional<Refusal> Customers::change(const wire::GroupChanges& changes, Rate min_cap, Effects& effects) {
  Draft draft(live_, min_cap);
  if (auto refusal = draft.change_all(changes)) return refusal;
  absl::flat_hash_set<GroupId> given;
  const std::vector<Revision> revisions = std::move(draft).revisions([&](Group& group) {
    group.version = effects.version;
    give_slot(group, given);
  });
  if (auto refusal = live_.revise(revisions)) return refusal;

  for (const Revision& revision : revisions) {
    append_edit(revision, *effects.delta.mutable_live());
    effects.notes.push_back({revision.either().name, summarize(revision)});
    if (!revision.before) effects.result.set_created(true);
    note_limits(revision.before, revision.after, effects.update);
  }
  if (stage_) mirror(revisions, effects);
  return std::nullopt;
}

void Customers::give_slot(Group& group, absl::flat_hash_set<GroupId>& given) {
  if (group.id != kNoGroup) return;
  GroupPtr namesake = live_.find(group.name);
  if (!namesake && stage_) namesake = stage_->catalog.find(group.name);
  if (namesake) {
    group.id = namesake->id;
    group.limits.serial = namesake->limits.serial;
    return;
  }
  group.limits.serial = ++last_serial_;
  const std::size_t in_use =
      live_.group_count() + (stage_ ? stage_->catalog.group_count() : 0) + given.size();
  do {
    last_slot_ = last_slot_ < in_use + kSpareSlots ? last_slot_ + 1 : 1;
  } while (live_.find(last_slot_) || (stage_ && stage_->catalog.find(last_slot_)) ||
           !given.insert(last_slot_).second);
  group.id = last_slot_;
}

void Customers::mirror(std::span<const Revision> revisions, Effects& effects) {
  std::vector<Revision> mirrored;
  for (const Revision& revision : revisions) {
    const GroupId id = revision.either().id;
    const GroupPtr& staged = stage_->catalog.find(id);
    if (stage_->is_imported(id)) {
      // The import takes effect later, so it wins, and its version must be the higher.
      auto renumbered = std::make_shared<Group>(*staged);
      renumbered->version = effects.version + 1;
      mirrored.emplace_back(staged, std::move(renumbered));
    } else if (id < stage_->carried_below) {
      mirrored.push_back(revision);
    }
  }
  if (const auto refusal = revise_stage(mirrored, effects)) {
    stage_failure_ = to_result(*refusal);
    stage_failure_.set_version(stage_->id);
    discard_stage(stage_->id, effects);
  }
}

std::optional<Refusal> Customers::step(const wire::StageStep& step, Rate min_cap, Effects& effects) {
  if (step.has_begin()) {
    if (stage_) discard_stage(stage_->id, effects);
    stage_ =
        Stage{.id = effects.version, .replace = step.begin().replace(), .last_step_unix_ms = effects.unix_ms};
    if (step.begin().has_shape()) *effects.delta.mutable_next_stage() = step.begin().shape();
    return std::nullopt;
  }
  if (step.abort()) {
    discard_stage(step.stage(), effects);
    return std::nullopt;
  }
  if (stage_ && stage_->id == step.stage()) {
    stage_->last_step_unix_ms = effects.unix_ms;
    auto refusal = advance(step, min_cap, effects);
    if (refusal) discard_stage(step.stage(), effects);
    return refusal;
  }
  if (stage_failure_.code() != 0 && stage_failure_.version() == step.stage()) {
    return Refusal{absl::StatusCode::kAborted, stage_failure_.field(),
                   "a change made during the import conflicts with it: " + stage_failure_.message(),
                   stage_failure_.group()};
  }
  return out_of_order("the import is no longer staged: another began, or it was idle for too long");
}

std::optional<Refusal> Customers::advance(const wire::StageStep& step, Rate min_cap, Effects& effects) {
  if (step.has_add()) return stage_groups(step.add(), min_cap, effects);
  if (step.carry()) return carry(effects);
  if (step.commit()) return commit(effects);
  return Refusal{.message = "the step says nothing to do"};
}

std::optional<Refusal> Customers::stage_groups(const wire::GroupChanges& changes, Rate min_cap,
                                               Effects& effects) {
  if (stage_->carried_below != 0) return out_of_order("groups cannot be staged once the carrying has begun");
  if (!std::ranges::all_of(changes.changes(), &wire::GroupChange::has_put)) {
    return Refusal{.message = "only whole groups can be staged"};
  }
  Draft draft(stage_->catalog, min_cap);
  if (auto refusal = draft.change_all(changes)) return refusal;
  absl::flat_hash_set<GroupId> given;
  const std::vector<Revision> revisions = std::move(draft).revisions([&](Group& group) {
    give_slot(group, given);
    const GroupPtr& live = live_.find(group.id);
    const bool same = live && live->limits == group.limits && live->packed_members == group.packed_members;
    group.version = same ? live->version : effects.version;
  });
  for (const Revision& revision : revisions) {
    stage_->imported.resize(std::max<std::size_t>(stage_->imported.size(), revision.after->id + 1));
    stage_->imported[revision.after->id] = true;
  }
  return revise_stage(revisions, effects);
}

std::optional<Refusal> Customers::carry(Effects& effects) {
  if (stage_->replace) return std::nullopt;
  std::vector<Revision> revisions;
  std::size_t members = 0;
  GroupId id = std::max<GroupId>(stage_->carried_below, 1);
  for (; id < live_.slots().extent() && members < kMembersPerCarry && revisions.size() < kGroupsPerCarry;
       ++id) {
    if (!live_.find(id) || stage_->is_imported(id)) continue;
    revisions.emplace_back(nullptr, live_.find(id));
    members += live_.find(id)->member_count;
  }
  effects.result.set_more(id < live_.slots().extent());
  stage_->carried_below = effects.result.more() ? id : kMaxGroups;
  return revise_stage(revisions, effects);
}

std::optional<Refusal> Customers::commit(Effects& effects) {
  if (!stage_->replace && stage_->carried_below != kMaxGroups) {
    return out_of_order("the other groups have not all been carried over");
  }
  note_import(stage_->replace ? "replaced all groups" : "import", live_, stage_->catalog, effects);
  effects.delta.set_stage_end(wire::Delta::COMMIT);
  retire(std::exchange(live_, std::move(stage_->catalog)), effects);
  stage_.reset();
  return std::nullopt;
}

std::optional<Refusal> Customers::revise_stage(std::span<const Revision> revisions, Effects& effects) {
  if (auto refusal = stage_->catalog.revise(revisions)) return refusal;
  for (const Revision& revision : revisions) {
    append_edit(revision, *effects.delta.mutable_staged());
    effects.update.expect_slot(revision.either().id);
  }
  return std::nullopt;
}

void Customers::discard_stage(ConfigVersion stage, Effects& effects) {
  if (!stage_ || stage_->id != stage) return;
  retire(std::move(stage_->catalog), effects);
  stage_.reset();
  effects.delta.set_stage_end(wire::Delta::DISCARD);
}

void Customers::expire_stage(Effects& effects) {
  if (stage_ && effects.unix_ms > kStageLifetimeMs &&
      effects.unix_ms - kStageLifetimeMs > stage_->last_step_unix_ms) {
    discard_stage(stage_->id, effects);
  }
}

wire::CustomersImage Customers::save() const {
  wire::CustomersImage image;
  image.set_last_slot(last_slot_);
  image.set_last_serial(last_serial_);
  *image.mutable_stage_failure() = stage_failure_;
  if (!stage_) return image;
  image.set_stage(stage_->id);
  image.set_replace(stage_->replace);
  image.set_last_step_unix_ms(stage_->last_step_unix_ms);
  image.set_carried_below(stage_->carried_below);
  image.mutable_imported()->Add(stage_->imported.begin(), stage_->imported.end());
  return image;
}

std::optional<Refusal> Customers::load(const wire::CustomersImage& image, Catalog live, Catalog staged) {
  live_ = std::move(live);
  last_slot_ = image.last_slot();
  last_serial_ = image.last_serial();
  stage_failure_ = image.stage_failure();
  if (image.stage() != 0) {
    stage_ = Stage{image.stage(),
                   image.replace(),
                   image.last_step_unix_ms(),
                   image.carried_below(),
                   {image.imported().begin(), image.imported().end()},
                   std::move(staged)};
  } else if (staged.group_count() > 0) {
    return Refusal{.message = "groups are staged, but there is no stage"};
  }
  return std::nullopt;
}

}  // namespace tidegate

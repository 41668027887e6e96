#include "config/state/draft.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <algorithm>

#include "config/quota.h"
#include "config/state/ceilings.h"
#include "config/state/member_edits.h"
#include "config/state/minimums.h"
#include "config/state/passing.h"
#include "config/state/settings.h"

namespace tidegate {
namespace {

// A member that enters or leaves the index costs at least this many that an edit only passes over.
constexpr std::size_t kRewriteWeight = 2;

Refusal too_large(std::size_t limit, const char* what) {
  return {
      .code = absl::StatusCode::kResourceExhausted,
      .message = fmt::format("one change may touch at most {} {}; split it, or use an import", limit, what)};
}

}  // namespace

std::optional<Refusal> Draft::change_all(const wire::GroupChanges& changes) {
  if (static_cast<std::size_t>(changes.changes_size()) > kMaxCommandChanges) {
    return too_large(kMaxCommandChanges, "groups");
  }
  std::size_t ceilings = 0;
  std::size_t minimums = 0;
  for (const wire::GroupChange& one : changes.changes()) {
    ceilings += one.put().ceilings_size() + one.patch().set_ceilings_size();
    minimums += one.put().minimums_size() + one.patch().set_minimums_size();
    if (minimums > kMaxCommandCeilings) return too_large(kMaxCommandCeilings, "minimums");
    if (ceilings > kMaxCommandCeilings) return too_large(kMaxCommandCeilings, "ceilings");
    if (auto refusal = check_name(one.name())) return refusal;
    if (auto refusal = change(one)) {
      if (refusal->group.empty()) refusal->group = one.name();
      return refusal;
    }
  }
  return std::nullopt;
}

std::vector<Revision> Draft::revisions(const std::function<void(Group&)>& finish) && {
  std::vector<Revision> revisions;
  for (auto& [name, sketch] : sketches_) {
    const GroupPtr& before = catalog_.find(name);
    if (sketch.group) {
      if (before) hold_pool(before->plan, *before->passing.month, sketch.group->plan, sketch.group->passing);
      sketch.group->derive_limits();
      finish(*sketch.group);
      revisions.emplace_back(before, std::make_shared<const Group>(*std::move(sketch.group)));
    } else if (before) {
      revisions.emplace_back(before, nullptr);
    }
  }
  return revisions;
}

Draft::Sketch& Draft::sketch_of(const std::string& name) {
  const auto [entry, fresh] = sketches_.try_emplace(name);
  if (const GroupPtr& group = catalog_.find(name); fresh && group) entry->second.group = *group;
  return entry->second;
}

std::optional<Refusal> Draft::change(const wire::GroupChange& change) {
  if (auto refusal = check_version(change)) return refusal;
  if (auto refusal = check_may_block(change, rules_)) return refusal;
  Sketch& sketch = sketch_of(change.name());
  if (!sketch.group && change.passing().has_reached_unix_ms()) return std::nullopt;
  if (change.passing().has_counted() && (!sketch.group || sketch.group->limits.serial != change.serial()))
    return std::nullopt;
  if (!sketch.group && !change.has_put()) {
    return Refusal{.code = absl::StatusCode::kNotFound, .message = "there is no such group"};
  }
  if (change.has_patch()) return patch(change.patch(), sketch);
  if (change.has_passing()) {
    auto refusal = change_passing(change.passing(), min_cap_, *sketch.group);
    sketch.group->derive_limits();
    return refusal;
  }
  const std::size_t members_before = sketch.group ? sketch.group->member_count : 0;
  if (change.erase()) {
    if (auto refusal = check_deletion(*sketch.group)) return refusal;
    sketch = {};
    return count_work(kRewriteWeight * members_before);
  }
  if (!change.has_put()) return Refusal{.message = "the change says nothing to do"};
  if (!sketch.group) {
    sketch.group = Group{.name = change.name()};
    if (const GroupPtr& live = live_.find(change.name()); live && &live_ != &catalog_)
      keep_terms(change.put().kept_terms(), live->plan, sketch.group->plan);
  }
  if (change.serial() != 0) sketch.group->limits.serial = change.serial();
  std::vector<Prefix> cover;
  if (auto refusal = fill_group(change.put(), min_cap_, *sketch.group, cover)) return refusal;
  sketch.is_counted = true;
  return count_work(kRewriteWeight * std::max(members_before, sketch.group->member_count));
}

std::optional<Refusal> Draft::check_version(const wire::GroupChange& change) const {
  const GroupPtr& group = catalog_.find(change.name());
  if (!change.has_if_version() || change.if_version() == (group ? group->version : 0)) return std::nullopt;
  Refusal refusal{absl::StatusCode::kFailedPrecondition, "version", "the group does not exist"};
  if (group) {
    refusal.message =
        change.if_version() == 0
            ? fmt::format("the group already exists, at version {}", group->version)
            : fmt::format("the group is at version {}, not {}", group->version, change.if_version());
  }
  return refusal;
}

std::optional<Refusal> Draft::patch(const wire::GroupPatch& patch, Sketch& sketch) {
  Group& group = *sketch.group;
  if (auto refusal = edit_plan(edit_in(patch), min_cap_, patch.may_be_unlimited(), group)) return refusal;
  if (auto refusal = remove_ceilings(patch.remove_ceilings(), group)) return refusal;
  if (auto refusal = remove_minimums(patch.remove_minimums(), group)) return refusal;
  if (auto refusal = patch_members(patch, sketch)) return refusal;
  if (patch.set_ceilings_size() + patch.set_minimums_size() > 0) {
    const std::vector<Prefix> cover = group.cover();
    sketch.is_counted = true;
    if (auto refusal = set_ceilings(patch.set_ceilings(), min_cap_, cover, group)) return refusal;
    if (auto refusal = set_minimums(patch.set_minimums(), cover, group)) return refusal;
  }
  return check_settings(group);
}

std::optional<Refusal> Draft::patch_members(const wire::GroupPatch& patch, Sketch& sketch) {
  auto removed = unpack_members(patch.remove());
  auto added = unpack_members(patch.add());
  const auto moved = unpack_members(patch.move());
  if (!removed || !added || !moved) return Refusal{.field = "members", .message = "the list is malformed"};
  added->insert(added->end(), moved->begin(), moved->end());
  if (removed->empty() && added->empty()) return std::nullopt;

  if (auto refusal = count_work(sketch.group->member_count + kRewriteWeight * added->size())) return refusal;
  sketch.is_counted = true;
  const bool removes = !removed->empty();
  if (auto refusal = remove(*removed, sketch)) return refusal;
  if (auto refusal = take_from_others(*moved, sketch)) return refusal;
  if (auto refusal = add_members(*added, *sketch.group)) return refusal;
  return removes && rules_ >= wire::FIFTH_RULES ? prune(*sketch.group) : std::nullopt;
}

std::optional<Refusal> Draft::remove(const std::vector<Prefix>& members, Sketch& sketch) {
  if (members.empty()) return std::nullopt;
  const std::vector<Prefix> holes = cover_of(members);
  const std::vector<Prefix> near = sketch.group->cover_near(holes);
  for (const Prefix& member : members) {
    if (overlapping(near, member).empty()) {
      return Refusal{.field = "remove", .message = to_string(member) + " is not a member of this group"};
    }
  }
  return cut(holes, sketch, /*prunes=*/rules_ < wire::FIFTH_RULES);
}

std::optional<Refusal> Draft::take_from_others(std::vector<Prefix> members, const Sketch& taker) {
  if (members.empty()) return std::nullopt;
  const std::vector<Prefix> holes = cover_of(std::move(members));

  // The catalog knows who held the addresses before this command, and the sketches who may have since.
  absl::flat_hash_set<GroupId> former_holders;
  for (const Prefix& hole : holes) {
    for (const auto& entry : catalog_.index().overlapping(hole, kMaxCommandMembers)) {
      if (!former_holders.insert(entry.group).second) continue;
      if (former_holders.size() > kMaxCommandChanges) return too_large(kMaxCommandChanges, "groups");
      Sketch& sketch = sketch_of(catalog_.find(entry.group)->name);
      if (sketch.group && !std::exchange(sketch.is_counted, true)) {
        if (auto refusal = count_work(sketch.group->member_count)) return refusal;
      }
    }
  }
  for (auto& [name, sketch] : sketches_) {
    if (&sketch == &taker || !sketch.is_counted || !intersect(sketch.group->cover_near(holes), holes))
      continue;
    if (auto refusal = cut(holes, sketch, /*prunes=*/true)) return refusal;
  }
  return std::nullopt;
}

std::optional<Refusal> Draft::cut(std::span<const Prefix> holes, Sketch& sketch, bool prunes) {
  const MappedPiece mapped = rules_ == wire::FIRST_RULES ? MappedPiece::kKept : MappedPiece::kDropped;
  Group& group = *sketch.group;
  const std::size_t members_before = group.member_count;
  if (auto refusal = cut_members(holes, mapped, group)) return refusal;
  if (auto refusal = prunes ? prune(group) : std::nullopt) return refusal;
  return count_work(group.member_count - std::min(group.member_count, members_before));
}

std::optional<Refusal> Draft::count_work(std::size_t members) {
  members_handled_ += members;
  if (members_handled_ <= kMaxCommandMembers) return std::nullopt;
  return too_large(kMaxCommandMembers / kRewriteWeight,
                   "members, and one that stays in an edited group counts as half");
}

}  // namespace tidegate

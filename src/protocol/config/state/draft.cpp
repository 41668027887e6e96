#include "config/state/draft.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <algorithm>

#include "config/state/ceilings.h"
#include "config/state/members.h"
#include "config/state/minimums.h"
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

bool covers(std::span<const Prefix> cover, const Prefix& member) {
  const auto found = overlapping(cover, member);
  return !found.empty() && found.front().contains(member);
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
      finish(*sketch.group);
      revisions.emplace_back(before, std::make_shared<const Group>(*std::move(sketch.group)),
                             std::move(sketch.cover));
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
  if (!sketch.group && !change.has_put()) {
    return Refusal{.code = absl::StatusCode::kNotFound, .message = "there is no such group"};
  }
  if (change.has_patch()) return patch(change.patch(), sketch);
  const std::size_t members_before = sketch.group ? sketch.group->member_count : 0;
  if (change.erase()) {
    if (auto refusal = check_deletion(*sketch.group)) return refusal;
    sketch = {};
    return count_work(kRewriteWeight * members_before);
  }
  if (!change.has_put()) return Refusal{.message = "the change says nothing to do"};
  if (!sketch.group) sketch.group = Group{.name = change.name()};
  if (change.serial() != 0) sketch.group->limits.serial = change.serial();
  if (auto refusal = fill_group(change.put(), min_cap_, *sketch.group, sketch.cover)) return refusal;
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
  GroupLimits& limits = sketch.group->limits;
  for (const auto& [direction, given, cap] :
       {std::tuple(Direction::kIngress, patch.has_ingress_cap(), Rate{patch.ingress_cap()}),
        std::tuple(Direction::kEgress, patch.has_egress_cap(), Rate{patch.egress_cap()})}) {
    if (!given) continue;
    if (auto refusal = check_cap(cap, direction, min_cap_, patch.may_be_unlimited())) return refusal;
    limits.caps[static_cast<std::size_t>(direction)] = cap;
  }
  if (patch.has_loose()) limits.mode = mode_of(patch);
  if (patch.has_is_protected()) sketch.group->is_protected = patch.is_protected();
  if (patch.has_shadow()) limits.shadow = patch.shadow();

  if (auto refusal = remove_ceilings(patch.remove_ceilings(), *sketch.group)) return refusal;
  if (auto refusal = remove_minimums(patch.remove_minimums(), *sketch.group)) return refusal;
  if (auto refusal = patch_members(patch, sketch)) return refusal;
  if (patch.set_ceilings_size() + patch.set_minimums_size() > 0 && sketch.cover.empty())
    sketch.cover = sketch.group->cover();
  if (auto refusal = set_ceilings(patch.set_ceilings(), min_cap_, sketch.cover, *sketch.group))
    return refusal;
  if (auto refusal = set_minimums(patch.set_minimums(), sketch.cover, *sketch.group)) return refusal;
  return check_settings(*sketch.group);
}

std::optional<Refusal> Draft::patch_members(const wire::GroupPatch& patch, Sketch& sketch) {
  auto removed = unpack_members(patch.remove());
  auto added = unpack_members(patch.add());
  const auto moved = unpack_members(patch.move());
  if (!removed || !added || !moved) return Refusal{.field = "members", .message = "the list is malformed"};
  added->insert(added->end(), moved->begin(), moved->end());
  if (removed->empty() && added->empty()) return std::nullopt;

  if (auto refusal = count_work(sketch.group->member_count + kRewriteWeight * added->size())) return refusal;
  if (sketch.cover.empty()) sketch.cover = sketch.group->cover();
  const bool removes = !removed->empty();
  if (auto refusal = remove(*std::move(removed), sketch)) return refusal;
  if (auto refusal = take_from_others(*moved, sketch)) return refusal;
  if (auto refusal = add(*added, sketch)) return refusal;
  return removes && rules_ >= wire::FIFTH_RULES ? prune(sketch) : std::nullopt;
}

std::optional<Refusal> Draft::remove(std::vector<Prefix> members, Sketch& sketch) {
  if (members.empty()) return std::nullopt;
  for (const Prefix& member : members) {
    if (overlapping(sketch.cover, member).empty()) {
      return Refusal{.field = "remove", .message = to_string(member) + " is not a member of this group"};
    }
  }
  return cut(cover_of(std::move(members)), sketch, /*prunes=*/rules_ < wire::FIFTH_RULES);
}

std::optional<Refusal> Draft::add(const std::vector<Prefix>& members, Sketch& sketch) {
  if (members.empty()) return std::nullopt;
  std::vector<Prefix> all = sketch.group->members();
  absl::flat_hash_set<std::pair<Address, std::uint8_t>> seen;
  for (const Prefix& member : members) {
    if (!covers(sketch.cover, member) && seen.emplace(member.base, member.length).second)
      all.push_back(member);
  }
  if (all.size() > kMaxGroupMembers) return too_many_members(sketch.group->name);
  const auto added = std::span(all).subspan(sketch.group->member_count);
  sketch.cover.insert(sketch.cover.end(), added.begin(), added.end());
  sketch.cover = cover_of(std::move(sketch.cover));
  sketch.group->set_members(all, sketch.cover);
  return std::nullopt;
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
      if (sketch.group && sketch.cover.empty()) {
        if (auto refusal = count_work(sketch.group->member_count)) return refusal;
        sketch.cover = sketch.group->cover();
      }
    }
  }
  for (auto& [name, sketch] : sketches_) {
    if (&sketch == &taker || !intersect(sketch.cover, holes)) continue;
    if (auto refusal = cut(holes, sketch, /*prunes=*/true)) return refusal;
  }
  return std::nullopt;
}

std::optional<Refusal> Draft::cut(std::span<const Prefix> holes, Sketch& sketch, bool prunes) {
  const MappedPiece mapped = rules_ == wire::FIRST_RULES ? MappedPiece::kKept : MappedPiece::kDropped;
  const auto rest = cut_out(sketch.group->members(), holes, kMaxGroupMembers, mapped);
  if (!rest) return too_many_members(sketch.group->name);
  const std::size_t pieces_gained = rest->size() - std::min(rest->size(), sketch.group->member_count);
  sketch.cover = cut_out(sketch.cover, holes, kMaxGroupMembers, mapped).value();
  sketch.group->set_members(*rest, sketch.cover);
  if (auto refusal = prunes ? prune(sketch) : std::nullopt) return refusal;
  return count_work(pieces_gained);
}

std::optional<Refusal> Draft::prune(Sketch& sketch) {
  prune_minimums(sketch.cover, sketch.group->minimums);
  return prune_ceilings(sketch.cover, *sketch.group);
}

std::optional<Refusal> Draft::count_work(std::size_t members) {
  members_handled_ += members;
  if (members_handled_ <= kMaxCommandMembers) return std::nullopt;
  return too_large(kMaxCommandMembers / kRewriteWeight,
                   "members, and one that stays in an edited group counts as half");
}

}  // namespace tidegate

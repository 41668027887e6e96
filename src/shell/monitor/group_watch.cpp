#include "monitor/group_watch.h"

#include <algorithm>
#include <map>

#include "config/state/members.h"

namespace tidegate::monitor {
namespace {

using telemetry::MemberChange;

constexpr Duration kSweepInterval = 1h;  // For the names of deleted groups.

std::string lacking_in(const std::vector<Prefix>& cover, const std::vector<Prefix>& other) {
  std::vector<Prefix> difference;
  std::ranges::set_difference(cover, other, std::back_inserter(difference));
  return pack_members(difference);
}

MemberChange change_of(const Group& group, bool created, std::string departed, std::string arrived) {
  return {group.limits.serial, group.name,        group.limits.mode, created,
          std::move(departed), std::move(arrived)};
}

bool is_same_group(const GroupPtr& before, const GroupPtr& after) {
  return before && after && before->limits.serial == after->limits.serial;
}

// A ceiling that is absent on one side counts as unlimited there.
std::vector<CeilingChange> compare_ceilings(std::span<const PlacedCeiling> before,
                                            std::span<const PlacedCeiling> after) {
  std::map<Prefix, std::pair<PlacedCeiling, PlacedCeiling>> by_member;
  for (const PlacedCeiling& ceiling : before) by_member[ceiling.member].first = ceiling;
  for (const PlacedCeiling& ceiling : after) by_member[ceiling.member].second = ceiling;
  std::vector<CeilingChange> changes;
  for (const auto& [member, sides] : by_member) {
    const auto& [old, next] = sides;
    if (old.caps == next.caps && old.serial == next.serial) continue;
    CeilingChange& change = changes.emplace_back();
    change.set_serial(old.serial);
    change.set_member(to_string(member));
    for (const Rate cap : old.caps) change.add_before(cap.bits_per_second);
    for (const Rate cap : next.caps) change.add_after(cap.bits_per_second);
  }
  return changes;
}

// Of one slot.
void compare(const GroupPtr& before, const GroupPtr& after, std::vector<MemberChange>& changes) {
  if (!is_same_group(before, after)) {
    if (before) {
      changes.push_back(change_of(*before, false, std::string(before->disjoint()), ""));
      changes.back().former = before->limits;
      changes.back().ceilings = compare_ceilings(before->ceilings, {});
    }
    if (after) changes.push_back(change_of(*after, true, "", std::string(after->disjoint())));
    return;
  }
  MemberChange change = change_of(*before, false, "", "");
  change.ceilings = compare_ceilings(before->ceilings, after->ceilings);
  if (before->limits != after->limits || !change.ceilings.empty()) change.former = before->limits;
  const bool members_differ = before->disjoint() != after->disjoint();
  if (members_differ) {
    const std::vector<Prefix> old_cover = before->cover();
    const std::vector<Prefix> new_cover = after->cover();
    change.departed = lacking_in(old_cover, new_cover);
    change.arrived = lacking_in(new_cover, old_cover);
  }
  if (members_differ || change.former) changes.push_back(std::move(change));
}

}  // namespace

void GroupWatch::observe(Instant now, std::optional<ConfigView> view, bool serving, telemetry::Hub& hub) {
  if (view) {
    if (!tell_changes(now, *view, hub)) return;
    groups_ = std::move(view->groups);
    version_ = view->version;
    last_serial_ = view->last_serial;
  }
  if (!serving || version_ == 0) return;
  if (!following_) following_ = hub.begin_member_changes(now, version_);
  if (now >= next_sweep_ && hub.keep_only(now, serials(false))) next_sweep_ = now + kSweepInterval;
}

bool GroupWatch::tell_changes(Instant now, const ConfigView& view, telemetry::Hub& hub) {
  std::vector<telemetry::NamedGroup> fresh;
  std::vector<MemberChange> changes;
  for (std::size_t slot = 0; slot < std::max(view.groups.extent(), groups_.extent()); ++slot) {
    const GroupPtr& before = groups_[slot];
    const GroupPtr& after = view.groups[slot];
    if (before == after) continue;
    if (after && !is_same_group(before, after)) fresh.push_back({after->limits.serial, after->name});
    if (following_) compare(before, after, changes);
  }
  const bool named = hub.name_groups(fresh);
  following_ = following_ && named && hub.note_member_changes(now, view.version, changes);
  return named;
}

Serials GroupWatch::in_shadow() const { return serials(true); }

Serials GroupWatch::serials(bool only_in_shadow) const {
  Serials serials;
  for (std::size_t slot = 0; slot < groups_.extent(); ++slot) {
    const GroupPtr& group = groups_[slot];
    if (group && (group->limits.shadow || !only_in_shadow)) serials.insert(group->limits.serial);
  }
  return serials;
}

std::optional<telemetry::Serial> GroupWatch::serial_of(const std::string& name) const {
  for (std::size_t slot = 0; slot < groups_.extent(); ++slot) {
    if (groups_[slot] && groups_[slot]->name == name) return groups_[slot]->limits.serial;
  }
  return std::nullopt;
}

}  // namespace tidegate::monitor

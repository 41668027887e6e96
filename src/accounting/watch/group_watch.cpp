#include "watch/group_watch.h"

#include <algorithm>
#include <deque>
#include <map>
#include <utility>

#include "config/events/change_events.h"
#include "config/state/members.h"

namespace tidegate::monitor {
namespace {

using telemetry::MemberChange;
using CeilingChange = wire::Answer::Holder::CeilingChange;

constexpr Duration kSweepInterval = 1h;  // For the names of deleted groups.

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
  if (std::ranges::equal(before, after)) return {};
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
void compare(const GroupPtr& before, const GroupPtr& after, std::deque<MemberChange>& changes) {
  if (!is_same_group(before, after)) {
    if (before) {
      changes.push_back(change_of(*before, false, before->disjoint().bytes(), ""));
      changes.back().former = before->limits;
      changes.back().ceilings = compare_ceilings(before->ceilings, {});
    }
    if (after) changes.push_back(change_of(*after, true, "", after->disjoint().bytes()));
    return;
  }
  MemberChange change = change_of(*before, false, "", "");
  change.ceilings = compare_ceilings(before->ceilings, after->ceilings);
  if (before->limits != after->limits || !change.ceilings.empty()) change.former = before->limits;
  const auto [departed, arrived] = before->disjoint().difference_to(after->disjoint());
  change.departed = pack_members(departed);
  change.arrived = pack_members(arrived);
  if (!departed.empty() || !arrived.empty() || change.former) changes.push_back(std::move(change));
}

std::uint32_t hash_of(const std::string& name) {
  return static_cast<std::uint32_t>(std::hash<std::string>{}(name));
}

// A million names take many seconds to store, during which the hub must still answer.
bool name_some(absl::btree_map<telemetry::Serial, std::string>& names, telemetry::Hub& hub) {
  constexpr std::size_t kMostAtOnce = 50'000;
  std::vector<telemetry::NamedGroup> groups;
  auto end = names.begin();
  for (; end != names.end() && groups.size() < kMostAtOnce; ++end)
    groups.push_back({end->first, end->second});
  if (!hub.name_groups(groups)) return false;
  names.erase(names.begin(), end);
  return true;
}

// See ImportDoubts. A replica that refused the import gave new serials to its rows when they were put again,
// and so other ones to all later groups. The book has those, and the bytes that servers counted under them.
bool check_serials(Instant now, const ConfigView& view, telemetry::Hub& hub) {
  absl::btree_map<telemetry::Serial, std::string_view> names;
  absl::btree_map<std::string_view, telemetry::Serial> live;
  for (std::size_t i = view.departures.oldest(); i < view.departures.count; ++i)
    names[view.departures[i]->serial] = view.departures[i]->name;
  for (std::size_t slot = 0; slot < view.groups.extent(); ++slot) {
    const GroupPtr& group = view.groups[slot];
    if (!group) continue;
    names[group->limits.serial] = group->name;
    live[group->name] = group->limits.serial;
  }
  return hub.doubt_serials(now, view.doubted_since_unix_ms / 1000, [&](const telemetry::NamedGroup& booked) {
    if (const auto known = names.find(booked.serial); known != names.end())
      return known->second != booked.name;
    const auto namesake = live.find(booked.name);
    return namesake != live.end() && namesake->second < booked.serial;
  });
}

}  // namespace

void GroupWatch::observe(Instant now, std::optional<ConfigView> view, bool serving, telemetry::Hub& hub,
                         const std::optional<EventLog>& events) {
  name_some(unnamed_, hub);
  if (view && view->doubted_since_unix_ms != 0 && view->region.level < kSecondLevel &&
      !has_checked_serials_) {
    has_checked_serials_ = serving && check_serials(now, *view, hub);
    if (!has_checked_serials_) return;  // New names would hide the old.
  }
  if (view) {
    if (!tell_changes(now, *view, hub)) return;
    index(view->groups);
    groups_ = std::move(view->groups);
    version_ = view->version;
    departures_ = std::move(view->departures);
    last_serial_ = view->last_serial;
    first_serial_ = view->first_serial;
  }
  if (!serving || version_ == 0) return;
  name_stand_ins(hub);
  if (!following_ && hub.clock().is_set())
    following_ = hub.begin_member_changes(now, events ? last_change_of_groups(*events) : version_);
  if (now >= next_sweep_ && unnamed_.empty() && hub.keep_only(now, serials()))
    next_sweep_ = now + kSweepInterval;
}

bool GroupWatch::tell_changes(Instant now, const ConfigView& view, telemetry::Hub& hub) {
  absl::btree_map<telemetry::Serial, std::string> fresh;
  std::deque<MemberChange> changes;
  groups_.for_each_difference(view.groups, [&](std::size_t slot) {
    const GroupPtr& before = groups_[slot];
    const GroupPtr& after = view.groups[slot];
    if (after && !is_same_group(before, after)) fresh[after->limits.serial] = after->name;
    if (following_) compare(before, after, changes);
    while (changes.size() > telemetry::MembershipLog::kMostRows) changes.pop_front();
  });
  // Groups that came and went since the last view.
  for (std::size_t i = std::max(departures_.count, view.departures.oldest());
       following_ && i < view.departures.count; ++i) {
    const Departure& departure = *view.departures[i];
    if (departure.serial > last_serial_) fresh.try_emplace(departure.serial, departure.name);
  }
  const bool named = name_some(fresh, hub);
  if (named) unnamed_.merge(fresh);
  const std::vector last(std::make_move_iterator(changes.begin()), std::make_move_iterator(changes.end()));
  if (std::exchange(is_late_, false) && !last.empty()) hub.begin_member_changes(now, view.version);
  following_ = following_ && named && hub.note_member_changes(now, view.version, last);
  return named;
}

// The hub has usage of groups that no view has shown, as when they came and went while this replica was away.
void GroupWatch::name_stand_ins(telemetry::Hub& hub) {
  if (stand_ins_seen_ == hub.stand_ins_made()) return;
  auto nameless = hub.nameless();
  if (!nameless) return;
  stand_ins_seen_ = hub.stand_ins_made();
  for (std::size_t i = departures_.oldest(); i < departures_.count && !nameless->empty(); ++i) {
    const Departure& departure = *departures_[i];
    if (nameless->erase(departure.serial) > 0) unnamed_.try_emplace(departure.serial, departure.name);
  }
}

// A restore can give a serial another slot, so all that leave go first.
void GroupWatch::index(const GroupSlots& next) {
  groups_.for_each_difference(next, [&](std::size_t slot) {
    if (groups_[slot] && !in_shadow_.empty()) in_shadow_.erase(groups_[slot]->limits.serial);
  });
  name_hashes_.resize(next.extent());
  groups_.for_each_difference(next, [&](std::size_t slot) {
    if (!next[slot]) return;
    name_hashes_[slot] = hash_of(next[slot]->name);
    if (next[slot]->limits.shadow) in_shadow_.insert(next[slot]->limits.serial);
  });
}

std::optional<std::string> GroupWatch::untold_name(telemetry::Serial serial) const {
  const auto found = unnamed_.find(serial);
  return found == unnamed_.end() ? std::nullopt : std::optional(found->second);
}

Serials GroupWatch::serials() const {
  Serials serials(groups_.extent());
  for (std::size_t slot = 0; slot < groups_.extent(); ++slot) {
    if (groups_[slot]) serials.insert(groups_[slot]->limits.serial);
  }
  return serials;
}

std::optional<telemetry::Serial> GroupWatch::serial_of(const std::string& name) const {
  const std::uint32_t hash = hash_of(name);
  for (std::size_t slot = 0; slot < name_hashes_.size(); ++slot) {
    if (name_hashes_[slot] == hash && groups_[slot] && groups_[slot]->name == name)
      return groups_[slot]->limits.serial;
  }
  return std::nullopt;
}

}  // namespace tidegate::monitor

#include "sim/event_player.h"

#include <utility>

#include "config/state/members.h"
#include "scenario/tables.h"

namespace tidegate::sim {
namespace {

using scenario::Change;
using scenario::ChangeAction;

constexpr Duration kRolePatience = 1s;
constexpr Duration kRolePollInterval = 5ms;
constexpr Duration kLatestReadBack = 3s;

ImportRow row_of(const scenario::Group& group) { return {group.name, group.spec()}; }

wire::Command command_of(const Change& change, const std::string& group) {
  wire::Command command;
  wire::GroupChange& named = *command.mutable_groups()->add_changes();
  named.set_name(group);
  wire::GroupPatch& patch = *named.mutable_patch();
  if (const auto& cap = change.caps[0]) patch.set_ingress_cap(cap->bits_per_second);
  if (const auto& cap = change.caps[1]) patch.set_egress_cap(cap->bits_per_second);
  patch.set_may_be_unlimited(std::ranges::count(change.caps, kUnlimited) > 0);
  if (change.action == ChangeAction::kSetMode) patch.set_loose(change.mode == Mode::kLoose);
  if (change.action == ChangeAction::kAddMember) patch.set_add(pack_members(change.members));
  if (change.action == ChangeAction::kRemoveMember) patch.set_remove(pack_members(change.members));
  if (change.action == ChangeAction::kMoveMember) patch.set_move(pack_members(change.members));
  return command;
}

}  // namespace

void resolve_soon(World& world, const Fleet& fleet, const scenario::Fault& fault,
                  const std::function<void(std::optional<scenario::ResolvedFault>)>& act, TrueTime due) {
  absl::StatusOr<scenario::ResolvedFault> resolved = resolve(fault, fleet.state());
  if (resolved.ok()) return act(*std::move(resolved));
  if (world.now() >= due + kRolePatience) {
    world.trace("skipped a fault: {}", resolved.status().ToString());
    return act(std::nullopt);
  }
  world.events.call_after(kRolePollInterval,
                          [=, &world, &fleet] { resolve_soon(world, fleet, fault, act, due); });
}

void EventPlayer::load_groups(const std::function<void()>& loaded) {
  std::vector<ImportRow> rows(scenario_.groups.size());
  std::ranges::transform(scenario_.groups, rows.begin(), row_of);
  admin_.import(std::move(rows), [this, loaded](const wire::CommandResult& result) {
    const absl::Status status = to_status(result);
    if (!status.ok()) world_.report({"refused call", status.ToString(), world_.now()});
    loaded();
  });
}

void EventPlayer::await(std::uint32_t event) {
  if (event == scenario_.events.size()) return;
  world_.events.call_at(scenario_.events[event].at, [this, event] { fire(event); });
}

void EventPlayer::fire(std::uint32_t event) {
  const scenario::Event& next = scenario_.events[event];
  if (const auto* const change = std::get_if<Change>(&next.what)) {
    unanswered_[event] = false;
    changed_groups_.insert(change->group);
    send_due_changes();
    return await(event + 1);
  }
  const auto act = [this, event](std::optional<scenario::ResolvedFault> fault) {
    if (!fault) return await(event + 1);
    fleet_.apply(*std::move(fault), [this, event] { await(event + 1); });
  };
  resolve_soon(world_, fleet_, std::get<scenario::Fault>(next.what), act, next.at);
}

// Changes to one group go in order. So do changes of members, each of which may take them from another group.
void EventPlayer::send_due_changes() {
  std::set<std::uint32_t> busy_groups;
  bool members_busy = false;
  for (auto& [event, sent] : unanswered_) {
    const Change& change = change_of(event);
    const bool group_waits = !busy_groups.insert(change.group).second;
    const bool members_wait = !change.members.empty() && std::exchange(members_busy, true);
    if (!group_waits && !members_wait && !std::exchange(sent, true)) send_change(event);
  }
}

const Change& EventPlayer::change_of(std::uint32_t event) const {
  return std::get<Change>(scenario_.events[event].what);
}

void EventPlayer::send_change(std::uint32_t event) {
  const Change& change = change_of(event);
  const std::uint32_t group = change.group;
  world_.trace("CHANGE {} sent: {}", event, describe(scenario_, change));
  world_.history.changes.push_back({.event = event, .sent = world_.now()});
  admin_.submit(
      command_of(change, scenario_.groups[group].name), [=, this](const wire::CommandResult& result) {
        std::vector<audit::ChangeRecord>& records = world_.history.changes;
        const auto record = std::ranges::find(records, event, &audit::ChangeRecord::event);
        const absl::Status status = to_status(result);
        world_.trace("CHANGE {} answered at version {}: {}", event, result.version(), status.ToString());
        if (status.ok()) {
          record->acknowledged = world_.now();
        } else {
          records.erase(record);
        }
        world_.events.call_after(world_.up_to(kLatestReadBack), [this, group] { read_group(group); });
        unanswered_.erase(event);
        send_due_changes();
      });
}

void EventPlayer::read_changed_groups() {
  for (const std::uint32_t group : changed_groups_) read_group(group);
}

void EventPlayer::read_group(std::uint32_t group) {
  admin_.read([this, group, asked = world_.now()](const ConfigMachine& state) {
    audit::ReadRecord record{.asked = asked, .answered = world_.now(), .group = group};
    if (const GroupPtr found = state.find(scenario_.groups[group].name)) {
      record.limits = GroupLimits{.caps = found->limits.caps, .mode = found->limits.mode};
      record.members = found->members();
    }
    std::vector<audit::ReadRecord>& reads = world_.history.reads;
    reads.insert(std::ranges::upper_bound(reads, asked, {}, &audit::ReadRecord::asked), std::move(record));
  });
}

}  // namespace tidegate::sim

#include "config/events/change_events.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/units.h"
#include "config/quota.h"
#include "config/state/members.h"
#include "config/state/minimums.h"

namespace tidegate {
namespace {

void write_settings(const Group& group, wire::GroupEvent::Settings& settings) {
  write_edit(edit_of(group.plan), settings);
  if (group.passing != PassingStates{}) *settings.mutable_passing() = to_spec(group.passing);
  settings.set_member_count(group.member_count);
  settings.set_ceiling_count(group.ceilings.size());
}

Effects::Note describe(const Revision& revision) {
  wire::Event event;
  event.set_serial(revision.either().limits.serial);
  wire::GroupEvent& change = *event.mutable_group_change();
  if (revision.before) write_settings(*revision.before, *change.mutable_before());
  if (revision.after) write_settings(*revision.after, *change.mutable_after());

  const auto listed = [&change](std::span<const Prefix> members) {
    if (members.size() > kMostListedInEvent) change.set_truncated(true);
    return members.first(std::min(members.size(), kMostListedInEvent));
  };
  change.set_added(pack_members(listed(revision.added)));
  change.set_removed(pack_members(listed(revision.removed)));
  const Group none;
  const Group& before = revision.before ? *revision.before : none;
  const Group& after = revision.after ? *revision.after : none;
  change.set_removed_ceilings(pack_members(listed(ceilings_lacking(before, after, /*with_caps=*/false))));
  const std::vector<Prefix> set = ceilings_lacking(after, before, /*with_caps=*/true);
  for (const Prefix& member : listed(set)) {
    wire::CeilingSpec& spec = *change.add_set_ceilings();
    append_member(*spec.mutable_member(), member);
    spec.set_ingress_cap(after.ceiling_over(member)->caps[0].bits_per_second);
    spec.set_egress_cap(after.ceiling_over(member)->caps[1].bits_per_second);
  }
  change.set_removed_minimums(pack_members(listed(minimums_lacking(before, after, /*with_rates=*/false))));
  const std::vector<Prefix> guaranteed = minimums_lacking(after, before, /*with_rates=*/true);
  for (const Prefix& member : listed(guaranteed))
    *change.add_set_minimums() = to_spec(*find_minimum(after, member));
  return {
      .group = revision.either().name, .summary = summarize(revision), .event = event.SerializeAsString()};
}

// One for each mark that the group's quota has reached, or one if it has ceased to bind.
std::vector<Effects::Note> quota_notes(const Group& before, const Group& after) {
  const QuotaUse was = quota_use(before.plan, *before.passing.month);
  const QuotaUse is = quota_use(after.plan, *after.passing.month);
  std::vector<Effects::Note> notes;
  const auto add = [&](std::uint32_t percent, std::string summary) {
    wire::Event event;
    event.set_serial(after.limits.serial);
    wire::QuotaEvent& quota = *event.mutable_quota();
    quota.set_percent(percent);
    quota.set_used(is.used);
    quota.set_allowance(is.allowance);
    quota.set_pool(after.plan.quota_pool);
    notes.push_back({.group = after.name, .summary = std::move(summary), .event = event.SerializeAsString()});
  };
  for (const std::uint32_t mark : kQuotaMarks) {
    if (was.mark() < mark && mark <= is.mark())
      add(mark, fmt::format("has used {}% of its quota of {}", mark, bytes_to_string(is.allowance)));
  }
  if (was.is_over() && !is.is_over()) add(0, "is no longer over its quota");
  return notes;
}

bool is_only_counted(const Group& before, Group after) {
  if (before.passing.month->extra() != after.passing.month->extra()) return false;
  after.passing.month = before.passing.month;
  return after.is_like(before);
}

}  // namespace

void add_notes(const Revision& revision, wire::Rules rules, std::vector<Effects::Note>& notes) {
  const auto marks = revision.before && revision.after ? quota_notes(*revision.before, *revision.after)
                                                       : std::vector<Effects::Note>();
  const std::optional<Revision> listed = rules >= wire::FIFTH_RULES ? as_listed(revision) : std::nullopt;
  if (marks.empty() || !is_only_counted(*revision.before, *revision.after))
    notes.push_back(describe(listed ? *listed : revision));
  notes.insert(notes.end(), marks.begin(), marks.end());
}

std::string import_event(std::size_t created, std::size_t changed, std::size_t deleted, bool itemized) {
  wire::Event event;
  event.mutable_import()->set_created(created);
  event.mutable_import()->set_changed(changed);
  event.mutable_import()->set_deleted(deleted);
  event.mutable_import()->set_itemized(itemized);
  return event.SerializeAsString();
}

wire::Event event_of(const wire::Command& command, const Effects::Note& note) {
  wire::Event event;
  check(event.ParseFromString(note.event), "a note holds only what was serialized");
  if (note.event.empty()) {
    wire::Command& body = *event.mutable_region_change() = command;
    body.clear_idempotency_key();
    body.clear_actor();
    body.clear_answer();
    if (body.has_create_region()) body.mutable_create_region()->Clear();
  }
  event.set_unix_ms(command.unix_ms());
  event.set_actor(command.actor());
  event.set_summary(note.summary);
  event.set_group(note.group);
  return event;
}

std::uint64_t fresh_roster_steps(const EventLog& log, std::int64_t unix_ms) {
  constexpr std::int64_t kFreshMs = 10'000;  // A command has its time from before it waits for a leader.
  constexpr std::size_t kMostRead = 100;
  std::uint64_t steps = 0;
  for (const EventLog::Entry* entry : log.after(log.before_last(kMostRead), kMostRead)) {
    const wire::Event event = entry->event();
    const wire::Command& change = event.region_change();
    const bool comes_or_goes = change.has_server() && (change.server().step() == wire::ServerChange::ADD ||
                                                       change.server().step() == wire::ServerChange::REMOVE);
    if ((comes_or_goes || change.has_limits()) && std::abs(unix_ms - event.unix_ms()) < kFreshMs) ++steps;
  }
  return steps;
}

std::optional<std::int64_t> unix_ms_of_change_after(const EventLog& log, std::uint64_t version) {
  const std::vector<const EventLog::Entry*> next = log.after({.version = version, .step = UINT64_MAX}, 1);
  return next.empty() ? std::nullopt : std::optional(next.front()->event().unix_ms());
}

std::uint64_t last_change_of_groups(const EventLog& log) {
  const std::size_t kept = log.count_after(log.forgotten());
  for (std::size_t back = 1; back <= kept; ++back) {
    const EventLog::Entry& entry = *log.after(log.before_last(back), 1).front();
    const wire::Event event = entry.event();
    const wire::Command& step = event.region_change();
    const bool spares_groups = event.has_condition() || step.has_server() || step.has_replicas() ||
                               step.has_zone() || step.has_limits() || step.has_outage_policy() ||
                               step.has_raise_level();
    if (!spares_groups) return entry.position.version;
  }
  return log.forgotten().version;
}

}  // namespace tidegate

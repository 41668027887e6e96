#include "audit/contract.h"

#include "audit/terms.h"

namespace tidegate::audit {
namespace {

using scenario::ChangeAction;

TimedChange time_change(const scenario::Change& change, const ChangeRecord& record, const Fleet& fleet) {
  TimedChange timed{&change, record.sent, record.acknowledged.value_or(kForever)};
  timed.may_know = earliest_news(fleet, timed.sent);
  for (const ServerTimeline& server : fleet.servers)
    timed.must_know.push_back(server.informed.first_from(timed.acknowledged + kTimeToBind));
  return timed;
}

GroupLimits changed(GroupLimits limits, const scenario::Change& change) {
  if (change.action == ChangeAction::kSetMode) limits.mode = change.mode;
  for (std::size_t d = 0; d < limits.caps.size(); ++d)
    limits.caps[d] = change.caps[d].value_or(limits.caps[d]);
  return limits;
}

}  // namespace

Contract::Contract(const scenario::Scenario& scenario, const History& history, const Fleet& fleet)
    : scenario_(&scenario), fleet_(&fleet), tenures_(scenario.rows.size() * 2, Tenures(1)) {
  changes_.reserve(history.changes.size());
  for (const ChangeRecord& record : history.changes) {
    const auto& change = std::get<scenario::Change>(scenario.events[record.event].what);
    changes_.push_back(time_change(change, record, fleet));
    if (change.action == ChangeAction::kSetCap || change.action == ChangeAction::kSetMode) {
      limit_changes_[change.group].push_back(&changes_.back());
    }
  }
  find_tenures();
}

void Contract::find_tenures() {
  using Use = std::pair<Address, Tenures*>;
  std::vector<Use> uses;
  for (std::size_t row = 0; row < scenario_->rows.size(); ++row) {
    uses.emplace_back(scenario_->rows[row].destination, &tenures_[row * 2]);
    uses.emplace_back(scenario_->rows[row].source, &tenures_[row * 2 + 1]);
  }
  std::ranges::sort(uses);
  const auto for_each_use = [&](const std::vector<Prefix>& members, auto visit) {
    for (const Prefix& member : members) {
      auto use = std::ranges::lower_bound(uses, member.base, {}, &Use::first);
      for (; use != uses.end() && member.contains(use->first); ++use) visit(*use->second);
    }
  };
  for (std::uint32_t group = 0; group < scenario_->groups.size(); ++group) {
    for_each_use(scenario_->groups[group].members, [&](Tenures& tenures) { tenures.front().group = group; });
    for (const Ceiling& ceiling : scenario_->groups[group].ceilings) {
      for_each_use({ceiling.member}, [&](Tenures& tenures) {
        const auto direction = static_cast<std::size_t>(&tenures - tenures_.data()) % 2;
        if (ceiling.caps[direction] != kUnlimited)
          tenures.front().ceiling = static_cast<std::uint32_t>(holders());
      });
      ceilings_.emplace_back(group, &ceiling);
    }
  }
  for (const TimedChange& timed : changes_) {
    const bool removes = timed.change->action == ChangeAction::kRemoveMember;
    for_each_use(timed.change->members, [&](Tenures& tenures) {
      const bool is_member = tenures.back().group == timed.change->group;
      if (removes == is_member) tenures.push_back({removes ? kNone : timed.change->group, &timed});
    });
  }
}

std::string Contract::name_of(std::uint32_t holder) const {
  const std::uint32_t parent = parent_of(holder);
  if (parent == kNone) return scenario_->groups[holder].name;
  return scenario_->groups[parent].name + " " + to_string(ceiling(holder).member);
}

std::vector<Setting> Contract::settings(std::uint32_t holder) const {
  const bool is_ceiling = parent_of(holder) != kNone;
  const std::uint32_t group = is_ceiling ? parent_of(holder) : holder;
  std::vector<Setting> result = {{scenario_->groups[group].limits, nullptr, {-kForever, kForever}}};
  if (is_ceiling) result.front().limits.caps = ceiling(holder).caps;
  if (const auto found = limit_changes_.find(group); found != limit_changes_.end()) {
    for (const TimedChange* next : found->second) {
      if (is_ceiling && next->change->action == ChangeAction::kSetCap) continue;
      Setting& last = result.back();
      last.latest.until = next->acknowledged;
      last.tolerated = tolerated(last.latest.from, *next);
      result.push_back({changed(last.limits, *next->change), next, {next->sent, kForever}});
    }
  }
  result.back().tolerated.add(result.back().latest);
  return result;
}

// An old setting lasts until the next has had time to bind. It returns whenever K or fewer servers are
// prompt, if a server that runs then has never had to learn of the next.
Spans Contract::tolerated(Duration from, const TimedChange& next) const {
  Spans result;
  result.add({from, std::min(next.acknowledged + kTimeToBind, kForever)});
  for (const Span few : fleet_->few_prompt) {
    const Span lingering{std::max(few.from, from), std::min(few.until + kTimeToBind, kForever)};
    for (std::size_t s = 0; s < fleet_->servers.size(); ++s) {
      if (fleet_->servers[s].may_run.overlaps(few)) result.add(lingering.within({from, next.must_know[s]}));
    }
  }
  return result;
}

std::size_t latest_sent(const Tenures& tenures, Duration time) {
  const auto changed = std::span(tenures).subspan(1);
  return std::ranges::upper_bound(changed, time, {},
                                  [](const Tenure& tenure) { return tenure.made_by->sent; }) -
         changed.begin();
}

std::span<const Tenure> possible_tenures(const Tenures& tenures, const PacketCount& packet) {
  const Duration sent = micros(packet.sent_us);
  const Duration policed_by = packet.received() ? micros(packet.received_us) : sent;
  std::size_t last = latest_sent(tenures, std::max(sent, policed_by));
  std::size_t first = last;
  while (first > 0 && tenures[first].made_by->must_know[packet.server] > sent) --first;
  while (last > first && tenures[last].made_by->may_know[packet.server] > policed_by) --last;
  return std::span(tenures).subspan(first, last - first + 1);
}

}  // namespace tidegate::audit

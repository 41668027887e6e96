#include "sim/quota_check.h"

#include <algorithm>
#include <map>

#include "config/quota.h"
#include "scenario/random.h"
#include "sim/bill_check.h"

namespace tidegate::sim {
namespace {

constexpr Duration kLookGap = 50ms;
constexpr Duration kClockError = 2s;  // Between the region's months and the wall clocks'.
constexpr Duration kInFlight = 300ms;
constexpr Duration kLastDecision = 3s;

}  // namespace

void QuotaCheck::start() {
  scenario::Random random(scenario_.seed, 59);
  for (const auto& group : scenario_.groups) {
    wire::Command command;
    command.set_rules(kPresentRules);
    wire::GroupChange& change = *command.mutable_groups()->add_changes();
    change.set_name(group.name);
    write_edit(PlanEdit{.quota_direction = static_cast<QuotaDirection>(random.below(3)),
                        .quota = 1'000'000 + random.below(20'000'000),
                        .over_quota = kUnlimited,
                        .quota_pool = random.below(2) == 0 ? "shared" : ""},
               *change.mutable_patch());
    admin_.submit(command, [](const wire::CommandResult&) {});
  }
  look();
}

void QuotaCheck::look() {
  for (AllocatorProcess* allocator : fleet_.allocators()) {
    for (std::uint32_t index = 0; allocator->node() != nullptr && index < scenario_.groups.size(); ++index) {
      const GroupPtr group = allocator->node()->config().find(std::string_view(scenario_.groups[index].name));
      const auto is_known = [&](const Decision& known) {
        return known.group == index && known.saved->passing.month == group->passing.month;
      };
      if (group && group->passing.month && std::ranges::none_of(decisions_, is_known))
        decisions_.push_back({world_.now(), index, group});
    }
  }
  world_.events.call_at(world_.now() + kLookGap, [this] { look(); });
}

TrueTime QuotaCheck::start_of(const wire::QuotaMonth& month) const {
  return start_of_month(month.until_unix_ms() / 1000, -1) * 1s - world_.conditions.wall_clock.value_or(0s);
}

std::optional<Duration> QuotaCheck::check() {
  world_.events.run_until(world_.now() + kLastDecision);
  std::optional<Duration> longest;
  for (const auto& [at, index, group] : decisions_) {
    const wire::QuotaMonth& month = *group->passing.month;
    const QuotaUse use = quota_use(group->plan, month);
    std::array<std::uint64_t, 2> bytes{};
    TrueTime used_up = at;
    for (const Passage& passage : passages_of(index, world_, scenario_)) {
      if (passage.at < start_of(month) - kClockError || passage.at > at + kInFlight) continue;
      bytes.at(static_cast<std::size_t>(passage.direction)) += passage.bytes;
      if (own_use(group->plan, bytes, 0).is_over()) used_up = std::min(used_up, passage.at);
    }
    if (month.used().ingress() > bytes[0] || month.used().egress() > bytes[1]) {
      world_.report({"quotas",
                     fmt::format("{} is counted {} in and {} out, but only {} and {} had passed", group->name,
                                 month.used().ingress(), month.used().egress(), bytes[0], bytes[1]),
                     at});
    }
    if (use.is_over() && group->plan.quota_pool.empty())
      longest = std::max(longest.value_or(0s), at - used_up);
  }
  if (const AllocatorNode* const node = fleet_.allocator(0).node()) check_bound(node->config());
  return longest;
}

void QuotaCheck::check_bound(const ConfigMachine& config) {
  const Duration wall_time = world_.conditions.wall_clock.value_or(0s) + world_.now();
  const std::int64_t month = start_of_month(wall_time / 1s);
  std::map<std::string, QuotaUse> billed;
  const auto quota_of = [](const Group& group) {
    return group.plan.quota_pool.empty() ? "#" + group.name : group.plan.quota_pool;
  };
  std::vector<GroupPtr> groups = config.list("", SIZE_MAX);
  std::erase_if(groups, [](const GroupPtr& group) { return !group->plan.has_quota(); });
  for (const GroupPtr& group : groups) {
    const absl::StatusOr<telemetry::UsagePage> page = await_bill(world_, fleet_.allocator(0), group->name);
    std::array<std::uint64_t, 2> bytes{};
    for (std::size_t i = 0; page.ok() && i < page->report.intervals.size(); ++i) {
      for (std::size_t way = 0; way < bytes.size() && page->report.intervals[i].start >= month; ++way)
        bytes.at(way) += page->report.groups.at(0).directions.at(way).bytes.at(i);
    }
    billed[quota_of(*group)].add(own_use(group->plan, bytes, 0));
  }
  for (const GroupPtr& group : groups) {
    const QuotaUse due = billed[quota_of(*group)];
    const wire::QuotaMonth& saved = *group->passing.month;
    const std::uint32_t mark = quota_use(group->plan, saved).mark();
    const bool is_stale = mark != 0 && saved.until_unix_ms() * 1ms + kClockError + kLastDecision < wall_time;
    if (mark >= due.mark() && !is_stale) continue;
    world_.report({"quotas",
                   fmt::format("{} stands at {}%, with {} of {} bytes billed this month", group->name, mark,
                               due.used, due.allowance),
                   world_.now()});
  }
}

}  // namespace tidegate::sim

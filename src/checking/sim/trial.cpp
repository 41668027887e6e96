#include "sim/trial.h"

#include <algorithm>

#include "audit/terms.h"
#include "sim/owed_check.h"

namespace tidegate::sim {
namespace {

bool may_miss_floors(const Workers& workers) { return workers.never_hold || workers.longest_stall > 0s; }

// A random planner may starve any cap, even as if a raise had not been made: VersionCheck answers for those.
// Even shares go by no plan, so only the workers can excuse their floor.
bool is_forgiven(const audit::Breach& breach, const Workers& workers) {
  return breach.proof == audit::Proof::kShortfall && (!breach.headless || may_miss_floors(workers));
}

// A run keeps only the first violation of each check, so one that a shortfall hid takes its place.
void forgive_shortfalls(const Workers& workers, audit::Report& report, Trial& trial) {
  std::erase_if(trial.violations, [](const Violation& kept) { return kept.check == kOwedCheck; });
  for (const Violation& broken : broken_promises(report))
    std::erase_if(trial.violations, [&](const Violation& kept) { return kept.detail == broken.detail; });
  std::erase_if(report.breaches, [&](const audit::Breach& breach) { return is_forgiven(breach, workers); });
  std::ranges::move(broken_promises(report), std::back_inserter(trial.violations));
}

void compare_with_shaper(const Plan& plan, const Outcome& outcome, Trial& trial) {
  const double ours = Goodput(plan.scenario, outcome.packets).part_of_cap;
  const double shapers = Goodput(plan.scenario, shape_centrally(plan.scenario, plan.downloads)).part_of_cap;
  if (ours >= 0.95 * shapers) return;
  trial.violations.push_back(
      {"goodput", fmt::format("{:.1f}% of the cap passed, and {:.1f}% through a central shaper", 100 * ours,
                              100 * shapers)});
}

// What each busy cap was offered and forwarded around the first failure, in percent of the cap.
void trace_rates(const Outcome& outcome, const TraceOptions& trace) {
  if (outcome.violations.empty()) return;
  const TrueTime from = std::max<TrueTime>(0s, outcome.violations.front().at - 1s);
  for (const audit::Trace& rates : outcome.report.traces) {
    const auto first = static_cast<std::size_t>(from / rates.step);
    std::string offered;
    std::string forwarded;
    for (std::size_t i = first; i < std::min<std::size_t>(rates.cap.size(), first + 3s / rates.step); ++i) {
      offered += fmt::format("{:4.0f}", 100 * rates.offered[i] / rates.cap[i]);
      forwarded += fmt::format("{:4.0f}", 100 * rates.forwarded[i] / rates.cap[i]);
    }
    trace.write(fmt::format("\n{}, each {} ms from {:.2f} s\n  offered   {}\n  forwarded {}",
                            describe({rates.group, rates.direction}), rates.step / 1ms,
                            to_seconds(rates.step) * static_cast<double>(first), offered, forwarded));
  }
}

}  // namespace

void Tally::operator+=(const Tally& other) {
  schedules += other.schedules;
  faults += other.faults;
  packets += other.packets;
  steps += other.steps;
  admin_calls += other.admin_calls;
  bills += other.bills;
  exact_bills += other.exact_bills;
  headless_spells += other.headless_spells;
  scored_at_end += other.scored_at_end;
  seconds += other.seconds;
  over_cap_seconds += other.over_cap_seconds;
  floor_seconds += other.floor_seconds;
  worst_strict_window = std::max(worst_strict_window, other.worst_strict_window);
}

Trial run_trial(const Plan& plan, const TraceOptions& trace) {
  Outcome outcome = simulate(plan, {.traces = static_cast<bool>(trace.write)}, trace);
  if (trace.write) trace_rates(outcome, trace);
  Trial trial{.tally = {.schedules = 1,
                        .faults = outcome.faults,
                        .packets = outcome.report.totals.sent,
                        .steps = outcome.steps,
                        .admin_calls = outcome.admin_calls,
                        .bills = outcome.bills,
                        .exact_bills = outcome.exact_bills,
                        .seconds = to_seconds(plan.scenario.duration),
                        .worst_strict_window = outcome.report.worst_strict_window.value},
              .violations = std::move(outcome.violations)};
  for (const audit::Watched& probe : outcome.report.watched) {
    const TrueTime last_repair = plan.scenario.events.empty() ? 0s : plan.scenario.events.back().at;
    trial.tally.scored_at_end += probe.floor_scored_until > last_repair ? 1 : 0;
  }
  if (const double worst = outcome.report.worst_strict_range.highest;
      plan.conditions.sink_jitter > 0s && worst > audit::kTolerated)
    trial.violations.push_back(
        {"jitter", fmt::format("a strict second could hold {:.2f}% at the next hop", 100 * worst)});
  const Workers& workers = plan.conditions.workers;
  if (!plan.downloads.empty()) compare_with_shaper(plan, outcome, trial);
  if (!may_miss_floors(workers))
    trial.tally.headless_spells =
        std::ranges::count_if(outcome.report.unleased, &audit::UnleasedSpell::floor_scored);
  if (plan.conditions.random_planner || may_miss_floors(workers)) {
    forgive_shortfalls(workers, outcome.report, trial);
    return trial;
  }
  const audit::Coverage& floor = outcome.report.coverage[static_cast<std::size_t>(audit::Promise::kFloor)];
  trial.tally.over_cap_seconds = floor.possible_seconds;
  trial.tally.floor_seconds = floor.scored_seconds;
  return trial;
}

}  // namespace tidegate::sim

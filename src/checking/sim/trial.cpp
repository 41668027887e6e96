#include "sim/trial.h"

#include <algorithm>

#include "audit/terms.h"
#include "lease/terms.h"
#include "sim/owed_check.h"
#include "sim/random_plan.h"

namespace tidegate::sim {
namespace {

constexpr Duration kShortestHeadlessSpell = 1s;

// Without allocators, each connected server gets 90% of cap / N, less one packet a second, from the end of
// its grace: until then it keeps its own slice, which may be nothing. Only the probe is scored, because
// another group's packets may be refused by a second cap, or be changing group.
void check_headless_floor(const audit::Report& report, bool huge_trains, Trial& trial) {
  const audit::UnleasedSpell* worst = nullptr;
  double worst_margin = 0;
  for (const audit::UnleasedSpell& spell : report.unleased) {
    if (spell.huge_trains != huge_trains) continue;
    if (!spell.majority_lost || spell.length < kShortestHeadlessSpell || spell.place.group != kProbeGroup)
      continue;
    ++trial.tally.headless_spells;
    const double owed = audit::kFloorShare *
                        std::min(spell.after_grace, 1 - to_seconds(kGraceLength) / to_seconds(spell.length));
    const double margin = spell.mean_share - owed + to_seconds(spell.length) / spell.allowed_packets;
    if (margin < worst_margin) std::tie(worst, worst_margin) = std::pair(&spell, margin);
  }
  if (worst == nullptr) return;
  trial.violations.push_back(
      {std::string(huge_trains ? kHugeTrainsCheck : "headless floor"),
       fmt::format("s{} forwarded {:.1f}% of the {} packets that cap / N allows in {:.2f} s", worst->server,
                   100 * worst->mean_share, worst->allowed_packets, to_seconds(worst->length)),
       worst->place.at});
}

void check_waits(const audit::Delays& delays, Trial& trial) {
  if (delays.overdue == 0) return;
  const audit::Finding& worst = delays.most_overdue;
  trial.violations.push_back({"wait",
                              fmt::format("{}: a packet waited {:.1f} ms, and {} in all were overdue",
                                          describe(worst.place), 1000 * worst.value, delays.overdue),
                              worst.place.at});
}

// A run keeps only the first violation of each check, so one that a shortfall hid takes its place.
void forgive_shortfalls(audit::Report& report, Trial& trial) {
  std::erase_if(trial.violations, [](const Violation& kept) { return kept.check == kOwedCheck; });
  for (const Violation& broken : broken_promises(report))
    std::erase_if(trial.violations, [&](const Violation& kept) { return kept.detail == broken.detail; });
  std::erase_if(report.breaches,
                [](const audit::Breach& breach) { return breach.proof == audit::Proof::kShortfall; });
  std::ranges::move(broken_promises(report), std::back_inserter(trial.violations));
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
  headless_spells += other.headless_spells;
  scored_at_end += other.scored_at_end;
  seconds += other.seconds;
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
                        .seconds = to_seconds(plan.scenario.duration),
                        .worst_strict_window = outcome.report.worst_strict_window.value},
              .violations = std::move(outcome.violations)};
  for (const audit::Watched& probe : outcome.report.watched) {
    trial.tally.floor_seconds += probe.floor_seconds;
    const TrueTime last_repair = plan.scenario.events.empty() ? 0s : plan.scenario.events.back().at;
    trial.tally.scored_at_end += probe.floor_scored_until > last_repair ? 1 : 0;
  }
  if (const double worst = outcome.report.worst_strict_range.highest;
      plan.conditions.sink_jitter > 0s && worst > audit::kTolerated)
    trial.violations.push_back(
        {"jitter", fmt::format("a strict second could hold {:.2f}% at the next hop", 100 * worst)});
  // Apart, so that a miss under huge trains cannot hide a smaller one without them.
  const Workers& workers = plan.conditions.workers;
  if (plan.conditions.random_planner || workers.never_hold || workers.longest_stall > 0s) {
    forgive_shortfalls(outcome.report, trial);
    return trial;
  }
  for (const bool huge_trains : {false, true}) check_headless_floor(outcome.report, huge_trains, trial);
  check_waits(outcome.report.delays, trial);
  return trial;
}

}  // namespace tidegate::sim

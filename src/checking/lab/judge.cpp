#include "lab/judge.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "audit/audit.h"
#include "audit/render.h"
#include "audit/terms.h"
#include "base/status.h"
#include "lab/archive.h"
#include "lab/page.h"
#include "lab/traffic.h"
#include "scenario/files.h"
#include "scenario/words.h"

namespace tidegate::lab {
namespace {

constexpr unsigned kMostAuditThreads = 8;  // Each keeps the memory that it has once used.

// They count as the servers' drops.
std::uint64_t server_overflows(const Evidence& evidence) {
  std::uint64_t packets = 0;
  for (const Overflow& overflow : evidence.overflows) packets += overflow.at_sink ? 0 : overflow.packets;
  return packets;
}

std::string harness_text(const Evidence& evidence, const audit::Report& report) {
  const audit::Totals& totals = report.totals;
  std::string text =
      fmt::format("Harness       {} packets sent, {} lost; sent {:.2f} ms late at p99, {:.1f} at worst\n",
                  totals.sent, totals.lost_by_harness, evidence.lateness_p99_ms, evidence.lateness_max_ms);
  text += fmt::format(
      "Stalls        the host kept a sender or a server waiting for up to {:.1f} ms, which holds may add\n",
      scenario::to_millis(evidence.history.longest_stall));
  if (const std::uint64_t packets = server_overflows(evidence); packets > 0)
    text += fmt::format("Full sockets  servers lost {} packets unread\n", packets);
  if (evidence.history.path_jitter > 0s) {
    text += fmt::format("Path jitter   {:.2f} ms, by which the windows of the upper bounds are shortened\n",
                        scenario::to_millis(evidence.history.path_jitter));
  }
  if (!evidence.taps.empty()) {
    text += fmt::format(
        "Clocks        times from {} host{} agree within {:.2f} ms, so the worst strict second is truly "
        "{:.2f}% to "
        "{:.2f}%\n",
        evidence.taps.size(), evidence.taps.size() == 1 ? "" : "s",
        scenario::to_millis(evidence.history.clock_error), 100 * report.worst_strict_range.lowest,
        100 * report.worst_strict_range.highest);
  }
  if (const Duration doubt = evidence.history.clock_error + evidence.history.path_jitter; doubt > 0s) {
    const double worst = report.worst_strict_range.highest;
    text += fmt::format(
        "Strict proof  lengthened by {:.2f} ms, the worst strict second holds {:.2f}%: the promise is {}\n",
        scenario::to_millis(doubt), 100 * worst, worst <= audit::kTolerated ? "proved" : "NOT PROVED");
  }
  return text;
}

nlohmann::ordered_json taps_json(const Evidence& evidence, const audit::Report& report) {
  nlohmann::ordered_json json = {
      {"clock_error_ms", scenario::to_millis(evidence.history.clock_error)},
      {"worst_strict_window", {report.worst_strict_range.lowest, report.worst_strict_range.highest}}};
  for (const TapClock& tap : evidence.taps) {
    json["clocks"].push_back({{"servers", tap.servers},
                              {"ahead_ms", scenario::to_millis(tap.ahead)},
                              {"gain_ppm", tap.gain_ppm},
                              {"error_ms", scenario::to_millis(tap.error)}});
  }
  return json;
}

std::string costs_text(const Costs& costs) {
  std::string text = fmt::format(
      "Control       {:.3f} MB, {:.0f} slice and demand entries (at most {:.0f}) and {:.0f} token requests a "
      "second; leases lost: {}\n",
      costs.control_bytes_per_second / 1e6, costs.entries_per_second, costs.most_entries_in_a_second,
      costs.token_requests_per_second, costs.leases_lost);
  text += fmt::format(
      "CPU           servers {:.1f} s, allocators {:.1f} s (the busiest {:.2f} cores), the lab {:.1f} s\n",
      costs.server_cpu_seconds, costs.allocator_cpu_seconds, costs.busiest_allocator_cores,
      costs.lab_cpu_seconds);
  text += fmt::format("Memory        largest server {} MB, largest allocator {} MB\n",
                      costs.largest_server_bytes / 1'000'000, costs.largest_allocator_bytes / 1'000'000);
  return text;
}

// For each server that a fault started, the milliseconds until it was ready.
std::vector<double> server_start_times(const audit::History& history) {
  std::vector<double> times;
  for (const audit::ReadyRecord& ready : history.readies) {
    const auto started_it = [&](const audit::FaultRecord& record) {
      return record.fault.action == scenario::FaultAction::kStart && record.begun < ready.at &&
             std::ranges::count(record.fault.target, ready.node) > 0;
    };
    const auto start = std::ranges::find_if(history.faults.rbegin(), history.faults.rend(), started_it);
    if (ready.node.role == Role::kServer && start != history.faults.rend())
      times.push_back(scenario::to_millis(ready.at - start->begun));
  }
  return times;
}

std::string report_json(const scenario::Scenario& scenario, const audit::Report& report,
                        const Evidence& evidence, const Verdict& verdict, const Addendum& more) {
  nlohmann::ordered_json json = {
      {"valid", verdict.invalid.empty()},       {"invalid_because", verdict.invalid},
      {"failures", verdict.failures},           {"servers", scenario.servers},
      {"duration_ms", scenario.duration / 1ms}, {"seed", scenario.seed}};
  json.update(audit::to_json(report));
  json["server_start_ms"] = server_start_times(evidence.history);
  json["server_overflows"] = server_overflows(evidence);
  json["harness"] = {{"started_unix_ms", evidence.started_unix_ns / 1'000'000},
                     {"startup_seconds", evidence.startup_seconds},
                     {"loss", harness_loss(report.totals)},
                     {"lateness_ms", {{"p99", evidence.lateness_p99_ms}, {"max", evidence.lateness_max_ms}}},
                     {"longest_stall_ms", scenario::to_millis(evidence.history.longest_stall)},
                     {"foreign_packets", evidence.foreign_packets},
                     {"path_jitter_ms", scenario::to_millis(evidence.history.path_jitter)}};
  if (!evidence.taps.empty()) json["harness"]["taps"] = taps_json(evidence, report);
  json["costs"] = evidence.costs ? costs_json(*evidence.costs) : nlohmann::ordered_json();
  json.update(more.json);
  return json.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace

absl::StatusOr<Outcome> judge(const scenario::Scenario& scenario, const Evidence& evidence,
                              std::span<const audit::PacketRecord> packets, const std::filesystem::path& out,
                              bool print_breakdown) {
  audit::Report report = audit::audit(scenario, evidence.history, packets, audit_options());
  report.totals.marked = evidence.marked_packets;
  return pronounce(scenario, evidence, report, {}, out, print_breakdown);
}

audit::AuditOptions audit_options() {
  return {.threads = std::min(kMostAuditThreads, usable_cores()), .traces = true};
}

absl::StatusOr<Outcome> pronounce(const scenario::Scenario& scenario, const Evidence& evidence,
                                  const audit::Report& report, const Addendum& more,
                                  const std::filesystem::path& out, bool print_breakdown) {
  const Verdict verdict = reach_verdict(evidence, report);
  const PageText text{verdict.conclusion,
                      verdict_text(report) + harness_text(evidence, report) +
                          (evidence.costs ? costs_text(*evidence.costs) : "") + more.text,
                      breakdown_text(report)};
  fmt::print("\n{}{}\n{}", print_breakdown ? text.breakdown + "\n" : "", text.verdicts, text.conclusion);

  const Page page(scenario, evidence.history, report);
  TIDEGATE_TRY(
      scenario::write_file(out / "report.json", report_json(scenario, report, evidence, verdict, more)));
  TIDEGATE_TRY(scenario::write_file(out / "report.html", page.html(text)));
  TIDEGATE_TRY(scenario::write_file(out / "plot.svg", page.picture()));
  fmt::print("Plots: {}\n", (out / "report.html").string());
  return verdict.outcome;
}

}  // namespace tidegate::lab

#include "sim/render.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "audit/render.h"
#include "base/units.h"
#include "scenario/words.h"

namespace tidegate::sim {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, schedules, faults, packets, steps, admin_calls, bills, exact_bills,
                                   headless_spells, scored_at_end, seconds, over_cap_seconds, floor_seconds,
                                   worst_strict_window)

namespace {

using nlohmann::ordered_json;

ordered_json traffic_json(const Outcome& outcome, double seconds) {
  Costs total;
  for (const Costs& costs : outcome.servers) total += costs;
  for (const Costs& costs : outcome.allocators) total += costs;
  const auto rate = [&](std::uint64_t count) { return std::llround(static_cast<double>(count) / seconds); };
  ordered_json json;
  json["messages_per_second"]["all"] = rate(std::reduce(total.messages.begin(), total.messages.end()));
  json["bytes_per_second"]["all"] = rate(std::reduce(total.bytes.begin(), total.bytes.end()));
  std::uint64_t most = 0;
  for (const Costs& costs : outcome.allocators)
    most = std::max(most, std::reduce(costs.messages.begin(), costs.messages.end()));
  json["messages_per_second"]["from_busiest_allocator"] = rate(most);
  for (std::size_t kind = 0; kind < kMessageKinds.size(); ++kind) {
    if (total.messages[kind] == 0) continue;
    json["messages_per_second"][std::string(kMessageKinds[kind])] = rate(total.messages[kind]);
    json["bytes_per_second"][std::string(kMessageKinds[kind])] = rate(total.bytes[kind]);
  }
  return json;
}

ordered_json entries_json(const std::vector<SliceTraffic>& seconds, std::uint64_t SliceTraffic::* entries) {
  std::vector<std::uint64_t> counts(seconds.size());
  std::ranges::transform(seconds, counts.begin(), entries);
  if (counts.empty()) counts.push_back(0);
  return {{"mean", std::reduce(counts.begin(), counts.end()) / counts.size()},
          {"max", std::ranges::max(counts)},
          {"by_second", counts}};
}

ordered_json cores_json(const std::vector<Costs>& nodes, Duration Costs::* cpu, double seconds) {
  Duration total{};
  Duration busiest{};
  for (const Costs& costs : nodes) {
    total += costs.*cpu;
    busiest = std::max(busiest, costs.*cpu);
  }
  const auto cores = [&](Duration time) { return std::round(to_seconds(time) / seconds * 1e4) / 1e4; };
  return {{"all", cores(total)}, {"busiest", cores(busiest)}};
}

// An attached server's kernel would hand about as many to its daemon.
ordered_json held_json(const std::vector<Costs>& servers) {
  const auto part = [](const Costs& costs) {
    return static_cast<double>(costs.held_packets) / std::max(1.0, static_cast<double>(costs.packets));
  };
  Costs total;
  double highest = 0;
  for (const Costs& costs : servers) {
    total += costs;
    highest = std::max(highest, part(costs));
  }
  return {{"all", part(total)}, {"highest", highest}};
}

ordered_json costs_json(const Outcome& outcome, Duration duration) {
  const double seconds = to_seconds(duration);
  ordered_json json = traffic_json(outcome, seconds);
  json["grants_per_second"] = entries_json(outcome.slice_traffic, &SliceTraffic::grants);
  json["reports_per_second"] = entries_json(outcome.slice_traffic, &SliceTraffic::reports);
  json["token_requests_per_second"] = entries_json(outcome.slice_traffic, &SliceTraffic::token_requests);
  json["allocator_cores"] = cores_json(outcome.allocators, &Costs::control_cpu, seconds);
  std::vector<Costs> threads;
  for (const Costs& costs : outcome.allocators) {
    for (const Duration cpu : costs.slice_thread_cpu) threads.push_back({.control_cpu = cpu});
  }
  json["slice_thread_cores"] = cores_json(threads, &Costs::control_cpu, seconds);
  json["server_control_cores"] = cores_json(outcome.servers, &Costs::control_cpu, seconds);
  json["server_packet_cores"] = cores_json(outcome.servers, &Costs::packet_cpu, seconds);
  json["part_held_by_workers"] = held_json(outcome.servers);
  return json;
}

std::string to_string(const scenario::Row& row) {
  constexpr std::array kPacings{"even", "poisson", "burst"};
  return fmt::format("{:.3f}-{:.3f} s: {} -> {}, {} in {}-byte packets, {}:{}, on {}", to_seconds(row.start),
                     to_seconds(row.end), tidegate::to_string(row.source),
                     tidegate::to_string(row.destination), tidegate::to_string(row.rate),
                     row.bytes == scenario::kImix ? "mixed" : std::to_string(row.bytes),
                     kPacings.at(static_cast<std::size_t>(row.pacing)), row.burst,
                     scenario::format_index_ranges(row.servers, "s"));
}

std::string to_string(std::string_view node, const CodeTime& code) {
  if (code == CodeTime{}) return "";
  return fmt::format("{} takes {} ns a step, {} a message, {} a byte of slices, {} a packet\n", node,
                     code.step.count(), code.message.count(), code.slice_byte.count(), code.packet.count());
}

}  // namespace

ordered_json to_json(const Outcome& outcome, Duration duration) {
  ordered_json json = audit::to_json(outcome.report);
  ordered_json& own = json["simulation"] = costs_json(outcome, duration);
  own["highest_ledger_sum"] = outcome.highest_ledger_sum;
  own["failed_checks"] = ordered_json::array();
  for (const Violation& violation : outcome.violations) own["failed_checks"].push_back(to_string(violation));
  return json;
}

std::string costs_text(const Outcome& outcome, Duration duration) {
  const ordered_json costs = costs_json(outcome, duration);
  std::string text;
  for (const auto& [name, figures] : costs.items()) {
    text += fmt::format("{:<27}", name);
    for (const auto& [label, value] : figures.items()) {
      if (value.is_number()) text += fmt::format(" {} {}", label, value.dump());
    }
    text += '\n';
  }
  return text;
}

std::string to_string(const Violation& violation) {
  return fmt::format("{} at {:.3f} s: {}", violation.check, to_seconds(violation.at), violation.detail);
}

std::string to_string(const Plan& plan) {
  const Conditions& usual = plan.conditions;
  std::string text = fmt::format(
      "{} servers (at most {}), K = {}, {} replicas, {:.1f} s, {} callers\n"
      "delay {} us, jitter {} us, loss {}, duplicates {}, timers {} us late, disk {} us\n",
      plan.scenario.servers, plan.max_servers, plan.tolerated_dead, plan.scenario.allocators,
      to_seconds(plan.scenario.duration), plan.callers, to_micros(usual.delay), to_micros(usual.jitter),
      usual.loss, usual.duplicates, to_micros(usual.timer_lateness), to_micros(usual.disk_latency));
  if (plan.scenario.zones != 0)
    text += fmt::format("{} zones{}\n", plan.scenario.zones,
                        plan.scenario.tolerates_zone ? ", which count in place of K" : "");
  text += to_string("an allocator", usual.allocator_code) + to_string("a server", usual.server_code);
  for (const scenario::Group& group : plan.scenario.groups) {
    text +=
        fmt::format("{} ({}): {}, in {}, out {}\n", group.name, tidegate::to_string(group.members.front()),
                    group.limits.mode == Mode::kLoose ? "loose" : "strict",
                    tidegate::to_string(group.limits.caps[0]), tidegate::to_string(group.limits.caps[1]));
  }
  for (const scenario::Row& row : plan.scenario.rows) text += to_string(row) + '\n';
  if (plan.downloads.empty()) return text;
  const Download& first = plan.downloads.front();
  text += fmt::format("{} downloads by {}, with a round trip of {} ms\n", plan.downloads.size(),
                      first.congestion == Congestion::Kind::kBbr ? "BBR" : "CUBIC",
                      scenario::to_millis(first.round_trip));
  return text;
}

std::string to_string(const Tally& tally) {
  return fmt::format(
             "{} schedules: {:.0f} simulated seconds, {} faults, {} packets, {} admin calls, {} steps\n"
             "the 90% promise was scored in {:.1f}% of the seconds that each cap was offered more, and after "
             "the "
             "last repair in {} schedules\n"
             "the headless floor was scored in {} spells\n"
             "the worst strict second held {:.2f}% of the cap\n",
             tally.schedules, tally.seconds, tally.faults, tally.packets, tally.admin_calls, tally.steps,
             100 * tally.floor_seconds / std::max(tally.over_cap_seconds, 1.0), tally.scored_at_end,
             tally.headless_spells, 100 * tally.worst_strict_window) +
         (tally.bills == 0
              ? ""
              : fmt::format("{} of {} bills were exact to the byte\n", tally.exact_bills, tally.bills));
}

std::string encode(const Trial& trial) {
  nlohmann::json json{{"tally", trial.tally}, {"violations", nlohmann::json::array()}};
  for (const Violation& violation : trial.violations) {
    json["violations"].push_back({violation.check, violation.detail, violation.at.count()});
  }
  return json.dump();
}

Trial decode_trial(const std::string& bytes) {
  const auto json = nlohmann::json::parse(bytes);
  Trial trial{.tally = json["tally"].get<Tally>()};
  for (const nlohmann::json& violation : json["violations"]) {
    trial.violations.push_back({violation[0], violation[1], Duration{violation[2].get<std::int64_t>()}});
  }
  return trial;
}

}  // namespace tidegate::sim

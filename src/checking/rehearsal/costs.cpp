#include "rehearsal/costs.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tidegate::rehearsal {

Costs costs_between(const Spending& spending, std::size_t from, std::size_t until) {
  Costs costs;
  for (const auto& [node, samples] : spending) {
    if (until <= from || until >= samples.size()) continue;
    const auto seconds = static_cast<double>(until - from);
    costs.control_bytes_per_second += (samples[until].control_bytes - samples[from].control_bytes) / seconds;
    const double cores = (samples[until].cpu_seconds - samples[from].cpu_seconds) / seconds;
    double& busiest = node.role == Role::kServer ? costs.busiest_server_cores : costs.busiest_allocator_cores;
    busiest = std::max(busiest, cores);
    if (node.role != Role::kServer) continue;
    costs.server_cores += cores;
    for (std::size_t i = from; i < until; ++i) {
      costs.busiest_control_cores =
          std::max(costs.busiest_control_cores, samples[i + 1].control_seconds - samples[i].control_seconds);
      costs.longest_control_wait = std::max(
          costs.longest_control_wait, samples[i + 1].control_wait_seconds - samples[i].control_wait_seconds);
    }
  }
  return costs;
}

std::optional<std::string> starvation(const Costs& costs, const audit::Report& report) {
  constexpr double kStarvedShare = 0.75;
  const bool only_floor =
      !report.breaches.empty() && std::ranges::all_of(report.breaches, [](const audit::Breach& breach) {
        return breach.promise == audit::Promise::kFloor || breach.promise == audit::Promise::kWait;
      });
  if (!only_floor || costs.longest_control_wait < kStarvedShare) return std::nullopt;
  return fmt::format(
      "the floor was missed, but a control thread waited for a core for {:.0f}% of a second: the machine is "
      "too small or too busy for this load",
      100 * costs.longest_control_wait);
}

std::string to_string(const Costs& costs) {
  return fmt::format(
      "control {:.3f} MB/s; the busiest allocator {:.2f} cores; servers {:.1f} cores, the busiest {:.2f}; at "
      "worst a control thread ran {:.0f}% of a second, and waited {:.0f}% for a core",
      costs.control_bytes_per_second / 1e6, costs.busiest_allocator_cores, costs.server_cores,
      costs.busiest_server_cores, 100 * costs.busiest_control_cores, 100 * costs.longest_control_wait);
}

nlohmann::ordered_json to_json(const Costs& costs) {
  return {{"control_bytes_per_second", costs.control_bytes_per_second},
          {"busiest_allocator_cores", costs.busiest_allocator_cores},
          {"busiest_server_cores", costs.busiest_server_cores},
          {"server_cores", costs.server_cores},
          {"busiest_control_cores", costs.busiest_control_cores},
          {"longest_control_wait", costs.longest_control_wait}};
}

}  // namespace tidegate::rehearsal

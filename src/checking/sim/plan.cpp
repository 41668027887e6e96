#include "sim/plan.h"

#include <algorithm>
#include <array>
#include <utility>

namespace tidegate::sim {

std::string_view to_string(Mishap::Kind kind) {
  constexpr std::array kNames{"slow disk on",
                              "stuck disk on",
                              "full disk on",
                              "lost feed to",
                              "twin of",
                              "drain and re-add",
                              "declare off and re-add",
                              "replace",
                              "stopped clock on",
                              "stopped clock in a batch on",
                              "slow log to",
                              "step of the wall clock on",
                              "too few cores for",
                              "takeover of",
                              "lost network of"};
  return kNames.at(static_cast<std::size_t>(kind));
}

Plan plan_for(scenario::Scenario scenario) {
  Plan plan{.scenario = std::move(scenario)};
  plan.tolerated_dead = default_tolerated_dead(plan.scenario.servers);
  plan.max_servers = std::max<std::uint32_t>(plan.max_servers, plan.scenario.servers);
  return plan;
}

}  // namespace tidegate::sim

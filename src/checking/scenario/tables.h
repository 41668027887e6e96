#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "csv/table.h"
#include "scenario/scenario.h"

// traffic.csv and events.csv. Each reader needs the rest of the scenario that comes before it in that order.
namespace tidegate::scenario {

[[nodiscard]] std::vector<csv::Problem> read_traffic(std::string_view bytes, Scenario& scenario);
[[nodiscard]] std::vector<csv::Problem> read_events(std::string_view bytes, Scenario& scenario);

[[nodiscard]] std::string write_traffic(const Scenario& scenario);
[[nodiscard]] std::string write_events(const Scenario& scenario);

// Such as "set_cap acme ingress=50Mbps".
[[nodiscard]] std::string describe(const Scenario& scenario, const Change& change);

}  // namespace tidegate::scenario

#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "audit/report.h"
#include "base/node_id.h"
#include "rehearsal/nodes.h"

namespace tidegate::rehearsal {

// What each node had spent at each whole second of the traffic.
using Spending = std::map<NodeId, std::vector<Spent>>;

// What the region spent from one second to another. No promise rests on it.
struct Costs {
  double control_bytes_per_second = 0;
  double busiest_allocator_cores = 0;
  double busiest_server_cores = 0;  // The making and counting of packets included.
  double server_cores = 0;

  // Of any server's control thread, in any one second.
  double busiest_control_cores = 0;
  double longest_control_wait = 0;  // For a core, in seconds.
};

[[nodiscard]] Costs costs_between(const Spending& spending, std::size_t from, std::size_t until);

// Why the run is invalid, if its floor was missed while a control thread was kept from the cores.
[[nodiscard]] std::optional<std::string> starvation(const Costs& costs, const audit::Report& report);

[[nodiscard]] std::string to_string(const Costs& costs);
[[nodiscard]] nlohmann::ordered_json to_json(const Costs& costs);

}  // namespace tidegate::rehearsal

#pragma once

#include <optional>

#include "lab/evidence.h"
#include "lab/notebook.h"
#include "lab/packet_log.h"
#include "lab/run_clock.h"
#include "lab/site.h"

namespace tidegate::lab {

// The number of cores that this process may run on.
[[nodiscard]] unsigned usable_cores();

// The most records that playing the scenario can need, or an error if this machine has no room for them.
[[nodiscard]] absl::StatusOr<std::size_t> records_needed(const scenario::Scenario& scenario);

// Plays the traffic and events on a site that has the groups already: at `start`, or as soon as it can.
[[nodiscard]] Evidence play(const scenario::Scenario& scenario, Site& site, PacketLog& log,
                            Notebook& notebook, std::optional<RunClock::Wall::time_point> start);

}  // namespace tidegate::lab

#pragma once

#include <optional>

#include "lab/evidence.h"
#include "lab/notebook.h"
#include "lab/run_clock.h"
#include "lab/site.h"
#include "lab/traffic.h"

namespace tidegate::lab {

// Plays the traffic and events on a site that has the groups already: at `start`, or as soon as it can.
[[nodiscard]] Evidence play(const scenario::Scenario& scenario, Site& site, Traffic& traffic,
                            Notebook& notebook, std::optional<RunClock::Wall::time_point> start);

}  // namespace tidegate::lab

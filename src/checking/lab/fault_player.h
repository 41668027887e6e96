#pragma once

#include <stop_token>

#include "lab/notebook.h"
#include "lab/run_clock.h"
#include "lab/site.h"

namespace tidegate::lab {

// Applies the scenario's faults in order, each at its time or as soon as the one before has returned, and
// notes when started nodes become ready. Returns when told to stop.
void play_faults(const scenario::Scenario& scenario, Site& site, const RunClock& clock, Notebook& notebook,
                 const std::stop_token& stop);

}  // namespace tidegate::lab

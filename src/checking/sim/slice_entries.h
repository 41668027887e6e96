#pragma once

#include "sim/costs.h"
#include "wire/outbox.h"

// All that the simulated processes know of what is inside a slice message.
namespace tidegate::sim {

void count_entries(const wire::SliceBundle& bundle, SliceTraffic& traffic);

}  // namespace tidegate::sim

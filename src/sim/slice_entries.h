#pragma once

#include <string>

#include "sim/costs.h"
#include "wire/outbox.h"

// All that the simulated processes know of what is inside a slice message.
namespace tidegate::sim {

void count_entries(const wire::SliceMessage& message, SliceTraffic& traffic);

// Returns the message as a trace shows it, with named fields.
[[nodiscard]] std::string spell_out(wire::Envelope message);

}  // namespace tidegate::sim

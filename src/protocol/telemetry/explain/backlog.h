#pragma once

#include <functional>
#include <vector>

#include "telemetry/lines.h"

namespace tidegate::telemetry {

// A server that wakes from a stall reads at once all that came meanwhile, and counts it as that second's
// traffic. This moves what it dropped of it back to the seconds in which it was not reading, as dropped
// without a lease. `lines` are one server's for one cap, keyed and sorted by second.
[[nodiscard]] std::vector<Line> spread_backlogs(const wire::Answer::Detail& detail, std::vector<Line> lines);

// The same for one second's lines, of all caps or all ceilings, which `read` gives. `spells` lead up to it.
[[nodiscard]] std::vector<Line> without_backlogs(Second second, const std::vector<wire::Spell>& spells,
                                                 const std::function<std::vector<Line>(Second)>& read);

}  // namespace tidegate::telemetry

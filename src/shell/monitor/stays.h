#pragma once

#include <string>
#include <vector>

#include "telemetry/lines.h"
#include "wire/telemetry.pb.h"

namespace tidegate::monitor {

// A stretch of time for which an address, or part of a prefix, was in one group.
struct Stay {
  telemetry::Serial serial = 0;
  std::string name;
  telemetry::Span span;
};

// The stays that the moves in `holder` begin or end, cut down to `period`, in the order in which they ended.
// Each has a second to spare at both ends, as servers apply a move a little before or after a replica logs
// it.
[[nodiscard]] std::vector<Stay> stays_in(const wire::Answer::Holder& holder, telemetry::Span period);

}  // namespace tidegate::monitor

#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "telemetry/explain/explanation.h"

namespace tidegate::monitor {

// Consecutive seconds whose drops had the same main cause.
struct Episode {
  telemetry::Span span;
  telemetry::Cause cause = telemetry::Cause::kOverCap;
  std::uint64_t dropped_bytes = 0;
  bool shadow = false;  // Shadow mode forwarded these bytes.
};

// The largest few, in order of time. `from` is the direction's first second.
[[nodiscard]] std::vector<Episode> episodes_of(const telemetry::ExplainedDirection& direction,
                                               telemetry::Second from);

using CeilingNames = std::map<telemetry::Serial, std::string>;

// A few sentences that say what was dropped and why, and then what shadow mode would have dropped.
[[nodiscard]] std::string summarise(const telemetry::ExplainedDirection& direction, bool shadow,
                                    const CeilingNames& ceilings);

// For a group's own token: leaves out the servers and the other groups, so that no summary can name them.
void forget_others(telemetry::Explanation& explanation);

// Rewords a summary so that it names its group, for use beside other groups' summaries.
[[nodiscard]] std::string said_of_group(const std::string& group, const std::string& summary);

// A sentence to append, or nothing if packets hardly waited.
[[nodiscard]] std::string summarise_delay(const telemetry::Traffic& traffic);

}  // namespace tidegate::monitor

#pragma once

#include <span>
#include <string>

#include "monitor/explained_group.h"
#include "monitor/fleet_answer.h"
#include "telemetry/hub.h"

// The JSON bodies of the telemetry calls. Rates are in bits a second.
namespace tidegate::monitor {

// One group's traffic during the time for which it had the address or name that was asked about.
struct ExplainedStay {
  ExplainedGroup group;
  telemetry::Explanation explanation;
};

[[nodiscard]] std::string explanation_json(const ExplainedGroup& group,
                                           const telemetry::Explanation& explanation,
                                           std::span<const ExplainedStay> elsewhere = {});

using Serials = absl::flat_hash_set<telemetry::Serial>;

// `page` must hold one group.
[[nodiscard]] std::string group_usage_json(const Serials& in_shadow, const telemetry::UsagePage& page);
[[nodiscard]] std::string usage_list_json(const Serials& in_shadow, const telemetry::UsagePage& page);

[[nodiscard]] std::string overview_json(const KnownFleet& fleet, std::size_t groups,
                                        const telemetry::Busiest& busiest);

}  // namespace tidegate::monitor

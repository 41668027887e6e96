#pragma once

#include <map>
#include <optional>
#include <string>

#include "config/group.h"
#include "node/status.h"
#include "telemetry/hub.h"

// The JSON bodies of the telemetry calls. Rates are in bits a second.
namespace tidegate::monitor {

struct ExplainedGroup {
  std::string name;
  GroupLimits limits;                   // As they are now.
  std::optional<std::string> address;   // If it was asked for by a member.
  std::optional<telemetry::Second> at;  // The moment that was asked about.
  bool moved = false;                   // That member has since left the group.
  GroupPtr present;                     // Null if it has been deleted, and then `limits` has no caps.
  bool partly = false;                  // Only part of that prefix is in the group.
  std::vector<std::string> also_in;     // Other groups that had the member, or the name, during the period.
  std::map<telemetry::Second, GroupLimits> former;  // Earlier settings, by the second in which they ended.
  std::optional<NodeId> unsure;  // This replica, if none can tell how things stood at that moment.

  // At the end of that second. A deleted group keeps its last.
  [[nodiscard]] const GroupLimits& limits_in(telemetry::Second second) const;
};

[[nodiscard]] std::string explanation_json(const ExplainedGroup& group,
                                           const telemetry::Explanation& explanation);

using Serials = absl::flat_hash_set<telemetry::Serial>;

// `page` must hold one group.
[[nodiscard]] std::string group_usage_json(const Serials& in_shadow, const telemetry::UsagePage& page);
[[nodiscard]] std::string usage_list_json(const Serials& in_shadow, const telemetry::UsagePage& page);

[[nodiscard]] std::string overview_json(const FleetStatus& fleet, std::size_t groups,
                                        const telemetry::Busiest& busiest,
                                        const std::map<NodeId, std::string>& api_urls);

}  // namespace tidegate::monitor

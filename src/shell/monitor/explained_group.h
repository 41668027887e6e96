#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "config/group.h"
#include "config/state/network_hint.h"
#include "telemetry/lines.h"
#include "wire/telemetry.pb.h"

namespace tidegate::monitor {

using Move = wire::Answer::Holder::Move;
using CeilingChange = wire::Answer::Holder::CeilingChange;

// A group's settings up to a change.
struct FormerSettings {
  telemetry::Second until = 0;  // The second of the change.
  GroupLimits limits;
  std::vector<CeilingChange> ceilings;  // What the change did to the group's ceilings.
};

// The group that an `explain` call is about, and how its configuration has changed since the period began.
struct ExplainedGroup {
  std::string name;
  GroupLimits limits;                   // As they are now.
  std::optional<std::string> address;   // If it was asked for by a member.
  std::optional<telemetry::Second> at;  // The moment that was asked about.
  bool moved = false;                   // That member has since left the group.
  GroupPtr present;                     // Null if it has been deleted, and then `limits` has no caps.
  bool partly = false;                  // Only part of that prefix is in the group.
  std::vector<std::string> also_in;     // Other groups that had the member, or the name, during the period.
  std::vector<FormerSettings> former;   // Oldest first.
  std::vector<Move> moves;              // Of the member, oldest first.
  std::optional<NodeId> unsure;         // This replica, if none can tell how things stood at that moment.
  std::vector<NetworkHolder> on_networks;  // Other groups that have the address now.

  // The settings that followed the first `changes` of the changes. A deleted group keeps its last.
  [[nodiscard]] const GroupLimits& limits_after(std::size_t changes) const {
    if (changes < former.size()) return former[changes].limits;
    return present || former.empty() ? limits : former.back().limits;
  }

  // The settings at the end of that second.
  [[nodiscard]] const GroupLimits& limits_in(telemetry::Second second) const {
    return limits_after(std::ranges::upper_bound(former, second, {}, &FormerSettings::until) -
                        former.begin());
  }
};

}  // namespace tidegate::monitor

#pragma once

#include <vector>

#include "client/group_json.h"
#include "monitor/explained_group.h"

// The parts of an `explain` answer that say how the configuration changed during its period.
// A `direction` is an index into a group's caps.
namespace tidegate::monitor {

// Adds the fields `changes` and `changes_left_out`. If the call is about an `address`, the ceilings of others
// are no part of them.
void add_changes(Json& answer, const ExplainedGroup& group, telemetry::Span span,
                 const std::optional<std::string>& address);

// Each cap that was in force, in order. `each_second` lists the caps that the servers went by. They are used
// if the replicas' log lacks one of them, as it does when no replica has a record of a change.
[[nodiscard]] Json caps_in_force(const ExplainedGroup& group, std::size_t direction, telemetry::Span span,
                                 const Json& each_second);

// The same for the ceiling on one member, which counts as unlimited while there is none.
[[nodiscard]] Json ceilings_in_force(const ExplainedGroup& group, const std::string& member,
                                     std::size_t direction, telemetry::Span span);

// A sentence to append to a summary, or nothing if there was only one cap.
[[nodiscard]] std::string summarise_caps(const Json& caps);

}  // namespace tidegate::monitor

#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string_view>

#include "config/group.h"

// Edits of a group's ceilings. `cover` is that of the group's members.
namespace tidegate {

using CeilingSpecs = google::protobuf::RepeatedPtrField<wire::CeilingSpec>;

[[nodiscard]] wire::CeilingSpec to_spec(const Ceiling& ceiling);

// Adds ceilings, which have no slot yet, or changes the caps of those that the group has.
[[nodiscard]] std::optional<Refusal> set_ceilings(const CeilingSpecs& specs, Rate min_cap,
                                                  std::span<const Prefix> cover, Group& group);

[[nodiscard]] std::optional<Refusal> remove_ceilings(std::string_view packed, Group& group);

// After members have left: a ceiling goes with the last of its addresses, and must not lose only some.
[[nodiscard]] std::optional<Refusal> prune_ceilings(std::span<const Prefix> cover, Group& group);

// Visits each ceiling that enforcement must hear of between two versions of a group. Either group may be
// null, as is `was` for a new ceiling and `is` for one that is gone.
void compare_ceilings(const Group* before, const Group* after,
                      absl::FunctionRef<void(const PlacedCeiling* was, const PlacedCeiling* is)> visit);

}  // namespace tidegate

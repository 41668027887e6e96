#pragma once

#include <optional>

#include "config/group.h"

// What a group's settings rule out.
namespace tidegate {

// Refuses settings that contradict one another.
[[nodiscard]] std::optional<Refusal> check_settings(const Group& group);

[[nodiscard]] std::optional<Refusal> check_deletion(const Group& group);

// Under earlier rules, the number that now means blocked was a cap that is too low.
[[nodiscard]] std::optional<Refusal> check_may_block(const wire::GroupChange& change, wire::Rules rules);

}  // namespace tidegate

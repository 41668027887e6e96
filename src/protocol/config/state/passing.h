#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/group.h"

// Changes of a group's passing states: boosts, suspensions and the month of its quota. Also of its tokens.
namespace tidegate {

[[nodiscard]] std::optional<Refusal> change_passing(const wire::PassingChange& change, Rate min_cap,
                                                    Group& group);

// Adds words for the record of changes, such as `suspended`.
void describe_passing(const PassingStates& before, const PassingStates& after,
                      std::vector<std::string>& parts);
void describe_tokens(const GroupTokens& before, const GroupTokens& after, std::vector<std::string>& parts);

}  // namespace tidegate

#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "config/group.h"

// Edits of a group's minimums. `cover` is that of the group's members.
namespace tidegate {

using MinimumSpecs = google::protobuf::RepeatedPtrField<wire::MinimumSpec>;

[[nodiscard]] wire::MinimumSpec to_spec(const Minimum& minimum);

// Adds minimums, or changes the rates of those that the group has.
[[nodiscard]] std::optional<Refusal> set_minimums(const MinimumSpecs& specs, std::span<const Prefix> cover,
                                                  Group& group);

[[nodiscard]] std::optional<Refusal> remove_minimums(std::string_view packed, Group& group);

// After members have left: a minimum goes with its address.
void prune_minimums(std::span<const Prefix> cover, std::vector<Minimum>& minimums);

// Null if the address has none.
[[nodiscard]] const Minimum* find_minimum(const Group& group, const Prefix& member);

// The addresses that have a minimum in `from`, and in `in` none, or `with_rates` not the same one.
[[nodiscard]] std::vector<Prefix> minimums_lacking(const Group& from, const Group& in, bool with_rates);

// Whether they add up to no more than the caps. A blocked direction keeps its minimums for later.
[[nodiscard]] std::optional<Refusal> check_minimums(const Group& group);

}  // namespace tidegate

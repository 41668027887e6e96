#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "client/api_client.h"

// The JSON form of groups, for both ends of the API. Errors name the field and the cause.
namespace tidegate {

using Json = nlohmann::ordered_json;

// A request's body: an object of scalars, lists of scalars and lists of ceilings or minimums. It may hold a
// little else, for its reader to name. More, and repeated fields, are refused before they can cost memory or
// hide a value.
[[nodiscard]] absl::StatusOr<Json> parse_json_object(std::string_view text);

// From bits a second, or from text with a unit.
[[nodiscard]] absl::StatusOr<Rate> read_cap(const Json& value);
[[nodiscard]] Json cap_json(Rate cap);

// One line. Bytes that are not UTF-8 are replaced.
[[nodiscard]] std::string to_text(const Json& json);

[[nodiscard]] Json to_json(const PlanEdit& plan);
[[nodiscard]] Json to_json(const Ceiling& ceiling);
[[nodiscard]] Json to_json(const Minimum& minimum);
[[nodiscard]] Json to_json(const GroupDefinition& group);
[[nodiscard]] Json to_json(const GroupEdit& edit);

// Null for 0: steps that the region takes by itself have no time, as its protocols read no wall clock.
[[nodiscard]] Json time_json(std::int64_t unix_ms);

// Adds `in_force` to a group's object, if any passing state applies to it.
void add_in_force(const GroupPlan& plan, const PassingStates& passing, Json& group);

// The plan in a group's object, as far as it can be read.
[[nodiscard]] GroupPlan plan_in(const Json& group);

// The body of a call for a boost. Its end is counted from 0.
[[nodiscard]] absl::StatusOr<Boost> boost_from_json(const Json& object);

// Of a call for a top-up: its bytes.
[[nodiscard]] absl::StatusOr<std::uint64_t> top_up_from_json(const Json& object);

// Of a call for a group's token: how long it is to last. Zero if it does not expire.
[[nodiscard]] absl::StatusOr<std::chrono::seconds> token_life_from_json(const Json& object);

// Takes what a GET returned, too: `version`, `in_force` and `member_count` are ignored, and `name` must
// agree.
[[nodiscard]] absl::StatusOr<GroupDefinition> group_from_json(std::string_view name, const Json& object);
[[nodiscard]] absl::StatusOr<GroupEdit> edit_from_json(const Json& object);

}  // namespace tidegate

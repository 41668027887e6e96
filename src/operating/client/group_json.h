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

// Takes what a GET returned, too: `version` and `member_count` are ignored, and `name` must agree.
[[nodiscard]] absl::StatusOr<GroupDefinition> group_from_json(std::string_view name, const Json& object);
[[nodiscard]] absl::StatusOr<GroupEdit> edit_from_json(const Json& object);

}  // namespace tidegate

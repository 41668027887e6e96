#include <nlohmann/json.hpp>

#include "base/check.h"
#include "client/group_json.h"
#include "input.h"

void tidegate::fuzz(std::string_view input) {
  const absl::StatusOr<Json> object = parse_json_object(input);
  if (!object.ok()) return;
  std::ignore = edit_from_json(*object);
  std::ignore = top_up_from_json(*object);
  std::ignore = token_life_from_json(*object);
  const absl::StatusOr<GroupDefinition> group = group_from_json("acme", *object);
  if (!group.ok()) return;
  check(*group_from_json("acme", *parse_json_object(to_text(to_json(*group)))) == *group,
        "what a GET returns can be PUT back");
}

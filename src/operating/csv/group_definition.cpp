#include "csv/group_definition.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "base/excerpt.h"

namespace tidegate {

PlanEdit GroupDefinition::plan() const {
  return {limits.caps[0], limits.caps[1], limits.mode, limits.shadow, is_protected};
}

void GroupDefinition::edit_plan(const PlanEdit& edit) {
  GroupPlan sold;
  apply_edit(plan(), sold);
  apply_edit(edit, sold);
  limits = limits_in_force(sold, {});
  if (edit.is_protected) is_protected = edit.is_protected;
}

GroupDefinition definition_of(const Group& group) {
  GroupDefinition definition{.name = group.name,
                             .members = group.members(),
                             .ceilings = {group.ceilings.begin(), group.ceilings.end()},
                             .minimums = group.minimums};
  definition.edit_plan(edit_of(group.plan));
  return definition;
}

absl::StatusOr<Mode> parse_mode(std::string_view text) {
  const std::string word = absl::AsciiStrToLower(std::string(text));
  if (word == "strict") return Mode::kStrict;
  if (word == "loose") return Mode::kLoose;
  if (word == "exempt") return Mode::kExempt;
  return absl::InvalidArgumentError(fmt::format("{} is neither strict nor loose nor exempt", excerpt(text)));
}

}  // namespace tidegate

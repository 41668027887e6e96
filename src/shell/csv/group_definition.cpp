#include "csv/group_definition.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "base/excerpt.h"
#include "base/units.h"
#include "config/quota.h"

namespace tidegate {

PlanEdit GroupDefinition::plan() const {
  return {limits.caps[0],  limits.caps[1], limits.mode, limits.shadow, is_protected,
          quota_direction, quota,          over_quota,  quota_pool};
}

void GroupDefinition::edit_plan(const PlanEdit& edit) {
  GroupPlan sold;
  apply_edit(plan(), sold);
  amend(edit, sold);
  limits = limits_in_force(sold, {});
  if (edit.is_protected) is_protected = edit.is_protected;
  quota_direction = sold.quota_direction;
  quota = sold.quota;
  over_quota = sold.over_quota;
  quota_pool = sold.quota_pool;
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

absl::StatusOr<QuotaDirection> parse_quota_direction(std::string_view text) {
  const auto* const found = std::ranges::find(kQuotaDirectionNames, absl::AsciiStrToLower(std::string(text)));
  if (found != kQuotaDirectionNames.end())
    return static_cast<QuotaDirection>(found - kQuotaDirectionNames.begin());
  return absl::InvalidArgumentError(fmt::format("{} is neither both nor ingress nor egress", excerpt(text)));
}

std::string_view to_string(QuotaDirection direction) {
  return kQuotaDirectionNames.at(static_cast<std::size_t>(direction));
}

absl::StatusOr<std::uint64_t> parse_quota(std::string_view text) {
  absl::StatusOr<std::uint64_t> bytes = parse_bytes(text);
  if (!bytes.ok() || *bytes != 0) return bytes;
  return absl::InvalidArgumentError(fmt::format("{} is too little; for no quota, give none", excerpt(text)));
}

absl::StatusOr<std::string> parse_pool(std::string_view text) {
  if (const auto refusal = check_name(text)) return absl::InvalidArgumentError(refusal->message);
  return std::string(text);
}

bool is_none(std::string_view text) { return absl::AsciiStrToLower(std::string(text)) == "none"; }

}  // namespace tidegate

#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "base/ceiling.h"
#include "base/minimum.h"
#include "config/group.h"

namespace tidegate {

// A group as its operator states it, in a file or in an API call.
struct GroupDefinition {
  std::string name;
  GroupLimits limits;  // As sold.
  std::vector<Prefix> members;
  std::vector<Ceiling> ceilings;
  std::optional<bool> is_protected;  // From deletion. Unless it is stated, a group stays as it is.
  std::vector<Minimum> minimums;
  QuotaDirection quota_direction = QuotaDirection::kBoth;
  std::uint64_t quota = 0;
  Rate over_quota;
  std::string quota_pool;

  bool operator==(const GroupDefinition&) const = default;

  [[nodiscard]] PlanEdit plan() const;
  void edit_plan(const PlanEdit& edit);
  [[nodiscard]] wire::GroupSpec spec() const { return to_spec(plan(), members, ceilings, minimums); }
};

// It has the plan, and none of the passing states.
[[nodiscard]] GroupDefinition definition_of(const Group& group);

// In any letter case. An error quotes the text and gives the cause; the caller adds the field's name.
[[nodiscard]] absl::StatusOr<Mode> parse_mode(std::string_view text);
[[nodiscard]] absl::StatusOr<QuotaDirection> parse_quota_direction(std::string_view text);
[[nodiscard]] std::string_view to_string(QuotaDirection direction);

// The same for a volume above zero, and for the name of a pool.
[[nodiscard]] absl::StatusOr<std::uint64_t> parse_quota(std::string_view text);
[[nodiscard]] absl::StatusOr<std::string> parse_pool(std::string_view text);

// Whether it is the word that unsets a rare field.
[[nodiscard]] bool is_none(std::string_view text);

}  // namespace tidegate

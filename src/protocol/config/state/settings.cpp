#include "config/state/settings.h"

#include <algorithm>

#include "config/quota.h"
#include "config/state/minimums.h"

namespace tidegate {

std::optional<Refusal> check_settings(const Group& group) {
  const auto refuse = [&](const char* field, const char* cause) {
    return Refusal{.field = field, .message = cause, .group = group.name};
  };
  const GroupPlan& plan = group.plan;
  const auto blocks = [](const std::array<Rate, 2>& caps) { return std::ranges::count(caps, kBlocked) > 0; };
  if (plan.shadow && (blocks(plan.caps()) || std::ranges::any_of(group.ceilings, blocks, &Ceiling::caps)))
    return refuse("shadow", "a group in shadow mode forwards everything, so nothing of it can be blocked");
  if (auto refusal = check_quota(plan)) {
    refusal->group = group.name;
    return refusal;
  }
  if (plan.mode != Mode::kExempt) return check_minimums(group);
  if (std::ranges::min(plan.caps()) != kUnlimited)
    return refuse("mode", "both caps of an exempt group must be unlimited");
  if (plan.shadow) return refuse("shadow", "an exempt group has no cap to try out");
  if (!group.ceilings.empty()) return refuse("ceilings", "an exempt group can have none");
  if (!group.minimums.empty()) return refuse("minimums", "an exempt group can have none");
  return std::nullopt;
}

std::optional<Refusal> check_deletion(const Group& group) {
  if (!group.plan.is_protected) return std::nullopt;
  return Refusal{
      .code = absl::StatusCode::kAborted,
      .message = "it is protected from deletion; first set --no-protected (in the API, protected: false)",
      .group = group.name};
}

std::optional<Refusal> check_may_block(const wire::GroupChange& change, wire::Rules rules) {
  if (rules >= wire::FOURTH_RULES) return std::nullopt;
  const auto blocks = [](const auto& spec) {
    return Rate{spec.ingress_cap()} == kBlocked || Rate{spec.egress_cap()} == kBlocked;
  };
  if (blocks(change.put()) || blocks(change.patch()) ||
      std::ranges::any_of(change.put().ceilings(), blocks) ||
      std::ranges::any_of(change.patch().set_ceilings(), blocks))
    return Refusal{.message = "1bps is below the region's minimum cap"};
  return std::nullopt;
}

}  // namespace tidegate

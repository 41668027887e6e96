#include "config/plan.h"

#include <algorithm>

#include "config/quota.h"

namespace tidegate {

GroupLimits limits_in_force(const GroupPlan& plan, const PassingStates& passing) {
  if (passing.is_suspended)
    return {.caps = {kBlocked, kBlocked}, .mode = plan.mode == Mode::kExempt ? Mode::kStrict : plan.mode};
  GroupLimits limits{.caps = plan.caps(), .mode = plan.mode, .shadow = plan.shadow};
  const bool is_over = quota_use(plan, *passing.month).is_over();
  for (std::size_t i = 0; i < limits.caps.size(); ++i) {
    if (limits.caps[i] != kBlocked) limits.caps[i] = std::max(limits.caps[i], passing.boost.caps[i]);
    if (is_over && counts(plan, static_cast<Direction>(i)))
      limits.caps[i] = std::min(limits.caps[i], plan.over_quota);
  }
  return limits;
}

void amend(const PlanEdit& edit, GroupPlan& plan) {
  apply_edit(edit, plan);
  if (plan.has_quota()) return;
  plan.over_quota = edit.over_quota.value_or(Rate{});
  plan.quota_direction = edit.quota_direction.value_or(QuotaDirection::kBoth);
}

PlanEdit edit_of(const GroupPlan& plan) {
  PlanEdit edit;
  for_each_plan_field(
      [](const auto& field, const auto& value, auto& stated) {
        if (!is_unset(field, value)) stated = value;
      },
      plan, edit);
  if (!plan.is_protected) edit.is_protected.reset();
  return edit;
}

Boost boost_of(const wire::BoostSpec& spec) {
  return {{Rate{spec.ingress_cap()}, Rate{spec.egress_cap()}}, spec.until_unix_ms()};
}

wire::BoostSpec to_spec(const Boost& boost) {
  wire::BoostSpec spec;
  spec.set_ingress_cap(boost.caps[0].bits_per_second);
  spec.set_egress_cap(boost.caps[1].bits_per_second);
  spec.set_until_unix_ms(boost.until_unix_ms);
  return spec;
}

PassingStates passing_of(const wire::PassingSpec& spec) {
  return {boost_of(spec.boost()), spec.suspended(), Boxed(spec.quota())};
}

wire::PassingSpec to_spec(const PassingStates& passing) {
  wire::PassingSpec spec;
  if (passing.boost) *spec.mutable_boost() = to_spec(passing.boost);
  spec.set_suspended(passing.is_suspended);
  if (passing.month) *spec.mutable_quota() = *passing.month;
  return spec;
}

}  // namespace tidegate

#include "config/state/passing.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/units.h"

namespace tidegate {
namespace {

constexpr std::int64_t kLastUnixMs = 253'402'300'799'999;  // The end of the year 9999.

std::optional<Refusal> check_boost(const Boost& boost, Rate min_cap, const GroupPlan& plan) {
  if (boost.until_unix_ms <= 0 || boost.until_unix_ms > kLastUnixMs)
    return Refusal{.field = "until", .message = "a boost needs an end"};
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    const Rate cap = boost.caps[static_cast<std::size_t>(direction)];
    if (cap == Rate{}) continue;
    if (auto refusal = check_cap(cap, direction, min_cap, /*may_be_unlimited=*/true)) return refusal;
  }
  if (limits_in_force(plan, {boost}).caps != plan.caps()) return std::nullopt;
  return Refusal{absl::StatusCode::kAborted, "boost",
                 fmt::format("it would raise neither cap; the plan has ingress_cap {} and egress_cap {}",
                             to_string(plan.ingress_cap), to_string(plan.egress_cap))};
}

std::string describe(const Boost& boost) {
  std::string caps;
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    if (const Rate cap = boost.caps[static_cast<std::size_t>(direction)]; cap != Rate{})
      caps += fmt::format("{}{} {}", caps.empty() ? "" : ", ", cap_field(direction), to_string(cap));
  }
  return fmt::format("boosted to {} until {:%FT%T}Z", caps, fmt::gmtime(boost.until_unix_ms / 1000));
}

}  // namespace

std::optional<Refusal> change_passing(const wire::PassingChange& change, Rate min_cap, Group& group) {
  PassingStates& passing = group.passing;
  if (change.has_boost()) {
    passing.boost = boost_of(change.boost());
    return check_boost(passing.boost, min_cap, group.plan);
  }
  if (change.has_suspended()) passing.is_suspended = change.suspended();
  if (change.end_boost() || passing.boost.until_unix_ms <= change.reached_unix_ms()) passing.boost = {};
  return std::nullopt;
}

void describe_passing(const PassingStates& before, const PassingStates& after,
                      std::vector<std::string>& parts) {
  if (before.boost != after.boost) parts.push_back(after.boost ? describe(after.boost) : "boost ended");
  if (before.is_suspended != after.is_suspended)
    parts.emplace_back(after.is_suspended ? "suspended" : "resumed");
}

}  // namespace tidegate

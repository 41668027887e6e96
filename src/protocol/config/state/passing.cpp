#include "config/state/passing.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/units.h"
#include "config/quota.h"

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
  if (change.has_top_up()) return top_up(group.plan, change.top_up(), passing);
  if (auto month =
          change.has_counted() ? after_count(group.plan, *passing.month, change.counted()) : std::nullopt)
    passing.month = Boxed(*std::move(month));
  if (passing.month->until_unix_ms() <= change.reached_unix_ms()) passing.month = {};
  if (change.has_suspended()) passing.is_suspended = change.suspended();
  if (change.end_boost() || passing.boost.until_unix_ms <= change.reached_unix_ms()) passing.boost = {};
  return change_tokens(change, group.tokens);
}

void describe_passing(const PassingStates& before, const PassingStates& after,
                      std::vector<std::string>& parts) {
  if (before.boost != after.boost) parts.push_back(after.boost ? describe(after.boost) : "boost ended");
  if (before.is_suspended != after.is_suspended)
    parts.emplace_back(after.is_suspended ? "suspended" : "resumed");
  if (after.month->extra() != 0 && after.month->extra() != before.month->extra())
    parts.push_back(fmt::format("topped up by {} this month", bytes_to_string(after.month->extra())));
  if (after.month->extra() == 0 && before.month->extra() != 0) parts.emplace_back("top-up ended");
}

void describe_tokens(const GroupTokens& before, const GroupTokens& after, std::vector<std::string>& parts) {
  for (const auto& [these, those, verb] :
       {std::tuple(&before, &after, "ended"), std::tuple(&after, &before, "added")}) {
    for (const wire::GroupToken& token : (*these)->all()) {
      if (std::ranges::count((*those)->all(), token.digest(), &wire::GroupToken::digest) == 0)
        parts.push_back(fmt::format("token {} {}", id_of(token), verb));
    }
  }
}

}  // namespace tidegate

#include "config/quota.h"

#include <absl/time/civil_time.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/units.h"
#include "config/group.h"

namespace tidegate {
namespace {

std::uint64_t sum_of(std::uint64_t a, std::uint64_t b) { return a + std::min(b, UINT64_MAX - a); }

// Rounded up, so that no mark comes early.
std::uint64_t percent_of(std::uint64_t bytes, std::uint32_t percent) {
  return bytes / 100 * percent + (bytes % 100 * percent + 99) / 100;
}

// What is saved of the month that ends then.
wire::QuotaMonth month_ending(std::int64_t until_unix_ms, const wire::QuotaMonth& saved) {
  wire::QuotaMonth month = saved.until_unix_ms() == until_unix_ms ? saved : wire::QuotaMonth();
  month.set_until_unix_ms(until_unix_ms);
  return month;
}

}  // namespace

void QuotaUse::add(const QuotaUse& more) {
  *this = {sum_of(used, more.used), sum_of(allowance, more.allowance)};
}

std::uint32_t QuotaUse::mark() const {
  std::uint32_t reached = 0;
  for (const std::uint32_t percent : kQuotaMarks) {
    if (allowance != 0 && used >= percent_of(allowance, percent)) reached = percent;
  }
  return reached;
}

std::uint64_t QuotaUse::bytes_to_next_mark() const {
  return percent_of(allowance, *std::ranges::upper_bound(kQuotaMarks, mark())) - used;
}

bool counts(const GroupPlan& plan, Direction direction) {
  return plan.quota_direction !=
         (direction == Direction::kIngress ? QuotaDirection::kEgress : QuotaDirection::kIngress);
}

QuotaUse own_use(const GroupPlan& plan, std::array<std::uint64_t, 2> bytes, std::uint64_t extra) {
  return {sum_of(counts(plan, Direction::kIngress) ? bytes[0] : 0,
                 counts(plan, Direction::kEgress) ? bytes[1] : 0),
          plan.quota == 0 ? 0 : sum_of(plan.quota, extra)};
}

QuotaUse quota_use(const GroupPlan& plan, const wire::QuotaMonth& month) {
  if (!plan.has_quota()) return {};
  QuotaUse use = own_use(plan, {month.used().ingress(), month.used().egress()}, month.extra());
  if (plan.quota_pool.empty()) return use;
  if (plan.quota_pool != month.pool()) return {month.others_used(), month.others_allowance()};
  use.add({month.others_used(), month.others_allowance()});
  return use;
}

void hold_pool(const GroupPlan& was, const wire::QuotaMonth& had, const GroupPlan& is, PassingStates& has) {
  if (is.quota_pool.empty() || !has.month || has.month->until_unix_ms() != had.until_unix_ms()) return;
  const bool counts_alike = was.quota_pool == is.quota_pool && was.quota_direction == is.quota_direction;
  if (counts_alike &&
      own_use(is, {}, has.month->extra()).allowance >= own_use(was, {}, had.extra()).allowance)
    return;
  const QuotaUse use = quota_use(was, had);
  wire::QuotaMonth month = *has.month;
  month.clear_pool();
  month.set_others_used(use.used);
  month.set_others_allowance(use.allowance);
  has.month = Boxed(std::move(month));
}

std::optional<wire::QuotaMonth> after_count(const GroupPlan& plan, const wire::QuotaMonth& saved,
                                            const wire::QuotaMonth& counted) {
  if (counted.until_unix_ms() < saved.until_unix_ms() || counted.pool() != plan.quota_pool)
    return std::nullopt;
  wire::QuotaMonth month = month_ending(counted.until_unix_ms(), saved);
  month.mutable_used()->set_ingress(std::max(month.used().ingress(), counted.used().ingress()));
  month.mutable_used()->set_egress(std::max(month.used().egress(), counted.used().egress()));
  month.set_pool(counted.pool());
  month.set_others_used(counted.others_used());
  month.set_others_allowance(counted.others_allowance());
  const std::uint32_t mark = quota_use(plan, saved).mark();
  const bool is_held = mark != 0 && !plan.quota_pool.empty() && saved.pool() != plan.quota_pool;
  if (mark == quota_use(plan, month).mark() && !is_held) return std::nullopt;
  return month;
}

std::optional<Refusal> top_up(const GroupPlan& plan, const wire::QuotaMonth& order, PassingStates& passing) {
  if (order.extra() == 0 && passing.month->extra() == 0) return std::nullopt;
  if (order.extra() != 0 && plan.quota == 0)
    return Refusal{absl::StatusCode::kAborted, "quota", "the group has none of its own to top up"};
  wire::QuotaMonth month =
      month_ending(std::max(order.until_unix_ms(), passing.month->until_unix_ms()), *passing.month);
  month.set_extra(order.extra() == 0 ? 0 : sum_of(month.extra(), order.extra()));
  if (month.extra() > kHighestQuota)
    return Refusal{.field = "bytes",
                   .message = "a month's top-ups may add up to " + bytes_to_string(kHighestQuota)};
  passing.month = Boxed(std::move(month));
  return std::nullopt;
}

void keep_terms(std::uint32_t kept, const GroupPlan& live, GroupPlan& plan) {
  if ((kept & kQuotaTerm) != 0) plan.quota = live.quota;
  if ((kept & kPoolTerm) != 0) plan.quota_pool = live.quota_pool;
  if ((kept & kOverQuotaTerm) != 0) plan.over_quota = plan.has_quota() ? live.over_quota : Rate{};
  if ((kept & kDirectionTerm) != 0)
    plan.quota_direction = plan.has_quota() ? live.quota_direction : QuotaDirection::kBoth;
}

std::optional<Refusal> check_quota(const GroupPlan& plan) {
  const auto refuse = [](const char* field, std::string cause) {
    return Refusal{.field = field, .message = std::move(cause)};
  };
  if (!plan.has_quota()) {
    if (plan.over_quota == Rate{} && plan.quota_direction == QuotaDirection::kBoth) return std::nullopt;
    return refuse(plan.over_quota != Rate{} ? "over_quota" : "quota_direction",
                  "it needs a quota or a quota_pool");
  }
  if (plan.quota > kHighestQuota)
    return refuse("quota", "it may be at most " + bytes_to_string(kHighestQuota));
  if (const auto refusal = plan.quota_pool.empty() ? std::nullopt : check_name(plan.quota_pool))
    return refuse("quota_pool", refusal->message);
  if (plan.over_quota == Rate{})
    return refuse("over_quota",
                  "a quota needs the cap that follows it: a rate, blocked, or unlimited for events alone");
  if (plan.mode == Mode::kExempt) return refuse("quota", "an exempt group's bytes are not counted");
  if (plan.shadow && plan.over_quota == kBlocked)
    return refuse("shadow", "a group in shadow mode forwards everything, so its quota cannot block it");
  return std::nullopt;
}

bool needs_passing_states(const wire::GroupChanges& changes) {
  return std::ranges::any_of(changes.changes(), [](const wire::GroupChange& change) {
    bool needs = change.has_passing() || change.put().kept_terms() != 0;
    const auto look = [&](const auto& field) {
      needs = needs || (field.presence == Presence::kRare &&
                        (field.is_stated(change.patch()) || !is_unset(field, field.read(change.put()))));
    };
    for_each_plan_field(look);
    return needs;
  });
}

std::int64_t start_of_month(std::int64_t second, int later) {
  constexpr absl::CivilSecond kEpoch;
  return absl::CivilSecond(absl::CivilMonth(kEpoch + second) + later) - kEpoch;
}

std::string describe_quota(const GroupPlan& plan) {
  if (!plan.has_quota()) return "no quota";
  const std::string_view direction = kQuotaDirectionNames.at(static_cast<std::size_t>(plan.quota_direction));
  return fmt::format("quota{}{}{}, then {}", plan.quota == 0 ? "" : " " + bytes_to_string(plan.quota),
                     plan.quota_direction == QuotaDirection::kBoth ? "" : fmt::format(" of {}", direction),
                     plan.quota_pool.empty() ? "" : " in pool " + plan.quota_pool,
                     to_string(plan.over_quota));
}

}  // namespace tidegate

#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "config/plan.h"
#include "config/state/refusal.h"

// A quota is so many bytes in a calendar month. The books count them, and the configuration has only what
// they showed at the last decision, in a wire::QuotaMonth. Whether a quota binds is a function of that and
// the plan, so a purchase lifts it in the same change. See journal/quotas.md.
namespace tidegate {

inline constexpr std::uint64_t kHighestQuota = 1'000'000'000'000'000'000;
inline constexpr std::array<std::uint32_t, 2> kQuotaMarks = {80, 100};  // Percent. Each has its event.
inline constexpr std::array<std::string_view, 3> kQuotaDirectionNames = {"both", "ingress", "egress"};

struct QuotaUse {
  std::uint64_t used = 0;
  std::uint64_t allowance = 0;  // Zero is no quota.

  void add(const QuotaUse& more);
  [[nodiscard]] std::uint32_t mark() const;  // The highest that has been reached, or 0.
  [[nodiscard]] bool is_over() const { return mark() == kQuotaMarks.back(); }
  [[nodiscard]] std::uint64_t bytes_to_next_mark() const;  // While it has an allowance, and is not over.
};

[[nodiscard]] bool counts(const GroupPlan& plan, Direction direction);

// The group's own part of its pool, if it has sent so many bytes in each direction.
[[nodiscard]] QuotaUse own_use(const GroupPlan& plan, std::array<std::uint64_t, 2> bytes,
                               std::uint64_t extra);

// With the rest of its pool. While the month names no pool, its sums of the others stand for the whole.
[[nodiscard]] QuotaUse quota_use(const GroupPlan& plan, const wire::QuotaMonth& month);

// After a change of a pooled group's terms. The others' sums may be out of date, so until the next count its
// use stays as it was, unless more has been bought.
void hold_pool(const GroupPlan& was, const wire::QuotaMonth& had, const GroupPlan& is, PassingStates& has);

// What is to be saved after a new count. Nothing if that would decide nothing.
[[nodiscard]] std::optional<wire::QuotaMonth> after_count(const GroupPlan& plan,
                                                          const wire::QuotaMonth& saved,
                                                          const wire::QuotaMonth& counted);

[[nodiscard]] std::optional<Refusal> top_up(const GroupPlan& plan, const wire::QuotaMonth& order,
                                            PassingStates& passing);

// The fields of a quota, as bits of a set: those that an imported file has no column for.
enum QuotaTerm : std::uint8_t { kQuotaTerm = 1, kOverQuotaTerm = 2, kDirectionTerm = 4, kPoolTerm = 8 };

// Gives `plan` those fields of `live`. The cap and the direction go with the quota, as in amend().
void keep_terms(std::uint32_t kept, const GroupPlan& live, GroupPlan& plan);

// Whether the plan's fields about its quota fit together.
[[nodiscard]] std::optional<Refusal> check_quota(const GroupPlan& plan);

// Whether any of these changes has a field that the levels before kPassingStates lack.
[[nodiscard]] bool needs_passing_states(const wire::GroupChanges& changes);

// The first second of the calendar month, in UTC, that is so many `later` than this second's.
[[nodiscard]] std::int64_t start_of_month(std::int64_t second, int later = 0);

// Such as `quota 20TB of egress in pool acme, then 10Mbps`, or `no quota`.
[[nodiscard]] std::string describe_quota(const GroupPlan& plan);

}  // namespace tidegate

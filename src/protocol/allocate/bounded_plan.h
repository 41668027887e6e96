#pragma once

#include "base/within.h"
#include "ledger/shares.h"
#include "policy/plan.h"

namespace tidegate {

// Gives any plan one slice for each claim, and figures that the accounts can do arithmetic on.
[[nodiscard]] inline Plan bounded(Plan plan, std::size_t claims) {
  constexpr double kMostBytes = 1e15;
  plan.slices.resize(claims);
  for (Plan::Slice& slice : plan.slices) slice.share = within(slice.share, 0, kLedgerLimit);
  plan.churn = within(plan.churn, 0, tuning::kChurn);
  plan.fairness.fair_rate = within(plan.fairness.fair_rate, 0, kMostBytes);
  Limits& pool = plan.pool;
  for (double* const bytes : {&pool.burst, &pool.lump, &pool.spread}) *bytes = within(*bytes, 0, kMostBytes);
  for (Duration* const span : {&pool.queue, &pool.catch_up, &pool.debt, &pool.most_ahead})
    *span = within(*span, 0s, kWindow);
  return plan;
}

// A planner may move a share gradually, or leave a slice that is nearly right. A reserve cannot wait for
// that.
inline void cut_to_capacity(Plan& plan, const Situation& situation) {
  const auto answers = [&](std::size_t i) { return situation.claims[i].reach != Reach::kSilent; };
  const std::int64_t room = std::max(0, situation.capacity - situation.unclaimed);
  std::int64_t sum = 0;
  for (std::size_t i = 0; i < plan.slices.size(); ++i) sum += answers(i) ? plan.slices[i].share : 0;
  for (std::size_t i = 0; i < plan.slices.size() && sum > room; ++i) {
    if (answers(i)) plan.slices[i].share = static_cast<Share>(plan.slices[i].share * room / sum);
  }
}

}  // namespace tidegate

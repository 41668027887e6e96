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
  for (Duration* const span : {&pool.queue, &pool.catch_up, &pool.debt, &pool.most_ahead, &pool.light_queue})
    *span = within(*span, 0s, kWindow);
  return plan;
}

}  // namespace tidegate

#pragma once

#include <optional>

#include "allocate/churn_budget.h"
#include "allocate/pool.h"

namespace tidegate {

// Prepares an account's claims for a plan. It gives them what the ledger and the fleet now know of their
// servers, and judges how long their demand will last. It keeps nothing itself, and is made for each plan.
class ClaimJudge {
 public:
  ClaimJudge(CapState& cap, ClaimTable& claims, Pool& pool, ChurnBudget& churn, const Ledger& ledger,
             const FleetView& fleet)
      : cap_(cap), claims_(claims), pool_(pool), churn_(churn), ledger_(ledger), fleet_(fleet) {}

  // Returns what is stranded on servers that are silent, but not gone.
  [[nodiscard]] Share update(Instant now, bool defaults_stand);

 private:
  [[nodiscard]] std::optional<double> judge_steadiness(Instant now);
  void judge_moves(Instant now);

  CapState& cap_;
  ClaimTable& claims_;
  Pool& pool_;
  ChurnBudget& churn_;
  const Ledger& ledger_;
  const FleetView& fleet_;
};

}  // namespace tidegate

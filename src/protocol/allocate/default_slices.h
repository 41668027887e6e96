#pragma once

#include "allocate/claim_table.h"
#include "allocate/fleet_view.h"

namespace tidegate {

// Whether a cap's default slices stand. A busy cap recalls them, and they return once it has long been quiet.
class DefaultSlices {
 public:
  [[nodiscard]] bool stand() const { return stand_; }
  [[nodiscard]] bool has_claims_aside() const { return has_claims_aside_; }

  void recall(Instant now) {
    stand_ = false;
    busy_at_ = now;
  }
  void note_load(Instant now, double load) {
    if (load > tuning::kQuietLoad) busy_at_ = now;
  }

  // Call it before each plan.
  void prepare(Instant now, ClaimTable& claims, const FleetView& fleet);

  // Call it after each plan, unless they stand.
  void set_empty_claims_aside(Instant now, ClaimTable& claims, const Ledger& ledger, const FleetView& fleet);

 private:
  bool stand_ = true;
  bool has_claims_aside_ = false;
  Instant busy_at_ = kLongAgo;
};

}  // namespace tidegate

#pragma once

#include "enforce/share.h"
#include "policy/fairness.h"

namespace tidegate {

// A cap's limit, and how loaded its last plan found it. The account writes this, and its pool reads it.
struct CapState {
  CapId id = 0;
  Share stranded = 0;  // On servers that are silent or gone, and the ledger's reserve.
  Rate rate;           // Zero if it is unlimited.
  Price price;
  double offered = 0;  // As a multiple of the cap.
  Fairness fairness;
  bool shuns_flapping = false;  // Servers that flap get only what steady demand leaves.
  Instant full_at = kLongAgo;
  Instant planned_at = kLongAgo;

  [[nodiscard]] double bytes_a_second() const { return bytes_per_second(kWholeCap, rate); }
  [[nodiscard]] bool is_full() const { return fairness.full; }
  [[nodiscard]] bool was_full_lately(Instant now) const {
    return is_full() || now < full_at + tuning::kFullMemory;
  }
};

}  // namespace tidegate

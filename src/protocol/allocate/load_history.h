#pragma once

#include <algorithm>

#include "policy/plan.h"

namespace tidegate {

// For how long a cap's plans have found it loaded to about its rate, and whether that proves it full.
class LoadHistory {
 public:
  void follow(Instant now, const Plan& plan) {
    loaded_since_ = plan.is_loaded ? std::min(loaded_since_, now) : kNever;
    // A flow that moves counts twice until its old server has noticed, if it had a slice there.
    const auto is_held = [](const Plan::Slice& slice) { return slice.share > 0; };
    may_be_move_ = plan.load <= 2 && std::ranges::any_of(plan.slices, is_held);
  }

  [[nodiscard]] Instant proved_full_at() const {
    return loaded_since_ + tuning::kLoadProof * (may_be_move_ ? 2 : 1);
  }

 private:
  Instant loaded_since_ = kNever;
  bool may_be_move_ = false;
};

}  // namespace tidegate

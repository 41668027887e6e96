#pragma once

#include <span>

#include "policy/plan.h"

namespace tidegate {

// Says how much pooled demand to plan for. Slices that could fill a cap are not cut for a pulse or a huge
// train, which would be over by the time that the pool had their share.
class LeapFilter {
 public:
  struct News {
    Demand pooled;
    Instant asked_at;        // For any of that.
    double handed_over = 0;  // So much of it was in reports until now, and is no leap.
    bool has_long_queue = false;
    std::span<const Claim> claims;
    double cap = 0;  // Bytes a second.
    bool is_full = false;
  };

  [[nodiscard]] Demand steady(Instant now, const News& news);

  // When the present leap will have proved to last, or not.
  [[nodiscard]] Instant proved_at() const { return leapt_at_ + tuning::kLoadProof; }

 private:
  Demand steady_;
  Instant leapt_at_ = kLongAgo;
  bool is_in_doubt_ = false;
};

}  // namespace tidegate

#pragma once

#include <cstdint>

#include "policy/tuning.h"

namespace tidegate {

// How far packets that also pay another group's full cap count as demand at one slice. That cap's advice says
// only roughly how many it will pass, so they count for less while they leave the slice idle.
class JointWeight {
 public:
  void count_sent(std::uint32_t bytes) { sent_ += bytes; }

  // `rate` is the slice's, in bytes a second, or 0 if it need not be busy. `late` bytes count as sent.
  [[nodiscard]] double weigh(Instant now, double rate, double late);

  [[nodiscard]] bool is_in_use(Instant now) const { return now < since_ + 2 * tuning::kUseCheck; }

 private:
  double weight_ = 1;
  double sent_ = 0;           // On the slice...
  Instant since_ = kLongAgo;  // ...since then.
};

}  // namespace tidegate

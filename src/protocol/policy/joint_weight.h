#pragma once

#include <cstdint>

#include "policy/derived.h"

namespace tidegate {

// How far packets that also pay another group's full cap count as demand at a pool. That cap's advice says
// only roughly how many it will pass, so they count for less while they leave the pool idle.
class JointWeight {
 public:
  void count_sent(std::uint32_t bytes) { sent_ += bytes; }
  void count_unused(std::uint32_t bytes) { sent_ -= bytes; }

  // `rate` is the pool's, in bytes a second, or 0 if it need not be busy.
  [[nodiscard]] double weigh(Instant now, double rate);

 private:
  double weight_ = 1;
  double sent_ = 0;           // From the pool...
  Instant since_ = kLongAgo;  // ...since then.
};

}  // namespace tidegate

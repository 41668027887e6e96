#pragma once

#include "base/published.h"
#include "base/time.h"

namespace tidegate {

// Whether an allocator gets so many slice datagrams that its servers should use concentrators. Below that,
// the extra hop costs more than it saves. One thread counts, and any may ask.
class CrowdGauge {
 public:
  // For each, whether it came alone or as a passenger.
  void count(Instant now) {
    if (++datagrams_ < kDatagrams) return;
    if (now < since_ + Duration{1s} * kDatagrams / (is_crowded(now) ? kStillCrowded : kCrowded))
      crowded_until_.set(now + kMemory);
    since_ = now;
    datagrams_ = 0;
  }

  [[nodiscard]] bool is_crowded(Instant now) const { return now < crowded_until_.get(); }

 private:
  // Datagrams a second. Busy servers send more than the second even at their longest gap.
  static constexpr int kCrowded = 40'000;
  static constexpr int kStillCrowded = 25'000;

  static constexpr int kDatagrams = 1000;  // The rate is taken over so many.
  static constexpr Duration kMemory = 1s;

  int datagrams_ = 0;
  Instant since_ = kLongAgo;
  alignas(64) Published<Instant> crowded_until_{kLongAgo};
};

}  // namespace tidegate

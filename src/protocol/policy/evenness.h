#pragma once

#include "policy/demand.h"

namespace tidegate {

// Tells random traffic from traffic that keeps its pace, by how much the bytes of one stretch of time differ
// from those of the next. Single gaps cannot: TCP comes in bursts, and several paced flows look random.
class Evenness {
 public:
  // `lump` is the size of a typical arrival, and `share` the bytes a second that there is room for.
  void add(Instant now, double bytes, double lump, double share);

  // About 1 for arrivals at random times, or until more is known, and 0 for evenly spaced ones.
  [[nodiscard]] double randomness() const;

  // The most bytes by which arrivals have lately fallen behind the share within one stretch. Traffic that
  // comes in regular bunches is not random, and still needs a queue of that length.
  [[nodiscard]] double longest_lull() const { return std::max(lulls_[0], lulls_[1]); }

 private:
  void close_stretch(double lump);

  Instant arrived_at_ = kLongAgo;
  Instant ends_at_ = kLongAgo;    // The present stretch.
  std::array<float, 2> bytes_{};  // Both are of the present stretch, and of the one before.
  std::array<float, 2> lulls_{};
  float behind_ = 0;
  float randomness_ = 0;
  int stretches_ = 0;
};

}  // namespace tidegate

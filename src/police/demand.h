#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace tidegate {

struct Demand {
  double rate = 0;      // Bytes a second offered, drops included.
  double lump = 0;      // Bytes that come at once: a packet, or a train. It sets the noise in `rate`.
  double arrivals = 0;  // How many lumps the rate was measured over.
};

// Estimates an offered rate over the longest recent run of arrivals that no shorter run contradicts. Steady
// traffic is measured ever more exactly, and a step shows after a handful of arrivals, at any rate.
class DemandEstimator {
 public:
  void add(Instant at, std::uint64_t bytes);

  // Zero once silent_from() has passed.
  [[nodiscard]] Demand estimate(Instant now) const;

  // When the silence since the last arrival is `gaps` mean gaps long, at `rate`.
  [[nodiscard]] Instant silent_from(double rate, double gaps) const;

  [[nodiscard]] Instant last_arrival() const { return last_arrival_; }
  [[nodiscard]] std::uint32_t arrivals() const { return arrivals_; }

  // Rewrites the past as if the traffic had always been `factor` times as large.
  void rescale(double factor);

  // A silence of this many mean gaps happens by chance once in 60,000 arrivals.
  static constexpr double kSureGaps = 11;

 private:
  struct Mark {
    Instant at = kNever;  // The start of an arrival.
    double before = 0;    // `total_` just before it.
  };

  [[nodiscard]] double lump() const;

  // Arrival number n is kept in slot countr_zero(n), so the marks' ages grow about twofold from one to the
  // next.
  std::array<Mark, 14> marks_;
  double total_ = 0;
  double open_bytes_ = 0;  // Of the newest arrival, which may still be growing.
  double mean_ = 0;        // Moving averages of the earlier arrivals' sizes, and of their squares.
  double mean_square_ = 0;
  Instant opened_at_ = kLongAgo;
  Instant last_arrival_ = kLongAgo;
  std::uint32_t arrivals_ = 0;
};

}  // namespace tidegate

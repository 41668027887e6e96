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

  // Zero after a silence too long for chance.
  [[nodiscard]] Demand estimate(Instant now);

  // When the silence since the last arrival is `gaps` mean gaps long, at `rate`.
  [[nodiscard]] Instant silent_from(double rate, double gaps) const;

  [[nodiscard]] Instant last_arrival() const { return last_arrival_; }

  // Leaves out earlier arrivals, if there are later ones to measure by.
  void forget_before(Instant time);

  // Rewrites the past as if the traffic had always been `factor` times as large.
  void rescale(double factor);

  // A silence of this many mean gaps happens by chance once in 60,000 arrivals.
  static constexpr double kSureGaps = 11;

 private:
  struct Mark {
    Instant at = kNever;  // The start of an arrival.
    double before = 0;    // `total_` and `squares_` just before it.
    double squares_before = 0;
  };

  void open_arrival(Instant at);
  [[nodiscard]] double lump() const;
  [[nodiscard]] Demand run_since(Mark start) const;
  [[nodiscard]] Mark longest_steady_run();

  // Arrival number n is kept in slot countr_zero(n), so the marks' ages grow about twofold from one to the
  // next.
  // The last slot keeps the place of the latest step in the rate.
  std::array<Mark, 15> marks_;
  double total_ = 0;
  double open_bytes_ = 0;  // Of the newest arrival, which may still be growing.
  double squares_ = 0;     // Of the sizes of the earlier arrivals.
  double lump_ = 0;        // Of the last estimate.
  double ceiling_ = 48000;
  Duration last_gap_{};
  Instant opened_at_ = kLongAgo;
  Instant last_arrival_ = kLongAgo;
  std::uint32_t arrivals_ = 0;
};

}  // namespace tidegate

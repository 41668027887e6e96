#pragma once

#include <cstdint>
#include <span>

#include "base/time.h"
#include "policy/derived.h"

namespace tidegate {

// The part of some demand that belongs to addresses which are all about as busy, over all servers.
struct AddressBand {
  double part = 0;
  double addresses = 0;  // Each counts by the part of its traffic that is in this demand.
};

// What is offered to one cap in one place.
struct Demand {
  double rate = 0;  // Bytes a second.
  double lump = tuning::kFullPacket;
  double train = tuning::kFullPacket;  // The size of the large arrivals, if they are more than a few.
  double noise = 0;                    // The standard error of a settled estimate, over the rate.
  std::span<const AddressBand> bands;  // Only while the owner plans, and only if it has a Census.
  double limit = 0;  // The rate that its packets' other caps let through: see JointLimit. 0 for none.
  bool pays_other_caps = false;          // Some of its packets have lately.
  bool is_tcp = false;                   // Mostly. So it pauses, and grows only while nothing holds it up.
  float wanted = 0;                      // The slice that its windows need, or 0: see TcpGauge::want_more().
  double scatter = tuning::kFullPacket;  // See DemandEstimator. It is not reported.
  float guaranteed = 0;  // Of the rate, by minimums. The bands are of the rest, and known at the same times.

  [[nodiscard]] double beyond_minimums() const { return rate > guaranteed ? rate - guaranteed : 0; }
  [[nodiscard]] double arrivals() const { return rate / lump; }
};

// Whether a flow with so many arrivals a second cannot be sure of a slice for being dense.
[[nodiscard]] constexpr bool may_be_thin(double arrivals) {
  return arrivals * tuning::kStillDense < tuning::kDenseArrivals;
}

// A moving average, which starts afresh when two CUSUM tests find that the rate has doubled or has gone.
class DemandEstimator {
 public:
  // Arrivals may be seen in batches, this far apart.
  explicit DemandEstimator(Duration grain = tuning::kTrainSpan)
      : grain_(static_cast<float>(to_seconds(grain))) {}

  void set_grain(Duration grain) { grain_ = static_cast<float>(to_seconds(grain)); }

  // The flow swings within so long a time, and pauses for as long, without meaning anything by it.
  void expect_swings(Duration span) { swing_ = static_cast<float>(to_seconds(span)); }

  // Returns whether the estimate may have changed: it does so only between arrivals.
  bool add(Instant now, double bytes) {
    const bool arrives = now >= arrived_at_ + tuning::kTrainSpan;
    add(now, bytes, arrives);
    return arrives;
  }

  // For a caller that knows itself whether these bytes begin an arrival.
  void add(Instant now, double bytes, bool arrives);

  // So much of the rate is counted elsewhere from now on.
  void subtract(double rate);

  // Forgets all since the estimate was this.
  void resume(const Demand& earlier);

  // Takes silence up to `now` into account.
  void update(Instant now);

  // When silence will prove that the traffic has gone; kNever if there is none.
  [[nodiscard]] Instant silent_at() const;

  [[nodiscard]] Demand demand() const;
  [[nodiscard]] double rate() const { return rate_; }
  [[nodiscard]] double lump() const { return lump_; }
  [[nodiscard]] double scatter() const { return scatter_; }
  [[nodiscard]] Instant last_arrival() const { return arrived_at_; }

  // The bytes of the last arrival, so far.
  [[nodiscard]] double arrival() const { return arrival_; }

  // The standard error of the present rate, over the rate.
  [[nodiscard]] double error() const;

  // Rises whenever the average starts afresh.
  [[nodiscard]] std::uint32_t restarts() const { return restarts_; }

 private:
  // One of the tests, with what has arrived since it last saw no sign of a change.
  struct Evidence {
    double level = 0;
    double bytes = 0;
    double seconds = 0;
  };

  // Arrivals that are late or early make up for each other, so their sum over a while scatters less.
  struct Blocks {
    double surprise = 0;  // These three are of the open block.
    double bytes = 0;
    double seconds = 0;
    double squares = 0;  // Both fade.
    double weight = 0;
  };

  void close_arrival();
  void count_block(double bytes, double gap, double largest);
  [[nodiscard]] double lasting_scatter() const;
  void restart(Evidence evidence);
  [[nodiscard]] double memory_seconds() const;
  [[nodiscard]] double threshold(double lumps) const { return lumps * lump_ + (2 * grain_ + swing_) * rate_; }

  float grain_;  // Seconds.
  float swing_ = 0;
  Instant arrived_at_ = kLongAgo;
  Duration gap_{};
  double arrival_ = 0;  // Bytes that came then, and are in nothing below yet.

  double bytes_ = 0;  // Both fade.
  double seconds_ = 0;
  double rate_ = 0;
  Evidence rise_;
  Evidence fall_;
  std::uint32_t restarts_ = 0;

  double lump_ = tuning::kFullPacket;
  double scatter_ = tuning::kFullPacket;  // Variance over mean: the lump if arrivals are random, 0 if even.
  double weight_ = 0;                     // Bytes behind those two.
  Blocks blocks_;
  double train_ = tuning::kFullPacket;  // Weighted by the square of the size, as the lump is by the size.
  double train_weight_ = 0;
  double peak_ = tuning::kFullPacket;                                   // The largest recent arrival.
  double largest_arrival_ = tuning::kLumpGrowth * tuning::kFullPacket;  // That is believed.
  Instant largest_set_at_ = kLongAgo;
};

}  // namespace tidegate

#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "telemetry/rates/sweep.h"

namespace tidegate::telemetry {

// Keeps the results of sweeps (see sweep.h) and runs one at a time, so that the servers' work does not grow
// with the number of readers.
class RateCache {
 public:
  using Start = std::function<void(Instant now, Second second, Swept done)>;
  using Done = std::function<void(Instant now, const Rates& rates)>;

  explicit RateCache(Start start) : start_(std::move(start)) {}

  // Gives the rates of `second`, or those of the last sweep if its rest_after() has not yet passed. If
  // they are early, it gives the newest that are not.
  void latest(Instant now, Second second, Done done);
  // Gives the rates of just that second, as the later pages of a listing need.
  void exactly(Instant now, Second second, Done done) {
    fetch(now, second, /*may_be_early=*/false, std::move(done));
  }

  [[nodiscard]] std::size_t sweeps_waiting() const { return waiting_.size(); }
  void forget_unused(Instant now);

 private:
  struct Kept {
    Rates rates;
    Instant used;
  };
  struct Waiting {
    Second second = 0;
    std::vector<Done> readers;
  };

  void fetch(Instant now, Second second, bool may_be_early, Done done);
  void start_next(Instant now);

  Start start_;
  std::vector<Kept> kept_;
  std::deque<Waiting> waiting_;  // The first is under way.
  Second latest_ = 0;
  Second judged_ = 0;  // The last second that latest() has given.
  Instant latest_lasts_until_ = kLongAgo;
};

// How long to wait after a sweep of so many lines, so that sweeps take a bounded part of the network.
[[nodiscard]] Duration rest_after(std::size_t lines);

}  // namespace tidegate::telemetry

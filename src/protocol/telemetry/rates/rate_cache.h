#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "telemetry/rates/sweep.h"

namespace tidegate::telemetry {

// Shares sweeps of all caps between readers, so that the servers' work does not grow with their number.
class RateCache {
 public:
  using Start = std::function<void(Instant now, Second second, Swept done)>;
  using Done = std::function<void(const Rates&)>;

  explicit RateCache(Start start) : start_(std::move(start)) {}

  // That second, or an earlier one while the last sweep is too recent for its cost.
  void latest(Instant now, Second second, Done done);
  void exactly(Instant now, Second second, Done done);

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

  void start_next(Instant now);

  Start start_;
  std::vector<Kept> kept_;
  std::deque<Waiting> waiting_;  // The first is under way.
  Second latest_ = 0;
  Instant latest_lasts_until_ = kLongAgo;
};

// How long to wait after a sweep of so many lines, so that sweeps take a bounded part of the network.
[[nodiscard]] Duration rest_after(std::size_t lines);

}  // namespace tidegate::telemetry

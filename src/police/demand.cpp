#include "police/demand.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace tidegate {
namespace {

// Packets this close to the first of them are one arrival: a train is one event, not twenty.
constexpr Duration kArrivalSpan = 300us;

// Runs shorter than this say more about scheduling than about the traffic, so they contradict nothing.
constexpr double kShortestWitnessSeconds = 0.003;

// A pause this long, and too long for chance, ends the flow: what follows is measured afresh.
constexpr Duration kShortestBreak = 40ms;

// What one lone arrival is taken to repeat at.
constexpr double kLoneArrivalSeconds = 1.0;

// Chance makes a run contradict another about once in 100,000 comparisons.
constexpr double kSigmas = 4.3;
constexpr double kWitnessSigmas = 1.8;

struct Witness {
  double bound = 0;
  Demand run;

  bool operator<(const Witness& other) const { return bound < other.bound; }
};

// Wilson and Hilferty's bound on the mean of a Poisson count; `sigmas` is negative for the lower one.
[[nodiscard]] double poisson_bound(double count, double sigmas) {
  const double root = std::max(0.0, 1 - 1 / (9 * count) + sigmas / (3 * std::sqrt(count)));
  return count * root * root * root;
}

}  // namespace

void DemandEstimator::add(Instant at, std::uint64_t bytes) {
  if (bytes == 0) return;
  if (arrivals_ == 0 || at - opened_at_ > kArrivalSpan) {
    if (arrivals_ == 0 || (at - last_arrival_ > kShortestBreak && arrivals_ > 1 &&
                           at > silent_from(estimate(last_arrival_).rate, kSureGaps))) {
      *this = {};
    }
    if (arrivals_ > 0) {
      const double weight = 1.0 / std::min(arrivals_, 32U);
      mean_ += weight * (open_bytes_ - mean_);
      mean_square_ += weight * (open_bytes_ * open_bytes_ - mean_square_);
    }
    // Counting from the top slot keeps the first arrival for as long as possible.
    const std::size_t top = marks_.size() - 1;
    marks_[std::min<std::size_t>(std::countr_zero(arrivals_), top)] = {at, total_};
    arrivals_ = arrivals_ == std::numeric_limits<std::uint32_t>::max() ? 1U << top : arrivals_ + 1;
    opened_at_ = at;
    open_bytes_ = 0;
  }
  open_bytes_ += static_cast<double>(bytes);
  total_ += static_cast<double>(bytes);
  last_arrival_ = std::max(last_arrival_, at);
}

Demand DemandEstimator::estimate(Instant now) const {
  if (arrivals_ == 0) return {};
  const double size = lump();
  auto marks = marks_;
  std::ranges::sort(marks, std::ranges::greater{}, &Mark::at);

  // Each run goes from the start of one arrival to the start of the newest, and holds the bytes in between.
  Demand best{open_bytes_ / kLoneArrivalSeconds, size, 0};
  Witness fastest{0, best};
  Witness slowest{std::numeric_limits<double>::infinity(), best};
  double low = 0;
  double high = std::numeric_limits<double>::infinity();
  for (const Mark& mark : marks) {
    if (mark.at >= opened_at_) continue;
    const double seconds = to_seconds(opened_at_ - mark.at);
    const double bytes = total_ - open_bytes_ - mark.before;
    const Demand run{bytes / seconds, size, bytes / size};
    // The last run accepted may already reach back past the step. Take the one that shows the step best.
    if (run.rate < low || run.rate > high) {
      best = (run.rate < low ? fastest : slowest).run;
      break;
    }
    best = run;
    if (seconds < kShortestWitnessSeconds || bytes <= 0) continue;
    const double unit = size / seconds;
    low = std::max(low, poisson_bound(run.arrivals, -kSigmas) * unit);
    high = std::min(high, poisson_bound(run.arrivals + 1, kSigmas) * unit);
    fastest = std::max(fastest, Witness{poisson_bound(run.arrivals, -kWitnessSigmas) * unit, run});
    slowest = std::min(slowest, Witness{poisson_bound(run.arrivals + 1, kWitnessSigmas) * unit, run});
  }
  // n gaps overestimate a Poisson rate by n / (n - 1), wildly so for the first few.
  if (best.arrivals > 0) best.rate *= best.arrivals / (best.arrivals + 0.5);
  if (now > std::max(silent_from(best.rate, kSureGaps), last_arrival_ + kShortestBreak)) return {0, size, 0};
  return best;
}

Instant DemandEstimator::silent_from(double rate, double gaps) const {
  constexpr double kLongestSeconds = 10;
  return last_arrival_ + from_seconds(rate > 0 ? std::min(kLongestSeconds, gaps * lump() / rate) : 0);
}

void DemandEstimator::rescale(double factor) {
  if (factor <= 0) arrivals_ = 0;
  const double closed = total_ - open_bytes_;
  for (Mark& mark : marks_) mark.before = closed - (closed - mark.before) * factor;
}

double DemandEstimator::lump() const { return mean_ > 0 ? mean_square_ / mean_ : open_bytes_; }

}  // namespace tidegate

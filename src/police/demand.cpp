#include "police/demand.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

namespace tidegate {
namespace {

// Packets this close to the first of them are one arrival: a train is one event, not twenty.
constexpr Duration kArrivalSpan = 300us;

// Runs shorter than this say more about scheduling than about the traffic, so they contradict nothing.
constexpr Duration kShortestWitness = 3ms;

// A pause this long, and too long for chance, ends the flow: what follows is measured afresh.
constexpr Duration kShortestBreak = 40ms;

// A server that wakes from a stall reads its whole socket at once, which says nothing of the traffic to come.
// So an arrival counts only up to a few times the largest recent one.
constexpr double kLowestCeiling = 8000;
constexpr double kCeilingGrowth = 3;
constexpr double kCeilingGrowthSeconds = 0.015;
constexpr double kCeilingMemorySeconds = 4;

// What one lone arrival is taken to repeat at.
constexpr double kLoneArrivalSeconds = 1.0;

// Chance makes a run contradict another about once in 100,000 comparisons.
constexpr double kSigmas = 4.3;

// A run this long without a large arrival no longer counts as the gap between two trains.
constexpr Duration kLongestTrainGap = 350ms;

// For choosing among the runs that show a step.
constexpr double kWitnessSigmas = 1.8;

// Wilson and Hilferty's bound on the mean of a Poisson count; `sigmas` is negative for the lower one.
[[nodiscard]] double poisson_bound(double count, double sigmas) {
  const double root = std::max(0.0, 1 - 1 / (9 * count) + sigmas / (3 * std::sqrt(count)));
  return count * root * root * root;
}

}  // namespace

void DemandEstimator::add(Instant at, std::uint64_t bytes) {
  if (bytes == 0) return;
  if (arrivals_ == 0 || at - opened_at_ > kArrivalSpan) open_arrival(at);
  last_arrival_ = std::max(last_arrival_, at);
  const double counted = open_bytes_ < ceiling_ ? static_cast<double>(bytes) : 0;
  open_bytes_ += counted;
  total_ += counted;
}

void DemandEstimator::open_arrival(Instant at) {
  if (open_bytes_ > 0) {
    const double gap = to_seconds(std::min<Duration>(at - opened_at_, 1s));
    squares_ += open_bytes_ * open_bytes_;
    const double most = ceiling_ * (1 + (kCeilingGrowth - 1) * std::min(1.0, gap / kCeilingGrowthSeconds));
    ceiling_ = std::max({kLowestCeiling, std::min(most, kCeilingGrowth * open_bytes_),
                         ceiling_ * (1 - gap / kCeilingMemorySeconds)});
  }
  if (arrivals_ > 1 && at - last_arrival_ > std::max(kShortestBreak, 3 * last_gap_) &&
      at > silent_from(estimate(last_arrival_).rate, kSureGaps)) {
    arrivals_ = 0;
  }
  if (arrivals_ == 0) {
    marks_ = {};
    total_ = squares_ = lump_ = 0;
  }
  last_gap_ = arrivals_ == 0 ? 0s : at - opened_at_;
  // Counting from the top slot keeps the first arrival for as long as possible.
  const std::size_t top = marks_.size() - 2;
  marks_[std::min<std::size_t>(std::countr_zero(arrivals_), top)] = {at, total_, squares_};
  arrivals_ = arrivals_ == std::numeric_limits<std::uint32_t>::max() ? 1U << top : arrivals_ + 1;
  opened_at_ = at;
  open_bytes_ = 0;
}

Demand DemandEstimator::estimate(Instant now) {
  if (arrivals_ == 0) return {};
  Demand best = run_since(longest_steady_run());
  lump_ = best.lump;
  // n gaps overestimate a Poisson rate, wildly so for the first few.
  if (best.arrivals > 0) best.rate *= best.arrivals / (best.arrivals + 0.5);
  if (now > std::max(silent_from(best.rate, kSureGaps), last_arrival_ + kShortestBreak))
    return {0, best.lump, 0};
  return best;
}

// A run goes from the start of one arrival to the start of the newest, and holds the bytes in between.
Demand DemandEstimator::run_since(Mark start) const {
  if (start.at >= opened_at_) return {open_bytes_ / kLoneArrivalSeconds, open_bytes_, 0};
  const double bytes = total_ - open_bytes_ - start.before;
  const double size = std::max(1.0, (squares_ - start.squares_before) / std::max(1.0, bytes));
  return {bytes / to_seconds(opened_at_ - start.at), size, bytes / size};
}

DemandEstimator::Mark DemandEstimator::longest_steady_run() {
  auto marks = marks_;
  std::ranges::sort(marks, std::ranges::greater{}, &Mark::at);
  Mark& last_step = marks_.back();
  Mark longest;
  std::pair<double, Mark> fastest{0, {}};
  std::pair<double, Mark> slowest{std::numeric_limits<double>::infinity(), {}};
  double low = fastest.first;
  double high = slowest.first;
  for (const Mark& mark : marks) {
    if (mark.at >= opened_at_) continue;
    const Demand run = run_since(mark);
    if (run.rate < low || run.rate > high) {
      // The longest run accepted may already reach back past the step. Take the one that shows the step best.
      if (last_step.at == kNever || last_step.at <= mark.at)
        last_step = (run.rate < low ? fastest : slowest).second;
      return last_step;
    }
    longest = mark;
    if (opened_at_ - mark.at < kShortestWitness || run.arrivals <= 0) continue;
    const auto floor = [&](double sigmas) {
      return poisson_bound(run.arrivals, -sigmas) * run.rate / run.arrivals;
    };
    // A run that falls between two trains must not pass for a step down.
    const double size = opened_at_ - mark.at < kLongestTrainGap ? std::max(run.lump, lump_) : run.lump;
    const double lumps = run.arrivals * run.lump / size;
    const auto ceiling = [&](double sigmas) { return poisson_bound(lumps + 1, sigmas) * run.rate / lumps; };
    low = std::max(low, floor(kSigmas));
    high = std::min(high, ceiling(kSigmas));
    if (const double bound = floor(kWitnessSigmas); bound > fastest.first) fastest = {bound, mark};
    if (const double bound = ceiling(kWitnessSigmas); bound < slowest.first) slowest = {bound, mark};
  }
  return longest;
}

Instant DemandEstimator::silent_from(double rate, double gaps) const {
  constexpr double kLongestSeconds = 10;
  return last_arrival_ + from_seconds(rate > 0 ? std::min(kLongestSeconds, gaps * lump() / rate) : 0);
}

void DemandEstimator::forget_before(Instant time) {
  const auto is_recent = [&](const Mark& mark) { return mark.at >= time && mark.at < opened_at_; };
  if (std::ranges::none_of(marks_, is_recent)) return;
  for (Mark& mark : marks_) mark = mark.at < time ? Mark{} : mark;
}

void DemandEstimator::rescale(double factor) {
  if (factor <= 0) arrivals_ = 0;
  const double closed = total_ - open_bytes_;
  for (Mark& mark : marks_) {
    mark.before = closed - (closed - mark.before) * factor;
    mark.squares_before = squares_ - (squares_ - mark.squares_before) * factor;
  }
}

double DemandEstimator::lump() const { return lump_ > 0 ? lump_ : open_bytes_; }

}  // namespace tidegate

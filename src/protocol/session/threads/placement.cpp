#include "session/threads/placement.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace tidegate {
namespace {

// Parts of a core. A thread above the second may be hiding any amount of work.
constexpr double kCrowded = 0.5;
constexpr double kFull = 0.7;

// Sent or received, as measured over loopback. Where it is less, a thread's time still passes no more than
// 0.9 cores before it counts as crowded.
constexpr Duration kDatagramCost = 7us;

// When all threads are in use, a new deal must promise this much less crowding.
constexpr double kWorthMoving = 0.8;

// At each review. A peak halves in 1.4 s.
constexpr double kFade = 0.99;

constexpr int kReviewsInMean = 5;

// One late review may only be a thread that has caught up.
constexpr int kLateReviews = 2;
constexpr Duration kCongestionMemory = 30s;

}  // namespace

Duration ThreadPlacement::work_in(const ThreadUsage& usage) {
  return std::max<Duration>(0s, usage.time - static_cast<std::int64_t>(usage.datagrams) * kDatagramCost);
}

void ThreadPlacement::watch_network(std::span<const Arrivals> threads) {
  std::int64_t lateness = 0;
  for (const Arrivals& thread : threads) lateness += thread.busy < kFull ? thread.lateness : 0;
  late_reviews_ = lateness > 0 ? std::min(late_reviews_ + 1, kLateReviews) : 0;
  congested_for_ =
      late_reviews_ == kLateReviews ? kCongestionMemory : std::max<Duration>(0s, congested_for_ - kReviewGap);
}

void ThreadPlacement::review(std::span<Shard> shards, SliceThreadId threads) {
  means_.resize(shards.size());
  peaks_.resize(shards.size());
  std::vector<double> latest(shards.size());
  std::vector<SliceThreadId> places(shards.size());
  std::ranges::transform(shards, latest.begin(), &Shard::work);
  std::ranges::transform(shards, places.begin(), &Shard::thread);
  const bool is_congested = congested_for_ > 0s;
  const double crowded = is_congested ? kFull : kCrowded;
  const Deal lately = judge(shards, latest, places);
  const bool is_full = !is_congested && lately.crowding > kFull;
  std::vector<double> expected(shards.size());
  for (std::size_t i = 0; i < shards.size(); ++i) {
    means_[i] += (latest[i] - means_[i]) / (is_full ? 1 : kReviewsInMean);
    peaks_[i] = is_congested ? peaks_[i] + (means_[i] - peaks_[i]) / kReviewsInMean
                             : std::max(means_[i], peaks_[i] * kFade);
    expected[i] = std::max(is_congested ? means_[i] : latest[i], peaks_[i]);
  }
  SliceThreadId count = is_full ? std::min(threads, 2 * lately.used) : 1;
  Deal best = deal(shards, expected, count);
  while (count < threads && best.crowding > crowded) best = deal(shards, expected, ++count);

  const Deal present = judge(shards, means_, std::move(places));
  const bool relieves = present.crowding > crowded &&
                        (best.used > present.used ||
                         judge(shards, means_, best.threads).crowding < kWorthMoving * present.crowding);
  if (!relieves && best.used >= present.used) return;
  for (std::size_t i = 0; i < shards.size(); ++i) shards[i].thread = best.threads[i];
}

ThreadPlacement::Deal ThreadPlacement::judge(std::span<const Shard> shards, std::span<const double> loads,
                                             std::vector<SliceThreadId> threads) {
  std::array<double, kMostSliceThreads> sums{};
  std::array<int, kMostSliceThreads> counts{};
  Deal deal{std::move(threads)};
  for (std::size_t i = 0; i < shards.size(); ++i) {
    if (!shards[i].owned) continue;
    const SliceThreadId thread = deal.threads[i];
    sums.at(thread) += loads[i];
    if (++counts.at(thread) == 1) {
      ++deal.used;
    } else {
      deal.crowding = std::max(deal.crowding, sums.at(thread));
    }
  }
  return deal;
}

// The busiest shard first, each to the thread that has least so far.
ThreadPlacement::Deal ThreadPlacement::deal(std::span<const Shard> shards, std::span<const double> loads,
                                            SliceThreadId threads) {
  std::vector<std::size_t> order(shards.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t shard) { return std::pair(-loads[shard], shard); });
  std::vector<double> sums(threads);
  std::vector<SliceThreadId> places(shards.size());
  for (const std::size_t shard : order) {
    if (!shards[shard].owned) continue;
    const auto lightest = std::ranges::min_element(sums);
    *lightest += loads[shard];
    places[shard] = static_cast<SliceThreadId>(lightest - sums.begin());
  }
  return judge(shards, loads, std::move(places));
}

}  // namespace tidegate

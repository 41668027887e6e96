#include "session/threads/placement.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace tidegate {
namespace {

// Parts of a core. A thread above the second may be hiding any amount of work.
constexpr double kCrowded = 0.5;
constexpr double kFull = 0.7;

// When all threads are in use, a new deal must promise this much less crowding.
constexpr double kWorthMoving = 0.8;

// At each review. A peak halves in 1.4 s.
constexpr double kFade = 0.99;

constexpr int kReviewsInMean = 5;

}  // namespace

void ThreadPlacement::review(std::span<Shard> shards, SliceThreadId threads, double receiving) {
  means_.resize(shards.size());
  peaks_.resize(shards.size());
  std::vector<double> latest(shards.size());
  std::vector<SliceThreadId> places(shards.size());
  std::ranges::transform(shards, latest.begin(), &Shard::work);
  std::ranges::transform(shards, places.begin(), &Shard::thread);
  const bool is_full = judge(shards, latest, places).crowding > kFull;
  std::vector<double> expected(shards.size());
  for (std::size_t i = 0; i < shards.size(); ++i) {
    means_[i] += (latest[i] - means_[i]) / (is_full ? 1 : kReviewsInMean);
    peaks_[i] = std::max(means_[i], peaks_[i] * kFade);
    expected[i] = std::max(latest[i], peaks_[i]);
  }
  const Deal present = judge(shards, means_, std::move(places));
  const double on_gathering = present.used > 1 ? receiving : 0;
  const SliceThreadId most = std::max(threads, 2U) - 1;
  SliceThreadId count = is_full ? most : 1;
  Deal best = deal(shards, expected, count);
  while (count < most && best.crowding + (count == 1 ? on_gathering : 0) > kCrowded)
    best = deal(shards, expected, ++count);

  const bool relieves = present.crowding > kCrowded &&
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

// The busiest shard first, each to the thread that has least so far. One that is not owned waits where
// it will run.
ThreadPlacement::Deal ThreadPlacement::deal(std::span<const Shard> shards, std::span<const double> loads,
                                            SliceThreadId count) {
  std::vector<SliceThreadId> places(shards.size(), kReceivingThread);
  if (count == 1) return judge(shards, loads, std::move(places));
  std::vector<std::size_t> order(shards.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t shard) { return std::pair(-loads[shard], shard); });
  std::vector<double> sums(count);
  SliceThreadId waiting = 0;
  for (const std::size_t shard : order) {
    const auto lightest = static_cast<SliceThreadId>(std::ranges::min_element(sums) - sums.begin());
    if (shards[shard].owned) sums[lightest] += loads[shard];
    places[shard] = kReceivingThread + 1 + (shards[shard].owned ? lightest : waiting++ % count);
  }
  return judge(shards, loads, std::move(places));
}

}  // namespace tidegate

#include "policy/busy_limits.h"

#include <algorithm>

namespace tidegate {
namespace {

// In bytes. It keeps the share busy if arrivals come at random times.
[[nodiscard]] double random_buffer(const Demand& demand, double share) {
  return std::max(buffer_for(demand.rate, demand.lump, share), tuning::kFewestLumps * demand.train);
}

}  // namespace

Limits queueing_limits(const Demand& demand, double share, Duration longest_queue) {
  const double buffer = random_buffer(demand, share);
  // A pause is lost for good unless the share catches up, and with little overload there are many.
  const double catching_up = std::max(0.0, buffer - 1.5 * tuning::kFewestLumps * demand.train);
  const double queued = std::min(2 * buffer, tuning::kMostHeldBytes / 3.0);
  return {.burst = catching_up + share * to_seconds(tuning::kBatchSpan),
          .queue = std::min(longest_queue, from_seconds(queued / std::max(1.0, share))),
          .lump = demand.train,
          .catch_up = tuning::kLongestBurst};
}

Duration needed_queue(Duration queue, const Demand& demand, const Evenness& evenness, double share) {
  // Even gaps show sooner than even stretches do.
  const double randomness =
      std::min(evenness.randomness(), tuning::kRandomMargin * demand.scatter / demand.lump);
  const auto time_for = [&](double bytes) { return from_seconds(bytes / std::max(1.0, share)); };
  const double bytes = std::max(tuning::kRandomMargin * randomness * 2 * random_buffer(demand, share),
                                (tuning::kFewestLumps - 1) * tuning::kFullPacket);
  return std::max(std::min(queue, std::max(tuning::kShortQueue, time_for(bytes))),
                  std::min(time_for(evenness.longest_lull()), tuning::kLongestQueue));
}

Limits busy_pool(const Demand& asked, const Evenness& evenness, double share, double cap, bool huge_trains,
                 Duration round_trip) {
  // A token counts for a round trip longer than a second, and so keeps that much of a burst out of some
  // second.
  const double spread =
      std::max(tuning::kSpreadLoss / to_seconds(round_trip + tuning::kPoolQueue), 1.2) * cap;
  if (!needs_queue(asked, cap))
    return {random_buffer(asked, share) + share * to_seconds(tuning::kBatchSpan), tuning::kPoolQueue,
            asked.train, spread};
  Limits limits =
      queueing_limits(asked, share, huge_trains ? tuning::kLongestHugeHold : tuning::kLongestQueue);
  limits.spread = std::min(spread, 3 * cap);
  // However regular they are, long trains need all of it to get over the hole that a fault leaves.
  if (!huge_trains && asked.train <= kSmallestBuffer)
    limits.queue = needed_queue(limits.queue, asked, evenness, share);
  return limits;
}

}  // namespace tidegate

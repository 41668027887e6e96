#include "policy/busy_limits.h"

#include <algorithm>

#include "policy/knob.h"

namespace tidegate {
namespace {

// In bytes. It keeps the share busy if arrivals come at random times.
[[nodiscard]] double random_buffer(const Demand& demand, double share) {
  return std::max(buffer_for(demand.rate, demand.lump, share), tuning::kFewestLumps * demand.train);
}

}  // namespace

// Paced packets and TCP keep a share busy with far less, and would only fill a long queue. So it starts
// short, and grows as far as pauses have shown that it must.
Limits queueing_limits(const Demand& demand, double share, Duration regret, bool huge_trains) {
  const auto time_for = [&](double bytes) { return from_seconds(bytes / std::max(1.0, share)); };
  const double buffer = random_buffer(demand, share);
  Duration queue = time_for(std::min(2 * buffer, tuning::kMostHeldBytes / 3.0));
  if (!huge_trains) {
    const Duration shortest = std::max(
        tuning::kShortQueue, time_for(std::max(KNOB(QP, 3) * tuning::kFullPacket, std::max(KNOB(QT, 1.5) * demand.train, KNOB(SC, 0) * buffer * std::max(0.0, demand.scatter / demand.lump - KNOB(SC0, 0))))));
    queue = std::min({queue, shortest + static_cast<int>(KNOB(GAIN, 4)) * regret, tuning::kLongestQueue});
  }
  // A pause is lost for good unless the share catches up, and with little overload there are many.
  return {.burst = std::max(0.0, buffer - 1.5 * tuning::kFewestLumps * demand.train) +
                   share * to_seconds(tuning::kPoolBurst),
          .queue = std::min(queue, tuning::kLongestHugeHold),
          .lump = demand.train,
          .catch_up = tuning::kLongestBurst};
}

Limits busy_pool(const Demand& asked, double share, double cap, Duration regret, bool huge_trains,
                 Duration round_trip) {
  // A token counts for a round trip longer than a second, and so keeps that much of a burst out of some
  // second.
  const double spread = std::max(tuning::kSpreadLoss / to_seconds(round_trip + tuning::kPoolQueue), 1.2) * cap;
  if (!needs_queue(asked, cap))
    return {random_buffer(asked, share) + share * to_seconds(tuning::kPoolBurst), tuning::kPoolQueue,
            asked.train, spread};
  Limits limits = queueing_limits(asked, share, regret, huge_trains);
  limits.spread = std::min(spread, 3 * cap);
  return limits;
}

}  // namespace tidegate

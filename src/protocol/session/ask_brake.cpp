#include "session/ask_brake.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "policy/tuning.h"

namespace tidegate {

void AskBrake::count(Instant now, std::uint64_t sequence, std::size_t asks) {
  if (asks == 0) return;
  batches_.push_back({sequence, asks + tuning::kAsksForFrame, now});
  asks_ += batches_.back().asks;
}

void AskBrake::acknowledge(Instant now, std::uint64_t sequence) {
  for (; !batches_.empty() && batches_.front().sequence <= sequence; batches_.pop_front()) {
    const Batch& batch = batches_.front();
    asks_ -= batch.asks;
    // Once in each round trip, as only then has the last step had its effect. A stall thus counts once.
    if (batch.sent < measured_at_) continue;
    const Duration since = std::min<Duration>(now - std::exchange(measured_at_, now), 1s);
    const Duration sample = std::clamp<Duration>(now - batch.sent - path_, 0s, tuning::kLongestBacklogSample);
    // Round trips are short once the owner has caught up, and all that waits would swamp it again.
    backlog_ += std::max((sample - backlog_) / tuning::kBacklogRounds, -since / tuning::kBrakeRelease);
  }
}

std::size_t AskBrake::room(Instant now) const {
  // An owner that is swamped acknowledges nothing for a while.
  const Duration backlog =
      batches_.empty() ? backlog_ : std::max(backlog_, now - batches_.front().sent - path_);
  const double region =
      std::max(tuning::kFewestOpenAsks,
               tuning::kMostOpenAsks * std::exp2(-to_seconds(backlog) / to_seconds(tuning::kAskHalving)));
  // Asks that are still on the wire are no load yet.
  const double on_the_way = 1 + to_seconds(path_) / to_seconds(tuning::kUsualBacklog);
  const auto most = static_cast<std::size_t>(std::ceil(region * on_the_way / static_cast<double>(servers_)));
  return most - std::min(most, asks_);
}

}  // namespace tidegate

#include "policy/advance.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

namespace tidegate {
namespace {

// A share evens out its traffic over this many seconds.
constexpr double kSpan = to_seconds(tuning::kLongestDebt);

[[nodiscard]] double swing(double rate, double lump) { return std::sqrt(rate * lump / kSpan); }
[[nodiscard]] double swing(const ThinFlow& flow) {
  return swing(flow.claim->demand.rate, flow.claim->demand.lump);
}

// A report can outlast its flow by a second.
[[nodiscard]] bool is_waiting(const ThinFlow& flow) { return flow.slice == 0 && flow.claim->is_live; }

// What is left of `left` once every thin flow has its mean, and the pool what it must keep.
[[nodiscard]] double room_in(double left, const Situation& situation, std::span<const ThinFlow> flows) {
  double unreported = situation.pooled.rate;
  for (const ThinFlow& flow : flows) {
    const Claim& claim = *flow.claim;
    // If the flow moves, the pool must carry it until its slice has come back.
    const double recall = tuning::kMoveRoundTrips * to_seconds(claim.round_trip + tuning::kPoolQueue);
    left -= claim.demand.rate * (1 + recall / kSpan);
    if (is_waiting(flow)) unreported -= claim.demand.rate;
  }
  unreported = std::max(0.0, unreported);
  return left - unreported - tuning::kErrors * swing(unreported, situation.asked.train) - kSmallestUsefulRate;
}

}  // namespace

void pay_in_advance(const Situation& situation, std::span<ThinFlow> flows, double left) {
  const double room = room_in(left, situation, flows);
  const double margins = tuning::kAdvancePart * room;
  double held_swings = 0;
  double waiting_swings = 0;
  double filling = 0;
  absl::InlinedVector<ThinFlow*, 128> waiting;
  for (ThinFlow& flow : flows) {
    if (flow.slice > 0) held_swings += swing(flow);
    if (flow.claim->has_new_slice) filling += flow.claim->demand.rate;
    if (!is_waiting(flow) || flow.claim->reach != Reach::kNear) continue;
    waiting.push_back(&flow);
    waiting_swings += swing(flow);
  }
  const double width = std::clamp(margins / std::max(1.0, held_swings + waiting_swings),
                                  tuning::kFewestSwings, tuning::kMostSwings);
  const auto wanted = [&](const ThinFlow& flow) { return flow.claim->demand.rate + width * swing(flow); };

  // A slice that is taken away loses its savings. So the estimates' noise may resize one, but never ends it.
  for (ThinFlow& flow : flows) {
    if (flow.slice > 0 && std::abs(wanted(flow) - flow.slice) > std::max(width, 1.0) * swing(flow) / 2)
      flow.slice = wanted(flow);
  }
  std::ranges::stable_sort(waiting, std::greater{},
                           [](const ThinFlow* flow) { return flow->claim->demand.arrivals(); });
  for (ThinFlow* const flow : waiting) {
    // A new slice has no savings, so much of its flow still comes to the pool. Only a few are new at a time.
    if (filling > room) break;
    const bool holds_a_train = wanted(*flow) * kSpan >= 2 * flow->claim->demand.lump;
    if (!holds_a_train || tuning::kFewestSwings * (held_swings + swing(*flow)) > margins) continue;
    flow->slice = wanted(*flow);
    held_swings += swing(*flow);
    filling += flow->claim->demand.rate;
  }
}

}  // namespace tidegate

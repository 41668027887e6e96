// The burst and the queue of a slice.
#include <algorithm>

#include "datapath/gate_table.h"
#include "datapath/lanes.h"
#include "policy/busy_limits.h"

namespace tidegate {
namespace {

// The slice gets the burst and the queue that the pool would have for the same traffic.
void stand_in_for_pool(Instant now, const Gate& gate, Limits& limits) {
  const double rate = gate.shaper.rate();
  const double longest_burst = rate * to_seconds(tuning::kLongestBurst);
  const Duration for_tcp = from_seconds(tuning::kMostLumps * tuning::kFullPacket / std::max(1.0, rate));
  limits.queue = std::max(limits.queue, std::min(for_tcp, tuning::kShortQueue));
  Demand demand = gate.demand.demand();
  const double packet = std::max<double>(gate.lane.packet_bytes, tuning::kFullPacket);
  demand.train -= std::clamp(demand.train - packet, 0.0, gate.batch_bytes());
  if (needs_queue(demand, rate)) {
    limits = queueing_limits(demand, rate, tuning::kLongestQueue);
    limits.queue = needed_queue(limits.queue, demand, gate.evenness, rate);
    limits.burst = std::min(limits.burst, longest_burst);
    limits.most_ahead = tuning::kLongestBurst;
  }
  if (gate.fairness.full || now < gate.full_at + tuning::kFullMemory) return;
  limits.burst = std::max(limits.burst, std::min(tuning::kMostLumps * gate.demand.lump(), longest_burst));
  // A new slice lies idle until the pool's last burst is paid for.
  limits.queue = std::max(limits.queue, std::clamp(from_seconds(tuning::kLongestBurstBytes / rate),
                                                   tuning::kLongestBurst, tuning::kLongestQueue));
}

}  // namespace

// With a pool, what would wait for long at a slice is asked for instead.
void GateTable::retune(Instant now, Gate& gate) const {
  const double rate_before = gate.shaper.rate();
  gate.shaper.follow(now, gate.allowance.meter(), gate.allowance.cap());
  const double rate = gate.shaper.rate();
  if (rate != rate_before) {
    gate.overloaded_at = kLongAgo;
    gate.mean_share.follow(collected_at_, now, gate.allowance.meter().share());
  }
  // A new lease, or the end of an even share, cuts a slice under its queue just as a grant does.
  if (rate < rate_before) gate.cut_at = now;
  if (gate.demand.rate() > rate) gate.overloaded_at = now;
  const double lumps = buffer_for(gate.demand.rate(), gate.demand.lump(), rate);
  const double cap = std::max(1.0, bytes_per_second(kWholeCap, gate.allowance.cap()));
  Duration queue = std::clamp(from_seconds(tuning::kSliceQueueBytes / cap), tuning::kShortestSliceQueue,
                              tuning::kLongestSliceQueue);
  if (!has_pool(gate)) {
    double most = tuning::kMostLumps * gate.demand.lump();
    // A dense flow has no lulls, and its lump grows with its rate.
    if (gate.demand.rate() >= tuning::kDenseArrivals * gate.demand.lump())
      most = std::min(most, std::max(lumps, tuning::kLongestBurstBytes));
    queue = std::clamp(from_seconds(most / std::max(most, rate)), queue, tuning::kLongestHold);
    // A packet within a minimum must be able to wait longer than the others.
    if (gate.addresses != nullptr && gate.addresses->has_minimum_in_use())
      queue = std::min(queue, tuning::kLongestHold - extra_queue(Priority::kGuaranteed));
  }
  // An overloaded share with no pool behind it is paced: a burst would leave a hole in every later second.
  const double burst =
      gate.fairness.full && has_pool(gate)
          ? std::min(lumps, std::max(2 * gate.demand.lump(), rate * 2 * to_seconds(tuning::kUsualStall)))
      : !has_pool(gate) && now < gate.overloaded_at + tuning::kOverloadMemory
          ? tuning::kPacedLumps * gate.demand.lump()
          : lumps;
  Limits limits{.burst = burst + rate * to_seconds(tuning::kSliceBurst),
                .queue = queue,
                .catch_up = tuning::kUsualStall,
                .debt = is_leased(state_) ? tuning::kLongestDebt : tuning::kLongestHeadlessDebt};
  if (gate.has_whole_cap() && has_pool(gate) && !gate.pays_other_caps(now))
    stand_in_for_pool(now, gate, limits);
  if (!has_pool(gate)) {
    gate.tcp.adapt(limits, rate, rate);
  } else if (gate.fairness.full || gate.slice_is_all || now < gate.full_at + tuning::kFullMemory) {
    gate.tcp.adapt(limits, rate, cap);
  }
  // Each round trip of a short download would otherwise wait for its tokens.
  if (has_pool(gate) && !gate.has_own_slice && gate.tcp.is_mostly_tcp())
    limits.burst = std::max(limits.burst, tuning::kLongestBurstBytes);
  gate.shaper.set_limits(limits);
  if (lanes_ != nullptr) lanes_->review(now, gate);
}

}  // namespace tidegate

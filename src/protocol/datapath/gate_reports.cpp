// What a server tells the owners of its caps.
#include <algorithm>
#include <cmath>

#include "datapath/gate_table.h"
#include "datapath/lanes.h"

namespace tidegate {
namespace {

void filter_pulse(Instant now, Gate& gate) {
  const double slice = bytes_per_second(gate.allowance.slice(), gate.allowance.cap());
  // So much demand without a slice may be the last pulse itself, which must not be put back.
  const double surge = tuning::kSurgeLoad * bytes_per_second(kWholeCap, gate.allowance.cap());
  const bool is_steady = slice > 0 || gate.told.rate < surge;
  // A flow between two full caps fills its part, though it counts only as far as the other one passes it.
  const bool is_overloaded = gate.told.rate > slice || gate.told.limit > 0;
  gate.pulse.follow(now, gate.demand, gate.told, gate.fairness.full && is_steady, is_overloaded);
}

// A cap with room gives no advance to a flow with a limit. Only one that waits at a full pool needs that.
[[nodiscard]] double limit_of(Instant now, const Gate& gate) {
  return gate.fairness.full || gate.joint.is_pooled(now) ? gate.joint.rate(now, gate.told.rate) : 0;
}

// The further it is above the slice, the less a change matters.
[[nodiscard]] bool has_new_limit(Instant now, const Gate& gate, double slice) {
  if (!gate.fairness.full && (gate.told.limit > 0) != gate.joint.is_pooled(now)) return true;
  const auto near = [&](double limit) { return limit > 0 ? std::min(limit, 2 * slice) : 2 * slice; };
  const double told = near(gate.told.limit);
  return std::abs(near(limit_of(now, gate)) - told) >
         std::max(gate.joint.tolerance() * told, (told - slice) / 2);
}

// The part by which the rate may be wrong. From 1 on it goes unreported, and the flow relies on the pool.
// Huge trains stay that rough however much they offer, and a far server has no pool. So it reports those that
// could fill the cap, unless others already do, or it has no queue in which to spread them.
[[nodiscard]] double doubt_of(const GateTable& gates, const Gate& gate) {
  const double doubt = tuning::kErrors * gate.demand.error();
  if (gates.has_pool(gate) || !allows_tokens(gates.state())) return doubt;
  if (gate.allowance.slice() == 0 || gate.allowance.is_lent()) return doubt;
  const double cap = bytes_per_second(kWholeCap, gate.allowance.cap());
  const bool fills_cap = gate.demand.rate() >= cap * (gate.told.rate > 0 ? tuning::kStillDense : 1);
  return fills_cap && gate.demand.lump() > tuning::kHugeLump * cap ? std::min(doubt, 0.5) : doubt;
}

// Whether its slice is about to delay its TCP, and more could be had.
[[nodiscard]] bool is_held_up(Instant now, const GateTable& gates, const Gate& gate, const Lanes* lanes) {
  if (!gate.tcp.is_mostly_tcp() || gate.fairness.full || !gates.has_pool(gate)) return false;
  if (now < gate.raised_at + tuning::kBatchSpan) return false;  // The backlog is the old slice's.
  if (!gate.allowance.is_lent()) return now < gate.asked_at + tuning::kSliceBurst;
  const Bucket& bucket = lanes->buckets()[gate.cap];
  return 3 * bucket.backlog(now) > bucket.depth();  // Well before TCP's part of the lane is full.
}

// TCP that wants a slice has only paused, however silent it is.
[[nodiscard]] double rate_to_tell(Instant now, const Gate& gate, double rate) {
  return std::max(rate * gate.tcp.pressure(), gate.tcp.wanted(now) > 0 ? tuning::kFullPacket : 0);
}

[[nodiscard]] Instant next_look(const Gate& gate) {
  const Instant silent_at = gate.demand.silent_at();
  return silent_at == kNever && gate.told.wanted > 0 ? gate.tcp.wanted_until() : silent_at;
}

// Whether the owner would plan differently if it knew.
[[nodiscard]] bool has_news(Instant now, const Gate& gate, double doubt) {
  if (gate.pulse.is_holding(now)) return false;
  if (gate.tcp.wanted(now) != gate.told.wanted) return true;
  const double rate = rate_to_tell(now, gate, gate.demand.rate());
  const double told = gate.told.rate;
  const double slice = bytes_per_second(gate.allowance.slice(), gate.allowance.cap());
  if (!gate.has_own_slice && told == 0 && rate < tuning::kDefaultSliceUse * slice) return false;
  // The further the slice is from the demand, the less a change matters.
  // But a flow that pays two full caps passes only the lesser of its slices, so both must follow it.
  // And a first report that was too high can make a cap look full.
  const bool was_rough = rate < told && 2 * gate.demand.error() < gate.told_error;
  const double slack = was_rough || gate.joint.is_in_use(gate.demand.last_arrival())
                           ? 0
                           : std::min(told, std::abs(slice - told)) / 3;
  const double tolerance = std::max(tuning::kFinestChange * told, slack);
  if (std::abs(rate - told) > std::max(tolerance, doubt * rate)) return true;
  if (told == 0) return false;
  if (has_new_limit(now, gate, slice)) return true;
  if (gate.pays_other_caps(now) != gate.told.pays_other_caps) return true;
  // The first trains are taken for smaller ones, and must not keep the slice that this got them.
  const double lumps = gate.demand.lump() / gate.told.lump;
  if (doubt > tuning::kRoughEstimate)
    return lumps > 2 && gate.has_own_slice && slice > 0 && gate.fairness.full;
  return lumps > 2 || lumps < 0.5;
}

// A flow that is too thin to measure well relies on the pool. Without one, a minimum needs a rough report.
[[nodiscard]] bool needs_slice(const GateTable& gates, const Gate& gate, const AddressRoom& room) {
  return !gates.has_pool(gate) && gate.demand.rate() > 0 && room.minimums != nullptr &&
         room.minimums->rate_of(gate.cap, gate.last_key) > 0;
}

[[nodiscard]] bool has_news(Instant now, const GateTable& gates, const Gate& gate, const AddressRoom& room) {
  const bool lacks_slice = gate.has_own_slice && gate.told.rate == 0 && needs_slice(gates, gate, room);
  return lacks_slice || has_news(now, gate, doubt_of(gates, gate));
}

}  // namespace

std::vector<Holding> GateTable::holdings(Instant now, ShardId shard) {
  keep_up(now);
  std::vector<Holding> holdings;
  for (const auto& gate : shards_[shard].gates) {
    gate->slice_is_all = false;
    if (gate->fairness_version != kNoFairness) gate->fairness_version = kStaleFairness;
    if (gate->addresses != nullptr) gate->addresses->relist(now);
    const Allowance& allowance = gate->allowance;
    // However rough, these figures tell the owner which caps had better not start on default slices.
    gate->demand.update(now);
    const bool is_busy =
        gate->told.rate > 0 || gate->demand.rate() > bytes_per_second(ladder_.even, allowance.cap());
    gate->told = {};
    gate->unasked_demand = 0;
    if (!gate->has_own_slice && !is_busy && allowance.owed(now) == 0 && gate->tokens_paid_by <= now &&
        !queued_.has(gate->cap))
      continue;
    holdings.push_back({.report = tell(now, *gate, is_busy),
                        .has_own_slice = gate->has_own_slice,
                        .slice = allowance.slice(),
                        .owed = allowance.owed(now),
                        .owed_until = allowance.owed_until(),
                        .tokens_paid_by = gate->tokens_paid_by});
  }
  return holdings;
}

GateTable::MostHeld GateTable::most_held(Instant now, ShardId shard) const {
  MostHeld most{.share = default_slice(shard)};
  for (const auto& gate : shards_[shard].gates) {
    const Allowance& allowance = gate->allowance;
    const Share held = std::max(allowance.slice(), allowance.meter().share());
    most.share = std::max(most.share, held + allowance.owed(now));
    most.tokens_paid_by = std::max(most.tokens_paid_by, gate->tokens_paid_by);
  }
  return most;
}

GateTable::News GateTable::next_report(Instant now, ShardId shard) {
  Ring<CapId>& due = shards_[shard].reports_due;
  Gate* const gate = find(due.front());
  due.pop_front();
  gate->report_due = false;
  News news;
  if (std::exchange(gate->list_due, false) && gate->addresses != nullptr)
    news.addresses = gate->addresses->list(now);
  gate->demand.update(now);
  filter_pulse(now, *gate);
  if (has_news(now, *this, *gate, address_room_) || queued_.has_news(gate->cap)) {
    news.report = report(now, gate->cap);
  } else if (gate->told.rate > 0) {
    silences_.wake(gate->cap, *gate, next_look(*gate));
  }
  return news;
}

Report GateTable::report(Instant now, CapId cap) {
  Gate& gate = open(now, cap);
  if (gate.pulse.is_holding(now)) return {cap, gate.told, gate.fairness_version, queued_.tell(now, gate)};
  // A few packets say too little to plan by.
  return tell(now, gate, doubt_of(*this, gate) < 1 || needs_slice(*this, gate, address_room_));
}

Report GateTable::tell(Instant now, Gate& gate, bool has_demand) {
  const double before = gate.told.rate;
  gate.told = has_demand ? gate.demand.demand() : Demand{};
  gate.told.rate = rate_to_tell(now, gate, gate.told.rate);
  gate.told.wanted = gate.tcp.wanted(now);
  // However unevenly TCP sends, it keeps a slice busy, and would leave a margin in the pool idle.
  gate.told.is_tcp = gate.tcp.is_mostly_tcp();
  if (gate.told.is_tcp) gate.told.noise = 0;
  if (gate.addresses != nullptr && std::max(before, gate.told.rate) > 2 * std::min(before, gate.told.rate))
    gate.addresses->hurry(now);
  gate.told_error = static_cast<float>(gate.demand.error());
  gate.told.limit = limit_of(now, gate);
  gate.told.pays_other_caps = gate.pays_other_caps(now);
  // A deadline in the past would look like a stall.
  if (gate.told.rate > 0) silences_.wake(gate.cap, gate, std::max(now, next_look(gate)));
  return {gate.cap, gate.told, gate.fairness_version, queued_.tell(now, gate)};
}

void GateTable::count_demand(Instant now, Gate& gate, double bytes, Instant arrived) {
  gate.offered.add(arrived - collected_at_, bytes);
  gate.evenness.add(arrived, bytes, gate.demand.lump(), gate.shaper.rate());
  if (!gate.demand.add(arrived, bytes)) return;
  gate.demand.expect_swings(gate.tcp.pause());
  if (is_held_up(now, *this, gate, lanes_)) {
    gate.tcp.want_more(now, std::max(gate.shaper.rate(), gate.demand.rate()),
                       bytes_per_second(kWholeCap, gate.allowance.cap()));
  }
  queued_.note_traffic(gate);
  filter_pulse(now, gate);
  retune(now, gate);
  if (!gate.report_due && has_news(now, *this, gate, address_room_)) queue_report(gate);
}

void GateTable::follow_kernel_queue(Instant now, bool is_held_up,
                                    absl::FunctionRef<KernelQueue(CapId)> queue_of) {
  queued_.follow(now, *this, is_held_up, queue_of, [&](CapId cap) { queue_report(open(now, cap)); });
}

void GateTable::queue_report(Gate& gate) {
  if (std::exchange(gate.report_due, true)) return;
  shards_[gate.shard].reports_due.push_back(gate.cap);
  stirred_[gate.shard] = true;
}

}  // namespace tidegate

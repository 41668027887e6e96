#include "datapath/gate_table.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/check.h"
#include "base/slots.h"
#include "datapath/lanes.h"
#include "policy/busy_limits.h"

namespace tidegate {
namespace {

// Each gate is looked at about this often, a few at a time, to see whether it can be closed.
constexpr Duration kClosingRound = 2s;
constexpr std::int64_t kMostClosedAtOnce = 128;

// A pass over more gates than this may outlast a lease. A turn this long shows that it has.
constexpr std::size_t kManyGates = 100'000;
constexpr Duration kLongTurn = 100ms;

void filter_pulse(Instant now, Gate& gate) {
  const double slice = bytes_per_second(gate.allowance.slice(), gate.allowance.cap());
  // So much demand without a slice may be the last pulse itself, which must not be put back.
  const double surge = tuning::kSurgeLoad * bytes_per_second(kWholeCap, gate.allowance.cap());
  const bool is_steady = slice > 0 || gate.told.rate < surge;
  // A flow between two full caps fills its part, though it counts only as far as the other one passes it.
  const bool is_overloaded = gate.told.rate > slice || gate.told.limit > 0;
  gate.pulse.follow(now, gate.demand, gate.told, gate.fairness.full && is_steady, is_overloaded);
}

// The further it is above the slice, the less a change matters.
[[nodiscard]] bool has_new_limit(Instant now, const Gate& gate, double slice) {
  const auto near = [&](double limit) { return limit > 0 ? std::min(limit, 2 * slice) : 2 * slice; };
  const double told = near(gate.told.limit);
  return std::abs(near(gate.joint.rate(now, gate.told.rate)) - told) >
         std::max(gate.joint.tolerance() * told, (told - slice) / 2);
}

// Whether the owner would plan differently if it knew.
[[nodiscard]] bool has_news(Instant now, const Gate& gate) {
  if (gate.pulse.is_holding(now)) return false;
  const double rate = gate.demand.rate() * gate.tcp.pressure();
  const double told = gate.told.rate;
  const double slice = bytes_per_second(gate.allowance.slice(), gate.allowance.cap());
  if (!gate.has_own_slice && told == 0 && rate < tuning::kDefaultSliceUse * slice) return false;
  const double doubt = tuning::kErrors * gate.demand.error();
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
  limits.queue = std::max(limits.queue,
                          std::min(from_seconds(tuning::kLongestBurstBytes / rate), tuning::kLongestQueue));
}

// A packet counts as offered when its fate is known. So the last to come, which are still held, open the next
// second's profile.
Profile take_profile(Gate& gate) {
  Profile profile = std::exchange(gate.offered, {});
  float& carried = gate.offered.parts.front();
  for (float& part : std::views::reverse(profile.parts)) {
    const float bytes = std::clamp(static_cast<float>(gate.held_bytes) - carried, 0.0F, part);
    part -= bytes;
    carried += bytes;
  }
  return profile;
}

[[nodiscard]] bool is_quiet(Instant now, const Gate& gate) {
  return !gate.has_own_slice && gate.held_bytes == 0 && !gate.report_due && gate.told.rate <= 0 &&
         std::max(gate.demand.last_arrival(), gate.tokens_paid_by) + kClosingRound <= now;
}

}  // namespace

void GateTable::set_limits(Instant now, GroupId group, const GroupLimits& limits) {
  check(group != kNoGroup, "slot 0 is no group");
  keep_up(now);
  cover_slot(limits_, group);
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    // Workers report no demand for a blocked cap, so it may have drops but no gate.
    if (limits_[group].cap(direction) == kBlocked) look_for_drops(now, cap_id(group, direction));
    Gate* const gate = find(cap_id(group, direction));
    if (gate == nullptr) continue;
    if (lanes_ != nullptr) lanes_->gather(*gate);
    if (limits.serial != limits_[group].serial || limits.shadow != limits_[group].shadow ||
        (limits.cap(direction) == kBlocked) != gate->is_blocked())
      take_usage(*gate, parked_);
    gate->allowance.set_cap(now, ladder_, limits.cap(direction));
    retune(now, *gate);
  }
  const GroupLimits before = std::exchange(limits_[group], limits);
  const auto shape = [](const GroupLimits& of) {
    return std::tuple(of.caps[0] == kUnlimited, of.caps[1] == kUnlimited, of.caps[0] == kBlocked,
                      of.caps[1] == kBlocked, of.shadow, of.parent);
  };
  paths_changed_ |= shape(before) != shape(limits);
  if (lanes_ != nullptr) lanes_->set_limits(now, group, before);
}

void GateTable::set_ladder(Instant now, const Ladder& ladder) {
  // A lapse must be felt even if a renewal follows at once: in between, others may have relied on it.
  keep_up(now);
  const bool same_shares = ladder.has_same_shares(ladder_);
  ladder_ = ladder;
  if (!same_shares || ladder_.state(now) != state_) follow_ladder(now);
  if (lanes_ != nullptr) lanes_->buckets().set_ladder(now, ladder_);
}

void GateTable::set_default_slice(Instant now, ShardId shard, Share slice, Instant since) {
  keep_up(now);
  ShardState& state = shards_[shard];
  if (slice == state.default_slice) return;
  if (slice > state.default_slice) state.default_since = since;
  state.default_slice = slice;
  for_each_gate(state.gates, [&](Gate& gate) {
    if (gate.has_own_slice) return;
    gate.allowance.replace(now, ladder_, slice, std::max(since, state_since_));
    retune(now, gate);
  });
}

Instant GateTable::grant(Instant now, CapId cap, Share slice, Instant since, bool is_default) {
  keep_up(now);
  Gate& gate = open(now, cap);
  gate.has_own_slice = !is_default;
  if (slice != gate.allowance.slice()) (slice > gate.allowance.slice() ? gate.raised_at : gate.cut_at) = now;
  gate.slice_is_all = gate.slice_is_all && slice > 0 && !is_default;
  if (is_default) {
    gate.allowance.replace(now, ladder_, std::min(slice, default_slice(gate.shard)), now);
    gate.told = {};
    advise(now, {.cap = cap});
  }
  const Instant free_from =
      is_default ? now : gate.allowance.grant(now, ladder_, slice, std::max(since, state_since_));
  retune(now, gate);
  return free_from;
}

void GateTable::advise(Instant now, const Advice& advice) {
  Gate& gate = open(now, advice.cap);
  if (gate.fairness.full) gate.full_at = now;
  advise_addresses(now, gate, std::exchange(gate.fairness, advice.fairness).is_shared);
  gate.fairness_version = advice.version;
  // Advice can outlive its slice. Without one, only asks tell the owner of the demand.
  gate.slice_is_all = advice.slice_is_all && gate.allowance.slice() > 0;
  retune(now, gate);
}

// The owner must hear of an address that was here before the advice, as its next packet may be a long time
// coming. And once a cap is no longer shared, it has forgotten all but one.
void GateTable::advise_addresses(Instant now, Gate& gate, bool was_shared) {
  if (was_shared && !gate.fairness.is_shared) gate.addresses.reset();
  if (gate.fairness == Fairness{}) return gate.addresses.reset();
  const bool is_new = gate.addresses == nullptr;
  if (is_new) gate.addresses = std::make_unique<AddressShares>(now, gate.cap, address_room_);
  gate.addresses->advise(now, gate.fairness);
  if (is_new && !was_shared && gate.last_key != 0) {
    std::ignore = gate.addresses->odds(now, gate.last_key);
    gate.list_due = true;
    // Steady traffic will soon ask or report, so a cap with one address costs no datagram more.
    if (gate.demand.rate() == 0) queue_report(gate);
  }
  schedule_list(now, gate);
}

void GateTable::take_answer(Instant now, const AddressList& answer) {
  const Gate* const gate = find(answer.cap);
  if (gate == nullptr || gate->addresses == nullptr) return;
  gate->addresses->take_answer(now, answer);
  schedule_list(now, *gate);
}

Odds GateTable::odds(Instant now, Gate& gate, MemberKey key) {
  if (gate.addresses == nullptr) return {};
  const Odds odds = gate.addresses->odds(now, key);
  schedule_list(now, gate);
  return odds;
}

void GateTable::schedule_list(Instant now, const Gate& gate) {
  listings_.wake(gate.cap, *gate.addresses, std::max(now, gate.addresses->due()));
}

bool GateTable::is_cutting(ShardId shard) const {
  return std::ranges::any_of(shards_[shard].gates,
                             [](const auto& gate) { return gate->allowance.is_cutting(); });
}

bool GateTable::has_pools(const Path& path, PathMask places) const {
  for (std::size_t i = 0; i < path.size; ++i) {
    if (has(places, i) && !has_pool(path[i])) return false;
  }
  return true;
}

DropCause GateTable::drop_cause(const Gate& gate, bool for_room) const {
  if (gate.is_blocked()) return DropCause::kOverCap;
  if (!allows_tokens(state_)) return DropCause::kNoLease;
  if (gate.fairness.full) return DropCause::kOverCap;
  return for_room ? DropCause::kBurst : DropCause::kSliceLag;
}

void GateTable::forfeit(Instant now) {
  keep_up(now);
  for (ShardState& shard : shards_) shard.default_slice = 0;
  for_each_gate([&](Gate& gate) {
    gate.has_own_slice = gate.slice_is_all = false;
    gate.allowance.replace(now, ladder_, 0, now);
    retune(now, gate);
  });
}

void GateTable::forfeit_lapsed(Instant now, ShardId shard) {
  keep_up(now);
  if (now < ladder_.short_lease_until) return;
  for (const auto& gate : shards_[shard].gates) {
    if (gate->has_own_slice && gate->allowance.slice() > ladder_.grace_share)
      gate->allowance.replace(now, ladder_, ladder_.grace_share, now);
  }
}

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
  if (has_news(now, *gate) || queued_.has_news(gate->cap)) {
    news.report = report(now, gate->cap);
  } else if (gate->told.rate > 0) {
    silences_.wake(gate->cap, *gate, gate->demand.silent_at());
  }
  return news;
}

Report GateTable::report(Instant now, CapId cap) {
  Gate& gate = open(now, cap);
  if (gate.pulse.is_holding(now)) return {cap, gate.told, gate.fairness_version, queued_.tell(now, gate)};
  // A few packets say too little to plan by.
  return tell(now, gate, tuning::kErrors * gate.demand.error() < 1);
}

Report GateTable::tell(Instant now, Gate& gate, bool has_demand) {
  const double before = gate.told.rate;
  gate.told = has_demand ? gate.demand.demand() : Demand{};
  gate.told.rate *= gate.tcp.pressure();
  // However unevenly TCP sends, it keeps a slice busy, and would leave a margin in the pool idle.
  if (gate.tcp.is_mostly_tcp()) gate.told.noise = 0;
  if (gate.addresses != nullptr && std::max(before, gate.told.rate) > 2 * std::min(before, gate.told.rate))
    gate.addresses->hurry(now);
  gate.told_error = static_cast<float>(gate.demand.error());
  gate.told.limit = gate.joint.rate(now, gate.told.rate);
  gate.told.pays_other_caps = gate.pays_other_caps(now);
  // A deadline in the past would look like a stall.
  if (gate.told.rate > 0) silences_.wake(gate.cap, gate, std::max(now, gate.demand.silent_at()));
  return {gate.cap, gate.told, gate.fairness_version, queued_.tell(now, gate)};
}

void GateTable::count_demand(Instant now, Gate& gate, double bytes, Instant arrived) {
  gate.offered.add(arrived - collected_at_, bytes);
  gate.evenness.add(arrived, bytes, gate.demand.lump(), gate.shaper.rate());
  if (!gate.demand.add(arrived, bytes)) return;
  queued_.note_traffic(gate);
  filter_pulse(now, gate);
  retune(now, gate);
  if (!gate.report_due && has_news(now, gate)) queue_report(gate);
}

void GateTable::follow_kernel_queue(Instant now, bool is_held_up,
                                    absl::FunctionRef<KernelQueue(CapId)> queue_of) {
  queued_.follow(now, *this, is_held_up, queue_of, [&](CapId cap) { queue_report(open(now, cap)); });
}

// Silence is judged only when the report is made, so that a server which was stalled reads its packets first.
void GateTable::tick(Instant now) {
  silences_.run(
      now, [&](CapId cap) { return find(cap); },
      [&](CapId cap, Gate& gate) {
        if (gate.told.rate == 0) return;
        const Instant silent_at = gate.demand.silent_at();
        now < silent_at&& silent_at != kNever ? silences_.wake(cap, gate, silent_at) : queue_report(gate);
      });
  listings_.run(
      now, [&](CapId cap) { return find(cap) == nullptr ? nullptr : find(cap)->addresses.get(); },
      [&](CapId cap, AddressShares& addresses) {
        Gate& gate = *find(cap);
        if (now >= addresses.due()) {
          addresses.tend(now);
          gate.list_due = true;
          queue_report(gate);
        }
        schedule_list(now, gate);
      });
  ticked_at_ = now;
  if (sheddings_due_ > 0) shed(now);
  if (++shard_to_close_ == shards_.size()) shard_to_close_ = 0;
  close_some(now, shards_[shard_to_close_]);
}

double GateTable::usable_fraction(Instant now, CapId cap) const {
  const Gate* const gate = find(cap);
  return to_fraction(ladder_.usable(
      ladder_.state(now), gate == nullptr ? default_slice(shard_map_.shard_of(cap)) : gate->allowance.slice(),
      rate_of(cap)));
}

void GateTable::collect_usage(Instant now, std::vector<Usage>& usage) {
  usage.insert(usage.end(), parked_.begin(), parked_.end());
  parked_.clear();
  const Instant since = std::exchange(collected_at_, now);
  const bool is_a_second = std::chrono::abs(now - since - 1s) < Profile::kPart;
  // So the arrays by cap are read in order, and the usage mostly needs no sorting.
  std::ranges::stable_sort(in_use_);
  std::vector<Gate*> gates;
  for (const CapId cap : std::exchange(in_use_, {})) {
    if (Gate* const gate = find(cap)) gates.push_back(gate);
  }
  for_each_gate(gates, [&](Gate& gate) {
    if (gate.collections_due == 0) return;  // It was listed twice, having closed and opened again.
    if (--gate.collections_due > 0) in_use_.push_back(gate.cap);
    const bool was_short = gate.fairness.full || gate.full_at >= since ||
                           std::ranges::any_of(gate.dropped_bytes, std::identity{});
    take_usage(gate, usage, is_a_second && was_short);
    if (gate.held_bytes > 0) note_use(gate);
  });
}

void GateTable::look_for_drops(Instant now, CapId cap) {
  if (lanes_ != nullptr && lanes_->has_new_drops(cap)) std::ignore = open(now, cap);
}

void GateTable::prefetch_lane(CapId cap) const {
  if (lanes_ != nullptr) lanes_->prefetch(cap);
}

Gate& GateTable::create(Instant now, CapId cap) {
  keep_up(now);
  cover_slot(by_cap_, group_of(cap), 2);
  const ShardId shard = shard_map_.shard_of(cap);
  ShardState& state = shards_[shard];
  Allowance idle(now, ladder_, rate_of(cap), state.default_slice,
                 std::max({state.default_since, state_since_, shed_at_}));
  idle.inherit_debt(0, shed_at_);
  ++gate_count_;
  Gate& gate = *state.gates.emplace_back(std::make_unique<Gate>(cap, shard, idle));
  by_cap_[cap] = &gate;
  if (gate.is_blocked()) gate.lane.cause = drop_cause(gate, false);
  retune(now, gate);
  return gate;
}

void GateTable::follow_ladder(Instant now) {
  const LeaseState before = std::exchange(state_, ladder_.state(now));
  if (is_below(state_, before) && now > ticked_at_ + kLongTurn && gate_count_ > kManyGates)
    sheddings_due_ = 2;
  // The end of a short lease, or the next one, says nothing about what others may have used.
  if (state_ == before || !allows_tokens(state_) || !allows_tokens(before)) state_since_ = now;
  for_each_gate([&](Gate& gate) {
    gate.allowance.follow(now, ladder_);
    retune(now, gate);
  });
  if (lanes_ != nullptr) lanes_->buckets().set_ladder(now, ladder_);
}

// With a pool, what would wait for long at a slice is asked for instead.
void GateTable::retune(Instant now, Gate& gate) const {
  const double rate_before = gate.shaper.rate();
  gate.shaper.follow(now, gate.allowance.meter(), gate.allowance.cap());
  const double rate = gate.shaper.rate();
  if (rate != rate_before) gate.overloaded_at = kLongAgo;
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
  } else if (gate.fairness.full || gate.has_whole_cap() || now < gate.full_at + tuning::kFullMemory) {
    gate.tcp.adapt(limits, rate, cap);
  }
  gate.shaper.set_limits(limits);
  if (lanes_ != nullptr) lanes_->review(now, gate);
}

void GateTable::queue_report(Gate& gate) {
  if (std::exchange(gate.report_due, true)) return;
  shards_[gate.shard].reports_due.push_back(gate.cap);
  stirred_[gate.shard] = true;
}

void GateTable::close_some(Instant now, ShardState& shard) {
  std::vector<std::unique_ptr<Gate>>& gates = shard.gates;
  const std::int64_t due =
      std::min<Duration>(now - shard.closed_at, kClosingRound) * std::ssize(gates) / kClosingRound;
  if (due == 0) return;
  shard.closed_at = now;
  for (std::int64_t i = 0; i < std::min(due, kMostClosedAtOnce) && !gates.empty(); ++i) {
    shard.next_to_close = (shard.next_to_close + 1) % gates.size();
    Gate& gate = *gates[shard.next_to_close];
    if (lanes_ != nullptr && !lanes_->lets_go(now, gate, /*at_once=*/false)) continue;
    if (is_quiet(now, gate) && gate.allowance.at_rest(now)) close(shard, shard.next_to_close);
  }
}

// Each lapse and each new lease takes a pass over all gates, so with very many, one lapse would cause the
// next for ever. The first call ends the lanes of quiet gates, and by the second those have paid their debts.
void GateTable::shed(Instant now) {
  if (now < shed_at_ + kDeepestBucket) return;
  --sheddings_due_;
  shed_at_ = now;
  for (ShardState& shard : shards_) {
    for (std::size_t i = shard.gates.size(); i-- > 0;) {
      Gate& gate = *shard.gates[i];
      if (!is_quiet(now, gate) || (lanes_ != nullptr && !lanes_->lets_go(now, gate, /*at_once=*/true)))
        continue;
      // What is at rest a window from now has paid all by now.
      if (gate.allowance.at_rest(now + kWindow)) close(shard, i);
    }
  }
}

void GateTable::close(ShardState& shard, std::size_t place) {
  Gate& gate = *shard.gates[place];
  take_usage(gate, parked_);
  by_cap_[gate.cap] = nullptr;
  shard.gates[place] = std::move(shard.gates.back());
  shard.gates.pop_back();
  --gate_count_;
}

void GateTable::take_usage(Gate& gate, std::vector<Usage>& usage, bool with_profile) const {
  if (lanes_ != nullptr) lanes_->gather(gate);
  const std::uint64_t offered =
      std::accumulate(gate.dropped_bytes.begin(), gate.dropped_bytes.end(), gate.forwarded_bytes);
  const Profile profile = take_profile(gate);
  if (offered == 0) return;
  const GroupLimits& group = limits(group_of(gate.cap));
  const std::uint64_t forwarded = std::exchange(gate.forwarded_bytes, 0);
  usage.push_back({.cap = gate.cap,
                   .limits = group,
                   .offered_bytes = offered,
                   .forwarded_bytes = group.shadow ? offered : forwarded,
                   .dropped_bytes = std::exchange(gate.dropped_bytes, {}),
                   .slice = to_fraction(gate.allowance.meter().share()),
                   .marked_bytes = std::exchange(gate.marked_bytes, 0),
                   .waited_byte_seconds = std::exchange(gate.waited_byte_seconds, 0),
                   .longest_wait = std::exchange(gate.longest_wait, {}),
                   .profile = with_profile ? profile.pack() : 0});
}

}  // namespace tidegate

#include "datapath/gate_table.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/check.h"
#include "base/slots.h"
#include "datapath/lanes.h"
#include "lease/terms.h"

namespace tidegate {
namespace {

// Each gate is looked at about this often, a few at a time, to see whether it can be closed.
constexpr Duration kClosingRound = 2s;
constexpr std::int64_t kMostClosedAtOnce = 128;

// A pass over more gates than this may outlast a lease. A turn this long shows that it has.
constexpr std::size_t kManyGates = 100'000;
constexpr Duration kLongTurn = 100ms;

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
    if (limits.cap(direction) < limits_[group].cap(direction) || (limits_[group].shadow && !limits.shadow))
      queued_.note_cut(now, cap_id(group, direction));
    Gate* const gate = find(cap_id(group, direction));
    if (gate == nullptr) continue;
    if (lanes_ != nullptr) lanes_->gather(*gate);
    if (limits.serial != limits_[group].serial || limits.shadow != limits_[group].shadow ||
        (limits.cap(direction) == kBlocked) != gate->is_blocked())
      take_usage(*gate, parked_);
    gate->allowance.set_cap(now, ladder_, shared_rate(gate->cap, limits));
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

Rate GateTable::shared_rate(CapId cap, const GroupLimits& limits) const {
  constexpr double kLeastLeft = 0.05;  // Or the cap would count as blocked.
  const Rate rate = limits.cap(direction_of(cap));
  const auto kept = kept_back_.find(cap);
  if (kept == kept_back_.end() || rate == kUnlimited || rate <= kBlocked || limits.mode == Mode::kLoose)
    return rate;
  return Rate{static_cast<std::uint64_t>(std::max(kLeastLeft, 1 - kept->second) *
                                         static_cast<double>(rate.bits_per_second))};
}

void GateTable::keep_back(Instant now, KeptBack parts) {
  if (parts == kept_back_) return;
  keep_up(now);
  KeptBack changed = std::exchange(kept_back_, parts);
  changed.merge(parts);
  for (const auto& [cap, part] : changed) {
    Gate* const gate = find(cap);
    if (gate == nullptr) continue;
    if (lanes_ != nullptr) lanes_->gather(*gate);
    gate->allowance.set_cap(now, ladder_, shared_rate(cap, limits(group_of(cap))));
    retune(now, *gate);
  }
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
  if (lanes_ != nullptr) lanes_->note_slice(now, gate);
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

// No owner says that an even share is full, so there a cap with minimums always tells its addresses apart.
void GateTable::rank_without_advice(Instant now, Gate& gate) {
  const MinimumTable* const minimums = address_room_.minimums;
  if (state_ != LeaseState::kHeadless || minimums == nullptr || minimums->find(gate.cap) == nullptr) {
    gate.addresses.reset();
  } else if (gate.addresses == nullptr) {
    gate.addresses = std::make_unique<AddressShares>(now, gate.cap, address_room_);
  }
}

Odds GateTable::odds(Instant now, Gate& gate, MemberKey key) {
  if (gate.fairness == Fairness{}) rank_without_advice(now, gate);
  if (gate.addresses == nullptr) return {};
  gate.addresses->set_pressure(gate.tcp.pressure());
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
    gate.slice_is_all = false;
    gate.allowance.replace(now, ladder_, 0, now);
    if (std::exchange(gate.has_own_slice, false) && lanes_ != nullptr) lanes_->note_slice(now, gate);
    retune(now, gate);
  });
}

void GateTable::forfeit_lapsed(Instant now, ShardId shard) {
  keep_up(now);
  if (now < ladder_.short_lease_until) return;
  for (const auto& gate : shards_[shard].gates) {
    if (!gate->has_own_slice || gate->allowance.slice() <= ladder_.grace_share) continue;
    gate->allowance.replace(now, ladder_, ladder_.grace_share, now);
    if (lanes_ != nullptr) lanes_->note_slice(now, *gate);
  }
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
    if (lanes_ != nullptr) lanes_->note_slice(now, gate);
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
  Allowance idle(now, ladder_, shared_rate(cap, limits(group_of(cap))), state.default_slice,
                 std::max({state.default_since, state_since_, shed_at_}));
  idle.inherit_debt(0, shed_at_);
  ++gate_count_;
  Gate& gate = *state.gates.emplace_back(std::make_unique<Gate>(cap, shard, idle));
  by_cap_[cap] = &gate;
  if (debts_) gate.allowance.keep_note(now, debts_->open(cap));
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
    // As of the last heartbeat that won the lease, by when the owner may have been out of reach.
    if (ladder_.keeps_slices)
      gate.allowance.keep_as_well(
          gate.token_use.share_as_of(ladder_.lease_until - kLeaseLength, gate.allowance.cap()));
    gate.allowance.follow(now, ladder_);
    retune(now, gate);
  });
  if (lanes_ != nullptr) lanes_->buckets().set_ladder(now, ladder_);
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
  if (debts_) debts_->close(*gate.allowance.note());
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

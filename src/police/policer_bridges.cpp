#include <algorithm>
#include <cmath>
#include <ranges>

#include "police/policer.h"

namespace tidegate {
namespace {

// In packets a second. More than the first are too many to book one by one, and call for slices. Those are
// used down to the second.
constexpr double kMostJointPackets = 6000;
constexpr double kFewestSlicedPackets = 3600;

// A flow that joint tokens have carried for this long changes to slices only if it is this much denser.
constexpr double kSettledSeconds = 0.4;
constexpr double kSettledFactor = 1.4;

constexpr Duration kPleaGap = 20ms;
constexpr Duration kPleaLife = 1s;

constexpr Duration kIdleLife = 1s;

// Past this many, packets between two caps wait at the gates.
constexpr std::size_t kMaxBridges = 4096;

// Each change between slices and joint tokens wastes some of both.
constexpr Duration kMemory = 5s;

[[nodiscard]] bool is_slim(const Gate& gate) {
  return gate.allowance.share() == 0 ||
         gate.demand.reported_in_full() < kFewestSlicedPackets * gate.held_length;
}

// Changes from `busy` only on a clear difference, and ends before slices would be left for the bridge.
[[nodiscard]] bool is_busy(const Demand& packets, bool busy) {
  constexpr double kSigmas = 2.5;
  if (busy) return packets.rate > (kMostJointPackets + kFewestSlicedPackets) / 2;
  const bool settled = packets.arrivals * packets.lump > packets.rate * kSettledSeconds;
  return packets.rate * (1 - kSigmas / std::sqrt(std::max(1.0, packets.arrivals))) >
         kMostJointPackets * (settled ? kSettledFactor : 1);
}

}  // namespace

Policer::GatePair Policer::open_both(Instant now, CapPair caps) {
  return {&gates_.open(now, caps.first), &gates_.open(now, caps.second)};
}

bool Policer::needs_bridge(GatePair gates) const {
  return gates_.stance().rung == Rung::kFull && !owner_far_ && (is_slim(*gates[0]) || is_slim(*gates[1]));
}

bool Policer::takes_bridge(Instant now, const Caps& caps) {
  return caps.size() == 2 && needs_bridge(open_both(now, {caps[0], caps[1]})) &&
         (bridges_.size() < kMaxBridges || bridges_.contains({caps[0], caps[1]}));
}

bool Policer::is_bridged(const Caps& caps) const {
  if (caps.size() < 2 || bridges_.empty()) return false;
  const auto bridge = bridges_.find({caps[0], caps[1]});
  return bridge != bridges_.end() && !bridge->second.queue.empty();
}

// Such traffic is demand at the owner's desks. It is demand for slices only where those would serve it well.
Decision Policer::hold_on_bridge(Instant now, const Caps& caps, std::uint32_t length) {
  const CapPair pair{caps[0], caps[1]};
  const GatePair gates = open_both(now, pair);
  Bridge& bridge = bridges_[pair];
  bridge.packets.add(now, 1);
  if (fuller(gates).full()) bridge.full_at = now;
  bridge.busy = is_busy(bridge.packets.estimate(now), bridge.busy);
  if (bridge.busy || now > bridge.full_at + kMemory) count_demand(now, caps, length);
  if (bridge.busy) plead_for_slices(now, bridge, gates);

  const std::optional<Ticket> ticket = held_.add(now, caps, length, false, bridge.queue.size());
  if (!ticket) {
    count_drop(now, fuller(gates), length, true);
    return {Verdict::kDrop};
  }
  bridge.queue.push_back(held_.waiter(*ticket));
  for (Gate* gate : gates) {
    ++gate->bridged_packets;
    gate->note_held(length);
  }
  wake(pair, bridge, now);
  return {Verdict::kHold, *ticket};
}

// The bridge is left only when both caps have given a slice, so neither may take this server for thin.
void Policer::plead_for_slices(Instant now, Bridge& bridge, GatePair gates) {
  if (now < bridge.next_plea) return;
  bridge.next_plea = now + kPleaGap;
  for (Gate* gate : gates) {
    gate->bridged_until = now + kPleaLife;
    queue_report(now, *gate);
  }
}

void Policer::serve(Instant now, CapPair pair, Bridge& bridge) {
  const GatePair gates = open_both(now, pair);
  if (!needs_bridge(gates)) return leave_bridge(now, bridge, gates);
  Instant next = kNever;
  while (!bridge.queue.empty() && next == kNever) next = serve_first(now, bridge, gates);
  if (bridge.queue.empty()) return;
  wake(pair, bridge, next);
  const bool slices_suffice = bridge.queue.size() == 1 && next < now + 3ms;
  if (bridge.queue.back().place > bridge.asked_through && !slices_suffice && !bridge.busy &&
      !std::exchange(bridge.ask_due, true))
    joint_asks_due_.push_back({now, pair});
}

// Ends the first packet's wait, or returns when to look at it again.
Instant Policer::serve_first(Instant now, Bridge& bridge, GatePair gates) {
  const HeldPacket& packet = *held_.find(bridge.queue.front());
  const Instant expiry = packet.arrived + kLongestTokenHold;
  const bool paid = has_joint_tokens(now, packet);
  const bool passed_over = !paid && packet.serial < bridge.cleared_through;
  // Its own tokens may only have been overtaken on their way, so it stays until it is in the way.
  if (const Instant turn = passed_over ? first_turn(now, bridge) : now; turn > now && now <= expiry)
    return std::min(turn, expiry + 1us);
  if (now > expiry || passed_over) {
    drop_held(now, 0, take_first(bridge, gates), fuller(gates));
    return kNever;
  }
  if (paid) {
    if (now < packet.tokens.from) return packet.tokens.from;
    drop_older(now, packet);
    for (Gate* gate : gates) {
      gate->allowance.note_tokens_used(packet.tokens.paid_at);
      gate->forwarded_bytes += packet.length;
      flight_.tokens.push_back({gate->cap, packet.length, packet.tokens.until});
    }
  } else {
    // What is left of the slices is used, where nothing else wants it.
    Instant ready = held_.find(packet.follows) == nullptr ? now : kNever;
    for (Gate* gate : gates) {
      ready = std::max(ready, gate->queued_packets > 0
                                  ? kNever
                                  : gate->allowance.ready_at(now, gates_.stance(), packet.length));
    }
    if (ready > now) return std::min(ready, expiry + 1us);
    for (Gate* gate : gates) pay(now, *gate, packet.length, false);
  }
  end_hold(now, 0, take_first(bridge, gates), Verdict::kForward);
  return kNever;
}

// Of the oldest packet that has tokens; `now` if none has.
Instant Policer::first_turn(Instant now, const Bridge& bridge) const {
  for (std::uint32_t i = 0; i < bridge.queue.size() && bridge.queue[i].place <= bridge.cleared_through; ++i) {
    const HeldPacket& packet = *held_.find(bridge.queue[i]);
    if (has_joint_tokens(now, packet)) return packet.tokens.from;
  }
  return now;
}

void Policer::leave_bridge(Instant now, Bridge& bridge, GatePair gates) {
  Gate& gate = first_to_wait_at(gates);
  while (!bridge.queue.empty()) {
    const Waiter waiter = take_first(bridge, gates);
    const HeldPacket& packet = *held_.find(waiter);
    // A queue is in order of age, since only its front is watched for expiry.
    if (gate.queued_packets == 0 || gate.newest_arrival <= packet.arrived) {
      join_queue(now, gate, waiter.ticket);
    } else {
      drop_held(now, 0, waiter, gate);
    }
  }
}

void Policer::take_off_bridge(Instant now, const HeldPacket& packet) {
  const CapPair pair{packet.caps[0], packet.caps[1]};
  Bridge& bridge = bridges_[pair];
  std::uint32_t position = 0;
  while (bridge.queue[position].serial != packet.serial) ++position;
  for (; position > 0; --position) bridge.queue[position] = bridge.queue[position - 1];
  take_first(bridge, open_both(now, pair));
  wake(pair, bridge, now);
}

Waiter Policer::take_first(Bridge& bridge, GatePair gates) {
  const Waiter first = bridge.queue.front();
  bridge.queue.pop_front();
  for (Gate* gate : gates) --gate->bridged_packets;
  return first;
}

bool Policer::has_joint_tokens(Instant now, const HeldPacket& packet) const {
  return now < packet.tokens.until && packet.tokens.epoch == token_epoch_;
}

void Policer::add_joint_tokens(Instant now, CapId cap, const Tokens& tokens) {
  const CapPair pair =
      direction_of(cap) == Direction::kEgress ? CapPair{cap, tokens.with} : CapPair{tokens.with, cap};
  const auto found = bridges_.find(pair);
  if (found == bridges_.end()) return;
  gates_.open(now, cap).load = tokens.load;
  gates_.open(now, tokens.with).load = tokens.other_load;
  Bridge& bridge = found->second;
  const auto positions = std::views::iota(0U, bridge.queue.size());
  const auto position = std::ranges::lower_bound(positions, tokens.place, {},
                                                 [&](std::uint32_t i) { return bridge.queue[i].place; });
  if (position == positions.end() || bridge.queue[*position].place != tokens.place) return;
  HeldPacket& packet = *held_.find(bridge.queue[*position]);
  if (packet.length > tokens.bytes) return;
  packet.tokens = {now + tokens.wait, tokens.until, now + tokens.debt, token_epoch_};
  bridge.cleared_through = std::max(bridge.cleared_through, packet.serial);
  wake(pair, bridge, now);
}

// The smaller cap is asked first, as it is the likelier to refuse.
Report Policer::next_joint_ask(Instant now) {
  const CapPair pair = joint_asks_due_.front().second;
  joint_asks_due_.pop_front();
  Bridge& bridge = bridges_[pair];
  bridge.ask_due = false;
  if (bridge.queue.empty()) return {};
  GatePair gates = open_both(now, pair);
  if (gates[1]->allowance.cap() < gates[0]->allowance.cap()) std::swap(gates[0], gates[1]);
  Report asking = report(now, gates[0]->cap);
  asking.ask.with = gates[1]->cap;
  for (std::uint32_t i = asking.ask.first_of(bridge.queue.size()); i < bridge.queue.size(); ++i) {
    const Waiter waiter = bridge.queue[i];
    if (waiter.place <= bridge.asked_through) continue;
    bridge.asked_through = waiter.place;
    const HeldPacket& packet = *held_.find(waiter);
    asking.ask.add(waiter.place, packet.length, packet.arrived + kLongestTokenHold - now);
  }
  return asking;
}

// Those of one cap, or of all for 0.
void Policer::wake_bridges(Instant now, CapId cap) {
  for (auto& [pair, bridge] : bridges_) {
    if (cap == 0 || cap == pair.first || cap == pair.second) wake(pair, bridge, now);
  }
}

void Policer::serve_bridges(Instant now) {
  const auto find = [&](CapPair pair) {
    const auto found = bridges_.find(pair);
    return found == bridges_.end() ? nullptr : &found->second;
  };
  bridge_timers_.run(now, find, [&](CapPair pair, Bridge& bridge) { serve(now, pair, bridge); });
}

void Policer::close_idle_bridges(Instant now) {
  std::erase_if(bridges_, [&](const auto& entry) {
    const Bridge& bridge = entry.second;
    return bridge.queue.empty() && !bridge.ask_due && now > bridge.packets.last_arrival() + kIdleLife;
  });
}

}  // namespace tidegate

#include <algorithm>
#include <tuple>

#include "police/policer.h"

namespace tidegate {
namespace {

// How many packets that wait for their other gate one pass looks past.
constexpr std::uint32_t kMaxSkipped = 256;

constexpr float kCouplingMemory = 1.0F / 16;

// A queue that holds this much more than the whole cap could have sent meanwhile is a burst.
constexpr Duration kBurstSpan = 20ms;

// A queue this long shows that demand is above the slice, and has been since a little before the queue began.
constexpr Duration kLongBacklog = 150ms;
constexpr Duration kBacklogLead = 100ms;

// A shorter queue is left to lose its oldest packets, so that a burst on a thin slice is not cut short.
constexpr std::uint32_t kLongQueue = 512;

// A slice is given up this long before its queue runs dry, which is about what moving it takes.
constexpr Duration kHandOverTime = 3ms;

// Timers are rounded up to this, so that a server with many queues wakes for several at once.
constexpr Duration kTimerGrain = 500us;

constexpr double kTorrentPacketsPerSecond = 40'000;
constexpr Duration kTorrentPatience = 8ms;

// A torrent's gate stays shut this much longer than it must, so that it opens with a credit worth giving.
constexpr Duration kRefusalSpan = 300us;

[[nodiscard]] Charge charge_of(CapId cap, std::uint32_t length) {
  if (direction_of(cap) == Direction::kEgress) return {.source = group_of(cap), .length = length};
  return {.destination = group_of(cap), .length = length};
}

}  // namespace

// A packet that both its gates are short for waits at the fuller one first.
Gate& Policer::first_to_wait_at(std::span<Gate* const> gates) {
  const auto room = [](const Gate* gate) {
    return std::tuple{!gate->full(), gate->allowance.bytes_per_second(), gate->allowance.cap()};
  };
  return gates.size() == 1 ? *gates.front() : *std::ranges::min(gates, {}, room);
}

Decision Policer::hold(Instant now, const Caps& caps, const Gates& closed, std::uint32_t length, bool ghost) {
  if (takes_bridge(now, caps)) return hold_on_bridge(now, caps, length);
  Gate& gate = first_to_wait_at(closed);
  count_demand(now, caps, length);

  // Where the queue already fills the wait, a new packet could only push an older one out.
  const Duration wait = patience(now, gate);
  if (!ghost && is_torrent(gate, wait)) {
    count_drop(now, gate, length, false);
    const Instant ready = std::min(gate.allowance.ready_at(now, gates_.stance(), length), now + kRefusalSpan);
    gates_.refuse_until(gate, ready + kRefusalSpan);
    return {Verdict::kDrop};
  }
  const bool overfull = wait < kLongestHold && gate.queued_packets > kLongQueue &&
                        gate.allowance.time_for(gate.queued_bytes) > wait;
  const std::optional<Ticket> ticket =
      overfull ? std::nullopt : held_.add(now, caps, length, ghost, gate.queue.size());
  if (ticket) {
    gate.note_held(length);
    join_queue(now, gate, *ticket);
  } else {
    count_drop(now, gate, length, !overfull);
  }
  return ticket && !ghost ? Decision{Verdict::kHold, *ticket} : Decision{Verdict::kDrop};
}

// Where a slice carries hundreds of packets within its burst allowance, and the next is never far off, a
// queue adds delay and work but no throughput. Should the slice idle after all, Regret brings the queue back.
bool Policer::is_torrent(const Gate& gate, Duration patience) const {
  return gate.allowance.terms().regime == Regime::kOver && gates_.stance().rung == Rung::kFull &&
         patience <= kTorrentPatience &&
         gate.allowance.bytes_per_second() >= kTorrentPacketsPerSecond * gate.held_length;
}

// A cap needs no share for what the packet's other cap will refuse.
void Policer::count_demand(Instant now, const Caps& caps, std::uint32_t length) {
  for (std::size_t i = 0; i < caps.size(); ++i) {
    Gate& gate = gates_.open(now, caps[i]);
    const Gate* other = caps.size() == 1 ? nullptr : &gates_.open(now, caps[1 - i]);
    const bool coupled = other != nullptr && other->full();
    gate.coupling += ((coupled ? 1.0F : 0.0F) - gate.coupling) * kCouplingMemory;
    gate.demand.add(now, length, part_passed(coupled ? other->load : 0));
    review(now, gate, other == nullptr || !coupled || gate.queued_packets > 0);
  }
}

void Policer::join_queue(Instant now, Gate& gate, Ticket ticket) {
  const HeldPacket* first = held_.first(gate);
  const Duration span = first == nullptr ? 0s : now - first->arrived;
  held_.enqueue(
      ticket, gate,
      gate.queued_bytes > bytes_per_second(kWholeCap, gate.allowance.cap()) * to_seconds(span + kBurstSpan));
  if (gate.allowance.share() > 0 && gate.allowance.time_for(gate.queued_bytes) > kLongBacklog)
    gate.demand.note_backlog(now - span - kBacklogLead, gate.allowance.bytes_per_second());
  if (gate.queued_packets == 1 || gate.skipping) {
    wake(gate, now);
  } else {
    queue_ask(now, gate);
  }
}

// Only the cap that refuses a packet counts it: the other was neither charged for it nor short.
void Policer::count_drop(Instant now, Gate& refuser, std::uint32_t length, bool burst) const {
  refuser.regret.dropped(now);
  DropCause cause = burst ? DropCause::kBurst : DropCause::kSliceLag;
  if (refuser.full() && (!burst || refuser.allowance.terms().patience < kLongestHold))
    cause = DropCause::kOverCap;
  if (gates_.stance().rung != Rung::kFull) cause = DropCause::kNoLease;
  refuser.dropped_bytes[static_cast<std::size_t>(cause)] += length;
}

void Policer::serve(Instant now, Gate& gate) {
  drop_expired(now, gate);
  const Instant ready = forward_paid(now, gate);
  if (const HeldPacket* first = held_.first(gate)) {
    const Instant next = std::min(
        {ready, std::max(now, expiry(now, gate, *first)) + 1us, gate.allowance.tokens_change_at(now)});
    wake(gate, next + (kTimerGrain - next.time_since_epoch() % kTimerGrain) % kTimerGrain);
  }
  queue_ask(now, gate);

  gate.demand.note_busy(busy_until(now, gate) - kHandOverTime);
  if (!gate.allowance.reports_silence()) return;
  const Instant silence = gate.demand.silence_due(gate.allowance.terms().regime);
  if (silence <= now) {
    queue_report(now, gate);
  } else {
    wake(gate, silence);
  }
}

// For how long its queue keeps a slice of a full cap in use.
Instant Policer::busy_until(Instant now, const Gate& gate) const {
  const Allowance& allowance = gate.allowance;
  if (allowance.terms().regime < Regime::kFull || allowance.terms().slice == 0 || gate.queued_packets == 0)
    return kLongAgo;
  return std::min(gate.newest_arrival + patience(now, gate),
                  now + allowance.debt(now) + allowance.time_for(gate.queued_bytes));
}

void Policer::drop_expired(Instant now, Gate& gate) {
  // Tokens that ran out unused may have been for packets that still wait. To ask again for later ones would
  // book them twice.
  const Instant ran_out = gate.allowance.expire_tokens(now);
  if (const HeldPacket* first = held_.first(gate);
      first != nullptr && first->arrived < ran_out && !gate.full())
    gate.asked_through = 0;
  while (const HeldPacket* packet = held_.first(gate)) {
    if (now <= expiry(now, gate, *packet)) break;
    Gate* refuser = &gate;
    if (packet->queued_at.size() > 1 && !gate.full())
      refuser = packet->queued_at[packet->queued_at[0] == &gate ? 1 : 0];
    drop_held(now, gate.cap, gate.queue.front(), *refuser);
  }
}

// Returns when the gate can pay for the next packet.
Instant Policer::forward_paid(Instant now, Gate& gate) {
  gate.skipping = false;
  for (std::uint32_t i = 0, skipped = 0; i < gate.queue.size() && skipped < kMaxSkipped; ++i) {
    const Waiter waiter = gate.queue[i];
    const HeldPacket* packet = held_.find(waiter);
    if (packet == nullptr) continue;
    if (waiter.place <= gate.allowance.refused_through(now)) {
      drop_held(now, gate.cap, waiter, gate);
      continue;
    }
    if (const Instant ready = gate.allowance.ready_at(now, gates_.stance(), packet->length); ready > now)
      return ready;
    if (packet->caps.size() == 1 || pay_other_gate(now, gate, waiter)) {
      pay(now, gate, packet->length, packet->ghost);
      end_hold(now, gate.cap, waiter, Verdict::kForward);
    } else {
      gate.skipping = true;
      ++skipped;
    }
  }
  return kNever;
}

// If the other gate is short, the packet joins its queue too, and holds up only its own flows meanwhile.
bool Policer::pay_other_gate(Instant now, const Gate& gate, Waiter waiter) {
  const HeldPacket& packet = *held_.find(waiter);
  Gate& other = gates_.open(now, packet.other_than(gate.cap));
  // Tokens do not keep, so the other slice pays for their packet ahead of its pace.
  // Even shares have too little depth for two paces to meet.
  const bool paced = gates_.stance().rung != Rung::kHeadless &&
                     !gate.allowance.has_tokens(now, gates_.stance(), packet.length);
  if (held_.find(packet.follows) == nullptr &&
      other.allowance.ready_at(now, gates_.stance(), packet.length, paced) <= now) {
    pay(now, other, packet.length, packet.ghost);
    return true;
  }
  if (packet.queued_at.size() == 1) join_queue(now, other, waiter.ticket);
  return false;
}

// Packets between the same caps that still wait at a gate would be overtaken by this one.
void Policer::drop_older(Instant now, const HeldPacket& packet) {
  while (const HeldPacket* const older = held_.find(packet.follows))
    drop_held(now, 0, packet.follows, *older->queued_at.front());
}

void Policer::drop_held(Instant now, CapId served, Waiter waiter, Gate& refuser) {
  const HeldPacket& packet = *held_.find(waiter);
  count_drop(now, refuser, packet.length, packet.in_burst);
  end_hold(now, served, waiter, Verdict::kDrop);
}

// `served` is the cap whose queue the caller is working through, or 0.
void Policer::end_hold(Instant now, CapId served, Waiter waiter, Verdict verdict) {
  const HeldPacket& packet = *held_.find(waiter);
  for (const CapId cap : packet.caps) {
    if (verdict == Verdict::kForward) {
      flight_.since = std::min(flight_.since, now);
      flight_.charges.push_back(charge_of(cap, packet.length));
    }
    // Packets at the other gate may have been waiting behind this one.
    Gate* other = cap == served ? nullptr : gates_.find(now, cap);
    if (other != nullptr && other->queued_packets > 0) wake(*other, now);
  }
  if (packet.ghost) {
    held_.reuse(waiter.ticket);
  } else {
    released_.push_back({verdict, waiter.ticket});
  }
  held_.remove(waiter.ticket);
}

void Policer::evict(Instant now, Ticket ticket) {
  keep_up(now);
  const Waiter waiter = held_.waiter(ticket);
  const HeldPacket* const packet = held_.find(waiter);
  if (packet == nullptr) return;
  if (packet->queued_at.empty()) take_off_bridge(now, *packet);
  // Its address has changed groups, so a burst is not to blame even if it came in one.
  count_drop(now, gates_.open(now, packet->caps.front()), packet->length, false);
  end_hold(now, 0, waiter, Verdict::kDrop);
}

Instant Policer::expiry(Instant now, const Gate& gate, const HeldPacket& packet) const {
  return packet.arrived + patience(now, gate) + kTimerGrain;
}

Duration Policer::patience(Instant now, const Gate& gate) const {
  if (gates_.stance().rung == Rung::kFull) {
    if (gate.allowance.share() == 0) return kLongestTokenHold;  // The token desk decides.
    return std::min(kLongestHold, gate.allowance.terms().patience + gate.regret.extra(now));
  }
  // With no owner to say, wait just long enough for a thin slice to be used well.
  return std::min(kLongestHold, 10ms + gate.allowance.time_for(40 * 1500));
}

}  // namespace tidegate

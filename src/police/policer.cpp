#include "police/policer.h"

#include <algorithm>
#include <limits>

#include "base/check.h"

namespace tidegate {
namespace {

constexpr Duration kSweepGap = 1s;

// A caller that sends this much without calling sent() is taken to have sent it at once.
constexpr std::size_t kMaxInFlight = 1 << 16;

// How many packets that wait for their other gate one pass looks past.
constexpr std::uint32_t kMaxSkipped = 64;

// Timers are rounded up to this, so that a server with many queues wakes for several at once.
constexpr Duration kTimerGrain = 500us;

[[nodiscard]] Charge charge_of(CapId cap, std::uint32_t length) {
  if (direction_of(cap) == Direction::kEgress) return {.source = group_of(cap), .length = length};
  return {.destination = group_of(cap), .length = length};
}

[[nodiscard]] absl::InlinedVector<CapId, 2> caps_of(Charge charge) {
  absl::InlinedVector<CapId, 2> caps;
  if (charge.source != kNoGroup) caps.push_back(cap_id(charge.source, Direction::kEgress));
  if (charge.destination != kNoGroup) caps.push_back(cap_id(charge.destination, Direction::kIngress));
  return caps;
}

}  // namespace

void Policer::admit(Instant now, std::span<const Charge> charges, std::span<Decision> decisions) {
  check(decisions.size() >= charges.size(), "each charge gets a decision");
  keep_up(now);
  if (in_flight_.size() > kMaxInFlight) sent(in_flight_since_);
  in_flight_since_ = std::min(in_flight_since_, now);
  in_flight_.insert(in_flight_.end(), charges.begin(), charges.end());

  // Credit never outlasts the lease, so this loop is also the lease check.
  const Credit::Tick tick = Credit::tick(now);
  const std::span<Credit> credits = gates_.credits();
  credits[0] = credits[1] = {.bytes = std::numeric_limits<std::uint32_t>::max(), .until = tick + 1};
  for (std::size_t i = 0; i < charges.size(); ++i) {
    const Charge charge = charges[i];
    check(std::max(charge.source, charge.destination) < credits.size() / 2, "charged groups have limits");
    Credit& egress = credits[cap_id(charge.source, Direction::kEgress)];
    Credit& ingress = credits[cap_id(charge.destination, Direction::kIngress)];
    if (egress.covers(charge.length, tick) && ingress.covers(charge.length, tick)) [[likely]] {
      egress.use(charge.length, tick);
      ingress.use(charge.length, tick);
      decisions[i] = {Verdict::kForward};
    } else {
      decisions[i] = admit_slowly(now, charge);
    }
  }
}

void Policer::release(Instant now, std::vector<Decision>& decisions) {
  keep_up(now);
  while (!timers_.empty() && timers_.top().first <= now) {
    const auto [at, cap] = timers_.top();
    timers_.pop();
    Gate* gate = gates_.find(now, cap);
    if (gate == nullptr || gate->wake_at != at) continue;
    gate->wake_at = kNever;
    serve(now, *gate);
  }
  for (const Decision decision : released_) held_.reuse(decision.ticket);
  decisions.insert(decisions.end(), released_.begin(), released_.end());
  released_.clear();
}

void Policer::sent(Instant now) {
  if (now - in_flight_since_ > kSendSlack) {
    for (const Charge charge : in_flight_) {
      for (const CapId cap : caps_of(charge)) {
        if (Gate* gate = gates_.find(now, cap)) gate->allowance.postpone(in_flight_since_, now);
      }
    }
    for (const TokenUse use : tokens_in_flight_) {
      if (now <= use.until + kSendSlack) continue;
      Gate& gate = gates_.open(now, use.cap);
      gate.late_bytes += use.length;
      queue_report(gate);
    }
  }
  in_flight_.clear();
  tokens_in_flight_.clear();
  in_flight_since_ = kNever;
}

Instant Policer::next_deadline() const {
  if (!released_.empty()) return kLongAgo;
  const Instant timer = timers_.empty() ? kNever : timers_.top().first;
  return gates_.size() == 0 ? timer : std::min({timer, next_sweep_, send_deadline()});
}

void Policer::keep_up(Instant now) {
  if (now >= send_deadline()) set_tenure(now, gates_.stance().tenure);
  if (now >= next_sweep_) {
    gates_.close_idle(now);
    next_sweep_ = now + kSweepGap;
  }
}

Decision Policer::admit_slowly(Instant now, Charge charge) {
  absl::InlinedVector<CapId, 2> enforced;
  absl::InlinedVector<CapId, 2> shadowed;
  for (const CapId cap : caps_of(charge)) (limits(group_of(cap)).shadow ? shadowed : enforced).push_back(cap);
  const Decision decision = pass_gates(now, enforced, charge.length, false);
  if (decision.verdict == Verdict::kDrop) return decision;
  for (const CapId cap : shadowed) std::ignore = pass_gates(now, {&cap, 1}, charge.length, true);
  return decision;
}

Decision Policer::pass_gates(Instant now, std::span<const CapId> caps, std::uint32_t length, bool ghost) {
  const Credit::Tick tick = Credit::tick(now);
  Gates gates;
  absl::InlinedVector<CapId, 2> on_credit;
  bool open = true;
  for (const CapId cap : caps) {
    if (gates_.credits()[cap].covers(length, tick)) {
      on_credit.push_back(cap);
      continue;
    }
    Gate& gate = arrive(now, cap, length);
    gates.push_back(&gate);
    open = open && gate.queued_packets == 0 && gate.allowance.ready_at(now, gates_.stance(), length) <= now;
  }
  if (!open) {
    for (const CapId cap : on_credit) gates.push_back(&arrive(now, cap, length));
    return hold(now, gates, length, ghost);
  }
  for (const CapId cap : on_credit) gates_.credits()[cap].use(length, tick);
  for (Gate* gate : gates) {
    pay(now, *gate, length);
    review(now, *gate, gate->allowance.strained(now, gates_.stance(), length));
    gates_.extend_credit(now, *gate, length);
  }
  return {Verdict::kForward};
}

Gate& Policer::arrive(Instant now, CapId cap, std::uint32_t length) {
  Gate& gate = gates_.open(now, cap);
  gate.demand.add(now, length);
  return gate;
}

void Policer::pay(Instant now, Gate& gate, std::uint32_t length) {
  const Instant tokens_until = gate.allowance.pay(now, gates_.stance(), length);
  if (tokens_until != kNever) tokens_in_flight_.push_back({gate.cap, length, tokens_until});
  gate.forwarded_bytes += length;
}

Decision Policer::hold(Instant now, const Gates& gates, std::uint32_t length, bool ghost) {
  // Where the queue already fills the wait, a new packet could only push an older one out.
  const auto full = std::ranges::find_if(gates, [&](const Gate* gate) {
    const Duration wait = patience(*gate);
    return wait < kLongestHold && gate->queued_packets > 4 &&
           gate->allowance.time_for(gate->queued_bytes) > wait;
  });
  const std::optional<Ticket> ticket =
      full == gates.end() ? held_.add(now, gates, length, ghost) : std::nullopt;
  if (!ticket) count_drop(full == gates.end() ? *gates[0] : **full, length, full == gates.end());
  for (Gate* gate : gates) {
    review(now, *gate, true);
    if (!ticket) continue;
    if (gate->queued_packets == 1 || gates.size() > 1) {
      wake(*gate, now);
    } else {
      queue_ask(now, *gate);
    }
  }
  return ticket && !ghost ? Decision{Verdict::kHold, *ticket} : Decision{Verdict::kDrop};
}

// Only the cap that refuses a packet counts it: the other was neither charged for it nor short.
void Policer::count_drop(Gate& refuser, std::uint32_t length, bool no_room) const {
  DropCause cause = no_room ? DropCause::kBurst : DropCause::kSliceLag;
  if (refuser.allowance.terms().regime >= Regime::kFull) cause = DropCause::kOverCap;
  if (gates_.stance().rung != Rung::kFull) cause = DropCause::kNoLease;
  refuser.dropped_bytes[static_cast<std::size_t>(cause)] += length;
}

void Policer::serve(Instant now, Gate& gate) {
  const Instant next = drain(now, gate);
  if (next != kNever) wake(gate, next + (kTimerGrain - next.time_since_epoch() % kTimerGrain) % kTimerGrain);
  queue_ask(now, gate);
  const Instant silence = gate.demand.silence_due(gate.allowance.terms().regime);
  if (silence <= now) {
    queue_report(gate);
  } else if (gate.allowance.terms().slice + gate.allowance.terms().overdraft > 0) {
    wake(gate, silence);
  }
}

// Ends every wait at the gate that can end now, and returns when to look again.
Instant Policer::drain(Instant now, Gate& gate) {
  const Duration wait = patience(gate);
  const HeldPacket* oldest = held_.oldest(gate);
  for (; oldest != nullptr; oldest = held_.oldest(gate)) {
    if (now <= oldest->arrived + wait + kTimerGrain && oldest->serial > gate.refused_through) break;
    end_hold(now, gate.queue.front(), &gate);
  }

  // A packet that waits for its other gate holds up only those that share that gate, which keeps each flow in
  // order.
  Instant next = kNever;
  absl::InlinedVector<const Gate*, 8> blocked;
  for (std::uint32_t i = 0, skipped = 0; i < gate.queue.size() && skipped < kMaxSkipped; ++i) {
    const HeldPacket* packet = held_.find(gate.queue[i]);
    if (packet == nullptr) continue;
    next = gate.allowance.ready_at(now, gates_.stance(), packet->length);
    if (next > now) break;
    next = kNever;
    Gate* other = packet->gates.front() == &gate ? packet->gates.back() : packet->gates.front();
    if (other != &gate && (std::ranges::count(blocked, other) > 0 ||
                           other->allowance.ready_at(now, gates_.stance(), packet->length) > now)) {
      blocked.push_back(other);
      ++skipped;
      continue;
    }
    end_hold(now, gate.queue[i], nullptr);
  }
  oldest = held_.oldest(gate);
  return oldest == nullptr ? kNever
                           : std::min(next, std::max(now, oldest->arrived + wait + kTimerGrain) + 1us);
}

// Forwards the packet, or drops it if a gate refuses it.
void Policer::end_hold(Instant now, Waiter waiter, Gate* refuser) {
  const HeldPacket& packet = *held_.find(waiter);
  if (refuser != nullptr) {
    count_drop(*refuser, packet.length, false);
  } else {
    in_flight_since_ = std::min(in_flight_since_, now);
    for (Gate* gate : packet.gates) {
      pay(now, *gate, packet.length);
      in_flight_.push_back(charge_of(gate->cap, packet.length));
    }
  }
  if (packet.ghost) {
    held_.reuse(waiter.ticket);
  } else {
    released_.push_back({refuser == nullptr ? Verdict::kForward : Verdict::kDrop, waiter.ticket});
  }
  held_.remove(waiter.ticket);
}

void Policer::wake(Gate& gate, Instant at) {
  if (at >= gate.wake_at) return;
  gate.wake_at = at;
  timers_.emplace(at, gate.cap);
}

Duration Policer::patience(const Gate& gate) const {
  if (gates_.stance().rung == Rung::kFull) return gate.allowance.terms().patience;
  // With no owner to say, wait just long enough for a thin slice to be used well.
  return std::min(kLongestHold, 10ms + gate.allowance.time_for(40 * 1500));
}

}  // namespace tidegate

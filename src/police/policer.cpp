#include "police/policer.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "base/check.h"

namespace tidegate {
namespace {

constexpr Duration kSweepGap = 1s;

constexpr std::size_t kPass = std::numeric_limits<std::uint64_t>::digits;

// A caller that sends this much without calling sent() is taken to have sent it at once.
constexpr std::size_t kMaxInFlight = 1 << 16;

[[nodiscard]] Caps caps_of(Charge charge) {
  Caps caps;
  if (charge.source != kNoGroup) caps.push_back(cap_id(charge.source, Direction::kEgress));
  if (charge.destination != kNoGroup) caps.push_back(cap_id(charge.destination, Direction::kIngress));
  return caps;
}

}  // namespace

void Policer::admit(Instant now, std::span<const Charge> charges, std::span<Decision> decisions) {
  check(decisions.size() >= charges.size(), "each charge gets a decision");
  keep_up(now);
  if (flight_.charges.size() > kMaxInFlight) sent(flight_.since);
  flight_.since = std::min(flight_.since, now);
  flight_.charges.insert(flight_.charges.end(), charges.begin(), charges.end());
  const std::span<Charge> flying = std::span(flight_.charges).last(charges.size());
  for (std::size_t first = 0; first < charges.size(); first += kPass) {
    const auto part = flying.subspan(first, std::min(kPass, charges.size() - first));
    for (std::uint64_t missed = spend_credit(now, part, decisions.subspan(first)); missed != 0;
         missed &= missed - 1) {
      const std::size_t i = first + std::countr_zero(missed);
      decisions[i] = admit_slowly(now, charges[i]);
      if (decisions[i].verdict != Verdict::kForward) flying[i].length = 0;
    }
  }
}

// Decides the packets that need no gate, and returns a bit for each of the others. Credit never outlasts the
// lease, so this is also the lease check.
std::uint64_t Policer::spend_credit(Instant now, std::span<Charge> charges, std::span<Decision> decisions) {
  const Credit::Tick tick = Credit::tick(now);
  const std::span<Credit> credits = gates_.credits();
  for (const Charge charge : charges) {
    check(std::max(charge.source, charge.destination) < credits.size() / 2, "charged groups have limits");
    __builtin_prefetch(&credits[cap_id(charge.source, Direction::kEgress)]);
    __builtin_prefetch(&credits[cap_id(charge.destination, Direction::kIngress)]);
  }
  credits[0] = credits[1] = {.bytes = std::numeric_limits<std::uint32_t>::max(), .until = tick + 1};
  std::uint64_t missed = 0;
  for (std::size_t i = 0; i < charges.size(); ++i) {
    const Charge charge = charges[i];
    const CapId out = cap_id(charge.source, Direction::kEgress);
    const CapId in = cap_id(charge.destination, Direction::kIngress);
    if (credits[out].covers(charge.length, tick) && credits[in].covers(charge.length, tick)) [[likely]] {
      credits[out].use(charge.length, tick);
      credits[in].use(charge.length, tick);
      decisions[i] = {Verdict::kForward};
    } else if (std::min(charge.source, charge.destination) == kNoGroup &&
               credits[std::max(out, in)].refuse(charge.length, tick)) {
      decisions[i] = {Verdict::kDrop};
      charges[i].length = 0;
    } else {
      missed |= std::uint64_t{1} << i;
      for (const CapId cap : {out, in}) {
        if (credits[cap].covers(charge.length, tick)) continue;
        credits[cap].until = tick;  // A shorter packet must not overtake this one on what is left.
        gates_.prefetch(cap);
      }
    }
  }
  return missed;
}

void Policer::release(Instant now, std::vector<Decision>& decisions) {
  keep_up(now);
  if (const Instant due = next_timer(); due <= now) tardiness_.observe(now - due);
  serve_bridges(now);
  timers_.run(
      now, [&](CapId cap) { return gates_.find(now, cap); }, [&](CapId, Gate& gate) { serve(now, gate); });
  for (const Decision decision : released_) held_.reuse(decision.ticket);
  decisions.insert(decisions.end(), released_.begin(), released_.end());
  released_.clear();
}

void Policer::sent(Instant now) {
  if (std::min(now, flight_.left_by) - flight_.since > kSendSlack) {
    for (const Charge charge : flight_.charges) {
      if (charge.length == 0) continue;
      for (const CapId cap : caps_of(charge)) {
        if (Gate* gate = gates_.find(now, cap)) gate->allowance.postpone(flight_.since, now, charge.length);
      }
    }
    for (const Flight::TokenUse use : flight_.tokens) {
      if (now <= use.until + kTokenSendTime) continue;
      Gate& gate = gates_.open(now, use.cap);
      gate.late_bytes += use.length;
      queue_report(now, gate);
    }
  }
  flight_.charges.clear();
  flight_.tokens.clear();
  flight_.since = flight_.left_by = kNever;
}

Instant Policer::send_deadline() const {
  Instant deadline = rung_end();
  for (const Flight::TokenUse use : flight_.tokens) deadline = std::min(deadline, use.until + kTokenSendTime);
  return deadline;
}

Instant Policer::next_deadline() const {
  if (!released_.empty()) return kLongAgo;
  return gates_.size() == 0 ? next_timer() : std::min({next_timer(), next_sweep_, rung_end()});
}

void Policer::keep_up(Instant now) {
  if (now >= rung_end()) set_tenure(now, gates_.stance().tenure);
  if (now >= next_sweep_) {
    close_idle_bridges(now);
    gates_.close_idle(now);
    next_sweep_ = now + kSweepGap;
  }
}

Decision Policer::admit_slowly(Instant now, Charge charge) {
  Caps enforced;
  Caps shadowed;
  for (const CapId cap : caps_of(charge)) (limits(group_of(cap)).shadow ? shadowed : enforced).push_back(cap);
  const Decision decision = pass_gates(now, enforced, charge.length, false);
  if (decision.verdict == Verdict::kDrop) return decision;
  for (const CapId cap : shadowed) std::ignore = pass_gates(now, {cap}, charge.length, true);
  return decision;
}

Decision Policer::pass_gates(Instant now, const Caps& caps, std::uint32_t length, bool ghost) {
  if (is_bridged(caps)) return hold_on_bridge(now, caps, length);
  const Credit::Tick tick = Credit::tick(now);
  Caps on_credit;
  Gates open;
  Gates closed;
  for (const CapId cap : caps) {
    if (gates_.credits()[cap].covers(length, tick)) {
      on_credit.push_back(cap);
      continue;
    }
    Gate& gate = gates_.open(now, cap);
    (gate.queued_packets == 0 && can_pay(now, gate, length) ? open : closed).push_back(&gate);
  }
  if (!closed.empty()) return hold(now, caps, closed, length, ghost);
  for (const CapId cap : on_credit) gates_.credits()[cap].use(length, tick);
  for (Gate* gate : open) {
    if (gate->full()) gate->regret.idled(now, gate->allowance.idle(now));
    gate->demand.add(now, length);
    pay(now, *gate, length, ghost);
    review(now, *gate, gate->allowance.strained(now, gates_.stance(), length));
    gates_.extend_credit(now, *gate, length);
  }
  return {Verdict::kForward};
}

bool Policer::can_pay(Instant now, Gate& gate, std::uint32_t length) {
  return gate.allowance.ready_at(now, gates_.stance(), length) <= now;
}

// Nothing is sent on a ghost's tokens, so they set no deadline.
void Policer::pay(Instant now, Gate& gate, std::uint32_t length, bool ghost) {
  const Instant tokens_until = gate.allowance.pay(now, gates_.stance(), length);
  if (tokens_until != kNever && !ghost) flight_.tokens.push_back({gate.cap, length, tokens_until});
  gate.forwarded_bytes += length;
}

}  // namespace tidegate

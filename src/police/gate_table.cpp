#include "police/gate_table.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/slots.h"

namespace tidegate {
namespace {

constexpr std::size_t kCacheLine = 64;

// A walk over all gates starts reading each this many places early.
constexpr std::size_t kWalkAhead = 4;

struct CreditTerms {
  Duration life;  // How long it may be used.
  Duration span;  // How much of the slice's time it is worth.
};

// Traffic on credit is seen late and in one lump, so the fuller the cap, the smaller the credit.
[[nodiscard]] CreditTerms credit_terms(const Stance& stance, Regime regime) {
  if (stance.rung != Rung::kFull) return {2ms, 500us};
  switch (regime) {
    case Regime::kQuiet:
      return {250ms, 15ms};
    case Regime::kRoomy:
      return {20ms, 2ms};
    case Regime::kTight:
    case Regime::kFull:
    case Regime::kOver:
      break;
  }
  return {1ms, 400us};
}

}  // namespace

GateTable::GateTable() { cover(kNoGroup); }

const GroupLimits& GateTable::limits(GroupId group) const {
  return limits_[group < limits_.size() ? group : kNoGroup];
}

Gate& GateTable::open(Instant now, CapId cap) {
  if (Gate* gate = find(now, cap)) return *gate;
  cover(group_of(cap));
  const GroupLimits& group = limits_[group_of(cap)];
  gates_[cap] = std::make_unique<Gate>(Gate{.allowance = pattern_, .cap = cap, .shadow = group.shadow});
  live_.push_back(cap);
  gates_[cap]->allowance.set_cap(now, stance_, group.cap(direction_of(cap)));
  return *gates_[cap];
}

Gate* GateTable::find(Instant now, CapId cap) {
  Gate* gate = cap < gates_.size() ? gates_[cap].get() : nullptr;
  if (gate != nullptr) settle(now, *gate);
  return gate;
}

void GateTable::for_each(Instant now, absl::FunctionRef<void(Gate&)> visit) {
  for (std::size_t i = 0; i < live_.size(); ++i) {
    if (i + kWalkAhead < live_.size()) prefetch(live_[i + kWalkAhead]);
    visit(*find(now, live_[i]));
  }
}

const Terms& GateTable::terms(CapId cap) const {
  return (cap < gates_.size() && gates_[cap] ? gates_[cap]->allowance : pattern_).terms();
}

void GateTable::extend_credit(Instant now, Gate& gate, std::uint32_t length) {
  const auto [life, span] = credit_terms(stance_, gate.allowance.terms().regime);
  // On credit, a packet could overtake those on a bridge.
  if (gate.allowance.time_for(length) > span || gate.bridged_packets > 0) return;
  const std::uint32_t bytes = gate.allowance.advance(now, stance_, now + life, span);
  credits_[gate.cap] = {.bytes = bytes, .until = Credit::tick(now + life), .drawn = bytes};
}

void GateTable::refuse_until(const Gate& gate, Instant until) {
  credits_[gate.cap] = {.until = Credit::tick(until), .refusal = 1};
}

void GateTable::prefetch(CapId cap) const {
  __builtin_prefetch(&limits_[group_of(cap)]);
  const auto* const gate = reinterpret_cast<const char*>(gates_[cap].get());
  if (gate == nullptr) return;
  for (std::size_t offset = 0; offset < sizeof(Gate); offset += kCacheLine) __builtin_prefetch(gate + offset);
}

void GateTable::set_limits(Instant now, GroupId group, const GroupLimits& limits) {
  check(group != kNoGroup, "slot 0 is no group");
  cover(group);
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    Gate* gate = find(now, cap_id(group, direction));
    if (gate == nullptr) continue;
    if (limits.serial != limits_[group].serial || limits.shadow != gate->shadow) take_usage(*gate, parked_);
    gate->shadow = limits.shadow;
    if (limits.cap(direction) < gate->allowance.cap()) gate->allowance.void_tokens();
    gate->allowance.set_cap(now, stance_, limits.cap(direction));
  }
  limits_[group] = limits;
}

void GateTable::set_tenure(Instant now, const Tenure& tenure) {
  const Stance before = stance_;
  stance_ = {tenure, tenure.rung(now)};
  if (stance_.rung == before.rung && tenure.even == before.tenure.even &&
      tenure.grace_share == before.tenure.grace_share) {
    return;
  }
  pattern_.refresh(now, stance_);
  for_each(now, [&](Gate& gate) { gate.allowance.refresh(now, stance_); });
}

void GateTable::set_default_slice(Instant now, Share slice, Instant since) {
  const Terms terms{.slice = slice};
  pattern_.set_terms(now, stance_, terms, since);
  for_each(now, [&](Gate& gate) {
    if (gate.allowance.terms().regime == Regime::kQuiet) gate.allowance.set_terms(now, stance_, terms, since);
  });
}

void GateTable::close_idle(Instant now) {
  std::size_t ahead = kWalkAhead;
  std::erase_if(live_, [&](CapId cap) {
    if (ahead < live_.size()) prefetch(live_[ahead++]);
    const Gate& gate = *find(now, cap);
    const bool counted = gate.forwarded_bytes > 0 || std::ranges::any_of(gate.dropped_bytes, std::identity{});
    const bool idle = gate.allowance.terms().regime == Regime::kQuiet && gate.allowance.at_rest(now) &&
                      gate.queued_packets + gate.bridged_packets == 0 && gate.wake_at == kNever &&
                      !gate.report_due && !gate.ask_due && !gate.train_due && !counted;
    if (idle) gates_[cap].reset();
    return idle;
  });
}

void GateTable::collect_usage(Instant now, std::vector<Usage>& usage) {
  usage.insert(usage.end(), parked_.begin(), parked_.end());
  parked_.clear();
  for_each(now, [&](Gate& gate) { take_usage(gate, usage); });
}

void GateTable::cover(GroupId group) {
  check(group <= kMaxGroups, "group slots are bounded");
  if (group < limits_.size()) return;
  cover_slot(limits_, group);
  cover_slot(credits_, group, 2);
  cover_slot(gates_, group, 2);
}

void GateTable::settle(Instant now, Gate& gate) {
  Credit& credit = credits_[gate.cap];
  if (credit.drawn == 0 && credit.refusal == 0) return;
  if (const std::uint32_t used = credit.drawn - credit.bytes; used > 0) {
    const std::int64_t age = Credit::Tick{Credit::tick(now) - credit.last_use};
    const Instant last_use = now - Duration{std::max<std::int64_t>(0, age - 1) << 10};
    gate.demand.add(last_use, used);
    if (credit.refusal != 0) {
      gate.regret.dropped(last_use);
      gate.dropped_bytes[static_cast<std::size_t>(DropCause::kOverCap)] += used;
    } else {
      gate.allowance.pay_advance(last_use, used);
      gate.forwarded_bytes += used;
    }
  }
  credit = {};
}

void GateTable::take_usage(Gate& gate, std::vector<Usage>& usage) const {
  const std::uint64_t offered =
      std::accumulate(gate.dropped_bytes.begin(), gate.dropped_bytes.end(), gate.forwarded_bytes);
  if (offered == 0) return;
  usage.push_back({.cap = gate.cap,
                   .limits = limits_[group_of(gate.cap)],
                   .offered_bytes = offered,
                   .forwarded_bytes = gate.shadow ? offered : gate.forwarded_bytes,
                   .dropped_bytes = gate.dropped_bytes,
                   .slice = to_fraction(gate.allowance.share())});
  gate.forwarded_bytes = 0;
  gate.dropped_bytes = {};
}

}  // namespace tidegate

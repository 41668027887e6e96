#include <algorithm>

#include "police/policer.h"

namespace tidegate {
namespace {

// A packet that its slice will send sooner than this is worth tokens only while few are asked for.
constexpr Duration kUrgentWait = 120ms;

// The wait for a ration of asks would leave a dip in the flow of a cap with room, if so many packets came so
// close together, and are worth that much of the cap.
constexpr std::uint32_t kTrainPackets = 5;
constexpr Duration kTrainSpan = 300us;
constexpr Duration kLeastTrain = 1ms;

[[nodiscard]] Duration tolerable_wait(Regime regime) { return regime == Regime::kTight ? 10ms : 3ms; }

}  // namespace

void Policer::set_limits(Instant now, GroupId group, const GroupLimits& limits) {
  keep_up(now);
  gates_.set_limits(now, group, limits);
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    Gate* const gate = gates_.find(now, cap_id(group, direction));
    if (gate == nullptr) continue;
    wake(*gate, now);
    // Joint tokens were bought at the old cap.
    if (gate->bridged_packets > 0) ++token_epoch_;
  }
}

void Policer::set_tenure(Instant now, const Tenure& tenure) {
  // A lapse must be felt even if a renewal follows at once: in between, others may have relied on it.
  const bool lapsed = now >= rung_end();
  if (lapsed) gates_.set_tenure(now, gates_.stance().tenure);
  const Rung before = gates_.stance().rung;
  gates_.set_tenure(now, tenure);
  if (!lapsed && gates_.stance().rung == before) return;
  full_since_ = now;
  wake_bridges(now);
  gates_.for_each(now, [&](Gate& gate) {
    if (gate.queued_packets > 0) wake(gate, now);
  });
}

void Policer::set_default_slice(Instant now, Share slice, Instant since) {
  keep_up(now);
  gates_.set_default_slice(now, slice, since);
  gates_.for_each(now, [&](Gate& gate) {
    if (gate.queued_packets > 0) wake(gate, now);
  });
}

Instant Policer::set_terms(Instant now, CapId cap, const Terms& terms, Instant since) {
  keep_up(now);
  Gate& gate = gates_.open(now, cap);
  const Terms before = gate.allowance.terms();
  if (terms.slice < before.slice || terms.regime > before.regime) gate.demand.suspect_move(now);
  if (terms.regime == Regime::kQuiet) gate.demand.forget_report();
  gate.load = terms.load;
  gate.regret.follow(now, before, terms);
  // Before this server was vouched for, anyone may have been using the even share.
  since = std::max(since, full_since_);
  gate.allowance.set_terms(now, gates_.stance(), terms, terms.overdraft > 0 ? now : since);
  wake(gate, now);
  if (gate.bridged_packets > 0) wake_bridges(now, cap);
  return gate.allowance.free_from();
}

void Policer::add_tokens(Instant now, CapId cap, const Tokens& tokens) {
  keep_up(now);
  if (tokens.with != 0) return add_joint_tokens(now, cap, tokens);
  Gate& gate = gates_.open(now, cap);
  gate.load = tokens.load;
  gate.allowance.add_tokens(now, tokens);
  wake(gate, now);
}

void Policer::forfeit(Instant now) {
  keep_up(now);
  gates_.set_default_slice(now, 0, now);
  gates_.for_each(now, [&](Gate& gate) { gate.allowance.set_terms(now, gates_.stance(), {}, now); });
}

std::vector<Holding> Policer::meet_owner(Instant now) {
  keep_up(now);
  ++token_epoch_;
  for (auto& [pair, bridge] : bridges_) bridge.asked_through = bridge.cleared_through = 0;
  wake_bridges(now);
  std::vector<Holding> holdings;
  gates_.for_each(now, [&](Gate& gate) {
    Terms terms = gate.allowance.terms();
    terms.overdraft = 0;
    gate.allowance.set_terms(now, gates_.stance(), terms, now);
    gate.allowance.void_tokens();
    gate.asked_through = 0;
    if (gate.queued_packets > 0) wake(gate, now);

    Holding holding = gate.allowance.holding(now);
    holding.cap = gate.cap;
    if (terms.regime == Regime::kQuiet) {
      gate.demand.forget_report();
      if (holding.owed == 0) return;
    } else {
      holding.demand = gate.demand.report(now, terms.regime);
      wake(gate, now);
    }
    holdings.push_back(holding);
  });
  return holdings;
}

Report Policer::next_report(Instant now) {
  const CapId cap = reports_due_.take(now);
  Gate& gate = gates_.open(now, cap);
  gate.report_due = false;
  // A default slice may have come since the report was called for, and be enough.
  const Allowance& allowance = gate.allowance;
  if (allowance.terms().regime == Regime::kQuiet && gate.demand.reported() == 0 && gate.late_bytes == 0 &&
      std::exchange(gate.reviewed_without_slice, false) &&
      gate.demand.current(now, Regime::kQuiet).rate < allowance.bytes_per_second() / 2)
    return {};
  return report(now, cap);
}

Report Policer::report(Instant now, CapId cap) {
  Gate& gate = gates_.open(now, cap);
  const Terms& terms = gate.allowance.terms();
  const double before = gate.demand.reported();
  Report report{.cap = cap, .demand = gate.demand.report(now, terms.regime)};
  report.change = report.demand.rate - before;
  report.coupled = gate.reported_coupled = gate.coupling > (gate.reported_coupled ? 0.1 : 0.4);
  report.bridged = now < gate.bridged_until;
  report.late_bytes = std::exchange(gate.late_bytes, 0);
  if (gate.allowance.reports_silence()) wake(gate, gate.demand.silence_due(terms.regime));
  return report;
}

Instant Policer::asking_since() const {
  if (!trains_due_.empty()) return kLongAgo;
  return std::min(asks_due_.since(), joint_asks_due_.empty() ? kNever : joint_asks_due_[0].first);
}

Report Policer::next_ask(Instant now, bool urgent_only) {
  if (!trains_due_.empty()) {
    Gate& gate = gates_.open(now, trains_due_.front());
    trains_due_.pop_front();
    gate.train_due = false;
    return ask_for(now, gate, false);
  }
  if (asks_due_.since() > asking_since()) return next_joint_ask(now);
  Gate& gate = gates_.open(now, asks_due_.take(now));
  gate.ask_due = false;
  return ask_for(now, gate, urgent_only);
}

Report Policer::ask_for(Instant now, Gate& gate, bool urgent_only) {
  if (!wants_tokens(now, gate, urgent_only)) return {};

  Report asking = report(now, gate.cap);
  for (std::uint32_t i = asking.ask.first_of(gate.queue.size()); i < gate.queue.size(); ++i) {
    const Waiter waiter = gate.queue[i];
    if (waiter.place <= gate.asked_through) continue;
    gate.asked_through = waiter.place;
    if (const HeldPacket* packet = held_.find(waiter))
      asking.ask.add(waiter.place, packet->length, expiry(now, gate, *packet) - now);
  }
  return asking;
}

double Policer::usable_fraction(Instant now, CapId cap) const {
  const Rate limit = limits(group_of(cap)).cap(direction_of(cap));
  return to_fraction(gates_.stance().tenure.usable(rung(now), gates_.terms(cap).slice, limit));
}

void Policer::review(Instant now, Gate& gate, bool strained) {
  const Allowance& allowance = gate.allowance;
  const Regime regime = allowance.terms().regime;
  if (gate.report_due) return;
  gate.reviewed_without_slice = gates_.stance().rung != Rung::kFull || allowance.share() == 0;
  if ((allowance.share() == 0 || allowance.has_tiny_default()) && gates_.stance().rung == Rung::kFull) {
    // Without a slice, demand travels with the asks, unless it is too much to wait for one.
    if (gate.demand.has_surged(now)) queue_report(now, gate);
    return;
  }
  if (regime == Regime::kQuiet && !strained && allowance.debt(now) < 20ms) return;
  if (gate.demand.has_news(now, regime, allowance.bytes_per_second(), strained)) queue_report(now, gate);
}

void Policer::queue_report(Instant now, Gate& gate) {
  if (!std::exchange(gate.report_due, true)) reports_due_.add(now, gate.cap, gate.demand.is_dense());
}

void Policer::queue_ask(Instant now, Gate& gate) {
  if (!gate.train_due && holds_new_train(now, gate) && wants_tokens(now, gate, false)) {
    gate.train_due = true;
    trains_due_.push_back(gate.cap);
  }
  if (gate.ask_due || !wants_tokens(now, gate, false)) return;
  gate.ask_due = true;
  asks_due_.add(now, gate.cap, gate.demand.is_dense());
}

bool Policer::holds_new_train(Instant now, const Gate& gate) const {
  if (gate.full() || gate.queue.size() < kTrainPackets) return false;
  const Waiter first = gate.queue[gate.queue.size() - kTrainPackets];
  const HeldPacket* const packet = first.place > gate.asked_through ? held_.find(first) : nullptr;
  return packet != nullptr && now <= packet->arrived + kTrainSpan &&
         gate.queued_bytes > bytes_per_second(kWholeCap, gate.allowance.cap()) * to_seconds(kLeastTrain);
}

bool Policer::wants_tokens(Instant now, Gate& gate, bool urgent_only) {
  if (gate.queued_packets == 0 || gate.queue.back().place <= gate.asked_through) return false;
  if (gates_.stance().rung != Rung::kFull) return false;
  Allowance& allowance = gate.allowance;
  if (allowance.share() == 0) return true;
  const Regime regime = allowance.terms().regime;
  // On a full cap a slice is all that a server is due, unless most of it is still on its way.
  if (regime >= Regime::kFull) return 2 * allowance.bytes_per_second() * gate.load < gate.demand.reported();
  const std::uint32_t first = held_.first(gate)->length;
  const Instant ready = allowance.ready_at(now, gates_.stance(), first);
  const Duration wait = ready - now + allowance.time_for(gate.queued_bytes - first);
  return wait > (urgent_only ? kUrgentWait : tolerable_wait(regime));
}

}  // namespace tidegate

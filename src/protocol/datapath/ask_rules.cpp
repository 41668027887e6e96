#include "datapath/ask_rules.h"

#include <algorithm>

namespace tidegate {
namespace {

// Each ask that one shard refuses wastes the other's token for a round trip, so few are made in vain.
constexpr double kTimesFairBetweenShards = 1.1;

[[nodiscard]] bool has_granted_slice(const Gate& gate) {
  return gate.has_own_slice && gate.shaper.rate() > 0;
}

// A slice already keeps stale advice from costing much, and a slow owner needs relief.
[[nodiscard]] bool asks_sparingly(const Gate& gate, const AskCase& ask) {
  return has_granted_slice(gate) || ask.answer_time > tuning::kOverdue;
}

// Whether the owner's advice gives the packet a fair chance of a token.
[[nodiscard]] bool is_likely_to_pass(const Gate& gate, const Packet& packet, const AskCase& ask) {
  if (gate.slice_is_all) return packet.precedence.is_favoured();
  if (!ask.meets_full_cap) return true;
  // Huge trains leave their part of the pool idle for long, and a dense flow's excess can fill it.
  if (gate.fairness.huge_trains && has_granted_slice(gate)) return true;
  if (ask.has_full_cap_elsewhere) return ask.excess < kTimesFairBetweenShards;
  return ask.excess < (asks_sparingly(gate, ask) ? tuning::kSparingTimesFair : tuning::kAskedTimesFair);
}

// Whether it is time to ask regardless, in case the advice is stale.
[[nodiscard]] bool is_probe_due(Instant now, const Gate& gate, const AskCase& ask) {
  // Such a slice has next to no pool behind it, and could not catch up after a long wait for an answer.
  if (gate.slice_is_all && ask.answer_time > tuning::kUsualStall / 2) return false;
  // The owner tells a server without a slice once its advice is much too strict, if it was this owner's.
  const bool is_told = gate.fairness_version != kStaleFairness && !has_granted_slice(gate);
  return now >= gate.asked_at + (is_told ? tuning::kAdviceLife : tuning::kAskAnyway);
}

}  // namespace

bool decide_to_ask(Instant now, Gate& gate, const Packet& packet, const AskCase& ask) {
  // The pool has nothing. But such a slice shrinks as its lease ends, and the packet may then fit.
  if (gate.has_whole_cap() && (ask.slice_ends || gate.allowance.slice() >= kWholeCap)) return ask.slice_ends;
  if (is_likely_to_pass(gate, packet, ask)) return true;
  if (gate.ask_credit <= 0) return is_probe_due(now, gate, ask);
  gate.ask_credit -= packet.length;
  return true;
}

void follow_answer(Gate& gate, const Packet& packet, Fit fit) {
  if (fit != Fit::kRoom) {
    gate.ask_credit = 0;
  } else if (packet.precedence.priority == Priority::kExcess) {
    gate.ask_credit += tuning::kCreditGain * packet.length;
  }
}

}  // namespace tidegate

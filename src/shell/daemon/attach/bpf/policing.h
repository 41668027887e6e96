#pragma once

#include "daemon/attach/bpf/core_policer.h"
#include "daemon/attach/bpf/detour.h"
#include "daemon/attach/bpf/entrances.h"
#include "daemon/attach/bpf/look_up.h"
#include "daemon/attach/bpf/pause.h"
#include "daemon/attach/bpf/ports.h"
#include "daemon/attach/bpf/starving.h"
#include "daemon/attach/bpf/unseen.h"
#include "datapath/exemptions.h"

// Has one end of a packet pay its caps.
namespace tidegate::attach {

// Cores spend nothing once the daemon has not run for this long. That bounds the error of a slewed
// clock to 2 ms.
inline constexpr Duration kLongestSilence = 20ms;

// What this core has found out about one packet.
struct Outcome {
  Verdict verdict = Verdict::kHold;  // kHold hands it to the daemon.
  bool may_draw = false;
  bool needs_lanes = false;  // They have yet to give the verdict.
  bool is_starved = false;   // It has not paid, as its cap pays at the exit for now.
  CapId cap = 0;             // 0 if it is not known.
};

// Between two members, both caps must pay at once, or packets that have paid one would wait for the other and
// then leave together. So such a packet does not wait at the entry, which gives this action instead.
inline constexpr int kWaitsAtExit = -2;

// What a program is to return and, with kGoOn, the cap that the packet has paid, if any.
struct Payment {
  int action = kDrop;
  CapId cap = 0;
};

// The kernel's verifier checks an exported function once, where it would follow any other along every path of
// its caller. It understands only C's types, so structs go in and out as plain words. All else is inlined.
// A chain of calls has 512 bytes of stack, so only a program itself may call police_in_lanes().
extern "C" {
[[gnu::noinline]] int parse_frame(__sk_buff* packet, FrameWords* frame) {
  return static_cast<int>(frame == nullptr ? Content::kMalformed
                                           : parse(*packet, reinterpret_cast<Frame&>(*frame)));
}

[[gnu::noinline]] int is_cap_blocked(unsigned cap) { return is_blocked(kTermsOf, cap) ? 1 : 0; }

[[gnu::noinline]] int hand_over_apart(__sk_buff* packet, FrameWords* words, unsigned toll,
                                      unsigned long outcome, int must_cut) {
  if (words == nullptr) return kDrop;
  const auto held = std::bit_cast<Outcome>(outcome);
  return hand_over(*packet, reinterpret_cast<Frame&>(*words), std::bit_cast<Toll>(toll), held.cap,
                   held.may_draw, must_cut != 0);
}

// Whether the flow of a starved cap still has packets that wait for their destination alone.
[[gnu::noinline]] int would_overtake(FrameWords* words, unsigned cap, unsigned peer) {
  CapState* const state = state_of(cap);
  return words != nullptr && state != nullptr && is_starved(*state, Clock::read().now) &&
         away_of(reinterpret_cast<Frame&>(*words), cap_id(peer, Direction::kIngress)).any();
}

[[gnu::noinline]] int has_roomy_lanes(unsigned cap) {
  const auto is_roomy = [](CapId one) {
    return one == 0 || (has_lane(one) && (kTermsOf(one).flags.get() & LaneTerms::kFull) == 0);
  };
  return is_roomy(cap) && is_roomy(parent_of(cap));
}

[[gnu::noinline]] int police_in_lanes(FrameWords* words, unsigned cap, int may_draw) {
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr) return static_cast<int>(Verdict::kDrop);
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const bool would_be_cut = frame.segments > 1 && places_in(tap_for(cap), frame) > 1;
  return static_cast<int>(
      CorePolicer(*core, core->last_packet.get(), may_draw != 0, would_be_cut).police(frame, cap));
}
}

namespace {

// An empty Frame in the core's memory, as the stack is scarce. It lasts only until this core runs a program
// again.
Frame& new_frame(CoreMemory& core) {
  static_assert(sizeof(Frame) <= sizeof core.frame);
  return *std::construct_at(reinterpret_cast<Frame*>(&core.frame));
}

FrameWords* words_of(Frame& frame) { return reinterpret_cast<FrameWords*>(&frame); }

Content read(Packet& packet, Frame& frame) {
  if (try_parse_plain(packet, frame)) return Content::kIp;
  return static_cast<Content>(parse_frame(&packet, words_of(frame)));
}

// The slot that pays for the member's end. The other end is looked up only while some group is exempt.
GroupId paying_slot(const Frame& frame, Direction direction) {
  const GroupId slot = slot_of(frame.member(direction));
  if (shared().bulletin.exempt_slots.get() == 0 || slot == kNoGroup || slot == kUnknownSlot ||
      hides_peer(frame, direction))
    return slot;
  const GroupId peer =
      slot_of(frame.member(direction == Direction::kEgress ? Direction::kIngress : Direction::kEgress));
  if (peer == kUnknownSlot) return kUnknownSlot;
  return slot_charged_for(cap_id(slot, direction), peer);
}

// The deadlines are read first: a later one says nothing of the table or the credit that was there before it.
Outcome try_credit(CoreMemory& core, const Frame& frame, Direction direction, GroupId known_slot) {
  const Clock clock = Clock::read();
  const Instant latest = clock.latest();
  const Bulletin& bulletin = shared().bulletin;
  core.last_packet.set(clock.now);
  const bool daemon_runs = clock.since_turn < kLongestSilence;
  if (frame.is_in_driver && !daemon_runs) return {};  // Nobody keeps its routes right.
  const bool is_current = !may_have_paused(core, clock.now) && latest < bulletin.serves_until.get() &&
                          latest < bulletin.uncapped_until.get();
  const bool may_draw = is_current && daemon_runs && latest < shared().deadlines.until.load() &&
                        latest < shared().deadlines.large_until.load();

  const GroupId slot = known_slot != kNoGroup ? known_slot : paying_slot(frame, direction);
  const CapId cap = slot == kUnknownSlot || slot == kNoGroup ? 0 : cap_id(slot, direction);
  if (slot != kUnknownSlot && bulletin.is_open(latest)) {
    if (is_cap_blocked(cap) != 0) return {.needs_lanes = true, .cap = cap};
    if (daemon_runs && must_follow(frame, shared().unknown_cap, direction)) return {.may_draw = true};
    if (cap != 0 && away_of(frame, cap).any()) shared().overtaken_at.update(tick());
    core.unpoliced_packets.add(1);
    return {.verdict = Verdict::kForward, .may_draw = may_draw, .cap = cap};
  }
  if (slot == kUnknownSlot || (slot == kNoGroup && !is_current)) return {};
  if (slot == kNoGroup) {
    if (must_follow(frame, shared().unknown_cap, direction)) return {.may_draw = true};
    core.unknown_passed_packets.add(1);
    core.unknown_passed_bytes.add(frame.header.length);
    return {Verdict::kForward};
  }
  CapState* const state = state_of(cap);
  if (state == nullptr) return {};
  if (frame.is_at_entry && is_starved(*state, clock.now)) return {.is_starved = true, .cap = cap};
  // A packet whose slot is known pays a second time, and is ahead of those that are at the daemon.
  if (!is_current ||
      (known_slot == kNoGroup && (frame.follows_copy || must_follow(frame, *state, direction))))
    return {.may_draw = may_draw, .cap = cap};
  if (may_draw && try_spend(core, cap, *state, frame.header.length))
    return {.verdict = Verdict::kForward, .may_draw = may_draw, .cap = cap};
  return {.may_draw = may_draw, .needs_lanes = true, .cap = cap};
}

// Whether a packet that is to pay again can go to the daemon for that. Its address must still have that cap.
// No packet of its flow that has come in since may be ahead of it there, unless that will go round again too.
bool can_wait_again(const Frame& frame, CapId cap) {
  const FlowAway away = away_of(frame, cap);
  const bool keeps_order = away.any_leads_paid() && (!frame.tab.is_past_wait || frame.tab.is_wrapped());
  return (!away.any() || keeps_order) && slot_of(frame.header.source) == group_of(cap);
}

// A packet that has paid its source and must wait for its destination pays its source again. Later ones
// follow it, and so pay only once. One that is to wait at the exit first lets those go that wait at the
// entry.
int hold(Packet& packet, Frame& frame, Toll toll, Outcome outcome) {
  if (const CapId source = frame.tab.payers.source;
      toll.direction == Direction::kIngress && source != 0 && !frame.tab.pays_apart &&
      !away_of(frame, outcome.cap).any() &&
      may_wait_at_exit(words_of(frame), /*is_guarded=*/1, frame.has_waited ? kQueueUnseen : kFewUnseen) !=
          0 &&
      can_wait_again(frame, source)) {
    outcome.cap = source;
    toll = {.direction = Direction::kEgress, .leads_paid = true, .pays_both = true};
  }
  if (toll.is_incoming && delivery_time(packet) == kPortsMark) return kDrop;  // It would lose its port.
  const GroupId peer = toll.is_incoming || toll.pays_both ? slot_of(frame.header.destination) : kNoGroup;
  if (toll.is_incoming && frame.tab.is_translated) {
    if (frame.tab.is_guarded || frame.is_only_watched ||
        (is_cap_blocked(outcome.cap) == 0 && has_room_in_group(words_of(frame), kBatchUnseen) != 0))
      return kWaitsAtExit;
  } else if (toll.is_incoming && outcome.cap != 0) {
    const FlowAway away = away_of(frame, outcome.cap);
    const bool is_guarded = frame.tab.is_guarded;
    if (outcome.is_starved && may_wait_at_exit(words_of(frame), is_guarded, kQueueUnseen) != 0)
      return away.any_at_entry() ? kDrop : kWaitsAtExit;
    toll.leads_paid = (away.any_leads_paid() || is_being_refused(frame) || frame.is_put_together ||
                       (is_member(peer) && !away.any_at_entry())) &&
                      may_wait_at_exit(words_of(frame), is_guarded, kFewUnseen) != 0;
    if (toll.leads_paid && !away.any_at_entry()) return kWaitsAtExit;
  }
  if (toll.pays_both && is_member(peer) && is_being_refused(frame)) note_refusal(frame);
  if (toll.pays_both && is_member(peer) && would_overtake(words_of(frame), outcome.cap, peer) != 0)
    return kDrop;
  // The daemon would go by both addresses, though an exempt one may be only the far end of a tunnel.
  if (toll.pays_both && frame.tab.source_bytes != 0 &&
      (peer == kUnknownSlot || outcome.cap == 0 || slot_charged_for(outcome.cap, peer) == kNoGroup))
    toll.pays_both = false;
  frame.tab.owes_headers = toll.pays_both && frame.tab.source_bytes != 0 &&
                           (peer == kNoGroup || has_roomy_lanes(cap_id(peer, Direction::kIngress)) != 0);
  const bool must_cut = is_member(peer) && tap_for(cap_id(peer, Direction::kIngress)) == kCuttingTap;
  return hand_over_apart(&packet, words_of(frame), std::bit_cast<unsigned>(toll),
                         std::bit_cast<unsigned long>(outcome), must_cut);
}

CapId other_end_of(const Frame& frame, Direction direction) {
  if (direction == Direction::kIngress) return frame.tab.payers.source;
  const GroupId peer = slot_of(frame.header.destination);
  return is_member(peer) ? cap_id(peer, Direction::kIngress) : 0;
}

int carry_out(Packet& packet, CoreMemory& core, Frame& frame, Toll toll, Outcome outcome) {
  if (outcome.verdict == Verdict::kDrop) {
    if (toll.direction == Direction::kIngress && frame.tab.payers.source != 0) note_refusal(frame);
    count_other_end(core, other_end_of(frame, toll.direction), outcome.cap, frame.header.length);
    core.dropped_packets.add(1);
    return kDrop;
  }
  if (outcome.verdict == Verdict::kHold) {
    const int action = hold(packet, frame, toll, outcome);
    if (action != kDrop) return action;
    core.overflowed_packets.add(1);
    count_unsent(core, outcome.cap, frame.header.length);
    return kDrop;
  }
  mark_congestion(packet, frame);
  core.passed_packets.add(1);
  return kGoOn;
}

}  // namespace

extern "C" {
[[gnu::noinline]] unsigned long decide_by_credit(FrameWords* words, unsigned direction, unsigned known_slot) {
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr) return std::bit_cast<unsigned long>(Outcome{Verdict::kDrop});
  return std::bit_cast<unsigned long>(
      try_credit(*core, reinterpret_cast<Frame&>(*words), static_cast<Direction>(direction), known_slot));
}

[[gnu::noinline]] int report_talk(FrameWords* words, unsigned cap, unsigned odds, int passed) {
  CoreMemory* const core = this_core();
  CoreMemory::TalkSample* const next = core == nullptr ? nullptr : core->talks.next();
  if (next == nullptr || words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  *next = {unmapped(frame.member(direction_of(cap))), cap, frame.header.length,
           static_cast<std::uint8_t>(odds), passed != 0};
  core->talks.push();
  return 0;
}

// For any verdict but kForward.
[[gnu::noinline]] int drop_hold_or_mark(__sk_buff* packet, FrameWords* words, unsigned toll,
                                        unsigned long outcome) {
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr) return kDrop;
  auto& frame = reinterpret_cast<Frame&>(*words);
  const int action =
      carry_out(*packet, *core, frame, std::bit_cast<Toll>(toll), std::bit_cast<Outcome>(outcome));
  if (action == kDrop && frame.tab.stands_for_more_than(frame.header.length)) ++shared().billing_doubts;
  return action;
}
}

namespace {

// A packet that goes to the daemon is sampled there.
[[gnu::always_inline]] void sample_talk(CoreMemory& core, Frame& frame, Outcome outcome) {
  const unsigned odds = wrapped_at(shared().talk_odds, outcome.cap).get();
  if (scramble(++core.decisions) >> 32U << odds >> 32U == 0 && outcome.cap != 0 &&
      outcome.verdict != Verdict::kHold)
    report_talk(words_of(frame), outcome.cap, odds, passes(outcome.verdict));
}

// Looks the member up, unless its slot is given. Meanwhile the daemon sees this core busy: see GracePeriod.
[[gnu::always_inline]] Outcome decide(CoreMemory& core, Frame& frame, Direction direction,
                                      GroupId known_slot = kNoGroup) {
  // An exchange, so that either the daemon sees that, or this core sees what the daemon has changed.
  const std::uint64_t steps = core.steps.load();
  core.steps.exchange(steps + 1);
  auto outcome =
      std::bit_cast<Outcome>(decide_by_credit(words_of(frame), static_cast<unsigned>(direction), known_slot));
  if (outcome.needs_lanes)
    outcome.verdict = static_cast<Verdict>(police_in_lanes(words_of(frame), outcome.cap, outcome.may_draw));
  core.steps.store(steps + 2);
  if (known_slot == kNoGroup) sample_talk(core, frame, outcome);
  return outcome;
}

// See CoreMemory::climbing_flows.
std::uint64_t climbing_bit(const Frame& frame, Direction direction) {
  return std::uint64_t{1} << frame.flow(direction) % 64U;
}

[[gnu::always_inline]] Payment police(Packet& packet, CoreMemory& core, Frame& frame, Toll toll) {
  if (core.climbing_flows != 0) core.climbing_flows &= ~climbing_bit(frame, toll.direction);
  const std::uint32_t length = frame.header.length;
  frame.header.length = frame.charge(toll.direction);
  const Outcome outcome = decide(core, frame, toll.direction);
  frame.header.length = length;
  if (outcome.verdict == Verdict::kForward) {
    core.passed_packets.add(1);
    return {kGoOn, outcome.cap};
  }
  return {drop_hold_or_mark(&packet, words_of(frame), std::bit_cast<unsigned>(toll),
                            std::bit_cast<unsigned long>(outcome)),
          outcome.cap};
}

// Has a packet that has paid `cap` pay `bytes` more. It cannot wait for that.
[[gnu::always_inline]] Verdict pay_again(CoreMemory& core, Frame& frame, CapId cap, std::uint32_t bytes) {
  const std::uint32_t length = std::exchange(frame.header.length, bytes);
  const Verdict verdict = decide(core, frame, direction_of(cap), group_of(cap)).verdict;
  frame.header.length = length;
  return verdict;
}

// Packets that have waited leave together, on top of those that pay meanwhile. So they pay again.
[[gnu::always_inline]] bool pays_for_delay(CoreMemory& core, Frame& frame, CapId cap) {
  if (cap == 0) return true;
  const Verdict verdict = pay_again(core, frame, cap, frame.charge(direction_of(cap)));
  if (passes(verdict)) return true;
  if (verdict == Verdict::kHold) count_unsent(core, cap, frame.header.length);
  note_starving(cap, /*has_failed=*/1);
  return false;
}

}  // namespace
}  // namespace tidegate::attach

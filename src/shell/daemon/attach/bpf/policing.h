#pragma once

#include "daemon/attach/bpf/core_policer.h"
#include "daemon/attach/bpf/detour.h"
#include "daemon/attach/bpf/look_up.h"
#include "daemon/attach/bpf/orphan.h"
#include "daemon/attach/bpf/pause.h"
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
  CapId cap = 0;             // 0 if it is not known.
};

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

// At a device without Ethernet headers. IPsec puts that of the outer packet before what it has unwrapped.
[[gnu::noinline]] int has_outer_link_header(__sk_buff* packet) {
  std::array<std::uint32_t, octets::kIpv4HeaderBytes / 4> ip{};
  decltype(ip) later{};
  if (call<BPF_FUNC_skb_load_bytes_relative>(packet, 0U, &ip, sizeof ip, unsigned{BPF_HDR_START_NET}) != 0 ||
      !load(*packet, ETH_HLEN, later))
    return 0;
  std::uint32_t differences = 0;
#pragma unroll
  for (unsigned i = 0; i < ip.size(); ++i) differences |= ip[i] ^ later[i];
  return differences == 0;
}

[[gnu::noinline]] int is_cap_blocked(unsigned cap) { return is_blocked(kTermsOf, cap) ? 1 : 0; }

[[gnu::noinline]] int hand_over_apart(__sk_buff* packet, FrameWords* words, unsigned toll,
                                      unsigned long outcome) {
  if (words == nullptr) return kDrop;
  const auto held = std::bit_cast<Outcome>(outcome);
  return hand_over(*packet, reinterpret_cast<Frame&>(*words), std::bit_cast<Toll>(toll), held.cap,
                   held.may_draw);
}

// For a packet that is about to be handed over. Returns kDrop or kHold.
[[gnu::noinline]] int screen_apart(FrameWords* words, unsigned cap) {
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr) return static_cast<int>(Verdict::kDrop);
  return static_cast<int>(CorePolicer(*core).screen(reinterpret_cast<Frame&>(*words), cap));
}

// Caps with lanes lose packets only while the daemon has stalled, and their reports would put it further
// behind.
[[gnu::noinline]] int report_lost(FrameWords* words, unsigned cap) {
  CoreMemory* const core = this_core();
  if (core != nullptr && words != nullptr && !has_lane(cap))
    CorePolicer(*core).report_lost(reinterpret_cast<Frame&>(*words), cap);
  return 0;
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

Content read(Packet& packet, Frame& frame) {
  if (has_trait(packet.ifindex, kBare)) {
    frame.link_bytes = 0;
    frame.ip_offset = has_outer_link_header(&packet) != 0 ? ETH_HLEN : 0;
  }
  if (try_parse_plain(packet, frame)) return Content::kIp;
  return static_cast<Content>(parse_frame(&packet, words_of(frame)));
}

// The slot that pays for the member's end. The other end is looked up only while some group is exempt.
GroupId paying_slot(const Frame& frame, Direction direction) {
  const GroupId slot = slot_of(frame.member(direction));
  if (shared().bulletin.exempt_slots.get() == 0 || slot == kNoGroup || slot == kUnknownSlot ||
      hides_peer(frame, direction))
    return slot;
  const GroupId peer = slot_of(frame.member(opposite(direction)));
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
    if (const CapState* const state = state_of(cap);
        cap != 0 && state != nullptr && must_follow(frame, *state, direction))
      shared().overtaken_at.update(tick());
    core.unpoliced_packets.add(1);
    return {.verdict = Verdict::kForward, .may_draw = may_draw, .cap = cap};
  }
  if (slot != kUnknownSlot && is_orphan(clock)) {
    if (passes_orphan(cap, frame.header.length) != 0) return {.verdict = Verdict::kForward, .cap = cap};
    return {.verdict = clock.since_turn < kOrphansShareAfter ? Verdict::kHold : Verdict::kDrop, .cap = cap};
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
  // A packet whose slot is known pays a second time, and is ahead of those that are at the daemon.
  if (!is_current ||
      (known_slot == kNoGroup && (frame.follows_copy || must_follow(frame, *state, direction))))
    return {.may_draw = may_draw, .cap = cap};
  if (may_draw && try_spend(core, cap, *state, frame.header.length))
    return {.verdict = Verdict::kForward, .may_draw = may_draw, .cap = cap};
  return {.may_draw = may_draw, .needs_lanes = true, .cap = cap};
}

int carry_out(Packet& packet, CoreMemory& core, Frame& frame, Toll toll, Outcome outcome) {
  if (outcome.verdict == Verdict::kDrop) {
    const Direction other = opposite(toll.direction);
    if (const GroupId peer = toll.costs_other_end() ? slot_of(frame.member(other)) : kNoGroup;
        is_member(peer))
      count_other_end(core, cap_id(peer, other), outcome.cap, frame.header.length);
    core.dropped_packets.add(1);
    return kDrop;
  }
  if (outcome.verdict == Verdict::kHold) {
    const int action = hand_over_apart(&packet, words_of(frame), std::bit_cast<unsigned>(toll),
                                       std::bit_cast<unsigned long>(outcome));
    if (action != kDrop) return action;
    core.overflowed_packets.add(1);
    count_unsent(core, outcome.cap, frame.header.length);
    report_lost(words_of(frame), outcome.cap);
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
  return carry_out(*packet, *core, reinterpret_cast<Frame&>(*words), std::bit_cast<Toll>(toll),
                   std::bit_cast<Outcome>(outcome));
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
  if (outcome.verdict == Verdict::kHold && outcome.cap != 0)
    outcome.verdict = static_cast<Verdict>(screen_apart(words_of(frame), outcome.cap));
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
  const Outcome outcome = decide(core, frame, toll.direction);
  if (passes(outcome.verdict) && forfeits(outcome.cap, frame.header.length)) {
    core.dropped_packets.add(1);
    count_unsent(core, outcome.cap, frame.header.length);
    return {kDrop};
  }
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

}  // namespace
}  // namespace tidegate::attach

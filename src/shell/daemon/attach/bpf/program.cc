// The programs that an attached server runs in the kernel. Clang compiles this file for BPF, with prelude.h.
//
// A packet that comes in at an attached device pays its source's egress cap, and one that goes out there pays
// its destination's ingress cap. So each end is charged once, and by its address on the members' side of NAT.
#include "daemon/attach/bpf/core_policer.h"
#include "daemon/attach/bpf/detour.h"
#include "daemon/attach/bpf/look_up.h"
#include "daemon/attach/bpf/pause.h"
#include "daemon/attach/bpf/unpaid.h"

namespace tidegate::attach {

// The kernel's verifier checks an exported function once, where it would follow any other along every path of
// its caller. It understands only C's types, so a Frame goes in as plain words. All else is inlined.
extern "C" {
struct FrameWords {
  unsigned long words[sizeof(Frame) / sizeof(long)];
};

[[gnu::noinline]] int parse_frame(__sk_buff* packet, FrameWords* frame) {
  return static_cast<int>(frame == nullptr ? Content::kMalformed
                                           : parse(*packet, reinterpret_cast<Frame&>(*frame)));
}

[[gnu::noinline]] unsigned look_up_slot(unsigned family, unsigned long high, unsigned long low) {
  CoreMemory* const core = this_core();
  return core == nullptr ? kUnknownSlot : look_up(*core, {static_cast<Family>(family), high, low});
}

[[gnu::noinline]] int police_in_lanes(FrameWords* words, unsigned cap, long now_ns, int may_draw) {
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr) return static_cast<int>(Verdict::kDrop);
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const bool would_be_cut = places_in(tap_for(cap), frame) > 1;
  return static_cast<int>(
      CorePolicer(*core, Instant{Duration{now_ns}}, may_draw != 0, would_be_cut).police(frame, cap));
}
}

namespace {

// Cores spend nothing once the control thread has not run for this long. That bounds the error of a slewed
// clock to 2 ms.
constexpr Duration kLongestSilence = 20ms;

// What this core has found out about one packet.
struct Outcome {
  Verdict verdict = Verdict::kHold;  // kHold hands it to the daemon.
  bool may_draw = false;
  CapId cap = 0;  // 0 if it is not known.
};

FrameWords* words_of(Frame& frame) { return reinterpret_cast<FrameWords*>(&frame); }

// The deadlines are read first: a later one says nothing of the table or the credit that was there before it.
Outcome decide(CoreMemory& core, Frame& frame, Direction direction) {
  const Clock clock = Clock::read();
  const Instant latest = clock.latest();
  const Bulletin& bulletin = shared().bulletin;
  core.last_packet.set(clock.now);
  const bool is_current = !may_have_paused(core, clock.now) && latest < bulletin.serves_until.get() &&
                          latest < bulletin.uncapped_until.get();
  const bool may_draw = is_current && clock.since_turn < kLongestSilence &&
                        latest < shared().deadlines.until.load() &&
                        latest < shared().deadlines.large_until.load();

  const Address member = frame.member(direction);
  const GroupId slot = look_up_slot(static_cast<unsigned>(member.family), member.high, member.low);
  const CapId cap = slot == kUnknownSlot || slot == kNoGroup ? 0 : cap_id(slot, direction);
  if (slot != kUnknownSlot && bulletin.is_open(latest)) {
    core.unpoliced_packets.add(1);
    return {Verdict::kForward, may_draw, cap};
  }
  if (slot == kUnknownSlot || (slot == kNoGroup && !is_current)) return {};
  if (slot == kNoGroup) {
    core.unknown_passed_packets.add(1);
    core.unknown_passed_bytes.add(frame.header.length);
    return {Verdict::kForward};
  }
  if (!is_current || wrapped_at(shared().caps, cap).away.load() != 0) return {Verdict::kHold, may_draw, cap};
  if (may_draw && try_spend(core, cap, frame.header.length)) return {Verdict::kForward, may_draw, cap};
  const int verdict = police_in_lanes(words_of(frame), cap, clock.now.time_since_epoch().count(), may_draw);
  return {static_cast<Verdict>(verdict), may_draw, cap};
}

int carry_out(Packet& packet, CoreMemory& core, const Frame& frame, Toll toll, Outcome outcome) {
  if (outcome.verdict == Verdict::kDrop) {
    core.dropped_packets.add(1);
    return kDrop;
  }
  if (outcome.verdict == Verdict::kHold) {
    const int action = hand_over(packet, frame, toll, outcome.cap, outcome.may_draw);
    if (action != kDrop) return action;
    core.overflowed_packets.add(1);
    wrapped_at(core.accounts, outcome.cap).unsent.add(frame.header.length);
    return kDrop;
  }
  if (outcome.verdict == Verdict::kMark) mark_congestion(packet, frame);
  core.passed_packets.add(1);
  wrapped_at(core.credits, outcome.cap).forwarded.add(frame.header.length);
  return kGoOn;
}

// What the machine sends has come in at no device. Nor have the fragments that it makes of a forwarded IPv6
// packet, after its firewall has put that together. But those belong to no socket. Their source address
// proves nothing, as Linux forwards IPv6 packets that claim to be from itself.
bool is_sent_by_machine(const Packet& packet, const Frame& frame) {
  return packet.ingress_ifindex == 0 && (packet.sk != nullptr || !may_be_ipv6_fragment(frame));
}

[[gnu::always_inline]] int police(Packet& packet, Frame& frame, Toll toll) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;

  // An exchange, so that either the daemon sees this core busy, or this core sees what the daemon has
  // changed.
  const std::uint64_t steps = core->steps.load();
  core->steps.exchange(steps + 1);
  const int action = carry_out(packet, *core, frame, toll, decide(*core, frame, toll.direction));
  core->steps.store(steps + 2);
  return action;
}

Content read(Packet& packet, Frame& frame) {
  return static_cast<Content>(parse_frame(&packet, words_of(frame)));
}

int pass_unless_malformed(Content content) {
  if (content != Content::kMalformed) return kGoOn;
  if (CoreMemory* const core = this_core()) core->malformed_packets.add(1);
  return kDrop;
}

int police_incoming(Packet& packet) {
  Frame frame;
  if (const Content content = read(packet, frame); content != Content::kIp)
    return pass_unless_malformed(content);
  if (is_released(packet)) return take_back(packet, frame);
  if (is_own(frame.header.destination)) {
    note_unpaid(packet, frame.header.source);
    return kGoOn;
  }
  packet.tc_index = 0;
  return police(packet, frame, {Direction::kEgress, /*is_incoming=*/true});
}

// What every device does with a packet that goes out and has a note.
[[gnu::always_inline]] int follow_note(Packet& packet, Frame& frame) {
  if (is_released(packet)) return take_back(packet, frame);
  frame.header.source = take_unpaid_source(packet);
  if (stays_on_link(frame.header.destination)) return kGoOn;
  return police(packet, frame, {Direction::kEgress, /*is_incoming=*/false});
}

bool has_note(const Packet& packet) { return is_released(packet) || is_unpaid(packet); }

int police_outgoing(Packet& packet) {
  Frame frame;
  if (const Content content = read(packet, frame); content != Content::kIp)
    return pass_unless_malformed(content);
  if (has_note(packet)) {
    const bool has_paid_both =
        is_released(packet) && release_of(packet).origin.direction == Direction::kIngress;
    if (const int action = follow_note(packet, frame); action != kGoOn || has_paid_both) return action;
  }
  if (is_sent_by_machine(packet, frame)) return kGoOn;
  return police(packet, frame, {Direction::kIngress, /*is_incoming=*/false});
}

[[gnu::always_inline]] int police_at_exit(Packet& packet, std::uint32_t link_bytes) {
  if (!has_note(packet)) return kGoOn;
  Frame frame{.ip_offset = link_bytes};
  if (const Content content = read(packet, frame); content != Content::kIp)
    return pass_unless_malformed(content);
  return follow_note(packet, frame);
}

}  // namespace

extern "C" {
[[gnu::section("tc")]] int tidegate_in(Packet* packet) { return police_incoming(*packet); }
[[gnu::section("tc")]] int tidegate_out(Packet* packet) { return police_outgoing(*packet); }
[[gnu::section("tc")]] int tidegate_exit(Packet* packet) { return police_at_exit(*packet, ETH_HLEN); }
[[gnu::section("tc")]] int tidegate_ipexit(Packet* packet) { return police_at_exit(*packet, 0); }
[[gnu::section("tc")]] int tidegate_back(Packet* packet) { return send_back(*packet); }
[[gnu::section("socket")]] int tidegate_remind(Packet* packet) { return count_reminder(*packet); }
}

}  // namespace tidegate::attach

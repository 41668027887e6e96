#pragma once

#include "daemon/attach/bpf/forfeits.h"
#include "daemon/attach/bpf/look_up.h"
#include "daemon/attach/bpf/stamps.h"
#include "daemon/attach/bpf/tunnel_key.h"

// The way of a packet to the daemon and back.
namespace tidegate::attach {

// One cap's flood may take only this part of the records, and as many places in a TAP's queue.
inline constexpr std::uint32_t kMostUnread = kTapRecords / 4;

// The bytes a second of a cap, or of a ceiling's group if those are fewer. BPF has no floating point, but
// positive numbers are in the order of their bits.
extern "C" [[gnu::noinline]] unsigned long least_cap(unsigned cap) {
  constexpr unsigned kFractionBits = 23;
  constexpr unsigned kExponentOfOne = 127;
  constexpr unsigned kLargestExponent = 39;
  const auto bits_of = [](const LaneTerms& terms) {
    return std::bit_cast<std::uint32_t>(terms.cap_bytes.get());
  };
  const LaneTerms& terms = kTermsOf(cap);
  const GroupId parent = terms.parent.get();
  std::uint32_t bits = bits_of(terms);
  if (parent != kNoGroup) bits = std::min(bits, bits_of(kTermsOf(cap_id(parent, direction_of(cap)))));
  const unsigned exponent = bits >> kFractionBits;
  if (exponent < kExponentOfOne) return 0;
  const std::uint64_t digits = bits % (1U << kFractionBits) + (1U << kFractionBits);
  return digits << std::min(exponent - kExponentOfOne, +kLargestExponent) >> kFractionBits;
}

// An offloaded packet stays whole for a cap of 200 Mbps or more, of which it takes under 3 ms. In segments,
// faster TCP would look dense enough to need no queue.
[[nodiscard]] inline Tap tap_for(CapId cap) { return least_cap(cap) >= 25'000'000 ? kWholeTap : kCuttingTap; }

// The places that a packet takes in that TAP's queue. Only TCP can stay whole.
[[nodiscard]] inline std::uint16_t places_in(Tap tap, const Frame& frame) {
  return tap == kWholeTap && frame.protocol == octets::kTcp
             ? 1
             : std::min(frame.segments, std::uint32_t{kMostUnread});
}

// Whether an earlier packet of its flow is at the daemon. That may be one whose cap the kernel could not
// tell.
[[nodiscard]] inline bool must_follow(const Frame& frame, const CapState& cap, Direction direction) {
  return (cap.away.load() | shared().unknown_cap.away.load()) != 0 &&
         wrapped_at(shared().flows_away, frame.flow(direction)).load() != 0;
}

[[nodiscard]] inline bool has_lane(CapId cap) {
  LanePage* const lanes = lanes_of(cap);
  return cap == 0 || lanes == nullptr || Bucket::is_open(wrapped_at(lanes->buckets, cap).generation()) ||
         (wrapped_at(lanes->terms, cap).flags.get() & (LaneTerms::kUncapped | LaneTerms::kShadow)) != 0;
}

// A flow that is too fast for the daemon would follow its own packets there for ever. So once its lane is
// open, it loses what comes until those are back.
[[nodiscard]] inline bool may_follow(CapState& state, CapId cap, bool may_draw) {
  if (state.away.load() == 0) {
    state.tap.set(tap_for(cap));
    state.is_draining.set(false);
  }
  if (state.unread.load() < kMostUnread) return !state.is_draining.get();
  if (may_draw && has_lane(cap)) state.is_draining.set(true);
  return false;
}

// A TAP takes only Ethernet frames. The kernel removes the header again when the packet returns to its
// device.
[[nodiscard]] inline bool add_ethernet_header(Packet& packet) {
  const std::uint16_t type = packet.protocol;
  return call<BPF_FUNC_skb_change_head>(&packet, ETH_HLEN, 0UL) == 0 &&
         call<BPF_FUNC_skb_store_bytes>(&packet, 2 * ETH_ALEN, &type, sizeof type, 0UL) == 0;
}

// Linux goes by a card's hash only if that covers the ports, and otherwise makes its own when it is asked.
[[nodiscard]] inline std::uint32_t lasting_hash(Packet& packet) {
  const std::uint32_t hash = packet.hash;
  return hash != 0 && call<BPF_FUNC_get_hash_recalc, std::uint32_t>(&packet) == hash ? hash : 0;
}

// Any hash that a program sets counts as one of the ports. Linux's own may not be.
inline void restore_hash(Packet& packet, std::uint32_t hash) {
  if (hash != 0 && call<BPF_FUNC_get_hash_recalc, std::uint32_t>(&packet) != hash)
    call<BPF_FUNC_set_hash>(&packet, hash);
}

// The same for all packets of a TCP connection, if none of them can be a fragment. Otherwise 0.
extern "C" [[gnu::noinline]] unsigned connection_of(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  alignas(8) std::array<std::byte, 8> ip;
  std::uint32_t ports = 0;
  const bool has_ports = frame.protocol == octets::kTcp && load(*packet, frame.ip_offset, ip) &&
                         (octets::read8(ip, 0) >> 4U == 6 || !octets::may_be_cut(ip)) &&
                         load(*packet, frame.ip_offset + frame.ip_header_bytes, ports);
  return has_ports ? ports : 0;
}

// Returns kDrop if there is no room.
[[nodiscard]] inline int hand_over(Packet& packet, Frame& frame, Toll toll, CapId cap, bool may_draw) {
  CapState* const state = state_of(cap);
  if (state == nullptr || !may_follow(*state, cap, may_draw)) return kDrop;
  const FlowHash flow = frame.flow(toll.direction);
  // Not by the flow, as NAT may change that between the two hooks at which its packets and its fragments
  // wait. But one address's offloaded TCP can be too much for one thread.
  const Tap tap = state->tap.get();
  const std::uint64_t connection = tap == kWholeTap ? connection_of(&packet, words_of(frame)) : 0;
  const std::uint64_t choice = scramble(hash_of(frame.member(toll.direction)) + connection);
  TapChannel& channel = wrapped_at(shared().channels, (choice >> 48U) * shared().tap_threads >> 16U);
  const std::uint32_t index = channel.next_record.fetch_add(1) % kTapRecords;
  const std::uint32_t hash = lasting_hash(packet);
  if (frame.ip_offset == 0 && !add_ethernet_header(packet)) return kDrop;
  const std::uint8_t link_bytes =
      std::max<std::uint32_t>(frame.ip_offset, ETH_HLEN) + (packet.vlan_present != 0 ? 4 : 0);
  if (!push_tag(packet, index)) return kDrop;

  TapRecord& record = wrapped_at(channel.records, index);
  if (std::uint32_t free = TapRecord::kFree; !record.state.compare_exchange_strong(free, TapRecord::kFilling))
    return kDrop;
  record.packet.age = 0;
  TapRecord::Packet& held = record.packet;
  held.origin.source = frame.header.source;
  held.origin.destination = frame.header.destination;
  held.origin.device = packet.ifindex;
  held.origin.incoming_device = toll.is_incoming                               ? packet.ifindex
                                : has_trait(packet.ingress_ifindex, kAskedFor) ? packet.ingress_ifindex
                                                                               : 0;
  held.origin.hash = hash;
  held.origin.is_for_host = toll.is_incoming && packet.pkt_type == kForHost;
  held.origin.ring = packet.queue_mapping;
  held.origin.mark = packet.mark;
  held.origin.priority = packet.priority;
  held.origin.tick = tick();
  held.origin.toll = toll;
  held.origin.paid = frame.paid;
  held.origin.hides_peer = hides_peer(frame, toll.direction);
  held.cap = cap;
  held.length = frame.header.length;
  held.flood = frame.flood;
  held.flow = flow;
  held.places = places_in(tap, frame);
  held.link_bytes = link_bytes;
  held.is_offloaded = packet.gso_size != 0;
  held.markable = frame.header.markable;
  held.halvings = frame.header.halvings;
  held.wraps_tcp = frame.wraps_tcp;
  if (!keep_tunnel_key(packet, held.origin)) {
    record.state.store(TapRecord::kFree);
    return kDrop;
  }
  shared().add_away(*state, flow, record.packet.places);
  state->unread += record.packet.places;
  record.state.store(TapRecord::kSent);
  return call<BPF_FUNC_redirect>(wrapped_at(channel.tap_devices, tap), 0UL);
}

// The daemon waits for a packet that finds no route, so after one such no more are tried for a while.
[[nodiscard]] inline int send_by_route(Release& release) {
  Published<std::uint32_t>& first_missing = wrapped_at(shared().exits, release.origin.device).rerouted_at;
  const std::uint32_t now = tick();
  if (const std::uint32_t at = first_missing.get(); at == 0 || now - at >= kTicksOfSeconds) {
    first_missing.set(now);
  } else if (now - at >= kLateTicks) {
    release.state.store(Release::kDropped);
    return kDrop;
  }
  return call<BPF_FUNC_redirect_neigh>(release.origin.device, nullptr, 0, 0UL);
}

// Sends a packet that the daemon has written to a TAP back to the hook that it came from.
[[nodiscard]] inline int send_back(Packet& packet) {
  const std::uint32_t index = packet.vlan_tci % (kMostTapThreads * kReleases);
  Release& release = wrapped_at(shared().releases, index);
  if (packet.vlan_present == 0 || release.state.load() != Release::kPending ||
      call<BPF_FUNC_skb_vlan_pop>(&packet) != 0)
    return kDrop;
  release.stamp = Stamp::of_release(index).bits();
  if (!Stamp(release.stamp).put_on(packet)) return kDrop;
  restore_hash(packet, release.origin.hash);
  if (release.origin.needs_route) return send_by_route(release);
  const std::uint32_t incoming = release.origin.incoming_device;
  return call<BPF_FUNC_redirect>(incoming != 0 ? incoming : release.origin.device,
                                 incoming != 0 ? BPF_F_INGRESS : 0UL);
}

[[nodiscard]] inline bool is_released(const Packet& packet) { return Stamp::on(packet).is(Stamp::kRelease); }
[[nodiscard]] inline Release& release_of(const Packet& packet) {
  return wrapped_at(shared().releases, packet.tstamp);
}

// A packet that has waited at its exit comes in again only to get its incoming device back.
[[nodiscard]] inline bool is_bound_for_exit(const Packet& packet) {
  return is_released(packet) && !release_of(packet).origin.toll.is_incoming;
}
[[nodiscard]] inline int send_to_exit(const Packet& packet) {
  const Release& release = release_of(packet);
  return release.stamp == packet.tstamp ? call<BPF_FUNC_redirect>(release.origin.device, 0UL) : kDrop;
}

// Later packets follow it only under the cap that it was handed over for. That can change after the daemon's
// own look, for as long as the daemon is held up.
extern "C" [[gnu::noinline]] int has_lost_cap(unsigned long stamp) {
  const Release& release = wrapped_at(shared().releases, stamp);
  const CapId cap = release.cap;
  if (cap == 0) return 0;
  const bool is_egress = direction_of(cap) == Direction::kEgress;
  const GroupId slot = slot_of(is_egress ? release.origin.source : release.origin.destination);
  if (slot != group_of(cap)) return slot != kUnknownSlot;
  if (shared().bulletin.exempt_slots.get() == 0 || release.origin.hides_peer) return 0;
  const GroupId peer = slot_of(is_egress ? release.origin.destination : release.origin.source);
  return peer != kUnknownSlot && slot_charged_for(cap, peer) == kNoGroup;
}

// At that hook: lets the packet go on, once, if it is in time.
extern "C" [[gnu::noinline]] int take_back(__sk_buff* context, FrameWords* words) {
  Packet& packet = *context;
  Release& release = release_of(packet);
  std::uint32_t state = release.state.load();
  if (words == nullptr || state != Release::kPending || release.stamp != packet.tstamp) return kDrop;
  Stamp::remove_from(packet);
  if (release.origin.needs_route) wrapped_at(shared().exits, packet.ifindex).rerouted_at.set(0);
  if (!restore_tunnel_key(packet, release.origin)) {
    release.state.store(Release::kDropped);
    return kDrop;
  }
  packet.mark = release.origin.mark;
  packet.priority = release.origin.priority;
  packet.queue_mapping = release.origin.ring;
  if (release.origin.is_for_host && packet.pkt_type == kForOtherHost)
    call<BPF_FUNC_skb_change_type>(&packet, kForHost);
  if (release.marks_congestion) mark_congestion(packet, reinterpret_cast<Frame&>(*words));
  const std::uint64_t overtaken_at = shared().overtaken_at.get();
  const std::uint64_t now = tick();
  release.left_at = now;
  const bool is_overtaken = static_cast<std::uint32_t>(now - release.origin.tick) >= now - overtaken_at ||
                            has_lost_cap(release.stamp) != 0;
  const bool goes_on = !is_overtaken && Clock::read().latest() < release.deadline &&
                       !forfeits(release.payer, reinterpret_cast<Frame&>(*words).header.length);
  const bool decides =
      release.state.compare_exchange_strong(state, goes_on ? Release::kPassed : Release::kDropped);
  return decides && goes_on ? kGoOn : kDrop;
}

}  // namespace tidegate::attach

#pragma once

#include "daemon/attach/bpf/allowance.h"
#include "daemon/attach/bpf/departure.h"
#include "daemon/attach/bpf/entrances.h"
#include "daemon/attach/bpf/inner_prints.h"
#include "daemon/attach/bpf/shortcuts.h"

// What the programs do with a packet that comes in.
namespace tidegate::attach {

// Whether only another router can lead to it, and no group has it.
[[nodiscard]] inline bool is_far_stranger(const Address& address) {
  const TrieKey key(Prefix::single(address), /*is_subnet=*/true);
  return call<BPF_FUNC_map_lookup_elem, void*>(&own_addresses, &key) == nullptr && !is_own(address) &&
         slot_of(address) == kNoGroup;
}

extern "C" {
// At a device with kMayLeadOutside, where that end would pay if it were an uplink.
[[gnu::noinline]] int look_for_uplink(__sk_buff* packet, FrameWords* words, unsigned number) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const auto end = static_cast<Direction>(number);
  const Address far = frame.member(opposite(end));
  // An upload has its stamp to show that it is a member's, though NAT may have changed its source.
  if (is_public(far) && is_far_stranger(far) &&
      (end == Direction::kEgress ||
       (!is_own(frame.header.destination) && is_member(slot_of(frame.header.destination)))))
    shared().stray_device.store(packet->ifindex);
  return 0;
}

// At a device with kMayHideMember, where that end would pay if it were a port. The verifier wants a result.
[[gnu::noinline]] int look_for_stray(__sk_buff* packet, FrameWords* words, unsigned number) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const auto end = static_cast<Direction>(number);
  const Address& to = frame.header.destination;
  if (shared().stray_device.load() != packet->ifindex && !is_multicast(to) && !is_own(to) &&
      !is_own(frame.header.source) && is_member(slot_of(frame.member(end))) &&
      slot_of(frame.member(opposite(end))) == kNoGroup)
    shared().stray_device.store(packet->ifindex);
  return 0;
}

// Nothing would tell whose a packet out of WireGuard is, so a member pays at the port for all that may be
// such data. While no daemon runs, those pass for the machine's sake, and none is forwarded.
[[gnu::noinline]] int must_pay_for_wireguard(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr || shared().has_uplinks ||
      static_cast<WireGuard>(read_wireguard(packet, words)) != WireGuard::kData)
    return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  if (!is_own(frame.header.destination)) return 0;
  if (!has_daemon_gone()) return slot_of(frame.header.source) != kNoGroup;
  shared().unpaid_wireguard_at.update(tick() | 1U);
  return 0;
}

// At a device with kInsideBridge. Frames between the bridge's ports are free, so none may be on its way
// between a member and another router.
[[gnu::noinline]] int look_for_other_router(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  const auto& header = reinterpret_cast<Frame&>(*words).header;
  const bool is_upload = is_member(slot_of(header.source));
  const Address far = is_upload ? header.destination : header.source;
  if (!is_multicast(header.destination) && (is_upload || is_member(slot_of(header.destination))) &&
      far.low != 0 && is_far_stranger(far))
    shared().stray_device.store(packet->ifindex);
  return 0;
}

// Whether a packet crosses its port unpaid, as it will probably not be forwarded, or not soon.
[[gnu::noinline]] int may_stay_here(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  if (is_multicast(frame.header.destination)) return 1;
  if (!is_own(frame.header.destination)) {
    if (has_daemon_gone()) {
      return may_have_new_address(packet, static_cast<unsigned>(LinkEnd::kReceiver)) != 0 &&
             !(shared().has_uplinks && is_member(slot_of(frame.header.destination)));
    }
    // The firewall may keep fragments for long, and then let them all go at once.
    return (packet->pkt_type == kForOtherHost || frame.protocol == kFragment) && has_no_guests(*packet);
  }
  return must_pay_for_wireguard(packet, words) == 0;
}

[[gnu::noinline]] int pass_unpaid(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr || stamp_unpaid(packet, words, static_cast<unsigned>(incoming_end())) != kGoOn)
    return kDrop;
  if (const auto& frame = reinterpret_cast<Frame&>(*words); may_be_tunnel(frame)) keep_prints(*packet, frame);
  return kGoOn;
}

[[gnu::noinline]] int stamp_for_stranger(__sk_buff* packet) {
  const bool is_for_macvlan = packet->pkt_type == kForOtherHost && !has_trait(packet->ifindex, kBridged);
  return is_for_macvlan || Stamp::of_stranger().put_on(*packet) ? kGoOn : kDrop;
}

[[gnu::noinline]] int pass_off_entrance(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return kDrop;
  auto& frame = reinterpret_cast<Frame&>(*words);
  ShortStamp::put_on(*packet, frame, Direction::kEgress);
  const Stamp stamp =
      Stamp::of_address(Stamp::kUnpaid, frame, Direction::kEgress, port_number(packet->ifindex));
  return stamp.put_on(*packet) ? kGoOn : kDrop;
}

// For a packet that comes in unpaid a second time. A wait here would cost it its tracked connection, or make
// one out of IPsec count as clear text. So it stays unpaid, with its inner address if that is a member's.
[[gnu::noinline]] int keep_unpaid(__sk_buff* packet, FrameWords* words, int takes_inner) {
  if (words == nullptr) return kDrop;
  auto& frame = reinterpret_cast<Frame&>(*words);
  Address& address = frame.member(incoming_end());
  const bool keeps_own = takes_inner != 0 && slot_of(address) != kNoGroup;
  if (!keeps_own && !read_unpaid_address(*packet, address) && !is_own(frame.header.destination)) return kDrop;
  if (must_pay_for_wireguard(packet, words) != 0) ++shared().billing_doubts;  // It was inside another tunnel.
  return stamp_unpaid(packet, words, static_cast<unsigned>(incoming_end()));
}

// While no daemon runs, a tunnel may lie on a new port that has no programs, and the barrier sees only the
// tunnel.
[[gnu::noinline]] int are_tunnels_closed() {
  return has_daemon_gone() && !shared().bulletin.is_open(Clock::read().now);
}

// At a side device, for a packet that has a stamp or may need one.
[[gnu::noinline]] int stamp_at_side(__sk_buff* packet) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  Frame& frame = new_frame(*core);
  if (read(*packet, frame) != Content::kIp) return kGoOn;
  if (has_trait(packet->ifindex, kMayHideMember))
    look_for_stray(packet, words_of(frame), static_cast<unsigned>(incoming_end()));
  if (has_trait(packet->ifindex, kInsideBridge) && !has_own_link_address(*packet, LinkEnd::kReceiver))
    look_for_other_router(packet, words_of(frame));
  if (has_trait(packet->ifindex, kWraps) &&
      (!restore_short_stamp(*packet, frame) || are_tunnels_closed() != 0))
    return Stamp::of_lost_address().put_on(*packet) ? kGoOn : kDrop;
  if (ShortStamp::is_on(*packet)) return keep_unpaid(packet, words_of(frame), /*takes_inner=*/0);
  if (has_trait(packet->ifindex, kUnderPort)) return stamp_under_port(packet, words_of(frame));
  const bool is_routed_by_port =
      has_trait(packet->ifindex, kBelowFirewall) && has_own_link_address(*packet, LinkEnd::kReceiver);
  const std::uint32_t wireguard_at =
      has_trait(packet->ifindex, kEncrypts) ? shared().unpaid_wireguard_at.get() : 0;
  if (is_routed_by_port || (wireguard_at != 0 && ticks_since(wireguard_at - 1) < kTicksOfSeconds))
    return stamp_unpaid(packet, words_of(frame), static_cast<unsigned>(incoming_end()));
  if (!shared().has_uplinks) return kGoOn;
  if (slot_of(frame.header.source) == kNoGroup) {
    if (has_trait(packet->ifindex, kMayLeadOutside))
      look_for_uplink(packet, words_of(frame), static_cast<unsigned>(Direction::kIngress));
    return kGoOn;
  }
  return Stamp::of_address(Stamp::kFromMember, frame, Direction::kEgress).put_on(*packet) ? kGoOn : kDrop;
}
}

namespace {

int pass_unless_malformed(CoreMemory& core, Content content) {
  if (content != Content::kMalformed) return kGoOn;
  core.malformed_packets.add(1);
  return kDrop;
}

// Most packets are for none of the machine's addresses, and find the daemon running.
bool is_plainly_forwarded(const Packet& packet, const Frame& frame) {
  const Address& to = frame.header.destination;
  return !is_multicast(to) && !stays_on_link(to) && !shared().own_filter.may_hold(to) &&
         packet.pkt_type != kForOtherHost && frame.protocol != kFragment;
}

bool may_be_for_guest(const Packet& packet) {
  return (packet.pkt_type == kForOtherHost || has_guests(packet.ifindex) != 0) &&
         !has_trait(packet.ifindex, kBridged);
}

// Linux notes no time of arrival on the way to a macvlan, unless the packet has a delivery time.
void keep_timed(Packet& packet) {
  std::ignore = try_set_delivery_time(packet, call<BPF_FUNC_ktime_get_ns, std::uint64_t>());
}

int come_in_at_port(Packet& packet) {
  if (has_stray_tag(packet) && remove_stray_tag(&packet) == 0) return kDrop;
  if (is_bound_for_exit(packet)) return send_to_exit(packet);
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  Frame& frame = new_frame(*core);
  if (const Content content = read(packet, frame); content != Content::kIp)
    return pass_unless_malformed(*core, content);

  const Direction end = incoming_end();
  Payment payment;
  if (is_released(packet)) {
    payment.cap = release_of(packet).payer;
    payment.action = take_back(&packet, words_of(frame));
    if (may_be_for_guest(packet)) keep_timed(packet);
  } else {
    if (Stamp::on(packet).is_own() && has_trait(packet.ifindex, kInner)) return kGoOn;
    // What is for a guest would meet no outgoing hook.
    if (is_unpaid(packet) && packet.pkt_type == kForHost && has_guests(packet.ifindex) == 0 &&
        must_pay_for_wireguard(&packet, words_of(frame)) == 0)
      return keep_unpaid(&packet, words_of(frame), /*takes_inner=*/1);
    remove_stamps(packet);
    if ((!is_plainly_forwarded(packet, frame) || has_daemon_gone()) &&
        may_stay_here(&packet, words_of(frame)) != 0)
      return pass_unpaid(&packet, words_of(frame));
    if (is_neighbour_discovery(packet, frame) && is_free(packet, frame, end)) return kGoOn;
    if (!shared().has_uplinks && shared().has_several_ports.get() &&
        is_off_entrance(&packet, words_of(frame)) != 0)
      return pass_off_entrance(&packet, words_of(frame));
    payment = police(packet, *core, frame, {end, /*is_incoming=*/true});
  }
  if (payment.action != kGoOn) return payment.action;
  if (payment.cap == 0) return shared().has_uplinks ? stamp_for_stranger(&packet) : kGoOn;
  if (shared().has_closed_bills.get()) return kDrop;
  bill(*core, payment.cap, frame.header.length);
  if (payment.cap != kUnpagedCap) frame.paid.at(end) = payment.cap;
  return may_be_held_up() ? stamp_receipt(&packet, words_of(frame)) : kGoOn;
}

int come_in_at_side(Packet& packet) {
  if (is_bound_for_exit(packet)) return send_to_exit(packet);
  // A container can put anything in those fields.
  if (has_trait(packet.ifindex, kInner | kWraps | kOpaque | kUnwraps)) {
    ShortStamp::set_index(packet, packet.tc_index);
    if (Stamp::on(packet).exists()) return kGoOn;
  } else {
    remove_stamps(packet);
  }
  const bool may_need_stamp = shared().has_uplinks || ShortStamp::is_on(packet) ||
                              has_trait(packet.ifindex, kBelowFirewall | kWraps | kEncrypts | kMayHideMember |
                                                            kUnderPort | kInsideBridge);
  if (!may_need_stamp || shared().is_retired.get()) return kGoOn;
  return has_stray_tag(packet) && remove_stray_tag(&packet) == 0 ? kDrop : stamp_at_side(&packet);
}

// Stands in while a port's program is moved: see Hook::attach(). It passes only the machine's own packets.
int stop_incoming(Packet& packet) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  Frame& frame = new_frame(*core);
  const Content content = read(packet, frame);
  if (content != Content::kIp) return content == Content::kOther ? kGoOn : kDrop;
  if (is_released(packet) || !is_own(frame.header.destination)) return kDrop;
  return pass_unpaid(&packet, words_of(frame));
}

}  // namespace
}  // namespace tidegate::attach

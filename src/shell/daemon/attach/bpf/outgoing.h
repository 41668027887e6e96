#pragma once

#include "daemon/attach/bpf/copies.h"
#include "daemon/attach/bpf/incoming.h"

// What the programs do with a packet that goes out.
namespace tidegate::attach {

// What is left to do for it at this hook.
enum class Step : std::uint8_t {
  kDrop,
  kPass,     // It has the stamp that it is to go on with, if any.
  kDepart,   // It is forwarded, and has paid all that it owes before this device.
  kCollect,  // It has crossed a port unpaid. The Frame now has the address that pays for that.
};

struct alignas(8) Dues {
  Step step;
  bool owes_port = false;        // The end that pays on the way out of a port has yet to.
  bool owes_first_bill = false;  // As in a Toll.
  CapId cap = 0;                 // That it has paid at the daemon, and that this hook is to bill.
};

namespace {

// Leaves the packet's stamp to a later hook, if it can meet one.
Step pass_on(Packet& packet) {
  const bool may_be_timed = has_daemon_gone() && has_trait(packet.ifindex, kReturns);
  if ((may_be_timed || !passes_stamps(packet)) && Stamp::on(packet).exists()) Stamp::remove_from(packet);
  return Step::kPass;
}

// Whether a filter has sent it from this hook through an IFB device. The devices below this one also find
// that as its incoming device, and a container that forwards by its macvlan has its own numbers for devices.
bool has_returned(const Packet& packet, Frame& frame, bool is_port) {
  if (!has_trait(packet.ingress_ifindex, kReturns)) return false;
  if (const Stamp stamp = Stamp::on(packet); is_port && stamp.exists()) {
    if (stamp.is(Stamp::kReceipt)) stamp.read_receipt(frame);
    return frame.is_billed_above;
  }
  // Until the daemon has seen a new filter, such a packet pays twice.
  const ExitState& exit = wrapped_at(shared().exits, packet.ifindex);
  if (is_port && !exit.may_divert.get() && !exit.is_alone.get()) ++shared().billing_doubts;
  return exit.may_divert.get();
}

// An IPsec policy or an SRv6 route adds its headers with no device, so no hook has seen the length before.
// A later fragment of UDP has no ports, and may seem to have IPsec's. That costs only a gap.
bool is_wrapped_without_device(Packet& packet, const Frame& frame) {
  constexpr unsigned kRoutingHeader = 43;
  constexpr unsigned kEsp = 50;
  constexpr std::uint16_t kEspInUdpPort = 4500;
  auto protocol = static_cast<std::uint8_t>(frame.protocol);
  std::uint32_t next = frame.ip_offset + frame.ip_header_bytes;
  if (protocol == kFragment) {
    const bool is_ipv4 = frame.header.source.family == Family::kIpv4;
    if (!load(packet, is_ipv4 ? frame.ip_offset + 9 : next, protocol)) return false;
    next += is_ipv4 ? 0 : 8;
  }
  std::uint16_t port = 0;
  const bool is_in_udp =
      protocol == octets::kUdp && load(packet, next, port) && be16toh(port) == kEspInUdpPort;
  return (protocol == kEsp || protocol == kRoutingHeader || is_in_udp) && is_own(frame.header.source);
}

// Behind an uplink, the address after NAT comes before the one on the wire.
Step take_unpaid(Packet& packet, Frame& frame) {
  const bool has_grown = !shared().has_uplinks && is_wrapped_without_device(packet, frame);
  Address& address = frame.member(incoming_end());
  const bool keeps_own = shared().has_uplinks && slot_of(address) != kNoGroup;
  if (!keeps_own && !read_unpaid_address(packet, address)) return Step::kDrop;
  if (const GroupId slot = has_grown ? slot_of(address) : kNoGroup;
      is_member(slot) && is_cap_blocked(cap_id(slot, Direction::kEgress)) == 0)
    ++shared().billing_doubts;
  prove_entrance(address, Stamp::on(packet));
  remove_stamps(packet);
  return Step::kCollect;
}

// The source before NAT or a tunnel pays, unless NAT has given the packet to another member.
Step take_members_source(Packet& packet, Frame& frame, Stamp stamp) {
  Stamp::remove_from(packet);
  Address& source = frame.header.source;
  if (stamp.has_address(source) || (slot_of(source) != kNoGroup && !is_own(source))) return Step::kDepart;
  return stamp.is_sealed() && stamp.read_address(source) ? Step::kDepart : Step::kDrop;
}

// Past a queue that goes by delivery times, an uplink could not tell whose packet NAT or a tunnel has hidden.
Step pass_members_source(Packet& packet, Frame& frame, Stamp stamp) {
  if (has_trait(packet.ifindex, kMayLeadOutside))
    look_for_uplink(&packet, words_of(frame), static_cast<unsigned>(Direction::kEgress));
  if (shared().has_uplinks && wrapped_at(shared().exits, packet.ifindex).is_timed.get() &&
      has_trait(packet.ifindex, kInner) &&
      (!stamp.has_address(frame.header.source) || has_trait(packet.ifindex, kWraps)))
    ++shared().billing_doubts;
  return pass_on(packet);
}

// At an uplink, a member's address pays whoever sends from it, and a tunnel's packet only by its stamp.
bool is_own_packet(Packet& packet, Frame& frame) {
  // The machine's own packets can come in again, from an IFB device or a veth. Routing would take their
  // socket.
  if (packet.ingress_ifindex != 0 &&
      (packet.sk == nullptr || !is_own(frame.header.source) || !has_trait(packet.ingress_ifindex, kInner)))
    return false;
  if (shared().has_uplinks && packet.sk == nullptr && frame.is_wrapped) return true;
  return is_sent_by_machine(&packet, words_of(frame)) != 0 &&
         !(shared().has_uplinks && !is_own(frame.header.source) && is_member(slot_of(frame.header.source)));
}

// Whether a filter has copied a frame for the machine before that could route it. The filter makes its own
// device the incoming one.
bool is_mirrored(Packet& packet, const Frame& frame) {
  const std::uint64_t own = facts_of(packet.ingress_ifindex).link_address;
  return frame.link_bytes != 0 && own != 0 && link_address(packet, LinkEnd::kReceiver) == own &&
         !has_own_link_address(packet, LinkEnd::kSender);
}

// A monitor's slow queue holds up no member's traffic. What the machine routes there is no copy.
bool is_for_monitor(Packet& packet) {
  return wrapped_at(shared().exits, packet.ifindex).monitor.get() == packet.ifindex &&
         !has_trait(packet.ifindex, kBridged) && !has_own_link_address(packet, LinkEnd::kSender);
}

// NAT comes after an incoming filter's IFB device.
Step judge_for_stranger(Packet& packet, const Frame& frame) {
  if (has_trait(packet.ifindex, kReturns)) return pass_on(packet);
  Stamp::remove_from(packet);
  return slot_of(frame.header.destination) == kNoGroup ? Step::kDepart : Step::kCollect;
}

Step judge_stamped(Packet& packet, Frame& frame, bool is_port) {
  const Stamp stamp = Stamp::on(packet);
  if (is_unpaid(packet)) {
    if (!has_trait(packet.ifindex, kReturns) && is_mirrored(packet, frame)) {
      remove_stamps(packet);
      return Step::kPass;
    }
    const bool may_reach_machine = has_trait(packet.ifindex, kReturns) ||
                                   (!is_port && is_own(frame.header.destination) &&
                                    has_trait(packet.ifindex, kInner) && !has_trait(packet.ifindex, kWraps));
    return may_reach_machine ? pass_on(packet) : take_unpaid(packet, frame);
  }
  if (stamp.is(Stamp::kForStranger)) return judge_for_stranger(packet, frame);
  if (stamp.is(Stamp::kFromMember))
    return is_port ? take_members_source(packet, frame, stamp) : pass_members_source(packet, frame, stamp);
  if (stamp.is_own() && is_own(frame.header.source) && (packet.sk == nullptr || is_own_packet(packet, frame)))
    return pass_on(packet);
  Stamp::remove_from(packet);
  if (!is_port && is_for_monitor(packet)) return Step::kPass;
  if (stamp.is_own()) return is_own_packet(packet, frame) ? Step::kPass : Step::kDepart;
  // Release 0.5.0 gives the machine's own packets a note too.
  if (!stamp.is(Stamp::kReceipt))
    return packet.sk != nullptr && is_own_packet(packet, frame) ? Step::kPass : Step::kDrop;
  if (stamp.is_sealed()) stamp.read_receipt(frame);
  return Step::kDepart;
}

// The copies that a bridge or a tunnel makes have no socket. TCP keeps the times by which it paces.
Step pass_own(Packet& packet) {
  const bool needs_stamp = (packet.sk == nullptr || delivery_time(packet) == 0) &&
                           has_trait(packet.ifindex, kInner) && passes_stamps(packet);
  return !needs_stamp || Stamp::of_own().put_on(packet) ? Step::kPass : Step::kDrop;
}

Step judge(Packet& packet, Frame& frame, bool is_ip, bool is_port) {
  if (has_returned(packet, frame, is_port)) {
    if (!has_trait(packet.ifindex, kInner) && Stamp::on(packet).exists()) Stamp::remove_from(packet);
    return Step::kPass;
  }
  if (is_port && packet.ingress_ifindex == 0) note_link_sender(packet);
  if (!is_ip) {
    remove_stamps(packet);
    if (packet.ingress_ifindex == 0) return pass_own(packet);
    return has_trait(packet.ifindex, kWraps) ? Step::kDepart : Step::kPass;
  }
  frame.is_wrapped = packet.ingress_ifindex == 0 && is_own(frame.header.source);
  if (has_stamps(packet)) return judge_stamped(packet, frame, is_port);
  return is_own_packet(packet, frame) ? pass_own(packet) : Step::kDepart;
}

// Gives a packet that is back from the daemon what it had when it left, and what it has paid there. With
// br_netfilter, a bridge itself passes on a frame that NAT turns back, past its own hooks.
Dues dues_after_release(Packet& packet, Frame& frame, bool is_port) {
  const Release& release = release_of(packet);
  const Direction end = release.origin.toll.direction;
  const bool owes_first_bill = release.origin.toll.owes_first_bill;
  const CapId payer = release.payer;
  frame.paid = release.origin.paid;
  if (payer != kUnpagedCap) frame.paid.at(end) = payer != 0 ? payer : release.cap;
  // The mark of congestion goes by the packet's own header.
  const Address member = end == Direction::kEgress ? release.origin.source : release.origin.destination;
  if (take_back(&packet, words_of(frame)) != kGoOn) return {Step::kDrop};
  frame.member(end) = member;
  return {Step::kDepart, end == incoming_end() && (is_port || has_trait(packet.ifindex, kBelowFirewall)),
          owes_first_bill, payer};
}

}  // namespace

// These two are for any packet but the usual one at a port: see is_usual(). The first returns a Step.
extern "C" {
[[gnu::noinline]] int judge_outgoing(__sk_buff* packet, FrameWords* words, int is_ip, int is_port) {
  if (words == nullptr) return static_cast<int>(Step::kDrop);
  return static_cast<int>(judge(*packet, reinterpret_cast<Frame&>(*words), is_ip != 0, is_port != 0));
}

[[gnu::noinline]] unsigned long find_dues(__sk_buff* packet, FrameWords* words, int is_ip, int is_port,
                                          int is_under_port) {
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr) return std::bit_cast<unsigned long>(Dues{Step::kDrop});
  auto& frame = reinterpret_cast<Frame&>(*words);
  if (is_released(*packet))
    return std::bit_cast<unsigned long>(dues_after_release(*packet, frame, (is_port | is_under_port) != 0));
  // So it is from the guest of a macvlan, unless it is the machine's own.
  const bool starts_here =
      packet->ingress_ifindex == 0 && !has_stamps(*packet) && frame.protocol != kFragment;
  Dues dues{static_cast<Step>(judge_outgoing(packet, words, is_ip, is_port))};
  if (dues.step == Step::kDrop) core->overflowed_packets.add(1);
  if (is_ip == 0) return std::bit_cast<unsigned long>(dues);

  const bool has_paid = frame.paid.at(opposite(incoming_end())) != 0;
  if (is_port != 0) {
    dues.owes_port = !(has_paid && frame.is_wrapped && frame.is_billed_above);  // A tunnel may be a port too.
  } else {
    if (dues.step == Step::kDepart && has_trait(packet->ifindex, kWraps) && are_tunnels_closed() != 0)
      dues.step = Step::kDrop;
    dues.owes_port =
        !has_paid &&
        (is_under_port != 0 || (dues.step == Step::kCollect && has_trait(packet->ifindex, kBelowFirewall)));
    if (frame.link_bytes == 0 && has_trait(packet->ifindex, kMayHideMember))
      look_for_stray(packet, words, static_cast<unsigned>(opposite(incoming_end())));
    if (starts_here && dues.step == Step::kDepart && !shared().has_uplinks && frame.link_bytes != 0 &&
        !has_own_link_address(*packet, LinkEnd::kSender))
      look_for_stray(packet, words, static_cast<unsigned>(Direction::kEgress));
  }
  return std::bit_cast<unsigned long>(dues);
}
}

namespace {

// Whether an IP packet has plainly been forwarded, and nothing else is known of it.
bool is_usual(const Packet& packet, const Frame& frame) {
  const std::uint32_t from = packet.ingress_ifindex;
  return from != 0 && !has_stamps(packet) && !has_trait(from, kReturns) &&
         (packet.sk == nullptr || !shared().own_filter.may_hold(frame.header.source));
}

// Of the packets without a stamp, a side device mostly looks only at those that have come in at no device.
bool concerns_side(const Packet& packet) {
  return has_stamps(packet) || packet.ingress_ifindex == 0 || must_vouch(packet) ||
         has_trait(packet.ifindex, kMayHideMember);
}

template <bool kIsPort>
[[gnu::always_inline]] int go_out(Packet& packet) {
  const bool is_under_port =
      !kIsPort && has_trait(packet.ifindex, kUnderPort) && is_routed_under_port(&packet) != 0;
  if (!kIsPort && ((!is_under_port && !concerns_side(packet)) || shared().is_retired.get())) return kGoOn;
  CoreMemory* const core = this_core();
  if (core == nullptr) return kDrop;
  if (core->trace.device.get() == packet.ifindex) return kGoOn;
  Frame& frame = new_frame(*core);
  const Content content = read(packet, frame);
  if (content == Content::kMalformed && (kIsPort || has_stamps(packet)))
    return pass_unless_malformed(*core, content);

  const bool is_ip = content == Content::kIp;
  Dues dues{Step::kDepart, /*owes_port=*/true};
  if (!kIsPort || !is_ip || !is_usual(packet, frame))
    dues = std::bit_cast<Dues>(find_dues(&packet, words_of(frame), is_ip, kIsPort, is_under_port));
  if (dues.step == Step::kPass) return kGoOn;
  if (dues.step == Step::kDrop) return kDrop;

  Payment payment{kGoOn, dues.cap};
  if (dues.step == Step::kCollect) payment = pay_once(packet, *core, frame, {incoming_end()});
  if (payment.action == kGoOn && dues.owes_port) {
    dues.owes_first_bill = payment.cap != 0 && payment.cap != kUnpagedCap;
    frame.is_billed_above = false;
    payment = pay_once(packet, *core, frame, {opposite(incoming_end()), false, dues.owes_first_bill});
  }
  if (payment.action != kGoOn) return payment.action;
  return depart(packet, *core, frame, payment.cap, dues.owes_first_bill ? frame.paid.at(incoming_end()) : 0);
}

// As stop_incoming(), on any device.
int stop_outgoing(Packet& packet) {
  CoreMemory* const core = this_core();
  if (core == nullptr || is_released(packet)) return kDrop;
  Frame& frame = new_frame(*core);
  const Content content = read(packet, frame);
  const auto step =
      static_cast<Step>(judge_outgoing(&packet, words_of(frame), content == Content::kIp, /*is_port=*/1));
  return step == Step::kPass || content == Content::kOther ? kGoOn : kDrop;
}

}  // namespace
}  // namespace tidegate::attach

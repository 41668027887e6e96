#pragma once

#include "daemon/attach/bpf/arrival.h"
#include "daemon/attach/bpf/entry_time.h"
#include "daemon/attach/bpf/probes.h"

// The last step of a packet that has paid: it goes into its device's queue, and is billed if that takes it.
namespace tidegate::attach {
namespace {

// One packet in so many is traced even where the daemon has seen no sign of loss.
constexpr std::uint64_t kTraceGap = 1024;

// A queue's answer that it has dropped a packet, which may be another than the one that it was given.
constexpr long kCongested = 2;  // NET_XMIT_CN

// Which device bills a packet: this one, the one below, or whichever proves to be the last.
enum Biller : std::uint8_t { kHere, kBelow, kEither };

// From send_down().
constexpr int kNoNote = -3;

void bill(CoreMemory& core, CapId cap, std::uint32_t length) {
  if (cap == 0) return;
  CapPage* const page = page_of(core, cap);
  if (page == nullptr) return;
  page->credit(cap).forwarded.add(length);
  page->mark_forwarded(cap);
}

// How a packet stands to the others that have its root.
enum class Claim : std::uint8_t {
  kFirst,
  kPiece,  // An earlier one took the same way, so both are fragments or segments of one packet.
  kCopy,   // One that took another way has been billed, as when a bridge floods.
};

std::uint16_t short_path(std::uint32_t path) { return path >> 16U | 1U; }

Claim claim_on(const Passage* root, std::uint32_t path) {
  if (root == nullptr || root->billed_path == 0) return Claim::kFirst;
  return root->billed_path == short_path(path) ? Claim::kPiece : Claim::kCopy;
}

Passage* root_of(const Tab& tab) { return tab.root == 0 ? nullptr : Note(tab.root).passage(); }

Claim take_claim(const Tab& tab) {
  Passage* const root = root_of(tab);
  const Claim claim = claim_on(root, tab.path);
  if (root == nullptr && tab.root != 0 && tab.shares_bill()) ++shared().billing_doubts;
  if (claim == Claim::kPiece && tab.is_segment) return Claim::kFirst;
  if (root == nullptr || claim != Claim::kFirst) return claim;
  root->billed_path = short_path(tab.path);
  if (root->lost_path != 0 && root->lost_path != short_path(tab.path)) ++shared().billing_doubts;
  return claim;
}

// Each far end of a tunnel is billed for its own copy, unless the destination has paid before the tunnel.
Claim take_destinations_claim(const Tab& tab, std::uint16_t far_end) {
  Passage* const root = tab.payers.destination == 0 ? nullptr : root_of(tab);
  if (root == nullptr) return Claim::kFirst;
  if (tab.destination_bytes == 0 && std::exchange(root->far_end, far_end) != far_end)
    root->destination_path = 0;
  if (root->destination_path == short_path(tab.path)) return tab.is_segment ? Claim::kFirst : Claim::kPiece;
  if (root->destination_path != 0) return Claim::kCopy;
  root->destination_path = short_path(tab.path);
  return Claim::kFirst;
}

// All pieces of a wrapped packet stand for the same bytes.
void bill_end(CoreMemory& core, CapId cap, std::uint32_t wrapped_bytes, std::uint32_t length, Claim claim) {
  if (claim == Claim::kFirst || (claim == Claim::kPiece && wrapped_bytes == 0))
    bill(core, cap, wrapped_bytes != 0 ? wrapped_bytes : length);
}

// Each packet that goes into a tunnel is a root of its own, as it may come out in pieces.
void wrap(Frame& frame, bool is_unpaid) {
  Tab& tab = frame.tab;
  const std::uint32_t length = frame.header.length;
  tab.entry_flow = frame.flow(Direction::kEgress);
  if (!tab.is_wrapped() || tab.is_segment) {
    if (take_claim(tab) == Claim::kCopy) tab.payers.source = 0;
    if (take_destinations_claim(tab, frame.far_end()) == Claim::kCopy) tab.payers.destination = 0;
    tab.root = 0;
    tab.is_segment = false;
  }
  if ((tab.payers.source != 0 || is_unpaid) && tab.source_bytes == 0) tab.source_bytes = length;
  if (tab.payers.destination != 0 && tab.destination_bytes == 0) tab.destination_bytes = length;
}

Passage::Kind kind_below(const Frame& frame, Standing standing, std::uint32_t traits) {
  if (standing == Standing::kOwn) return Passage::kOwn;
  if (standing == Standing::kUnpaid) return Passage::kUnpaid;
  if (standing == Standing::kWaiting) return Passage::kWaiting;
  return !frame.is_late && (frame.has_waited || (traits & kHasQueue) != 0) ? Passage::kQueued
                                                                           : Passage::kPaid;
}

// For a packet that has paid and is dropped. If another of its pieces or copies is billed, that may be wrong.
// A bridge's copies are all alike to their source, but only one reaches the destination.
void note_loss(const Packet& packet, const Tab& tab, std::uint32_t length) {
  Passage* const root = root_of(tab);
  if (root == nullptr) return;
  const Claim claim = claim_on(root, tab.path);
  const bool is_piece = (claim == Claim::kPiece && !tab.is_segment) || tab.stands_for_more_than(length);
  if (tab.is_wrapped() && is_piece) ++shared().billing_doubts;
  if (tab.payers.destination == 0 && has_trait(packet.ifindex, kPort)) return;
  root->lost_path = short_path(tab.path);
  if (claim == Claim::kCopy) ++shared().billing_doubts;
}

// Whether this packet must pay the surcharge. ExitState says what part of a cap's packets is picked, and up
// to how many bytes.
bool is_picked(const ExitState& exit, CapId cap, std::uint32_t length) {
  constexpr Duration kLongestPause = 100ms;  // Between two picks, for which the later ones make up.
  Surcharged& given = wrapped_at(shared().surcharged, cap);
  const std::uint32_t part = exit.surcharge.get();
  if (given.due.fetch_add(part) % ExitState::kWhole + part < ExitState::kWhole) return false;
  const Instant now = Clock::read().now;
  const Duration span(std::uint64_t{length} * (1s / 1ns) / (exit.surcharge_bytes.get() | 1U));
  const Instant until = given.cap.get() == cap ? given.until.get() + span : kLongAgo;
  if (until > now) return false;
  given.cap.set(cap);
  given.until.set(std::max(until, now - kLongestPause));
  return true;
}

void count_entry(const Packet& packet, const ExitState& exit, CapId cap, std::uint32_t length) {
  Surcharged& given = wrapped_at(shared().surcharged, cap);
  if (cap == 0 || wrapped_at(shared().exits, given.device.get()).surcharge.get() > exit.surcharge.get())
    return;
  given.device.update(packet.ifindex);
  given.entered += length;
}

}  // namespace

// The verifier wants a result.
extern "C" [[gnu::noinline]] int count_entries(__sk_buff* packet, unsigned cap, unsigned length) {
  const ExitState& exit = wrapped_at(shared().exits, packet->ifindex);
  count_entry(*packet, exit, cap, length);
  count_entry(*packet, exit, parent_of(cap), length);
  return 0;
}

namespace {

// Only the daemon knows whether a cap without a lane has room. Such a cap may owe for one packet at a time.
bool try_owe(CapId cap, std::uint32_t bytes) {
  std::uint64_t none = 0;
  return wrapped_at(shared().surcharged, cap)
      .debt.compare_exchange_strong(none, std::bit_cast<std::uint64_t>(SurchargeDebt{cap, bytes}));
}

// A packet that is picked either pays for the others or is dropped. So a cap with room loses nothing.
[[gnu::always_inline]] bool pays_surcharge(CoreMemory& core, Frame& frame, CapId cap, const ExitState& exit) {
  if (cap == 0 || !is_picked(exit, cap, frame.header.length)) return true;
  const std::uint64_t bytes =
      std::uint64_t{frame.header.length} * ExitState::kWhole / (ExitState::kWhole - exit.surcharge.get());
  const Verdict verdict = pay_again(core, frame, cap, bytes);
  if (verdict != Verdict::kHold) return passes(verdict);
  const bool is_small = bytes <= (frame.segments == 1 ? 2 * frame.header.length : least_cap(cap) / 200);
  if (is_small && try_owe(cap, bytes)) return true;
  count_unsent(core, cap, frame.header.length);
  return false;
}

// The daemon charges both ends alike, so a tunnel's far end pays for the headers here, a full packet's worth
// at a time. If its lane has closed meanwhile, it may owe a part that fits in a strict cap's margin.
[[gnu::always_inline]] bool pays_for_headers(CoreMemory& core, Frame& frame) {
  const CapId cap = frame.tab.payers.destination;
  if (cap == 0) return true;
  std::atomic<std::uint32_t>& owed = wrapped_at(shared().surcharged, cap).headers;
  if (std::uint32_t seen = owed.load(); seen >= ETH_DATA_LEN &&
                                        owed.compare_exchange_strong(seen, seen - ETH_DATA_LEN) &&
                                        !passes(pay_again(core, frame, cap, ETH_DATA_LEN)) &&
                                        owed.fetch_add(ETH_DATA_LEN) > least_cap(cap) / 1000) {
    count_unsent(core, cap, frame.header.length);
    return false;
  }
  owed += frame.header.length - frame.tab.source_length(frame.header.length);
  return true;
}

// A program does not learn what becomes of a packet that it passes, but it does for a copy that it sends.
// The copy comes by this hook again, before the call returns. It may go on to a device below, where it has
// yet to pay.
bool is_copy_accepted(Packet& packet, CoreMemory& core) {
  core.traced_device.set(packet.ifindex);
  const long result = call<BPF_FUNC_clone_redirect>(&packet, packet.ifindex, 0UL);
  core.traced_device.set(0);
  if (result == kCongested) ++shared().billing_doubts;
  return result == 0;
}

// The QueueWatch can wait long for a lock that the whole machine shares.
bool is_watch_behind() {
  return shared().notices_watched.load() != shared().notices_come.load() ||
         shared().turned_at.load() > shared().watched_until.load();
}

// Frees a packet whose copy has gone in its place. Its sender must hear of no loss, or it would give up the
// rest of a datagram that it is cutting. Only a redirect does that at both tcx and clsact.
int discard_original() { return call<BPF_FUNC_redirect>(0, 0UL); }

}  // namespace

extern "C" {
// At a device with kHasSiblings. Those of an ipvlan share its address.
[[gnu::noinline]] int is_for_sibling(__sk_buff* packet) {
  Sibling sibling{.device = packet->ifindex};
  std::uint64_t own = 0;
  call<BPF_FUNC_skb_load_bytes>(packet, 0, &sibling.address, ETH_ALEN);
  call<BPF_FUNC_skb_load_bytes>(packet, ETH_ALEN, &own, ETH_ALEN);
  return sibling.address == own || call<BPF_FUNC_map_lookup_elem, void*>(&siblings, &sibling) != nullptr;
}

// Gives the packet a note for the device below. Returns kNoNote if it can carry none.
[[gnu::noinline]] int send_down(__sk_buff* packet, FrameWords* words, unsigned traits, unsigned standing) {
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr) return kDrop;
  auto& frame = reinterpret_cast<Frame&>(*words);
  if (frame.link_bytes == 0 && !is_plain_ip(*packet)) return kNoNote;
  if ((traits & kWraps) != 0) wrap(frame, is_unpaid(static_cast<Standing>(standing)));
  if ((traits & kWraps) != 0 && frame.tab.tunnel == 0) {
    frame.tab.tunnel = packet->ifindex;
    if (frame.protocol == octets::kTcp) frame.tab.inner_flow = kSomeTcpFlow;
    if (may_be_fragment(frame)) frame.tab.inner_flow = kUnknownFlow;
  }
  const Passage::Kind kind = kind_below(frame, static_cast<Standing>(standing), traits);
  const Need need = (traits & kHasQueue) != 0 ? Need::kAfterQueue : Need::kSoon;
  if (need == Need::kAfterQueue) Note(frame.tab.root).set_need(Need::kSoon);
  const Note note = Note::write(*packet, *core, frame, kind, need);
  if (frame.tab.root == 0) frame.tab.root = note.bits();
  return note.put_on(*packet) ? kGoOn : kDrop;
}

// Puts the packet into its device's queue. It takes a Biller.
[[gnu::noinline]] int enqueue(__sk_buff* packet, FrameWords* words, int biller) {
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr || shared().has_closed_bills.get()) return kDrop;
  // A copy overwrites the frame.
  const Tab tab = reinterpret_cast<Frame&>(*words).tab;
  const std::uint32_t length = reinterpret_cast<Frame&>(*words).header.length;
  const std::uint16_t far_end = reinterpret_cast<Frame&>(*words).far_end();
  ExitState& exit = wrapped_at(shared().exits, packet->ifindex);
  core->departures.add(1);
  exit.is_used.update(true);

  const std::uint64_t notes_read = core->notes_read.get();
  const bool is_traced = biller == kEither || exit.is_traced.get() || is_watch_behind() ||
                         core->departures.get() % kTraceGap == 0;
  if (is_traced && exit.probed_device.get() == packet->ifindex) try_probe(*packet, tab.payers);
  if (shared().times_waits.get()) EntryTime::put_on(*packet);
  const bool is_refused = is_traced && !is_copy_accepted(*packet, *core);
  if (biller == kEither && core->notes_read.get() != notes_read) return discard_original();
  if (is_refused) {
    end_probe(*packet, /*has_left=*/false);
    ++exit.refusals;
    count_unsent(*core, tab.payers.source, length);
    count_unsent(*core, tab.payers.destination, length);
    note_loss(*packet, tab, length);
    return kDrop;
  }
  if (exit.unread_device.get() == packet->ifindex) {
    count_unsent(*core, tab.payers.source, length);
    count_unsent(*core, tab.payers.destination, length);
  } else if (biller != kBelow) {
    bill_end(*core, tab.payers.source, tab.source_bytes, length, take_claim(tab));
    bill_end(*core, tab.payers.destination, tab.destination_bytes, length,
             take_destinations_claim(tab, far_end));
  }
  if (exit.surcharge.get() != 0) {
    count_entries(packet, tab.payers.source, length);
    count_entries(packet, tab.payers.destination, length);
  }
  return is_traced ? discard_original() : kGoOn;
}
}

namespace {

// Whether the device below could not tell by itself what the packet is.
bool needs_note_below(const Packet& packet, const Frame& frame, std::uint32_t traits, Standing standing) {
  if (standing == Standing::kOwn) {
    return (traits & kReenters) != 0 || packet.ingress_ifindex != 0 ||
           (packet.sk == nullptr && shared().has_tunnels_without_notes.get());
  }
  return standing != Standing::kPaid || !frame.tab.payers.empty() || (traits & kWraps) != 0 ||
         packet.ingress_ifindex == 0 ||
         wrapped_at(shared().exits, packet.ifindex).returned_to.get() == packet.ifindex;
}

// An upper device, such as a bridge or a tunnel, leaves the bill to the device below. Each queue on the way
// takes its own surcharge.
[[gnu::always_inline]] int depart(Packet& packet, CoreMemory& core, Frame& frame, std::uint32_t traits,
                                  Standing standing) {
  const ExitState& exit = wrapped_at(shared().exits, packet.ifindex);
  frame.tab.path = frame.path_by(packet.ifindex);
  if (exit.surcharge.get() != 0 && !(pays_surcharge(core, frame, frame.tab.payers.source, exit) &&
                                     pays_surcharge(core, frame, frame.tab.payers.destination, exit))) {
    note_loss(packet, frame.tab, frame.header.length);
    return kDrop;
  }
  Biller biller = kHere;
  if ((traits & kSendsDown) != 0 && needs_note_below(packet, frame, traits, standing)) {
    const int action = send_down(&packet, words_of(frame), traits, static_cast<unsigned>(standing));
    if (action == kDrop || (action == kGoOn && (traits & (kHasQueue | kHasSiblings)) == 0)) return action;
    if (action == kNoNote) {
      if (!frame.tab.payers.empty()) ++shared().billing_doubts;
    } else if ((traits & kHasQueue) == 0) {
      biller = kEither;
    } else if ((traits & kHasSiblings) == 0 || is_for_sibling(&packet) == 0) {
      biller = kBelow;
    }
  }
  return frame.tab.payers.empty() ? kGoOn : enqueue(&packet, words_of(frame), biller);
}

}  // namespace
}  // namespace tidegate::attach

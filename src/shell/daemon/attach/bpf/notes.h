#pragma once

#include "daemon/attach/bpf/delivery_time.h"
#include "daemon/attach/bpf/frame.h"

// A packet carries a *note* from one of the programs to the next. The note takes the place of its delivery
// time, which routing, NAT, bridges, tunnels and tc filters all leave alone.
//
// Any process can give its own packets such a time. So a note states nothing. It names a Passage or a
// Release, and counts only if that holds the very same note, of which 29 bits are random.
namespace tidegate::attach {

// For how many ticks of the kernel's timer a Passage may yet be read. Nothing tells of a packet that is
// dropped, so this only ranks them: those of packets that have left are taken first.
enum class Need : std::uint16_t { kNone = 0, kSoon = 1024, kAfterQueue = 4096 };

// A new item may take one of so many places.
inline constexpr unsigned kChoices = 4;

// Returns the least needed of the places from `first` on, which then has that need. It spares one of them,
// unless that is kChoices.
[[nodiscard]] inline std::uint32_t take_place(auto& needed_until, std::uint32_t first, unsigned need,
                                              unsigned spared = kChoices) {
  const std::uint32_t now = tick();
  std::uint64_t best = 0;
#pragma unroll
  for (unsigned i = 0; i < kChoices; ++i) {
    const std::uint32_t age = now + static_cast<unsigned>(Need::kAfterQueue) + kLateTicks -
                              wrapped_at(needed_until, first + i).get();
    if (i != spared) best = std::max(best, std::uint64_t{age} * kChoices + i);
  }
  const std::uint32_t index = first + best % kChoices;
  wrapped_at(needed_until, index).set(now + need);
  return index;
}

extern "C" {
// A source that has all of the choices but one leaves that to the other, whose packet may be in a queue for
// however long, unless that has been seen to leave.
[[gnu::noinline]] unsigned spared_passage(FrameWords* words, unsigned first) {
  CoreMemory* const core = this_core();
  if (core == nullptr || words == nullptr) return kChoices;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const CapId cap = frame.tab.payers.source;
  unsigned spared = kChoices;
#pragma unroll
  for (unsigned i = 0; i < kChoices; ++i) {
    const Passage& other = wrapped_at(core->passages, first + i);
    if (cap != 0 ? other.tab.payers.source == cap : other.source.low == frame.header.source.low) continue;
    const std::uint32_t kept_for = wrapped_at(core->needed_until, first + i).get() - other.tick;
    if (kept_for < static_cast<unsigned>(Need::kSoon) - kLateTicks || std::exchange(spared, i) != kChoices)
      return kChoices;
  }
  return spared;
}

// Adds kPassages to the index if all of the choices may still be needed.
[[gnu::noinline]] unsigned choose_passage(FrameWords* words, unsigned need) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return 0;
  if (need == static_cast<unsigned>(Need::kAfterQueue)) core->has_queued_notes = true;
  const std::uint32_t first = ++core->notes * kChoices % kPassages;
  const std::uint32_t now = tick();
  unsigned needed = 0;
#pragma unroll
  for (unsigned i = 0; i < kChoices; ++i)
    needed += (now - wrapped_at(core->needed_until, first + i).get()) >> 31U;
  if (needed < kChoices - 1) return take_place(core->needed_until, first, need);
  return needed / kChoices * kPassages +
         take_place(core->needed_until, first, need, spared_passage(words, first));
}

// Returns the index of the frame's source among the unpaid ones.
[[gnu::noinline]] unsigned keep_unpaid_source(FrameWords* words) {
  if (words == nullptr) return 0;
  const Address& source = reinterpret_cast<Frame&>(*words).header.source;
  const std::uint32_t first = (hash_of(source) >> 32U) * kChoices % kUnpaidSources;
#pragma unroll
  for (unsigned i = 0; i < kChoices; ++i) {
    const Address& kept = wrapped_at(shared().unpaid_sources, first + i);
    if (kept.low != source.low || kept.high != source.high || kept.family != source.family) continue;
    Published<std::uint32_t>& until = wrapped_at(shared().sources_needed_until, first + i);
    const std::uint32_t soon = tick() + static_cast<unsigned>(Need::kSoon);
    if (until.get() - soon > static_cast<unsigned>(Need::kAfterQueue)) until.set(soon);
    return first + i;
  }
  const std::uint32_t index =
      take_place(shared().sources_needed_until, first, static_cast<unsigned>(Need::kSoon));
  wrapped_at(shared().unpaid_sources, index) = source;
  return index;
}
}

class Note {
 public:
  explicit Note(std::uint64_t bits) : bits_(bits) {}

  // Starts the Passage of a packet, in the place of one that is least needed. A flow that floods a queue
  // shares its own instead, as nothing tells which of their packets were dropped.
  [[nodiscard]] static Note write(const Packet& packet, CoreMemory& core, Frame& frame, Passage::Kind kind,
                                  Need need = Need::kSoon) {
    const unsigned place = choose_passage(reinterpret_cast<FrameWords*>(&frame), static_cast<unsigned>(need));
    Passage& passage = wrapped_at(core.passages, place);
    if (place >= kPassages && need == Need::kAfterQueue && passage.kind == kind &&
        can_share(packet, frame, passage)) {
      passage.tab.root = 0;
      passage.segment_bytes = 0;
      passage.tick = tick();
      return Note(passage.note);
    }
    const Note note = random(core.page_item - kFirstCorePage, place);
    passage.note = note.bits_;
    passage.source = frame.header.source;
    passage.tab = frame.tab;
    if (frame.tab.root == 0) passage.tab.root = note.bits_;
    passage.device = packet.ifindex;
    passage.tick = tick() - (frame.has_waited ? kLateTicks : 0);
    passage.billed_path = passage.destination_path = passage.lost_path = passage.first_dues = 0;
    passage.segment_bytes = frame.segment_bytes;
    passage.wrapping_bytes = 0;
    passage.hop_limit = frame.hop_limit;
    passage.kind = kind;
    return note;
  }

  [[nodiscard]] static Note for_release(std::uint32_t index) { return random(kReleaseCore, index); }

  // Every exit drops a packet with this.
  [[nodiscard]] static Note of_nothing() { return Note(kMagic << kMagicAt); }

  [[nodiscard]] static Note on(const Packet& packet) { return Note(delivery_time(packet)); }

  // A queue would take it for a time.
  static void remove_from(Packet& packet) {
    if (call<BPF_FUNC_skb_set_tstamp>(&packet, 0UL, unsigned{BPF_SKB_TSTAMP_UNSPEC}) != 0) packet.tstamp = 0;
  }

  // Fails if the frame is not plain IP, but has a second VLAN tag, PPPoE or MPLS.
  [[nodiscard]] bool try_put_on(Packet& packet) const { return try_set_delivery_time(packet, bits_); }

  // For any Ethernet frame. If it fails, the frame must be dropped.
  [[nodiscard]] bool put_on(Packet& packet) const {
    return try_put_on(packet) || set_wrapped_delivery_time(&packet, bits_) != 0;
  }

  [[nodiscard]] std::uint64_t bits() const { return bits_; }
  [[nodiscard]] bool exists() const { return bits_ >> kMagicAt == kMagic; }
  [[nodiscard]] bool is_release() const { return exists() && core() == kReleaseCore; }

  // Null if it is forged, or an earlier daemon's, or later packets have taken its place.
  [[nodiscard]] Passage* passage() const {
    CoreMemory* const writer = core_at(core());
    if (writer == nullptr) return nullptr;
    Passage& passage = wrapped_at(writer->passages, bits_);
    return passage.note == bits_ ? &passage : nullptr;
  }

  void set_need(Need need) const {
    CoreMemory* const writer = core_at(core());
    if (writer != nullptr && wrapped_at(writer->passages, bits_).note == bits_)
      wrapped_at(writer->needed_until, bits_).set(tick() + static_cast<unsigned>(need));
  }

 private:
  // From the top: the magic byte, the random bits, the core and the index. No true time is that large.
  static constexpr std::uint64_t kMagic = 0x74;
  static constexpr unsigned kMagicAt = 56;
  static constexpr unsigned kRandomAt = 27;
  static constexpr unsigned kCoreAt = 15;
  static constexpr std::uint32_t kReleaseCore = (1U << (kRandomAt - kCoreAt)) - 1;
  static_assert(kPassages == 1U << kCoreAt && kMostTapThreads * kReleases <= kPassages);

  // Only at the entry, and not for packets that may be copied next, as those need a root.
  [[nodiscard]] static bool can_share(const Packet& packet, const Frame& frame, const Passage& other) {
    return (frame.tab.path | other.tab.path) == 0 && other.device == packet.ifindex &&
           other.tab.entry_flow == frame.tab.entry_flow &&
           other.tab.payers.source == frame.tab.payers.source &&
           other.source.low == frame.header.source.low && other.source.high == frame.header.source.high &&
           !is_multicast(frame.header.destination) && !has_trait(packet.ifindex, kPort);
  }

  [[nodiscard]] static Note random(std::uint64_t core, std::uint64_t index) {
    const std::uint64_t bits =
        call<BPF_FUNC_get_prandom_u32, std::uint32_t>() % (1U << (kMagicAt - kRandomAt));
    return Note(kMagic << kMagicAt | bits << kRandomAt | core << kCoreAt | index % kPassages);
  }
  [[nodiscard]] std::uint32_t core() const { return bits_ >> kCoreAt & kReleaseCore; }

  std::uint64_t bits_;
};

// Linux removes the note of a packet for the machine itself, which may yet come out of a tunnel. So such a
// packet has the index of its source in `tc_index`. A tc filter that accepts the packet erases that, so the
// priority has a spare copy, which lasts until routing.
class ShortNote {
 public:
  static void put_on(Packet& packet, Frame& frame) {
    const std::uint32_t index = keep_unpaid_source(reinterpret_cast<FrameWords*>(&frame));
    packet.tc_index = kForm | index;
    packet.tc_classid = kForm | index;  // It replaces `tc_index` if a later tcx program accepts the packet.
    if (packet.priority == 0) packet.priority = kMagic << kMagicAt | (kForm | index) << kSpareAt;
  }

  // A tcx program that accepts a packet leaves any old bytes in `tc_index`, mostly the top of a pointer.
  [[nodiscard]] static bool is_on(const Packet& packet) { return packet.tc_index / kUnpaidSources == 1; }
  [[nodiscard]] static Address source(const Packet& packet) { return source_at(packet.tc_index); }

  [[nodiscard]] static bool has_spare(const Packet& packet) { return packet.priority >> kMagicAt == kMagic; }
  [[nodiscard]] static Address spare_source(const Packet& packet) {
    return source_at(packet.priority >> kSpareAt);
  }

  static void remove_from(Packet& packet) {
    if (is_on(packet)) packet.tc_index = 0;
    if (has_spare(packet)) packet.priority = 0;
  }

 private:
  // A source whose packets are forwarded keeps its place before those that only talk to the machine.
  [[nodiscard]] static Address source_at(std::uint32_t index) {
    wrapped_at(shared().sources_needed_until, index)
        .update(tick() + static_cast<unsigned>(Need::kAfterQueue));
    return wrapped_at(shared().unpaid_sources, index);
  }

  static constexpr std::uint32_t kForm = kUnpaidSources;
  static constexpr std::uint32_t kMagic = 0x74;
  static constexpr unsigned kMagicAt = 24;
  static constexpr unsigned kSpareAt = 4;  // Queues choose a band by the bits below.
  static_assert(kProbes <= kForm);
};

}  // namespace tidegate::attach

#pragma once

#include "daemon/attach/bpf/delivery_time.h"
#include "daemon/attach/bpf/frame.h"

// A packet carries a *note* from one of the programs to the next. The note takes the place of its delivery
// time, which routing, NAT, bridges, tunnels and tc filters all leave alone.
//
// Any process can give its own packets such a time. So a note states nothing. It names a Passage or a
// Release, and counts only if that holds the very same note, of which 29 bits are random.
namespace tidegate::attach {

class Note {
 public:
  explicit Note(std::uint64_t bits) : bits_(bits) {}

  // Starts the Passage of a packet, in the place of the core's oldest.
  [[nodiscard]] static Note write(const Packet& packet, CoreMemory& core, const Frame& frame,
                                  Passage::Kind kind) {
    const Note note = random(core.page_item - kFirstCorePage, ++core.notes);
    Passage& passage = wrapped_at(core.passages, note.bits_);
    passage.note = note.bits_;
    passage.source = frame.header.source;
    passage.tab = frame.tab;
    if (frame.tab.root == 0) passage.tab.root = note.bits_;
    passage.device = packet.ifindex;
    passage.tick = tick() - (frame.has_waited ? kLateTicks : 0);
    passage.billed_path = passage.lost_path = 0;
    passage.hop_limit = frame.hop_limit;
    passage.kind = kind;
    return note;
  }

  [[nodiscard]] static Note for_release(std::uint32_t index) { return random(kReleaseCore, index); }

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

 private:
  // From the top: the magic byte, the random bits, the core and the index. No true time is that large.
  static constexpr std::uint64_t kMagic = 0x74;
  static constexpr unsigned kMagicAt = 56;
  static constexpr unsigned kRandomAt = 27;
  static constexpr unsigned kCoreAt = 15;
  static constexpr std::uint32_t kReleaseCore = (1U << (kRandomAt - kCoreAt)) - 1;
  static_assert(kPassages == 1U << kCoreAt && kMostTapThreads * kReleases <= kPassages);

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
  static void put_on(Packet& packet, const Address& source) {
    const std::uint32_t index = shared().next_unpaid_source.fetch_add(1) % kUnpaidSources;
    wrapped_at(shared().unpaid_sources, index) = source;
    packet.tc_index = kForm | index;
    packet.tc_classid = kForm | index;  // It replaces `tc_index` if a later tcx program accepts the packet.
    if (packet.priority == 0) packet.priority = kMagic << kMagicAt | (kForm | index) << kSpareAt;
  }

  // A tcx program that accepts a packet leaves any old bytes in `tc_index`, mostly the top of a pointer.
  [[nodiscard]] static bool is_on(const Packet& packet) { return packet.tc_index / kUnpaidSources == 1; }
  [[nodiscard]] static Address source(const Packet& packet) {
    return wrapped_at(shared().unpaid_sources, packet.tc_index);
  }

  [[nodiscard]] static bool has_spare(const Packet& packet) { return packet.priority >> kMagicAt == kMagic; }
  [[nodiscard]] static Address spare_source(const Packet& packet) {
    return wrapped_at(shared().unpaid_sources, packet.priority >> kSpareAt);
  }

  static void remove_from(Packet& packet) {
    if (is_on(packet)) packet.tc_index = 0;
    if (has_spare(packet)) packet.priority = 0;
  }

 private:
  static constexpr std::uint32_t kForm = kUnpaidSources;
  static constexpr std::uint32_t kMagic = 0x74;
  static constexpr unsigned kMagicAt = 24;
  static constexpr unsigned kSpareAt = 4;  // Queues choose a band by the bits below.
  static_assert(kProbes <= kForm);
};

}  // namespace tidegate::attach

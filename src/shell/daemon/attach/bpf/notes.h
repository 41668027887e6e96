#pragma once

#include "daemon/attach/bpf/delivery_time.h"

// A packet that comes in at an attached device carries a *note* to the device by which it leaves. The note
// takes the place of the packet's delivery time, which routing, NAT, bridges and tc filters all leave alone.
namespace tidegate::attach {

class Note {
 public:
  // Its source has paid that cap, and is to be billed if the packet leaves. `serial` tells it from the core's
  // other packets. For the cap 0, see try_send_down().
  [[nodiscard]] static Note paid(CapId cap, std::uint64_t serial) {
    return Note(tag() | (serial % kNoteSerials) << kSerialAt | (tick() % kTicks) << kTickAt | cap);
  }

  // It has not paid, most often because it is for one of the machine's own addresses. The machine may forward
  // it all the same: after destination NAT, out of a tunnel, or because it has given the address up.
  [[nodiscard]] static Note unpaid(const Address& source) {
    const std::uint32_t number = shared().next_unpaid_source.fetch_add(1);
    wrapped_at(shared().unpaid_sources, number) = {.address = source, .ticket = number | kTicketBit};
    return Note(tag() | kUnpaid | number);
  }

  // The same, for a packet that has left its wait until the exit. See kWaitsAtExit.
  [[nodiscard]] Note waiting() const { return Note(bits_ | kWaiting); }

  // Fails if the frame is not plain IP, but has a second VLAN tag, PPPoE or MPLS.
  [[nodiscard]] bool try_put_on(Packet& packet) const { return try_set_delivery_time(packet, bits_); }

  // For any frame that comes in at an attached device. If it fails, the frame must be dropped.
  [[nodiscard]] bool put_on_incoming(Packet& packet) const {
    return try_put_on(packet) || set_wrapped_delivery_time(&packet, bits_) != 0;
  }

  // Packets out of a tunnel have only this shorter copy of an unpaid note. A tc filter
  // that accepts the packet erases it, so the priority has a spare copy, which lasts until routing.
  void put_short_copy_on(Packet& packet) const {
    const std::uint32_t copy = kShortCopyBit | bits_ % kUnpaidSources;
    packet.tc_index = copy;
    packet.tc_classid = copy;  // It replaces `tc_index` if a later tcx program accepts the packet.
    if (packet.priority == 0) packet.priority = kMagic << kSpareMagicAt | copy << kSpareAt;
  }

  // For a packet that has just been unwrapped.
  static void restore_on(Packet& packet) {
    if (has_spare_copy(packet)) std::ignore = from_short_copy(packet.priority >> kSpareAt).try_put_on(packet);
  }

  [[nodiscard]] static bool is_on(const Packet& packet) {
    return packet.tstamp >> kMagicAt == kMagic || (packet.tc_index & kShortCopyBit) != 0;
  }

  // Removes it, as a queue would take it for a time. Requires is_on().
  [[nodiscard]] static Note take_from(Packet& packet) {
    const std::uint64_t bits = packet.tstamp;
    const std::uint32_t copy = packet.tc_index;
    if ((copy & kShortCopyBit) != 0) packet.tc_index = 0;
    if (has_spare_copy(packet)) packet.priority = 0;
    if (bits >> kMagicAt != kMagic) return from_short_copy(copy);
    if (call<BPF_FUNC_skb_set_tstamp>(&packet, 0UL, unsigned{BPF_SKB_TSTAMP_UNSPEC}) != 0) packet.tstamp = 0;
    return Note(bits);
  }

  // Whether an earlier daemon's program wrote it, or later packets have taken its source's place.
  [[nodiscard]] bool is_stale() const {
    return (bits_ ^ tag()) >> kTagAt != 0 ||
           (is_unpaid() &&
            shared().next_unpaid_source.load() - static_cast<std::uint32_t>(bits_) > kUnpaidSources);
  }

  [[nodiscard]] std::uint64_t bits() const { return bits_; }
  [[nodiscard]] bool is_unpaid() const { return (bits_ & kUnpaid) != 0; }
  [[nodiscard]] bool is_waiting() const { return (bits_ & kWaiting) != 0; }
  [[nodiscard]] Address unpaid_source() const { return wrapped_at(shared().unpaid_sources, bits_).address; }
  [[nodiscard]] std::uint32_t unpaid_ticket() const { return static_cast<std::uint32_t>(bits_) | kTicketBit; }

  // ---- Of a paid one

  [[nodiscard]] CapId cap() const { return bits_ % (1U << kTickAt); }
  [[nodiscard]] std::uint64_t serial() const { return (bits_ >> kSerialAt) % kNoteSerials; }

  // Whether it has waited inside the machine for a whole tick of the kernel's timer, as for an answer to ARP.
  [[nodiscard]] bool is_late() const { return (tick() - (bits_ >> kTickAt)) % kTicks > 1; }

 private:
  // From the top: the magic byte, the daemon's own byte, and kUnpaid. Then either kWaiting and the number of
  // an unpaid source, or the serial, the tick and the cap. No true time is that large.
  static constexpr std::uint64_t kMagic = 0x74;
  static constexpr unsigned kMagicAt = 56;
  static constexpr unsigned kTagAt = 48;
  static constexpr std::uint64_t kUnpaid = std::uint64_t{1} << 47U;
  static constexpr std::uint64_t kWaiting = kUnpaid / 2;
  static constexpr unsigned kSerialAt = 40;
  static constexpr unsigned kTickAt = 24;
  static constexpr std::uint64_t kTicks = std::uint64_t{1} << (kSerialAt - kTickAt);
  static constexpr std::uint32_t kTicketBit = 1U << 31U;  // So that no ticket is 0.
  static constexpr std::uint32_t kShortCopyBit = 0x4000;
  static constexpr unsigned kSpareMagicAt = 24;
  static constexpr unsigned kSpareAt = 4;  // Queues choose a band by the bits below.
  static_assert(kMostPages * kPageCaps <= 1U << kTickAt && kNoteSerials << kSerialAt <= kUnpaid &&
                kUnpaidSources <= kShortCopyBit);

  explicit Note(std::uint64_t bits) : bits_(bits) {}

  [[nodiscard]] static bool has_spare_copy(const Packet& packet) {
    return packet.priority >> kSpareMagicAt == kMagic;
  }
  [[nodiscard]] static Note from_short_copy(std::uint32_t copy) {
    const std::uint32_t newest = shared().next_unpaid_source.load() - 1;
    return Note(tag() | kUnpaid | static_cast<std::uint32_t>(newest - (newest - copy) % kUnpaidSources));
  }
  [[nodiscard]] static std::uint64_t tag() {
    return kMagic << kMagicAt | std::uint64_t{shared().note_tag} << kTagAt;
  }

  std::uint64_t bits_;
};

}  // namespace tidegate::attach

#pragma once

#include "daemon/attach/bpf/delivery_time.h"
#include "daemon/attach/bpf/frame.h"

// Most packets pay at a port and are then forgotten. The few that a later hook must know carry a *stamp* in
// place of their delivery time, which routing, NAT, bridges, tunnels and tc filters all leave alone.
namespace tidegate::attach {

// Returns a place among the StampedAddresses that now has that end's address. It takes the least needed of
// four.
extern "C" [[gnu::noinline]] unsigned keep_address(FrameWords* words, unsigned end) {
  constexpr unsigned kChoices = 4;
  if (words == nullptr) return 0;
  const Address address = reinterpret_cast<Frame&>(*words).member(static_cast<Direction>(end));
  const std::uint32_t first = (hash_of(address) >> 32U) * kChoices % kStampedAddresses;
  const std::uint32_t soon = (tick() + kTicksOfSeconds) | 1U;
  std::uint64_t oldest = 0;
#pragma unroll
  for (unsigned i = 0; i < kChoices; ++i) {
    StampedAddress& kept = wrapped_at(shared().stamped_addresses, first + i);
    const std::uint32_t until = kept.needed_until.get();
    if (until != 0 && kept.address.low == address.low && kept.address.high == address.high &&
        kept.address.family == address.family) {
      if (until - soon > 4 * kTicksOfSeconds) kept.needed_until.set(soon);
      return first + i;
    }
    const std::uint32_t age = until == 0 ? UINT32_MAX : soon + 4 * kTicksOfSeconds - until;
    oldest = std::max(oldest, std::uint64_t{age} * kChoices + i);
  }
  StampedAddress& place = wrapped_at(shared().stamped_addresses, first + oldest % kChoices);
  place.address = address;
  place.needed_until.set(soon);
  return first + oldest % kChoices;
}

// Returns false if the place is empty. An address whose packets are forwarded keeps its place before those
// that only talk to the machine.
[[nodiscard]] inline bool take_address(std::uint32_t index, Address& address) {
  StampedAddress& kept = wrapped_at(shared().stamped_addresses, index);
  if (kept.needed_until.get() == 0) return false;
  kept.needed_until.update((tick() + 4 * kTicksOfSeconds) | 1U);
  address = kept.address;
  return true;
}

class Stamp {
 public:
  enum Kind : std::uint8_t {
    // It has crossed a port for nothing, as it seemed to be for the machine. If it is forwarded after all, it
    // pays at its first outgoing hook. The stamp has the address that would have paid at the port.
    kUnpaid = 1,
    // It is a member's, and has yet to cross a port. The stamp has its source, which NAT or a tunnel may
    // hide.
    kFromMember,
    // It is forwarded, and the stamp has the caps that it has paid, for the surcharge of any queue ahead.
    kReceipt,
    // It has come in at an uplink for an address in no group, which NAT may yet turn into a member's.
    kForStranger,
    kRelease,  // It is on its way back from the daemon, and the stamp names its Release.
  };

  static constexpr unsigned kMostPorts = 2047;

  explicit Stamp(std::uint64_t bits) : bits_(bits) {}
  [[nodiscard]] static Stamp on(const Packet& packet) { return Stamp(delivery_time(packet)); }

  // For the machine's own packets, which may lose their socket on their way to a port. As a time it is long
  // past, so they also pass a queue whose device has no program.
  [[nodiscard]] static Stamp of_own() { return Stamp(kOwnRange + shared().stamp_key % kOwnRange); }
  [[nodiscard]] bool is_own() const { return bits_ / kOwnRange == 1 && bits_ == of_own().bits_; }

  [[nodiscard]] static Stamp of_stranger() { return {kForStranger, 0}; }

  // Every outgoing hook drops a packet with this.
  [[nodiscard]] static Stamp of_lost_address() { return {kUnpaid, kIsKept}; }

  // Any process can give its own packets a delivery time, so this has 30 random bits.
  [[nodiscard]] static Stamp of_release(std::uint32_t index) {
    const std::uint64_t random = call<BPF_FUNC_get_prandom_u32, std::uint32_t>() >> 2U;
    return {kRelease, random << kIndexBits | index % (1U << kIndexBits)};
  }

  // For `port`, see entrances.h.
  [[nodiscard]] static Stamp of_address(Kind kind, Frame& frame, Direction end, std::uint64_t port = 0) {
    const Address& address = frame.member(end);
    const std::uint64_t way = (port & kMostPorts) << kPortAt;
    if (address.family == Family::kIpv4) return {kind, way | static_cast<std::uint32_t>(address.low)};
    const std::uint64_t index = keep_address(words_of(frame), static_cast<unsigned>(end));
    return {kind, kIsKept | way | check_of(address) | index % kStampedAddresses};
  }

  // An empty one looks like a note of release 0.5.0, whose ports then drop what a tunnel has wrapped.
  [[nodiscard]] static Stamp of_receipt(const Frame& frame) {
    const std::uint64_t slots =
        std::uint64_t{group_of(frame.paid.source)} << kSlotBits | group_of(frame.paid.destination);
    const std::uint64_t flags =
        (frame.is_billed_above ? kIsBilledAbove : 0) | (frame.wraps_tcp ? kWrapsTcp : 0);
    return slots == 0 ? Stamp(kEmptyReceipt | flags) : Stamp(kReceipt, slots | flags);
  }

  [[nodiscard]] std::uint16_t port() const { return bits_ >> kPortAt & kMostPorts; }
  [[nodiscard]] std::uint64_t bits() const { return bits_; }

  // Release 0.5.0 has the byte 0x74 on top, and its programs may be running beside these for a moment.
  [[nodiscard]] bool exists() const { return bits_ >> (kMagicAt + 1) == kMagic >> 1U || is_own(); }
  [[nodiscard]] bool is(Kind kind) const {
    return bits_ >> kKindAt == (kMagic << (kMagicAt - kKindAt) | kind) ||
           (kind == kReceipt && is_empty_receipt());
  }

  // Whether these programs have made it, and not an earlier daemon's or the packet's sender.
  [[nodiscard]] bool is_sealed() const { return bits_ == sealed(bits_) || is_empty_receipt(); }

  [[nodiscard]] bool has_address(const Address& address) const {
    if ((bits_ & kIsKept) != 0) return check_of(address) == (bits_ & kCheck);
    return address.family == Family::kIpv4 && address.low == static_cast<std::uint32_t>(bits_);
  }

  // Returns false if later addresses have taken its place, unless `address` is that one already.
  [[nodiscard]] bool read_address(Address& address) const {
    if ((bits_ & kIsKept) != 0)
      return has_address(address) || (take_address(bits_, address) && has_address(address));
    address = {Family::kIpv4, {}, 0, static_cast<std::uint32_t>(bits_)};
    return true;
  }

  void read_receipt(Frame& frame) const {
    const auto cap_at = [&](unsigned shift, Direction end) {
      const GroupId slot = (bits_ >> shift) % (1U << kSlotBits);
      return slot == kNoGroup ? 0 : cap_id(slot, end);
    };
    frame.paid = {cap_at(kSlotBits, Direction::kEgress), cap_at(0, Direction::kIngress)};
    frame.is_billed_above = (bits_ & kIsBilledAbove) != 0;
    frame.wraps_tcp = (bits_ & kWrapsTcp) != 0;
    if (frame.wraps_tcp) frame.header.tcp_flow = kSomeTcpFlow;
  }

  // If it fails, the packet must be dropped. One that is not IP and has no Ethernet header goes without.
  [[nodiscard]] bool put_on(Packet& packet) const {
    return try_set_delivery_time(packet, bits_) || has_trait(packet.ifindex, kBare) ||
           set_wrapped_delivery_time(&packet, bits_) != 0;
  }

  static void remove_from(Packet& packet) {
    if (call<BPF_FUNC_skb_set_tstamp>(&packet, 0UL, unsigned{BPF_SKB_TSTAMP_UNSPEC}) != 0) packet.tstamp = 0;
  }

 private:
  // From the top: the magic byte, the Kind, the seal and the content. No true time is that large.
  static constexpr std::uint64_t kMagic = 0x75;
  static constexpr unsigned kMagicAt = 56;
  static constexpr unsigned kKindAt = 53;
  static constexpr unsigned kSealAt = 44;
  static constexpr std::uint64_t kSeal = (1ULL << kKindAt) - (1ULL << kSealAt);

  static constexpr std::uint64_t kOwnRange = 1U << 28U;

  static constexpr unsigned kIndexBits = 14;
  static constexpr unsigned kPortAt = 32;
  static constexpr std::uint64_t kCheck = (1ULL << kPortAt) - kStampedAddresses;
  static constexpr std::uint64_t kIsKept = 1ULL << 43U;
  static_assert(kMostTapThreads * kReleases == 1U << kIndexBits);

  static constexpr unsigned kSlotBits = 21;
  static constexpr std::uint64_t kIsBilledAbove = 1ULL << 42U;
  static constexpr std::uint64_t kWrapsTcp = 1ULL << 43U;
  static constexpr std::uint64_t kEmptyReceipt = (kMagic - 1) << kMagicAt | std::uint64_t{kReceipt}
                                                                                << kKindAt;
  static_assert(kMaxGroups < 1U << kSlotBits && kNoGroup == 0);

  Stamp(Kind kind, std::uint64_t content)
      : bits_(sealed(kMagic << kMagicAt | std::uint64_t{kind} << kKindAt | content)) {}

  [[nodiscard]] bool is_empty_receipt() const {
    return (bits_ & ~(kIsBilledAbove | kWrapsTcp)) == kEmptyReceipt;
  }

  [[nodiscard]] static std::uint64_t sealed(std::uint64_t bits) {
    const std::uint64_t rest = bits & ~kSeal;
    return rest | (scramble(scramble(rest) ^ shared().stamp_key) & kSeal);
  }

  [[nodiscard]] static std::uint64_t check_of(const Address& address) { return hash_of(address) & kCheck; }

  std::uint64_t bits_;
};

// Linux removes the stamp of a packet for the machine itself, which may yet come out of a tunnel. So an
// unpaid packet also has the place of its address in `tc_index`. A tc filter that accepts the packet erases
// that, so the priority has a spare copy, which lasts until routing.
class ShortStamp {
 public:
  static void put_on(Packet& packet, Frame& frame, Direction end) {
    const std::uint32_t index = kForm | keep_address(words_of(frame), static_cast<unsigned>(end));
    set_index(packet, index);
    if (packet.priority == 0 || has_spare(packet)) packet.priority = kMagic << kMagicAt | index << kSpareAt;
  }

  [[nodiscard]] static bool is_on(const Packet& packet) { return has_index(packet) || has_spare(packet); }

  [[nodiscard]] static bool read_address(const Packet& packet, Address& address) {
    return take_address(has_spare(packet) ? packet.priority >> kSpareAt : packet.tc_index, address);
  }

  static void remove_from(Packet& packet) {
    set_index(packet, has_index(packet) ? 0 : packet.tc_index);
    if (has_spare(packet)) packet.priority = 0;
  }

  // A later tcx program that accepts the packet puts the second of these in the first, whatever it holds.
  static void set_index(Packet& packet, std::uint32_t index) {
    packet.tc_index = index;
    packet.tc_classid = index;
  }

 private:
  [[nodiscard]] static bool has_index(const Packet& packet) { return packet.tc_index / kForm == 1; }
  [[nodiscard]] static bool has_spare(const Packet& packet) { return packet.priority >> kMagicAt == kMagic; }

  static constexpr std::uint32_t kForm = kStampedAddresses;
  static constexpr std::uint32_t kMagic = 0x74;
  static constexpr unsigned kMagicAt = 24;
  static constexpr unsigned kSpareAt = 4;  // Queues choose a band by the bits below.
  static_assert(kProbes <= kForm);
};

// Exported, as the verifier would check these anew at each use.
extern "C" {
[[gnu::noinline]] int stamp_unpaid(__sk_buff* packet, FrameWords* words, unsigned end) {
  if (words == nullptr) return kDrop;
  auto& frame = reinterpret_cast<Frame&>(*words);
  ShortStamp::put_on(*packet, frame, static_cast<Direction>(end));
  return Stamp::of_address(Stamp::kUnpaid, frame, static_cast<Direction>(end)).put_on(*packet) ? kGoOn
                                                                                               : kDrop;
}

[[gnu::noinline]] int stamp_receipt(__sk_buff* packet, FrameWords* words) {
  return words != nullptr && Stamp::of_receipt(reinterpret_cast<Frame&>(*words)).put_on(*packet) ? kGoOn
                                                                                                 : kDrop;
}
}

[[nodiscard]] inline bool is_unpaid(const Packet& packet) {
  return Stamp::on(packet).is(Stamp::kUnpaid) || ShortStamp::is_on(packet);
}

// For such a packet. Returns false if the address is lost.
[[nodiscard]] inline bool read_unpaid_address(const Packet& packet, Address& address) {
  const Stamp stamp = Stamp::on(packet);
  return stamp.is(Stamp::kUnpaid) ? stamp.is_sealed() && stamp.read_address(address)
                                  : ShortStamp::read_address(packet, address);
}

[[nodiscard]] inline bool has_stamps(const Packet& packet) {
  return Stamp::on(packet).exists() || ShortStamp::is_on(packet);
}

inline void remove_stamps(Packet& packet) {
  if (Stamp::on(packet).exists()) Stamp::remove_from(packet);
  ShortStamp::remove_from(packet);
}

}  // namespace tidegate::attach

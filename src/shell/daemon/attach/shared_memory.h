#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "daemon/attach/core_memory.h"
#include "daemon/attach/exit_state.h"
#include "daemon/attach/page_layout.h"
#include "daemon/attach/sightings.h"
#include "daemon/attach/tap_records.h"
#include "daemon/attach/traits.h"
#include "daemon/attach/wrapped.h"
#include "datapath/bulletin.h"
#include "datapath/lane_rules.h"
#include "packet/address_index.h"

// The memory that an attached server's daemon shares with its program in the kernel. Both sides compile this
// file and its parts, and all of it starts as zero bytes. docs/attaching.md describes the path of a packet.
namespace tidegate::attach {

inline constexpr std::size_t kTableBytes = std::size_t{128} << 20U;
inline constexpr std::size_t kStampedAddresses = 16'384;
inline constexpr std::size_t kTalkOdds = 1024;
inline constexpr std::size_t kXdpRoutes = 65'536;  // Of each family.

static_assert(sizeof(AddressIndex) == 9600, "both compilers must lay the table out alike: update the number");

// A prefix as the kernel's tries take it: a length, and the bits that it counts.
struct TrieKey {
  // The trie of the machine's own addresses has its subnets too, as families of their own.
  explicit TrieKey(const Prefix& prefix, bool is_subnet = false)
      : length(32 + prefix.length),
        family(static_cast<std::uint32_t>(prefix.base.family) + (is_subnet ? 256 : 0)),
        address{htobe64(prefix.base.family == Family::kIpv4 ? prefix.base.low << 32U : prefix.base.high),
                htobe64(prefix.base.family == Family::kIpv4 ? 0 : prefix.base.low)} {}

  std::uint32_t length;
  std::uint32_t family;
  std::array<std::uint64_t, 2> address;
};

// Saves most look-ups in the trie of the machine's own prefixes. It forgets none.
class OwnFilter {
 public:
  void add(const Prefix& prefix) {
    if (prefix.host_bits() == 0) return by_hash(prefix.base).set(true);
    for (std::size_t i = start_of(prefix.base); i <= start_of(prefix.last()); ++i) starts_[i].set(true);
  }

  [[nodiscard]] bool may_hold(const Address& address) {
    return by_hash(address).get() || wrapped_at(starts_, start_of(address)).get();
  }

 private:
  // The family and the first byte.
  [[nodiscard]] static std::size_t start_of(const Address& address) {
    return address.family == Family::kIpv4 ? address.low >> 24U : 256 + (address.high >> 56U);
  }
  [[nodiscard]] Published<bool>& by_hash(const Address& address) {
    return wrapped_at(singles_, scramble(address.high ^ address.low) >> 32U);
  }

  std::array<Published<bool>, 4096> singles_;
  std::array<Published<bool>, 512> starts_;
};

// What the next daemon needs, beside the pages, to bill the last traffic of one that has crashed.
struct UsageNotes {
  // Raise it with any change to the layout of this file or its parts, so that no other release misreads them.
  static constexpr std::uint64_t kLayout = 0x7467'0000'012a;

  std::uint64_t layout;   // 0 until the daemon serves, and once nothing is left to bill.
  Duration collected_at;  // By CLOCK_BOOTTIME. Before the first, it is when the daemon began to serve.

  // Collections are numbered from 1. What the daemon notes between two belongs to the later.
  std::atomic<std::uint32_t> collections;  // That are complete.
  std::atomic<std::uint32_t> changed_in;   // The last that has changed any CapUsage.
  std::atomic<std::uint32_t> doubted_in;   // The last for which the pages do not tell the whole bill.
  std::atomic<std::uint64_t> doubts;       // The `billing_doubts` by the last.
};

// A device at which the program forwards in the driver.
struct XdpPort {
  std::atomic<std::uint32_t> device;  // Its index, or 0. It is written last.
  Published<bool> faces_members;
  Published<std::uint32_t> mtu;
  Published<std::uint64_t> address;  // Its six bytes, and two of zero.
};

// Where that program sends the packets for one prefix.
struct XdpRoute {
  using LinkAddress = std::array<std::uint16_t, 3>;

  std::uint32_t device = 0;  // With none, the kernel forwards the packet.
  LinkAddress address{};

  bool operator==(const XdpRoute&) const = default;
};

struct SharedMemory {
  // Counts packets that go to the daemon, or that have come back.
  void add_away(CapState& cap, FlowHash flow, int packets) {
    cap.away += packets;
    wrapped_at(flows_away, flow) += packets;
  }

  // The table arena. The daemon maps it at a multiple of its size, so the low bits of a pointer are an
  // offset.
  std::array<std::byte, kTableBytes> table;

  AddressChances chances;   // The daemon maps this over its own.
  CapState unknown_cap;     // For packets whose cap the kernel could not tell.
  LaneTerms blocked_terms;  // For a group without pages.

  // How many packets of each flow are at the daemon, by its hash. Later packets must follow those, to stay in
  // order. If that went by cap and not by flow, a busy cap would never return to the kernel.
  alignas(64) std::array<std::atomic<std::uint32_t>, 65'536> flows_away;

  // The last tick in which an override or a trial has let a packet pass some of those, which are then
  // dropped.
  alignas(64) Published<std::uint64_t> overtaken_at;

  Bulletin bulletin;
  CreditDeadlines deadlines;

  // The control thread writes these in every turn, and other threads the first two as well.
  alignas(64) std::atomic<Instant> turned_at;
  std::atomic<Instant> boot_origin;  // When CLOCK_BOOTTIME read 0, by the daemon's clock.
  std::atomic<Instant> wall_origin;  // The same for CLOCK_TAI, which jumps with the wall clock.
  std::atomic<bool> trusts_clock;
  std::atomic<std::uint64_t> reminders_read;
  std::atomic<const AddressIndex* const*> index;  // In `table`.
  std::atomic<std::uint64_t>
      blocks_outside_table;  // While there are any, the kernel cannot look addresses up.

  std::atomic<std::uint64_t> reminders_come;   // A filter on their socket counts them.
  std::atomic<std::uint64_t> notices_come;     // The same for notices of changes that bear on XDP...
  std::atomic<std::uint64_t> notices_heeded;   // ...which forwards only while its routes are as new.
  std::atomic<std::uint64_t> notices_watched;  // Until the QueueWatch has caught up, all packets are traced.
  std::atomic<Instant> watched_until;          // So they are if its next look has not come by then.
  std::atomic<std::uint32_t> paged_caps;       // Each cap below this has its pages.
  Published<bool> has_closed_bills;  // At a stop or a takeover. Nothing that would be billed passes any more.
  Published<bool> times_waits;       // See WaitGauge.
  Published<bool> gives_receipts;    // Some queue is held up, or loses packets: see bpf/stamps.h.
  Published<bool> traces_below;      // Some device below a port may lose packets: see bpf/departure.h.
  Published<bool> has_wireguard;     // Ever.
  Published<bool> is_retired;        // The programs have been replaced, but on devices that have moved away.
  Published<bool> has_several_ports;
  Published<PrintNeed> print_need;
  Published<bool> shares_clock;          // The daemon is in no time namespace that shifts CLOCK_BOOTTIME.
  Published<bool> has_passed_as_orphan;  // Since its last turn, and without a proof.
  bool has_uplinks;                      // The ports face outside. Otherwise they face the members.
  std::uint32_t tap_threads;
  std::uint64_t stamp_key;
  OwnFilter own_filter;

  // Link addresses from which the machine's sockets have sent, by a hash. They include those of its macvlans.
  std::array<Published<std::uint64_t>, 1024> own_link_addresses;

  // The Traits that any device has had, by its index. It saves most look-ups of the DeviceFacts.
  std::array<Published<std::uint16_t>, kExits> possible_traits;

  // The last tick in which WireGuard's data for the machine has crossed a members' port while no daemon ran.
  alignas(64) Published<std::uint32_t> unpaid_wireguard_at;

  // A device with kMayHideMember by which a member has traded packets with the outside. 0 is none.
  std::atomic<std::uint32_t> stray_device;

  // For `explain`'s top talkers, the cores sample one packet in two to this power. It is by cap, and many
  // caps share one entry.
  alignas(64) std::array<Published<std::uint8_t>, kTalkOdds> talk_odds;

  alignas(64) std::array<XdpPort, kExits> xdp_ports;  // By the device's index.
  alignas(64) std::array<ExitState, kExits> exits;    // By the device's index. Some may share one.
  std::atomic<std::uint64_t> billing_doubts;          // As in ServerCounters.

  std::array<Surcharged, 65'536> surcharged;                      // By cap. Some may share one.
  std::array<Published<Instant>, 65'536> allowances_spent_until;  // The same. See bpf/allowance.h.
  std::array<Probe, kProbes> probes;  // By the packet's `tc_index`. The first is not used.
  // A hash of a probe's packet, whose low bits are replaced by the probe's index. By the high bits. 0 is
  // none.
  std::array<std::atomic<std::uint64_t>, 4 * kProbes> printed_probes;

  std::array<TapChannel, kMostTapThreads> channels;
  std::array<Release, kMostTapThreads * kReleases> releases;

  std::array<StampedAddress, kStampedAddresses> stamped_addresses;
  std::array<Published<InnerPrint>, 65'536> inner_prints;
  std::array<Published<Entrance>, 65'536> entrances;  // By a hash of the source.

  UsageNotes usage;
};

}  // namespace tidegate::attach

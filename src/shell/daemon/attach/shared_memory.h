#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "daemon/attach/origin.h"
#include "daemon/attach/sightings.h"
#include "daemon/attach/traits.h"
#include "datapath/bulletin.h"
#include "datapath/lane_rules.h"
#include "enforce/buckets.h"
#include "enforce/drawing.h"
#include "packet/address_index.h"

// The memory that an attached server's daemon shares with its program in the kernel. Both sides compile this
// file, and all of it starts as zero bytes. docs/attaching.md describes the path of a packet.
namespace tidegate::attach {

inline constexpr std::size_t kTableBytes = std::size_t{128} << 20U;
inline constexpr std::size_t kMostTapThreads = 8;
inline constexpr std::size_t kHandovers = 16'384;  // These two are for each such thread.
inline constexpr std::size_t kReleases = 2048;
inline constexpr std::size_t kStampedAddresses = 16'384;
inline constexpr std::size_t kTalkOdds = 1024;
inline constexpr std::size_t kProbes = 16'384;
inline constexpr std::size_t kExits = 4096;
inline constexpr std::size_t kXdpRoutes = 65'536;  // Of each family.

static_assert(sizeof(AddressIndex) == 9600, "both compilers must lay the table out alike: update the number");

// A remainder that the kernel's verifier can see to be in bounds, as the compiler may not optimise it away.
template <std::size_t kCount>
[[nodiscard]] std::uint64_t wrapped(std::uint64_t index) {
  static_assert(std::has_single_bit(kCount));
  asm volatile("" : "+r"(index));
  return index % kCount;
}

template <typename Item, std::size_t kCount>
[[nodiscard]] Item& wrapped_at(std::array<Item, kCount>& items, std::uint64_t index) {
  return items[wrapped<kCount>(index)];
}

// A queue from one core to the control thread.
template <typename Item, std::size_t kCount>
class CoreQueue {
 public:
  // Where to write the next item before push(). Null if the queue is full.
  [[nodiscard]] Item* next() {
    return pushed_.get() - taken_.load() < kCount ? &wrapped_at(items_, pushed_.get()) : nullptr;
  }
  void push() {
    pushed_.add(1);
    visible_.store(pushed_.get(), std::memory_order_release);
  }

  void take_all(const auto& take) {
    const std::uint64_t end = visible_.load();
    if (end == taken_.load()) return;
    for (std::uint64_t i = taken_.load(); i < end; ++i) take(wrapped_at(items_, i));
    taken_.store(end, std::memory_order_release);
  }

 private:
  alignas(64) Published<std::uint64_t> pushed_;
  std::atomic<std::uint64_t> visible_;
  std::atomic<std::uint64_t> taken_;
  std::array<Item, kCount> items_;
};

// Packets reach the daemon through two TAP devices. The kernel cuts offloaded packets into their segments for
// the first, as a small cap cannot pass 64 KB at once. The second takes them whole, which is far cheaper.
enum Tap : std::uint8_t { kCuttingTap, kWholeTap, kTaps };

// What the daemon and all cores know of one cap, beside its lane.
struct alignas(16) CapState {
  static constexpr std::uint32_t kWholeSlice = UINT16_MAX;

  std::atomic<std::uint32_t> recalls;  // Credit that was drawn before the last one is void.

  std::atomic<std::uint32_t> away;    // Its packets that have been handed over and have not come back.
  std::atomic<std::uint32_t> unread;  // The places that they take in the TAP's queue.
  Published<Tap> tap;                 // The TAP that those packets took.
  Published<bool> is_draining;        // Later packets are dropped instead, until these are back.
  Published<std::uint16_t> slice;     // The last that the owner has granted. See bpf/orphan.h.
};

// Describes a packet on its way to the daemon. The frame has the index of this in an extra, outer VLAN tag.
struct alignas(64) Handover {
  enum State : std::uint32_t { kFree, kFilling, kSent, kRead };

  struct Packet {
    Origin origin;
    CapId cap;             // Whose CapState counts it. 0 if the kernel could not tell.
    std::uint32_t length;  // Its charge.
    std::uint32_t flood;   // The same for the copies of one packet. 0 if it can have none.
    FlowHash flow;
    std::uint16_t places;     // In the TAP's queue: one for each segment that it is cut into.
    std::uint8_t link_bytes;  // Before its IP header, without the extra tag.
    bool is_offloaded : 1;    // It may arrive as several segments.
    bool markable : 1;
    bool wraps_tcp : 1;  // A tunnel has put a TCP segment inside it.
    std::uint8_t halvings : 5;
    std::uint8_t age;  // How often the daemon has found it sent, but missing from the TAPs.
  };

  std::atomic<std::uint32_t> state;
  std::uint16_t read;     // Of its segments.
  std::uint16_t awaited;  // Once it is read: its segments that count as away, and have yet to come.
  Packet packet;
};

static_assert(sizeof(Handover) == 192, "another cache line would take 8 MB");

// Describes a packet on its way back, which again has the index in its extra tag.
struct Release {
  // The daemon sets kPending. Whoever ends that, by compare-and-swap, decides the packet's fate.
  enum State : std::uint32_t { kDropped, kPending, kPassed };

  std::atomic<std::uint32_t> state;
  bool marks_congestion;
  CapId cap;    // That it was handed over for: see has_lost_cap().
  CapId payer;  // That it has paid at the daemon, and that the kernel is to bill. 0 is none.
  Origin origin;
  Instant deadline;
  std::uint64_t stamp;    // That the packet carries from the TAP to its hook.
  std::uint32_t left_at;  // The tick at which it passed that.
};

// What the daemon and the programs tell each other of the queues behind one device's outgoing hook.
struct ExitState {
  static constexpr std::uint32_t kWhole = 65'536;
  static constexpr Duration kWaitStep{1 << 24};

  Published<std::uint16_t> surcharge;  // In parts of kWhole: see QueueSurcharge.
  Published<bool> is_traced;           // The programs find out for every packet whether it was taken.
  Published<bool> is_used;             // A packet that has paid has come since the daemon last looked...
  Published<bool> bills;               // ...and its bill rests on its leaving by this device...
  Published<bool> bills_above;         // ...though a port above it makes that bill.
  Published<bool> explains_drops;      // It has lately billed, so all packets with receipts are traced.
  Address guest;  // A foreign source that has come with the machine's link address, as an ipvlan's does.
  Published<bool> needs_prints;  // Filters have erased the stamps of what comes out of this tunnel.
  Published<bool>
      shares_link;  // Somebody has sent by this port from another link address, as a macvlan does.
  Published<std::uint32_t> monitor;  // This device gets the copies that a filter mirrors. 0 is none.
  Published<bool> has_queue;
  Published<bool> is_timed;                  // Its queue would take a stamp for a time.
  Published<bool> may_divert;                // Other outgoing filters may send its packets to another device.
  Published<bool> is_alone;                  // It is known to have no such filters.
  Published<std::uint32_t> surcharge_bytes;  // No cap gives up more in a second.
  std::atomic<std::uint32_t> refusals;       // Traced packets that were not taken, ever.
  Published<std::uint32_t> probed_device;    // See ClassProbes. 0 is none.
  Published<std::uint32_t> unread_device;    // A TAP that drops all packets, as nobody reads it. 0 is none.
  Published<std::uint32_t> rerouted_at;      // See send_by_route().
  Published<bool> probes_by_print;
  Published<bool> has_shown_print;          // Such a probe has been seen to leave.
  std::atomic<std::uint32_t> longest_wait;  // For the WaitGauge, in kWaitSteps, rounded up.
};

// What a picked packet has left for the next of its cap that the daemon decides.
struct alignas(8) SurchargeDebt {
  CapId cap = 0;            // 0 is none.
  std::uint32_t bytes = 0;  // 0 while a packet at the daemon is to pay them.
};

// How much surcharge a cap has paid. All cores share it, or each could leave one packet unpaid.
struct Surcharged {
  std::atomic<std::uint32_t> due;  // In parts of ExitState::kWhole of a packet.
  Published<CapId> cap;
  Published<Instant> until;         // That cap has given up ExitState::surcharge_bytes a second until then.
  Published<std::uint32_t> device;  // Of those that the cap uses, the one with the highest surcharge.
  std::atomic<std::uint64_t> entered;  // Bytes that it has sent there during surcharges, ever.
  std::atomic<std::uint64_t> debt;     // A SurchargeDebt.
  std::atomic<std::int64_t> forfeit;   // Bytes that it has yet to give up: see bpf/forfeits.h...
  Published<Instant> forfeits_until;   // ...unless it sends nothing by then.
};

// A packet that has gone into a device's queue, and has not been seen to leave it. See ClassProbes.
struct Probe {
  std::atomic<std::uint32_t> device;  // 0 if there is no such packet.
  Published<std::uint32_t> serial;
  Published<std::uint64_t> print;        // Its entry in `printed_probes`, if it has one.
  std::array<Published<CapId>, 4> caps;  // That it has paid. 0 is none.
};

// The way from the kernel to one of the daemon's threads. All packets of a member go to the same thread.
struct Detour {
  std::array<std::uint32_t, kTaps> tap_devices;
  alignas(64) std::atomic<std::uint32_t> next_handover;
  std::array<Handover, kHandovers> handovers;
};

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
  // Raise it with any change to this file, so that no other release misreads them.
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

  std::array<Detour, kMostTapThreads> detours;
  std::array<Release, kMostTapThreads * kReleases> releases;

  std::array<StampedAddress, kStampedAddresses> stamped_addresses;
  std::array<Published<InnerPrint>, 65'536> inner_prints;
  std::array<Published<Entrance>, 65'536> entrances;  // By a hash of the source.

  UsageNotes usage;
};

// All that is kept for each cap is in *pages*, for so many caps in a row. A machine has only those that its
// region needs.
inline constexpr std::size_t kPageCaps = 8192;
inline constexpr std::size_t kMostPages = 2 * (std::size_t{kMaxGroups} + 1) / kPageCaps;

// The pages for the same caps are the items of one BPF array, in this order.
enum PageItem : std::uint8_t { kLanePage, kUsagePage, kFirstCorePage };

// What the daemon and all cores share. The daemon maps the first two over a part of its own arrays.
struct LanePage {
  std::array<Bucket, kPageCaps> buckets;
  std::array<LaneTerms, kPageCaps> terms;
  std::array<CapState, kPageCaps> states;
  std::array<std::atomic<std::int64_t>, kPageCaps> orphans_paid_until;  // See bpf/orphan.h.
};

// Only for the next daemon, as the UsageNotes are.
struct CapUsage {
  std::uint64_t serial;  // These two are its slot's, as in GroupLimits.
  GroupId parent;
  std::atomic<std::uint32_t> changed_in;  // See UsageNotes.
  std::atomic<std::uint64_t> collected;   // Of the bytes that the cores have billed...
  std::atomic<std::uint64_t> before;      // ...and before that change.

  // As of a collection, unless it has changed in two later ones.
  [[nodiscard]] std::uint64_t collected_by(std::uint32_t collection) const {
    return changed_in > collection ? before : collected;
  }
};
using UsagePage = std::array<CapUsage, kPageCaps>;

// Stands for a cap without pages, whose packets the daemon bills itself.
inline constexpr CapId kUnpagedCap = cap_id(kNoGroup, Direction::kEgress);
static_assert(kUnpagedCap != 0);

// What one core keeps. Its alignment lets the items be mapped singly, whatever the machine's page size.
struct alignas(65'536) CapPage {
  static constexpr CapId kMarkCaps = 16;

  // All that most packets touch.
  struct alignas(32) Credit {
    static constexpr std::uint32_t kSetAside = 1;  // Each packet must go by the lane's rules.

    Published<std::uint64_t> spent;  // These two are as in KernelPath::CapTotals.
    Published<std::uint64_t> forwarded;
    std::uint32_t left;
    std::uint32_t tag;           // Twice the cap's recalls when it was drawn, plus kSetAside.
    Published<bool> has_losses;  // Its Account has counted bytes. Otherwise the daemon need not read that.
    Published<GroupId> refuser;  // This and `refused_elsewhere` are as in KernelPath::CapTotals.
  };
  struct Account {
    Drawing drawing;
    LaneNotes notes;
    Published<std::uint64_t> unsent;
    Published<std::uint64_t> refused_elsewhere;
  };

  [[nodiscard]] Credit& credit(CapId cap) { return wrapped_at(credits, cap); }
  [[nodiscard]] Account& account(CapId cap) { return wrapped_at(accounts, cap); }

  // As CapMarks::mark(), after counting forwarded bytes, or dropped, marked or unsent ones.
  void mark_forwarded(CapId cap) const {
    wrapped_at(forwarded_marks, cap / kMarkCaps).store(true, std::memory_order_release);
  }
  void mark_loss(CapId cap) const {
    wrapped_at(loss_marks, cap / kMarkCaps).store(true, std::memory_order_release);
  }

  mutable std::array<std::atomic<bool>, kPageCaps / kMarkCaps> forwarded_marks;
  mutable std::array<std::atomic<bool>, kPageCaps / kMarkCaps> loss_marks;
  std::array<Credit, kPageCaps> credits;
  std::array<Account, kPageCaps> accounts;
};

static_assert(sizeof(LanePage) <= sizeof(CapPage) && sizeof(UsagePage) <= sizeof(CapPage));

// All else that only one core writes.
struct CoreMemory {
  // The last packet that may have further copies. They share what the first has paid.
  struct Flood {
    std::uint64_t print;  // A hash of its headers.
    std::uint32_t first_device;
    std::uint32_t tick;
    std::uint32_t number;  // For Handover::Packet::flood.
    CapId cap;
    int action;  // What the program returned for it.
  };
  // A packet whose copy this core is sending, to learn whether it is taken.
  struct Trace {
    Published<std::uint32_t> device;  // Its next packet is that copy. 0 is none.
    Published<bool> goes_below;       // The devices below that one are to count these two...
    Published<bool> is_taken_below;
    Published<bool> is_lost_below;
  };
  struct TalkSample {
    Address member;
    CapId cap;
    std::uint32_t length;
    std::uint8_t odds;
    bool passed;
  };
  struct Shadow {
    ShadowPacket packet;
    std::uint32_t segments;
  };

  std::atomic<std::uint64_t> steps;  // Odd while the core decides a packet.
  std::uint32_t page_item;           // Which of the items are its CapPages.
  Published<bool> is_lost;           // The look-up in hand has given up.
  Trace trace;
  Published<bool> has_billed;           // Ever.
  Published<std::uint64_t> departures;  // Packets that it has put into a device's queue.
  std::uint64_t random;
  std::uint64_t decisions;

  // A bit for each flow whose packet the XDP program has left to the one at tcx, which has not seen it yet.
  // Later packets go that way too, or they would overtake it.
  std::uint64_t climbing_flows;

  Instant wall_checked_at;  // When the core last found that the wall clock had not jumped.

  Published<Instant> last_packet;
  Published<std::uint64_t> passed_packets;  // These three leave out what it has handed over.
  Published<std::uint64_t> dropped_packets;
  Published<std::uint64_t> malformed_packets;
  Published<std::uint64_t> overflowed_packets;  // It had no room to hand them over.
  Published<std::uint64_t> unknown_passed_packets;
  Published<std::uint64_t> unknown_passed_bytes;
  Published<std::uint64_t> unpoliced_packets;

  std::array<std::uint64_t, 14> frame;                      // See new_frame().
  std::array<Published<std::uint32_t>, kExits> xdp_frames;  // Given to each of the XdpPorts, ever: by XDP...
  std::array<Published<std::uint32_t>, kExits> kernel_frames;  // ...and by the kernel.

  std::uint64_t layout;                       // As in the UsageNotes.
  std::array<Flood, 2> floods;                // By the Direction that pays.
  std::array<std::uint32_t, kExits> flooded;  // By device: its index plus the number of its last Flood.
  CoreQueue<Arrival, 4096> arrivals;
  CoreQueue<Shadow, 2048> shadows;
  CoreQueue<TalkSample, 1024> talks;
};

}  // namespace tidegate::attach

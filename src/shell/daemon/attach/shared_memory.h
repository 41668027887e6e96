#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "daemon/attach/fragmenting.h"
#include "daemon/attach/passage.h"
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
inline constexpr std::size_t kUnpaidSources = 16'384;
inline constexpr std::size_t kPassages = 32'768;  // For each core.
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

// How many packets of one flow are at the daemon, by where they were taken out of the kernel.
class FlowAway {
 public:
  FlowAway() = default;
  explicit FlowAway(std::uint64_t word) : word_(word) {}

  // What one packet adds to that word.
  [[nodiscard]] static std::int64_t one(Toll toll) {
    return std::int64_t{1} << (toll.is_incoming ? 0 : toll.leads_paid ? 2 * kBits : kBits);
  }

  [[nodiscard]] bool any() const { return word_ != 0; }
  [[nodiscard]] bool any_at_entry() const { return word_ % (1U << kBits) != 0; }
  [[nodiscard]] bool any_leads_paid() const { return word_ >> (2 * kBits) != 0; }  // See Toll.

 private:
  static constexpr unsigned kBits = 21;

  std::uint64_t word_ = 0;
};

// What the daemon and all cores know of one cap, beside its lane.
struct alignas(16) CapState {
  std::atomic<std::uint32_t> recalls;  // Credit that was drawn before the last one is void.

  std::atomic<std::uint32_t> away;    // Its packets that have been handed over and have not come back.
  std::atomic<std::uint32_t> unread;  // The places that they take in the TAP's queue.
  Published<Tap> tap;                 // The TAP that those packets took.
  Published<bool> is_draining;        // Later packets are dropped instead, until these are back.
  Published<std::uint16_t> starved;   // See bpf/starving.h.
};

// Describes a packet on its way to the daemon. The frame has the index of this in an extra, outer VLAN tag.
struct alignas(64) Handover {
  enum State : std::uint32_t { kFree, kFilling, kSent, kRead };

  struct Packet {
    Address destination;
    Origin origin;
    CapId cap;             // Whose CapState counts it. 0 if the kernel could not tell.
    std::uint32_t length;  // Its charge.
    FlowHash flow;
    std::uint16_t places;     // In the TAP's queue: one for each segment that it is cut into.
    std::uint8_t link_bytes;  // Before its IP header, without the extra tag.
    bool is_offloaded : 1;    // It may arrive as several segments.
    bool markable : 1;
    bool hides_peer : 1;  // See hides_peer().
    std::uint8_t age;     // How often the daemon has found it sent, but missing from the TAPs.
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
  bool hides_peer;  // These three are as it was handed over: see has_lost_cap().
  CapId cap;
  Address destination;
  Payers payers;  // That it has paid at the daemon, and that the kernel is to bill.
  Origin origin;
  Instant deadline;
  std::uint64_t note;  // That the packet carries from the TAP to its hook.
};

// What the daemon and the programs tell each other of the queues behind one device's outgoing hook.
struct ExitState {
  static constexpr std::uint32_t kWhole = 65'536;
  static constexpr Duration kWaitStep{1 << 24};

  Published<std::uint16_t> surcharge;        // In parts of kWhole: see QueueSurcharge.
  Published<bool> is_traced;                 // The programs find out for every packet whether it was taken.
  Published<bool> is_used;                   // A member's packet has come since the daemon last looked.
  Published<std::uint32_t> surcharge_bytes;  // No cap gives up more in a second.
  std::atomic<std::uint32_t> refusals;       // Traced packets that were not taken, ever.
  Published<std::uint32_t> probed_device;    // See ClassProbes. 0 is none.
  Published<std::uint32_t> unread_device;    // A TAP that drops all packets, as nobody reads it. 0 is none.
  Published<std::uint32_t> rerouted_at;      // See send_by_route().
  Published<std::uint32_t> entered_at;  // The last tick in which an attached device's entry saw a packet.
  Published<bool> probes_by_print;
  Published<bool> has_shown_print;                // Such a probe has been seen to leave.
  std::array<Published<DeviceTraits>, 8> traits;  // Of the devices that share it.
  Published<std::uint32_t> leads_to_member;  // This tunnel's packets have met their far end's cap below...
  Published<std::uint32_t> leads_elsewhere;  // ...or have not. 0 is none.
  Published<std::uint32_t> returned_to;     // An IFB device has handed a packet back to this outgoing hook...
  Published<std::uint32_t> returned_from;   // ...and this is such an IFB device. 0 is none.
  Published<std::uint32_t> has_no_detour;   // This attached device has no other outgoing filter. 0 is none.
  Published<std::uint32_t> needs_prints;    // Filters have erased the notes of this tunnel. 0 is none.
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
  std::atomic<std::uint32_t> headers;  // Bytes that it has yet to pay for Tab::owes_headers.
};

// A packet that has gone into a device's queue, and has not been seen to leave it. See ClassProbes.
struct Probe {
  std::atomic<std::uint32_t> device;  // 0 if there is no such packet.
  Published<std::uint32_t> serial;
  Published<std::uint64_t> print;        // Its entry in `printed_probes`, if it has one.
  std::array<Published<CapId>, 4> caps;  // That it has paid. 0 is none.
};

// The way from the kernel to one of the daemon's threads. All packets of a flow go to the same thread.
struct Detour {
  std::array<std::uint32_t, kTaps> tap_devices;
  alignas(64) std::atomic<std::uint32_t> next_handover;
  std::array<Handover, kHandovers> handovers;
};

// A prefix as the kernel's tries take it: a length, and the bits that it counts.
struct TrieKey {
  explicit TrieKey(const Prefix& prefix)
      : length(32 + prefix.length),
        family(static_cast<std::uint32_t>(prefix.base.family)),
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
  static constexpr std::uint64_t kLayout = 0x7467'0000'0028;

  std::uint64_t layout;   // 0 until the daemon serves, and once nothing is left to bill.
  Duration collected_at;  // By CLOCK_BOOTTIME. Until `has_collected`, it is when the daemon began to serve.
  bool has_collected;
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
  void add_away(CapState& cap, FlowHash flow, Toll toll, int packets) {
    cap.away += packets;
    wrapped_at(flows_away, flow) += packets * FlowAway::one(toll);
  }

  // Saves most look-ups of a Role.
  [[nodiscard]] Published<bool>& may_be_fellow(std::uint64_t link_address) {
    return wrapped_at(fellow_filter, scramble(link_address) >> 32U);
  }

  // The table arena. The daemon maps it at a multiple of its size, so the low bits of a pointer are an
  // offset.
  std::array<std::byte, kTableBytes> table;

  AddressChances chances;   // The daemon maps this over its own.
  CapState unknown_cap;     // For packets whose cap the kernel could not tell.
  LaneTerms blocked_terms;  // For a group without pages.

  // A FlowAway for each flow, by its hash. Later packets must follow those, to stay in order. If that went by
  // cap and not by flow, a busy cap would never return to the kernel.
  alignas(64) std::array<std::atomic<std::uint64_t>, 65'536> flows_away;
  std::array<Unseen, 65'536> flows_unseen;
  std::array<GroupUnseen, 65'536> groups_unseen;  // Some groups may share one.
  std::array<Published<FirstFragment>, 4096> first_fragments;
  std::array<Published<std::uint64_t>, 16'384> link_owners;  // See bpf/guests.h.
  std::array<Fork, 65'536> forks;
  std::array<WayDown, 65'536> ways_down;
  std::array<Published<Entrance>, 65'536> entrances;                // By a hash of the source.
  std::array<Published<std::uint64_t>, 16'384> sources_by_fellows;  // See bpf/fellows.h.

  std::array<Ticket, 2 * kPassages> tickets;
  std::atomic<std::uint64_t> tickets_given;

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
  std::atomic<std::uint64_t> notices_sorted;   // Those that ExitState::has_no_detour goes by.
  std::atomic<std::uint32_t> paged_caps;       // Each cap below this has its pages.
  Published<bool> has_closed_bills;  // At an orderly stop. What comes out of a queue later is dropped.
  Published<bool> has_successor;     // Which is about to replace the programs.
  Published<bool> has_tunnels_without_notes;  // Ever. In another namespace, or with kTimed.
  Published<bool> times_waits;                // See WaitGauge.
  Published<bool> has_fellows;                // Ever.
  Published<bool> has_shortcuts;              // See shortcuts.h.
  std::uint32_t tap_threads;
  OwnFilter own_filter;
  std::array<Published<bool>, 4096> fellow_filter;

  // For `explain`'s top talkers, the cores sample one packet in two to this power. It is by cap, and many
  // caps share one entry.
  alignas(64) std::array<Published<std::uint8_t>, kTalkOdds> talk_odds;

  alignas(64) std::array<XdpPort, kExits> xdp_ports;  // By the device's index.
  alignas(64) std::array<ExitState, kExits> exits;    // By the device's index. Some may share one.
  std::atomic<std::uint64_t> billing_doubts;          // As in ServerCounters.

  std::array<Surcharged, 65'536> surcharged;                      // By cap. Some may share one.
  std::array<Published<Instant>, 65'536> neighbours_spent_until;  // The same. See bpf/neighbours.h.
  std::array<Probe, kProbes> probes;  // By the packet's `tc_index`. The first is not used.
  // A hash of a probe's packet, whose low bits are replaced by the probe's index. By the high bits. 0 is
  // none.
  std::array<std::atomic<std::uint64_t>, 4 * kProbes> printed_probes;
  alignas(64) Fragmenting fragmenting;

  std::array<Detour, kMostTapThreads> detours;
  std::array<Release, kMostTapThreads * kReleases> releases;

  // The latest sources of packets for the machine's own addresses, and the Need of each. See bpf/notes.h.
  std::array<Address, kUnpaidSources> unpaid_sources;
  std::array<Published<std::uint32_t>, kUnpaidSources> sources_needed_until;
  std::array<Published<InnerPrint>, 65'536> inner_prints;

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
};

// Only for the next daemon, as the UsageNotes are.
struct CapUsage {
  std::uint64_t serial;  // These two are its slot's, as in GroupLimits.
  GroupId parent;
  std::uint64_t collected;  // Of the bytes that the cores have billed.
};
using UsagePage = std::array<CapUsage, kPageCaps>;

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
    std::uint64_t root;
    std::uint32_t tick;
    std::uint32_t number;  // For Tab::flood.
    Payers payers;
    int action;  // What the program returned for it.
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

  std::atomic<std::uint64_t> steps;        // Odd while the core decides a packet.
  std::uint32_t page_item;                 // Which of the items are its CapPages.
  Published<bool> is_lost;                 // The look-up in hand has given up.
  Published<std::uint32_t> traced_device;  // Its next packet is the copy of one that has paid. 0 is none.
  std::uint64_t notes;                     // That it has written.
  Published<std::uint64_t> notes_read;
  Published<std::uint64_t> departures;  // Packets that it has had to bill.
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

  std::array<std::uint64_t, 20> frame;                      // See new_frame().
  std::array<Published<std::uint32_t>, kExits> xdp_frames;  // Given to each of the XdpPorts, ever: by XDP...
  std::array<Published<std::uint32_t>, kExits> kernel_frames;  // ...and by the kernel.

  std::uint64_t layout;                       // As in the UsageNotes.
  bool has_queued_notes;                      // Ever.
  std::array<Flood, 4> floods;                // By the Ends that pay.
  std::array<std::uint32_t, kExits> flooded;  // By device: its index plus the number of its last Flood.
  std::array<Passage, kPassages> passages;
  std::array<Published<std::uint32_t>, kPassages> needed_until;  // For each of those: see Need.
  CoreQueue<Arrival, 4096> arrivals;
  CoreQueue<Shadow, 2048> shadows;
  CoreQueue<TalkSample, 1024> talks;
};

}  // namespace tidegate::attach

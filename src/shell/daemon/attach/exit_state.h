#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "datapath/lane_rules.h"

// The part of the shared memory that is about the queues of outgoing devices.
namespace tidegate::attach {

inline constexpr std::size_t kProbes = 16'384;
inline constexpr std::size_t kExits = 4096;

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
  Published<bool> has_shown_print;           // Such a probe has been seen to leave.
  std::atomic<std::uint32_t> longest_wait;   // For the WaitGauge, in kWaitSteps, rounded up.
  std::atomic<std::uint32_t> shortest_wait;  // Each is 0 until a timed packet has left.
  Published<bool> has_timed_one;             // As it went in.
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

}  // namespace tidegate::attach

#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "daemon/attach/origin.h"
#include "datapath/lane_rules.h"

// The part of the shared memory that describes packets on their way to the daemon and back.
namespace tidegate::attach {

inline constexpr std::size_t kMostTapThreads = 8;
inline constexpr std::size_t kTapRecords = 16'384;  // These two are for each such thread.
inline constexpr std::size_t kReleases = 2048;

// Packets reach the daemon through two TAP devices. The kernel cuts offloaded packets into their segments for
// the first, as a small cap cannot pass 64 KB at once. The second takes them whole, which is far cheaper.
enum Tap : std::uint8_t { kCuttingTap, kWholeTap, kTaps };

// Describes a packet on its way to the daemon. The frame has the index of this in an extra, outer VLAN tag.
struct alignas(64) TapRecord {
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

static_assert(sizeof(TapRecord) == 192, "another cache line would take 8 MB");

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

// The way from the kernel to one of the daemon's threads. All packets of a member go to the same thread.
struct TapChannel {
  std::array<std::uint32_t, kTaps> tap_devices;
  alignas(64) std::atomic<std::uint32_t> next_record;
  std::array<TapRecord, kTapRecords> records;
};

}  // namespace tidegate::attach

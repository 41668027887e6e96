#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "daemon/attach/exit_state.h"
#include "daemon/attach/wrapped.h"
#include "datapath/lane_rules.h"

// The part of the shared memory that one core writes, beside its CapPages.
namespace tidegate::attach {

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

struct CoreMemory {
  // The last packet that may have further copies. They share what the first has paid.
  struct Flood {
    std::uint64_t print;  // A hash of its headers.
    std::uint32_t first_device;
    std::uint32_t tick;
    std::uint32_t number;  // For TapRecord::Packet::flood.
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

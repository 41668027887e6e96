#pragma once

#include <memory>
#include <span>

#include "absl/status/statusor.h"
#include "daemon/attach/shared_memory.h"
#include "net/fd.h"

namespace tidegate::attach {

// Release 0.5.0 takes a device whose incoming program has any other name for one that was attached.
inline constexpr const char* kSideInName = "tidegate_unwrap";

// All pages for the same caps.
struct Pages {
  [[nodiscard]] LanePage& lanes() const { return reinterpret_cast<LanePage&>(items[kLanePage]); }
  [[nodiscard]] UsagePage& usage() const { return reinterpret_cast<UsagePage&>(items[kUsagePage]); }

  std::shared_ptr<const Fd> map;
  std::span<CapPage> items;  // By PageItem.
};

// Maps a part of a map that is at `start` a second time, in place of what is at `address`.
void map_over(void* address, const Fd& map, const void* start, std::span<const std::byte> part);

// The programs of bpf/program.cc, loaded into the kernel, and their memory. What is attached to a device
// outlives this, and the process.
struct Program {
  // A process can load only one, before it makes any address table. Its memory is never unmapped.
  [[nodiscard]] static absl::StatusOr<Program> load(bool has_uplinks);

  // Call it before a device gets the programs, and after any change. One thread may call these two.
  [[nodiscard]] absl::Status describe(Place place, DeviceFacts facts) const;
  void forget(Place place) const;

  // As they were last described. Any thread may ask.
  [[nodiscard]] std::uint64_t traits_of(int device) const;

  // Lets a later process open the programs and maps: see pins.h.
  [[nodiscard]] absl::Status pin() const;

  // Makes the pages for the caps from `index` times kPageCaps, and gives them to the programs. Any one thread
  // may call it.
  [[nodiscard]] absl::StatusOr<Pages> add_pages(std::uint32_t index) const;

  Fd port_in;   // For what comes in at a port...
  Fd port_out;  // ...and what goes out there.
  Fd side_in;   // These two are for every other device.
  Fd side_out;
  Fd incoming_stand_in;  // These two pass only the machine's own packets.
  Fd outgoing_stand_in;
  Fd early;            // For a device's driver.
  Fd returning;        // For what the daemon writes to a TAP.
  Fd reminder_filter;  // For the socket that takes the reminders.
  Fd notice_filter;    // For the sockets that tell of changes which bear on XDP.
  Fd probe_filter;     // For a packet socket, which sees what leaves a device's queue.
  Fd wait_filter;      // The same.

  Fd shared_map;
  Fd core_map;
  Fd page_map;         // Of arrays of PageItems.
  Fd own_address_map;  // A trie of the machine's own prefixes.
  Fd route_map;        // Of XdpRoute.
  Fd device_map;       // Of DeviceFacts.
  SharedMemory* shared = nullptr;
  std::span<CoreMemory> cores;
  Pages first_pages;
};

}  // namespace tidegate::attach

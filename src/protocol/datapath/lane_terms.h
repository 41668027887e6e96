#pragma once

#include <cstdint>

#include "base/group.h"
#include "base/published.h"
#include "base/time.h"
#include "datapath/address_chances.h"

namespace tidegate {

// Whether TCP that finds no room waits at its worker, and what becomes of a packet that has waited too long.
enum class LaneQueue : std::uint8_t { kNone, kThenDefer, kThenDrop };

// What the control thread tells workers about one cap. A worker may see a mix of older and newer fields: none
// of them bears on how much a cap lets through, but for `kFromLimits` and `parent`, which come with a recall.
struct alignas(32) LaneTerms {
  static constexpr std::uint8_t kUncapped = 1;
  static constexpr std::uint8_t kShadow = 2;
  static constexpr std::uint8_t kDrops = 4;  // What overflows is dropped, not passed to the control thread.
  static constexpr std::uint8_t kFull = 8;   // Packets have priorities, and may be marked.
  static constexpr std::uint8_t kWatched = 16;  // The control thread wants to hear of all demand.
  static constexpr std::uint8_t kBusy = 32;     // The owner has said that the cap is full, or nearly so.
  static constexpr std::uint8_t kExempt = 64;
  static constexpr std::uint8_t kBlocked = 128;
  static constexpr std::uint8_t kFromLimits = kUncapped | kShadow | kExempt | kBlocked;

  Published<std::uint8_t> flags;
  Published<bool> repays_backlog;  // See QueuedCaps::has_room().
  Published<bool> screens;         // See LaneRules::screen().
  Published<LaneQueue> queue;
  Published<Chance> newcomers_chance;  // For an address that AddressChances does not know.
  Published<GroupId> parent;
  Published<std::uint32_t> draw_bytes;    // How much credit to take at once.
  Published<std::uint32_t> report_bytes;  // The least demand that is worth a report.
  Published<std::uint32_t> depth_ns;
  Published<float> cap_bytes;             // A second. Only for the kernel: workers ask Lanes::cap_bytes().
  Published<std::uint32_t> sample_bytes;  // Of a full cap, one packet is sampled for so many that pass.
};
static_assert(sizeof(LaneTerms) == 32);

// Bytes that one worker has seen offered to a cap, and the length of the packet that ended them. With a
// key it is a sample instead, which stands for so many bytes of that address, and is not counted as demand.
struct Arrival {
  Instant at;
  std::int64_t bytes = 0;
  CapId cap = 0;
  std::uint32_t length = 0;
  MemberKey key = 0;
  std::uint32_t passed_bytes = 0;  // Of a sample.
  bool is_tcp = false;
};

}  // namespace tidegate

#pragma once

#include <array>
#include <cstdint>

#include "base/group.h"
#include "base/published.h"
#include "policy/demand.h"

namespace tidegate {

// What the control thread tells workers about one cap. A worker may see a mix of older and newer fields: none
// of them bears on how much a cap lets through, but for `kUncapped` and `parent`, which come with a recall.
struct alignas(64) LaneTerms {
  static constexpr std::uint8_t kUncapped = 1;
  static constexpr std::uint8_t kShadow = 2;
  static constexpr std::uint8_t kDrops = 4;  // What overflows is dropped, not passed to the control thread.
  static constexpr std::uint8_t kFull = 8;   // Packets have priorities, and may be marked.
  static constexpr std::uint8_t kWatched = 16;  // The control thread wants to hear of all demand.

  // An address's chance that a packet is within its fair rate, in 65,535ths: see Fairness.
  struct alignas(4) Chance {
    MemberKey key;
    std::uint16_t chance;

    bool operator==(const Chance&) const = default;
  };
  static constexpr std::uint32_t kCertain = 65'535;

  [[nodiscard]] std::uint32_t chance(MemberKey key) const {
    std::uint32_t found = others.get();
    for (const Published<Chance>& entry : chances) {
      const Chance member = entry.get();
      found = member.key == key ? member.chance : found;
    }
    return found;
  }

  Published<std::uint8_t> flags;
  Published<std::uint16_t> others;
  Published<GroupId> parent;
  Published<std::uint32_t> draw_bytes;    // How much credit to take at once.
  Published<std::uint32_t> report_bytes;  // The least demand that is worth a report.
  Published<Duration> depth;
  Published<float> cap_bytes;          // A second.
  Published<std::uint64_t> sure_rate;  // Of a crowded cap: an address within these bytes a second is light.
  std::array<Published<Chance>, tuning::kTopMembers> chances;
};

// Bytes that one worker has seen offered to a cap, and the packet that ended them.
struct Arrival {
  Instant at;
  std::int64_t bytes = 0;
  CapId cap = 0;
  std::uint32_t length = 0;
  MemberKey key = 0;
};

}  // namespace tidegate

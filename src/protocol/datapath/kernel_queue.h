#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace tidegate {

// What a server knows of the packets that have paid their caps, and are held up in its kernel.
struct KernelQueue {
  Instant oldest = kNever;  // None has waited since before then. kNever if there is no such queue.
  double seconds = 0;       // A cap has to make up for at most so much of its traffic...
  double bytes = 0;         // ...and for at most so many bytes a second.
  double repaid = 1;        // The packet path makes up for this part, while the cap's traffic stays.
  bool drops = false;       // It does so by dropping packets, unless the cap has room.

  // Of the cap's bytes, ever, if not all of them go there. Only their rise matters.
  struct Counts {
    std::uint64_t entered;
    std::uint64_t forwarded;
  };
  std::optional<Counts> counts;

  // Exactly what waits of the cap, whether that was enforced or not. Zero if unknown, or unless is_stalled().
  double own_bytes = 0;

  [[nodiscard]] bool is_stalled(Instant now) const { return oldest < now - kStalledAfter; }

  // Longer than a relay lets a queue grow that still moves.
  static constexpr Duration kStalledAfter = 150ms;
};

}  // namespace tidegate

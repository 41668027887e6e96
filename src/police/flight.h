#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "police/verdict.h"

namespace tidegate {

// Where several threads send, the flights in the air at one time all began within this span.
inline constexpr Duration kFlightOverlap = 5ms;

// Packets that have been approved, and are not yet known to have left.
struct Flight {
  struct TokenUse {
    CapId cap = 0;
    std::uint32_t length = 0;
    Instant until;
  };

  std::vector<Charge> charges;  // One of no length stands for a packet that was held or dropped.
  std::vector<TokenUse> tokens;
  Instant since = kNever;
  Instant left_by = kNever;  // From a sender that had to wait before it could tell the policer.
};

}  // namespace tidegate

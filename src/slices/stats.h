#pragma once

#include <cstdint>

#include "base/group.h"

namespace tidegate {

struct SliceServiceStats {
  std::uint64_t slice_entries = 0;  // Grants sent.
  std::uint64_t token_entries = 0;  // Answers to requests for tokens.
  std::uint64_t rebalances = 0;
  std::uint64_t relayed = 0;
  std::uint64_t busy_caps = 0;  // Now: those for which the owner keeps anything.
};

struct Stranded {
  CapId cap = 0;
  std::uint16_t server = 0;
  double fraction = 0;
};

}  // namespace tidegate

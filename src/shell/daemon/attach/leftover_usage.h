#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "packet/verdict.h"

namespace tidegate::attach {

// The traffic that an earlier daemon forwarded after it had last collected its usage.
struct LeftoverUsage {
  Duration since{};          // By CLOCK_BOOTTIME.
  std::vector<Usage> usage;  // By group. Only the serials and the forwarded bytes are set.
};

// Reads it from the memory of the program that is still attached to some device. It can be taken only once.
[[nodiscard]] std::optional<LeftoverUsage> take_leftover_usage();

}  // namespace tidegate::attach

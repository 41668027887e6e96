#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "audit/account.h"
#include "audit/checks.h"
#include "audit/quantiles.h"

namespace tidegate::audit {

struct DelayCounts {
  std::array<Histogram, kDelayClasses.size()> by_class;
  std::uint64_t overdue = 0;
};

// Counts each of a tangle's packets once, though it may be in two accounts.
void count_delays(const Run& run, std::span<const Account> tangle, std::span<const PacketCount> packets,
                  DelayCounts& counts);

void measure_delays(const Run& run, std::span<const Account> tangle, const Account& account,
                    Findings& findings);

}  // namespace tidegate::audit

#pragma once

#include "owner_rig.h"

namespace tidegate::bench {

// Sessions start and caps fill up in so many steps, which are not timed.
inline constexpr std::size_t kWarmUpSteps = 1500ms / kStep;

// An ask as the flat bucket takes it.
struct FlatAsk {
  CapId cap = 0;
  std::uint32_t bytes = 0;
};

// All that an owner received while real servers policed a scenario's packets. A fresh owner that is given the
// same datagrams answers as the first did, so it can be timed without the servers.
struct Recording {
  std::vector<std::vector<Datagram>> arrivals;  // By step.
  std::uint64_t digest = 0;

  // These leave out the warm-up.
  std::vector<std::vector<FlatAsk>> batches;  // One for each datagram with asks.
  std::uint64_t datagrams_in = 0;
  std::uint64_t datagrams_out = 0;
  std::uint64_t asks = 0;
  std::uint64_t receipts = 0;
  std::uint64_t reports = 0;
};

[[nodiscard]] Recording record(const scenario::Scenario& scenario);

}  // namespace tidegate::bench

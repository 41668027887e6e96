#pragma once

#include <cstdint>
#include <string>

#include "config/group.h"
#include "config/state/ring.h"

namespace tidegate {

// A group that was deleted, or that an import set out to delete.
struct Departure {
  std::string name;
  std::uint64_t serial = 0;
  bool by_import = false;
  Boxed<wire::QuotaRemains> remains;  // If it had a month or a pool.
};

// No command's outcome depends on these, so replicas that came from an earlier release may differ in the
// oldest.
using Departures = SharedRing<Departure, kMaxGroupCount>;

}  // namespace tidegate

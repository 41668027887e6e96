#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "daemon/attach/program.h"
#include "daemon/region_file.h"
#include "packet/verdict.h"

namespace tidegate::attach {

// The traffic that an earlier daemon forwarded after it had last collected its usage.
struct LeftoverUsage {
  Instant since;
  bool is_whole_run = false;  // It had collected none, and started then.
  std::vector<Usage> usage;   // By group. Only the serials and the forwarded bytes are set.
};

// For a server that has been detached: makes the time until its next start a gap in the bills. If it has left
// usage, this first runs it, with no packets, until the allocators have booked that, or for ten seconds.
[[nodiscard]] absl::Status close_usage(const RegionFile& file, NodeId self,
                                       const std::optional<LeftoverUsage>& leftover);

// The memory of the earlier daemons whose programs are on this machine's devices.
class EarlierMemory {
 public:
  // Only this waits for the kernel's lock on the devices, so make it while traffic still flows.
  EarlierMemory();

  // It can be taken only once.
  [[nodiscard]] std::optional<LeftoverUsage> take_usage() const;

  // Call it once those programs are off the devices. One that has gone with its device into a container then
  // leaves all packets there alone.
  void retire();

 private:
  struct Maps {
    Fd shared;
    Fd cores;
    Fd pages;
  };

  std::map<std::uint32_t, Maps> daemons_;  // By the number of the first map, so the oldest come first.
};

}  // namespace tidegate::attach

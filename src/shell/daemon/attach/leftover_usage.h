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

// Reads it from the memory of the program that is still attached to some device. It can be taken only once.
[[nodiscard]] std::optional<LeftoverUsage> take_leftover_usage();

// For a server that has been detached: makes the time until its next start a gap in the bills. If it has left
// usage, this first runs it, with no packets, until the allocators have booked that, or for ten seconds.
[[nodiscard]] absl::Status close_usage(const RegionFile& file, NodeId self,
                                       const std::optional<LeftoverUsage>& leftover);

// Takes over the Passages of the daemon whose programs are still on that attached device. The packets in the
// queues before an exit would otherwise be dropped.
void adopt_passages(const Program& program, const std::string& device);

// The memory of the earlier daemons whose programs are on this machine's devices.
class EarlierMemory {
 public:
  EarlierMemory();

  // Call it once those programs are off the devices. One that has gone with its device into a container then
  // leaves all packets there alone.
  void retire();

 private:
  std::map<std::uint32_t, Fd> maps_;  // By number.
};

}  // namespace tidegate::attach

#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "daemon/attach/program.h"
#include "daemon/region_file.h"
#include "monitor/monitor.h"

namespace tidegate::attach {

// For a server that has been detached: makes the time until its next start a gap in the bills. If it has left
// usage, this first runs it, with no packets, until the allocators have booked that, or for ten seconds.
[[nodiscard]] absl::Status close_usage(const RegionFile& file, NodeId self,
                                       const std::optional<LeftoverUsage>& leftover);

// The memory of the earlier daemons whose programs are on this machine's devices.
class EarlierMemory {
 public:
  // Only this waits for the kernel's lock on the devices, so make it while traffic still flows.
  EarlierMemory();

  // Forgets all but the daemon whose shared map has this number. Returns false if that is none of them.
  [[nodiscard]] bool single_out(std::uint32_t id);

  // These two are for that one. After the first, its programs pass nothing that has a cap, even from its
  // TAPs.
  void fence();
  [[nodiscard]] const Bucket* bucket_of(CapId cap);

  // It can be taken only once. `recorded` is that daemon's last mark, if it is known.
  [[nodiscard]] std::optional<LeftoverUsage> take_usage(RecordMark recorded = {});

  // Call it once those programs are off the devices. One that has gone with its device into a container then
  // leaves all packets there alone.
  void retire();

 private:
  struct Maps {
    Fd shared;
    Fd cores;
    Fd pages;
    std::vector<Fd> each_page;  // Opened while their pins are still there.
    std::shared_ptr<SharedMemory> memory;
    std::map<std::size_t, std::shared_ptr<CapPage>> lanes;

    [[nodiscard]] SharedMemory* map_memory();  // Null if it fails.
    void open_pages();
  };

  std::map<std::uint32_t, Maps> daemons_;  // By the number of the first map, so the oldest come first.
};

}  // namespace tidegate::attach

#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "absl/status/statusor.h"
#include "base/node_id.h"
#include "base/time.h"
#include "consensus/disk.h"

namespace tidegate::store {

// Called from the disk's threads. It must queue `task` for the event loop, which calls it with the time.
using Post = std::function<void(std::function<void(Instant now)> task)>;

struct OpenedDisk {
  std::unique_ptr<consensus::Disk> disk;  // Destroying it waits for its threads.
  consensus::DiskContents contents;       // For the Replica's constructor.
};

// Opens or creates replica `self`'s data directory, locks it against other processes and reads it. Blocks.
// An error names the file, the cause and the remedy.
[[nodiscard]] absl::StatusOr<OpenedDisk> open_disk(const std::filesystem::path& directory, NodeId self,
                                                   Post post);

}  // namespace tidegate::store

#pragma once

#include <filesystem>
#include <memory>

#include "base/node_id.h"
#include "base/server_disk.h"
#include "store/file_disk.h"
#include "store/shared_number.h"

namespace tidegate::store {

// Server `self`'s records, as checksummed files in `directory`, which must exist. Each is written by a thread
// of its own. Destroying the disk waits for a write that has begun, and drops one that has not. A server
// forwards whatever the state of its disk, so trouble is logged and is never fatal.
[[nodiscard]] std::unique_ptr<ServerDisk> open_server_disk(std::filesystem::path directory, NodeId self,
                                                           SharedNumber memory, Post post);

}  // namespace tidegate::store

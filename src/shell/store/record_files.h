#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <string>

#include "base/node_id.h"
#include "base/server_disk.h"
#include "store/file_disk.h"

namespace tidegate::store {

// Server `self`'s records, as checksummed files in `directory`, which must exist. Each is written by a thread
// of its own. Destroying the disk waits for a write that has begun, and drops one that has not. A server
// forwards whatever the state of its disk, so trouble is logged and is never fatal. Its control `address`
// names what it keeps in the machine's memory.
//
// The server's last process may be writing until `is_ours` is ready. Writes wait for that, and reads before
// it do not wait for the disk, and may give what is not synced.
[[nodiscard]] std::unique_ptr<ServerDisk> open_server_disk(std::filesystem::path directory, NodeId self,
                                                           const std::string& address, Post post,
                                                           std::shared_future<void> is_ours = {});

}  // namespace tidegate::store

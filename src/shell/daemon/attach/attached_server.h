#pragma once

#include <filesystem>
#include <optional>

#include "absl/status/statusor.h"
#include "daemon/region_file.h"
#include "daemon/supervisor.h"

// A server that polices the plain IP which its machine forwards: see docs/attaching.md.
namespace tidegate::attach {

// As run_server(), for an entry with `attach` or `uplinks`. The devices keep their programs when it returns.
// `entry` is one of the servers in `file`, and its names are replaced by their addresses.
[[nodiscard]] absl::Status run(RegionFile& file, RegionFile::Server& entry, Supervisor* supervisor);

// Starts a process in the background that takes over from the running server, and returns once it has, or has
// failed. That process returns from here too, when it ends.
[[nodiscard]] absl::Status reload(const RegionFile& file, NodeId self);

// Sees to it that the server's devices forward nothing without its programs, even those that do not exist
// yet. It is for the machine's start, and changes nothing if the server has run since.
[[nodiscard]] absl::Status close_devices(const RegionFile& file, NodeId self);

// Removes the programs and the barrier, so that the machine forwards without caps, and returns whether there
// were any. The server must not be running. If it has crashed, this books its last usage, and only that needs
// the region's file. Without `self`, it is the one attached server that has a directory here.
[[nodiscard]] absl::StatusOr<bool> detach(const std::filesystem::path& region_file,
                                          std::optional<NodeId> self);

}  // namespace tidegate::attach

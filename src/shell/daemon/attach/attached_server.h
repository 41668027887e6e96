#pragma once

#include "absl/status/status.h"
#include "daemon/region_file.h"
#include "daemon/supervisor.h"

// A server that polices the plain IP which its machine forwards: see docs/attaching.md.
namespace tidegate::attach {

// As run_server(), for an entry with `attach`. The devices keep their programs when it returns.
// `entry` is one of the servers in `file`, and its names are replaced by their addresses.
[[nodiscard]] absl::Status run(RegionFile& file, RegionFile::Server& entry, Supervisor* supervisor);

// Sees to it that the server's devices forward nothing without its programs, even those that do not exist
// yet. It is for the machine's start, and changes nothing if the server has run since.
[[nodiscard]] absl::Status close_devices(const RegionFile& file, NodeId self);

// Removes the programs and the barrier, so that the machine forwards without caps. The server must not be
// running. If it has crashed, this books its last usage.
[[nodiscard]] absl::Status detach(const RegionFile& file, NodeId self);

}  // namespace tidegate::attach

#pragma once

#include <filesystem>
#include <vector>

#include "absl/status/statusor.h"
#include "daemon/region_file.h"

namespace tidegate {

// An allocator creates a region only while this file is in its directory, and removes it once the region
// exists. An empty disk is never reason enough, as it may be that of a replica which has lost everything.
[[nodiscard]] std::filesystem::path founding_mark(const RegionFile& file, NodeId allocator);

// Creates the key and token files if they are missing, and leaves the mark for `allocator`, which must never
// have run. Returns the secrets' files that it created.
[[nodiscard]] absl::StatusOr<std::vector<std::filesystem::path>> prepare_founding(const RegionFile& file,
                                                                                  NodeId allocator);

// Writes the own key of each server in the file, as a new region knows it. Returns their folder.
[[nodiscard]] absl::StatusOr<std::filesystem::path> write_server_keys(const RegionFile& file);

}  // namespace tidegate

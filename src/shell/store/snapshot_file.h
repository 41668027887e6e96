#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "consensus/disk.h"

namespace tidegate::store {

// Checks the snapshot's version and checksum. Null if there is no such file.
[[nodiscard]] absl::StatusOr<consensus::Blob> read_snapshot(const std::filesystem::path& path);

// Replaces the file in one step that survives a loss of power. A failure leaves nothing behind.
[[nodiscard]] absl::Status write_snapshot(const std::filesystem::path& path, std::string_view bytes);

// The same for a small file, without needing free space after the second time: it swaps the file with a
// spare, which it keeps and overwrites. So the last swap must be known to have been synced.
[[nodiscard]] absl::Status swap_in(const std::filesystem::path& path, std::string_view bytes);

// Makes the names in a directory survive a loss of power.
[[nodiscard]] absl::Status sync_directory(const std::filesystem::path& directory);

// The same for its files, which an operator may just have copied, and for its own name. Call it before this
// process opens a database there, as closing a file gives up the process's locks on it. Only the failure of a
// `vital` file is an error. Any other is logged.
[[nodiscard]] absl::Status sync_contents(const std::filesystem::path& directory,
                                         const std::set<std::string>& vital);

}  // namespace tidegate::store

#pragma once

#include <filesystem>

#include "daemon/region_file.h"
#include "net/keyring.h"

namespace tidegate {

// NAME.key, beside the file of the cluster key.
[[nodiscard]] std::filesystem::path own_key_file(const RegionFile& file, NodeId server);

// A server's are in its own file, if there is one.
[[nodiscard]] absl::StatusOr<Keyring> load_keys(const std::filesystem::path& key_file,
                                                const std::filesystem::path& own_file, NodeId node);

}  // namespace tidegate

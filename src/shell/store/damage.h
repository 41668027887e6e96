#pragma once

#include <filesystem>
#include <string>

#include "absl/status/status.h"

namespace tidegate::store {

// The error for a file that cannot be trusted, with the remedy.
[[nodiscard]] inline absl::Status damaged(const std::filesystem::path& file, const std::string& cause) {
  return absl::DataLossError(
      file.string() + " is corrupt: " + cause + ". Move " + file.parent_path().string() +
      " aside and start this replica again: it will copy the configuration from the others");
}

}  // namespace tidegate::store

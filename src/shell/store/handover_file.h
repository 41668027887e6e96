#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/time.h"

// Carries a server's handover to its next process, through the machine's memory: a disk could bring back an
// old one. A server is known here by its directory.
namespace tidegate::store {

struct TakenHandover {
  std::string bytes;
  Duration age{};
};

void leave_handover(const std::filesystem::path& directory, const std::string& bytes);

// Only one process ever gets it.
[[nodiscard]] std::optional<TakenHandover> take_handover(const std::filesystem::path& directory);

}  // namespace tidegate::store

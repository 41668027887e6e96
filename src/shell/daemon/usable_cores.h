#pragma once

#include <filesystem>

namespace tidegate {

// How many cores this process can keep busy: those on which it may run, or fewer if its control group or one
// above that has a quota. At least 1. `root` stands for "/".
[[nodiscard]] unsigned usable_cores(const std::filesystem::path& root = "/");

}  // namespace tidegate

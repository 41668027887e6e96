#pragma once

#include <filesystem>
#include <functional>

#include "net/fd.h"

namespace tidegate {

// As write_private_file(), for contents that `fill` writes piece by piece. Its error leaves a file as it was.
[[nodiscard]] absl::Status fill_private_file(const std::filesystem::path& path,
                                             const std::function<absl::Status(int fd)>& fill,
                                             Others others = Others::kShutOut);

}  // namespace tidegate

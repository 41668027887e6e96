#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace tidegate::consensus {

// Checks a backup's format version and checksum. Returns the part of `backup` that Image::serialize() wrote.
// It reads every byte, so keep it off the event loop.
[[nodiscard]] absl::StatusOr<std::string_view> open_backup(std::string_view backup);

// Adds to the end of that part, in a backup that is sound.
void append_to_backup(std::string_view more, std::string& backup);

}  // namespace tidegate::consensus

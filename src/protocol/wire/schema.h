#pragma once

#include <string_view>

#include "absl/status/status.h"
#include "base/level.h"

// Whether this program knows all that it is given.
namespace tidegate {

// `subject` is what has the level, such as "the region".
[[nodiscard]] absl::Status check_level_known(std::string_view subject, Level level);

// Fails if `bytes`, a serialized message of the type such as "Command", has a field or an enum's value at any
// depth that this program does not know. Parsing would pass over those. It is not a test of well-formedness.
[[nodiscard]] absl::Status check_all_known(std::string_view type, std::string_view bytes);

}  // namespace tidegate

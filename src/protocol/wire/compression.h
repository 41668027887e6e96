#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tidegate {

[[nodiscard]] std::string compress(const std::string& plain);

// Nothing if the bytes are damaged, or would come to more than a few megabytes.
[[nodiscard]] std::optional<std::string> decompress(std::string_view packed);

}  // namespace tidegate

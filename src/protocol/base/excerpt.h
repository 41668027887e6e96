#pragma once

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include <string>
#include <string_view>

namespace tidegate {

// Outside text made fit for an error message: quoted, short, and printable ASCII.
[[nodiscard]] inline std::string excerpt(std::string_view text) {
  constexpr std::size_t kLongest = 64;
  const std::string_view start = text.substr(0, kLongest);
  return absl::StrCat("'", absl::CHexEscape({start.data(), start.size()}), start == text ? "'" : "...'");
}

}  // namespace tidegate

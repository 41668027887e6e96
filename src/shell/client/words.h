#pragma once

#include <array>
#include <chrono>
#include <optional>
#include <string>
#include <string_view>

// What the API's answers and the commands that print them both say.
namespace tidegate {

inline constexpr std::array<const char*, 2> kDirectionNames = {"ingress", "egress"};

// To three figures, in decimal units: `1.25 GB`.
[[nodiscard]] std::string format_bytes(double bytes);

// Such as `90s`, `1h30m` or `7d`. It rounds down to a second.
[[nodiscard]] std::optional<std::chrono::seconds> parse_length(std::string_view text);

}  // namespace tidegate

#pragma once

#include <array>
#include <string>

// What the API's answers and the commands that print them both say.
namespace tidegate {

inline constexpr std::array<const char*, 2> kDirectionNames = {"ingress", "egress"};

// To three figures, in decimal units: `1.25 GB`.
[[nodiscard]] std::string format_bytes(double bytes);

}  // namespace tidegate

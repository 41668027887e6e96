#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "base/group.h"

namespace tidegate {

// Reads bits a second, bare (`200000000`) or with a decimal unit (`200Mbps`, `1.5 Gbps`, `10 Gbit/s`).
// Letter case is free, except that spellings which commonly mean bytes (`MBps`, `MB/s`) are refused.
// An error quotes the text and gives the cause; the caller adds the field's name.
[[nodiscard]] absl::StatusOr<Rate> parse_rate(std::string_view text);

// The same, or the word `unlimited` or `blocked`.
[[nodiscard]] absl::StatusOr<Rate> parse_cap(std::string_view text);

// Exact, in the largest unit that needs at most three decimals. parse_cap() reads it back unchanged.
[[nodiscard]] std::string to_string(Rate rate);

// Reads a volume, bare or with a unit: `20TB`, `1.5 GB`, `512GiB`. Errors are as those of parse_rate().
[[nodiscard]] absl::StatusOr<std::uint64_t> parse_bytes(std::string_view text);

// Exact, in decimal units, as parse_bytes() reads it.
[[nodiscard]] std::string bytes_to_string(std::uint64_t bytes);

// Rounded to three figures, for people: `1.23 Gbps`.
[[nodiscard]] std::string format_rate(double bits_per_second);

}  // namespace tidegate

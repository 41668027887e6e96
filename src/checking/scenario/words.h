#pragma once

// The small pieces of text that scenario files and fault commands are made of.

#include <fmt/format.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"

namespace tidegate::scenario {

struct IndexRange {
  std::uint16_t first = 0;
  std::uint16_t last = 0;
};

template <typename... Args>
[[nodiscard]] absl::Status invalid(fmt::format_string<Args...> format, Args&&... args) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Args>(args)...));
}

// Debian builds Abseil with a string_view of its own.
[[nodiscard]] inline absl::string_view to_absl(std::string_view text) { return {text.data(), text.size()}; }

[[nodiscard]] std::vector<std::string_view> words(std::string_view text);
[[nodiscard]] std::string lowered(std::string_view text);

// "loss=0.1" gives {"loss", "0.1"}. The second part is empty if there is no equals sign.
[[nodiscard]] std::pair<std::string_view, std::string_view> split_setting(std::string_view word);

// "3" or "0-9", ascending and below kMaxNodeIndex.
[[nodiscard]] std::optional<IndexRange> parse_index_range(std::string_view text);

// {0, 1, 2, 7} with the prefix "s" gives "s0-2 s7".
[[nodiscard]] std::string format_index_ranges(std::span<const std::uint16_t> sorted, std::string_view prefix);

// Milliseconds from 0 to kLongestRun. An error names `field`. `separator` is that of its table.
[[nodiscard]] absl::StatusOr<Duration> parse_time(std::string_view field, std::string_view text,
                                                  char separator);

// Rounds to a whole microsecond, so that a time survives being written and read.
[[nodiscard]] Duration from_millis(double millis);
[[nodiscard]] constexpr double to_millis(Duration span) { return static_cast<double>(span.count()) / 1e6; }

}  // namespace tidegate::scenario

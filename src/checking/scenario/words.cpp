#include "scenario/words.h"

#include <cmath>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/excerpt.h"
#include "base/node_id.h"
#include "scenario/scenario.h"

namespace tidegate::scenario {

std::vector<std::string_view> words(std::string_view text) {
  std::vector<std::string_view> result;
  for (const auto word : absl::StrSplit(to_absl(text), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty())) {
    result.emplace_back(word.data(), word.size());
  }
  return result;
}

std::string lowered(std::string_view text) { return absl::AsciiStrToLower(to_absl(text)); }

std::pair<std::string_view, std::string_view> split_setting(std::string_view word) {
  const std::size_t equals = word.find('=');
  if (equals == std::string_view::npos) return {word, {}};
  return {word.substr(0, equals), word.substr(equals + 1)};
}

std::optional<IndexRange> parse_index_range(std::string_view text) {
  const std::size_t dash = text.find('-');
  const std::string_view high = dash == std::string_view::npos ? text : text.substr(dash + 1);
  std::uint32_t first = 0;
  std::uint32_t last = 0;
  if (!absl::SimpleAtoi(to_absl(text.substr(0, dash)), &first) || !absl::SimpleAtoi(to_absl(high), &last) ||
      first > last || last >= kMaxNodeIndex) {
    return std::nullopt;
  }
  return IndexRange{static_cast<std::uint16_t>(first), static_cast<std::uint16_t>(last)};
}

std::string format_index_ranges(std::span<const std::uint16_t> sorted, std::string_view prefix) {
  std::string text;
  for (std::size_t first = 0; first < sorted.size();) {
    std::size_t last = first;
    while (last + 1 < sorted.size() && sorted[last + 1] == sorted[last] + 1) ++last;
    text += fmt::format("{}{}{}", text.empty() ? "" : " ", prefix, sorted[first]);
    if (last > first) text += fmt::format("-{}", sorted[last]);
    first = last + 1;
  }
  return text;
}

absl::StatusOr<Duration> parse_time(std::string_view field, std::string_view text, char separator) {
  // A spreadsheet that separates cells with anything but commas may write 2500 as 2.500.
  if (const std::size_t point = text.find('.');
      separator != ',' && point != std::string_view::npos && point + 4 == text.size())
    return invalid("{}: the point in {} may separate thousands; write the time without it", field,
                   excerpt(text));
  double millis = 0;
  if (absl::SimpleAtod(to_absl(text), &millis) && millis >= 0 && millis <= to_millis(kLongestRun))
    return from_millis(millis);
  return invalid("{}: {} is not a number of milliseconds from 0 to {}", field, excerpt(text),
                 to_millis(kLongestRun));
}

Duration from_millis(double millis) { return micros(std::llround(millis * 1000)); }

}  // namespace tidegate::scenario

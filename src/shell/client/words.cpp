#include "client/words.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/format.h>

namespace tidegate {

std::string format_bytes(double bytes) {
  constexpr std::array<const char*, 7> kUnits = {"B", "kB", "MB", "GB", "TB", "PB", "EB"};
  std::size_t unit = 0;
  for (; bytes >= 999.5 && unit + 1 < kUnits.size(); ++unit) bytes /= 1000;
  return fmt::format("{:.3g} {}", bytes, kUnits[unit]);
}

std::optional<std::chrono::seconds> parse_length(std::string_view text) {
  if (std::uint32_t days = 0;
      text.ends_with('d') && absl::SimpleAtoi(std::string(text.substr(0, text.size() - 1)), &days))
    return std::chrono::days{std::int64_t{days}};
  absl::Duration length;
  if (!absl::ParseDuration(std::string(text), &length) || length < absl::ZeroDuration()) return std::nullopt;
  return absl::ToChronoSeconds(length);
}

}  // namespace tidegate

#include "base/units.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstdint>

#include "base/excerpt.h"

namespace tidegate {
namespace {

// Each is a thousand times the one before.
constexpr std::array<std::string_view, 5> kUnits = {"bps", "kbps", "Mbps", "Gbps", "Tbps"};

std::string_view trimmed(std::string_view text) {
  const auto kept = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {kept.data(), kept.size()};
}

// The power of ten that a unit stands for.
absl::StatusOr<std::size_t> unit_exponent(std::string_view unit) {
  if (unit.empty()) return 0;
  if (unit.ends_with("Bps") || unit.ends_with("B/s") || unit.ends_with('B')) {
    return absl::InvalidArgumentError("is ambiguous: a capital B can mean bytes. Give bits, as in 200Mbps");
  }
  const std::string lower = absl::AsciiStrToLower({unit.data(), unit.size()});
  const std::size_t prefix = std::string_view("kmgt").find(lower.front());
  const bool bare = prefix == std::string_view::npos;
  const std::string_view rest = std::string_view(lower).substr(bare ? 0 : 1);
  if (rest != "bps" && rest != "bit/s" && rest != "bit" && rest != "b/s") {
    return absl::InvalidArgumentError("has an unknown unit: use bps, kbps, Mbps, Gbps or Tbps");
  }
  return bare ? 0 : 3 * (prefix + 1);
}

// Moves the decimal point in the text itself, so that nothing is rounded.
absl::StatusOr<Rate> scaled(std::string_view number, std::size_t exponent) {
  const std::size_t point = std::min(number.find('.'), number.size());
  std::string decimals(number.substr(std::min(point + 1, number.size())));
  if (decimals.find_first_not_of('0', exponent) != std::string::npos) {
    return absl::InvalidArgumentError("is not a whole number of bits a second");
  }
  decimals.resize(exponent, '0');
  const std::string digits = fmt::format("0{}{}", number.substr(0, point), decimals);
  Rate rate;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), rate.bits_per_second).ec != std::errc{}) {
    return absl::InvalidArgumentError("is too large");
  }
  return rate;
}

absl::StatusOr<Rate> parse_trimmed(std::string_view text) {
  if (text.starts_with('-')) return absl::InvalidArgumentError("is negative");
  if (text.find(',') != std::string_view::npos) {
    return absl::InvalidArgumentError(
        "is ambiguous: write numbers without commas, as in 1500Mbps or 1.5Gbps");
  }
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  if (number.empty() || number == "." || std::ranges::count(number, '.') > 1) {
    return absl::InvalidArgumentError("is not a rate such as 200Mbps or 200000000");
  }
  const auto exponent = unit_exponent(trimmed(text.substr(number.size())));
  if (!exponent.ok()) return exponent.status();
  return scaled(number, *exponent);
}

}  // namespace

absl::StatusOr<Rate> parse_rate(std::string_view text) {
  auto rate = parse_trimmed(trimmed(text));
  if (rate.ok()) return rate;
  return absl::InvalidArgumentError(absl::StrCat(excerpt(text), " ", rate.status().message()));
}

absl::StatusOr<Rate> parse_cap(std::string_view text) {
  const std::string word = absl::AsciiStrToLower(std::string(trimmed(text)));
  if (word == "unlimited") return kUnlimited;
  if (word == "blocked") return kBlocked;
  auto rate = parse_rate(text);
  if (rate.ok() && *rate == kBlocked)
    return absl::InvalidArgumentError(excerpt(text) + " is below the region's minimum cap");
  if (rate.ok() && *rate == kUnlimited) return absl::InvalidArgumentError(excerpt(text) + " is too large");
  return rate;
}

std::string to_string(Rate rate) {
  if (rate == kUnlimited) return "unlimited";
  if (rate == kBlocked) return "blocked";
  std::uint64_t whole = rate.bits_per_second;
  std::uint64_t thousandths = 0;
  std::size_t unit = 0;
  for (; unit + 1 < kUnits.size() && whole >= 1000 && thousandths == 0; ++unit) {
    thousandths = whole % 1000;
    whole /= 1000;
  }
  std::string decimals = fmt::format(".{:03}", thousandths);
  decimals.erase(decimals.find_last_not_of(".0") + 1);
  return fmt::format("{}{}{}", whole, decimals, kUnits.at(unit));
}

std::string format_rate(double bits_per_second) {
  double value = bits_per_second;
  std::size_t unit = 0;
  for (; unit + 1 < kUnits.size() && std::abs(value) >= 999.5; ++unit) value /= 1000;
  return fmt::format("{:.3g} {}", value, kUnits.at(unit));
}

}  // namespace tidegate

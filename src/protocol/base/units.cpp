#include "base/units.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <span>

#include "base/excerpt.h"
#include "base/status.h"

namespace tidegate {
namespace {

// Each is a thousand times the one before.
constexpr std::array<std::string_view, 5> kUnits = {"bps", "kbps", "Mbps", "Gbps", "Tbps"};
constexpr std::array<std::string_view, 6> kByteUnits = {"B", "kB", "MB", "GB", "TB", "PB"};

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
absl::StatusOr<std::uint64_t> scaled(std::string_view number, std::size_t exponent, const char* what) {
  const std::size_t point = std::min(number.find('.'), number.size());
  std::string decimals(number.substr(std::min(point + 1, number.size())));
  if (decimals.find_first_not_of('0', exponent) != std::string::npos) {
    return absl::InvalidArgumentError(fmt::format("is not a whole number of {}", what));
  }
  decimals.resize(exponent, '0');
  const std::string digits = fmt::format("0{}{}", number.substr(0, point), decimals);
  std::uint64_t value = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), value).ec != std::errc{}) {
    return absl::InvalidArgumentError("is too large");
  }
  return value;
}

// The number with which the text begins.
absl::StatusOr<std::string_view> number_in(std::string_view text, const char* spellings, const char* wanted) {
  if (text.starts_with('-')) return absl::InvalidArgumentError("is negative");
  if (text.find(',') != std::string_view::npos) {
    return absl::InvalidArgumentError(
        fmt::format("is ambiguous: write numbers without commas, as in {}", spellings));
  }
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  if (number.empty() || number == "." || std::ranges::count(number, '.') > 1) {
    return absl::InvalidArgumentError(fmt::format("is not {}", wanted));
  }
  return number;
}

absl::StatusOr<std::uint64_t> read_bits_per_second(std::string_view text) {
  TIDEGATE_ASSIGN(const auto number,
                  number_in(text, "1500Mbps or 1.5Gbps", "a rate such as 200Mbps or 200000000"));
  TIDEGATE_ASSIGN(const std::size_t exponent, unit_exponent(trimmed(text.substr(number.size()))));
  return scaled(number, exponent, "bits a second");
}

absl::StatusOr<std::uint64_t> read_bytes(std::string_view text) {
  TIDEGATE_ASSIGN(const auto number, number_in(text, "1500GB or 1.5TB", "a volume such as 20TB"));
  const std::string unit(trimmed(text.substr(number.size())));
  const std::string lower = absl::AsciiStrToLower(unit);
  if (unit.ends_with('b') && unit != lower)
    return absl::InvalidArgumentError("is ambiguous: a small b can mean bits. Give bytes, as in 20TB");
  if (lower.empty() || lower == "b") return scaled(number, 0, "bytes");
  const std::size_t power = std::string_view("kmgtp").find(lower.front()) + 1;  // 0 if there is none.
  if (power != 0 && lower.substr(1) == "b") return scaled(number, 3 * power, "bytes");
  if (power == 0 || lower.substr(1) != "ib")
    return absl::InvalidArgumentError("has an unknown unit: use B, kB, MB, GB, TB or PB, or KiB to PiB");
  TIDEGATE_ASSIGN(const std::uint64_t thousandths, scaled(number, 3, "thousandths of its unit"));
  const absl::uint128 bytes = (absl::uint128(thousandths) << static_cast<int>(10 * power)) / 1000;
  if (bytes > UINT64_MAX) return absl::InvalidArgumentError("is too large");
  return absl::Uint128Low64(bytes);
}

absl::StatusOr<std::uint64_t> quoting(std::string_view text, absl::StatusOr<std::uint64_t> value) {
  if (value.ok()) return value;
  return absl::InvalidArgumentError(absl::StrCat(excerpt(text), " ", value.status().message()));
}

// In the largest of the units that needs at most three decimals.
std::string exactly(std::uint64_t whole, std::span<const std::string_view> units) {
  std::uint64_t thousandths = 0;
  std::size_t unit = 0;
  for (; unit + 1 < units.size() && whole >= 1000 && thousandths == 0; ++unit) {
    thousandths = whole % 1000;
    whole /= 1000;
  }
  std::string decimals = fmt::format(".{:03}", thousandths);
  decimals.erase(decimals.find_last_not_of(".0") + 1);
  return fmt::format("{}{}{}", whole, decimals, units[unit]);
}

}  // namespace

absl::StatusOr<Rate> parse_rate(std::string_view text) {
  TIDEGATE_ASSIGN(const std::uint64_t bits, quoting(text, read_bits_per_second(trimmed(text))));
  return Rate{bits};
}

absl::StatusOr<std::uint64_t> parse_bytes(std::string_view text) {
  return quoting(text, read_bytes(trimmed(text)));
}

std::string bytes_to_string(std::uint64_t bytes) { return exactly(bytes, kByteUnits); }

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
  return exactly(rate.bits_per_second, kUnits);
}

std::string format_rate(double bits_per_second) {
  double value = bits_per_second;
  std::size_t unit = 0;
  for (; unit + 1 < kUnits.size() && std::abs(value) >= 999.5; ++unit) value /= 1000;
  return fmt::format("{:.3g} {}", value, kUnits.at(unit));
}

}  // namespace tidegate

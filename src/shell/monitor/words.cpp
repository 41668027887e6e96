#include "monitor/words.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/strip.h"
#include "absl/time/civil_time.h"
#include "absl/time/time.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "client/words.h"
#include "telemetry/explain/server_log.h"

namespace tidegate::monitor {
namespace {

using telemetry::Second;
using telemetry::Span;

constexpr Second kLastSecond = 253'402'300'799;     // Of the year 9999.
constexpr Second kFirstUnixSecond = 1'000'000'000;  // In 2001. Smaller numbers are dates, such as 20270101.
constexpr Second kDefaultWindow = 60;
constexpr Second kDefaultWindowAt = 10;
constexpr Second kClockAllowance = 5;  // A caller's "now" may be a little ahead of the last recorded second.

template <typename... Values>
absl::Status invalid(fmt::format_string<Values...> format, Values&&... values) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Values>(values)...));
}

std::optional<Second> parse_length(absl::string_view text) {
  const auto length = tidegate::parse_length({text.data(), text.size()});
  return length ? std::optional(length->count()) : std::nullopt;
}

// The last moment at which a clock showed that.
std::optional<Second> parse_time_of_day(absl::string_view text, Second now) {
  for (const char* format : {"%H:%M", "%H:%M:%S", "%H:%M%Ez", "%H:%M:%S%Ez"}) {
    if (absl::Time time; absl::StrContains(text, ":") && absl::ParseTime(format, text, &time, nullptr)) {
      const Second latest = now + kClockAllowance;
      return latest - (latest - absl::ToUnixSeconds(time)) % 86400;
    }
  }
  return std::nullopt;
}

std::optional<Second> parse_any_time(absl::string_view text, Second now) {
  text = absl::StripAsciiWhitespace(text);
  if (text == "now") return now;
  if (Second second = 0; absl::SimpleAtoi(text, &second))
    return second == 0 || second >= kFirstUnixSecond ? std::optional(second) : std::nullopt;
  if (const auto age = parse_length(absl::StripPrefix(absl::StripSuffix(text, " ago"), "-")))
    return now - *age;

  if (absl::EndsWithIgnoreCase(text, "UTC"))
    text = absl::StripAsciiWhitespace(text.substr(0, text.size() - 3));
  if (const std::optional<Second> recent = parse_time_of_day(text, now)) return recent;
  std::string stamp(text);
  std::ranges::replace(stamp, ' ', 'T');
  for (const char* format :
       {"%Y-%m-%dT%H:%M:%E*S%Ez", "%Y-%m-%dT%H:%M:%E*S", "%Y-%m-%dT%H:%M%Ez", "%Y-%m-%dT%H:%M", "%Y-%m-%d"}) {
    if (absl::Time time; absl::ParseTime(format, stamp, &time, nullptr)) return absl::ToUnixSeconds(time);
  }
  return std::nullopt;
}

absl::StatusOr<Second> time_parameter(const http::Fields& query, const char* name, Second now,
                                      Second otherwise) {
  const std::optional<std::string> text = http::find(query, name);
  if (!text) return otherwise;
  const absl::StatusOr<Second> time = parse_time(*text, now);
  if (!time.ok()) return invalid("{}: {}", name, std::string(time.status().message()));
  return *time;
}

absl::StatusOr<Second> window_parameter(const http::Fields& query) {
  const std::optional<std::string> text = http::find(query, "window");
  if (!text) return query.contains("at") ? kDefaultWindowAt : kDefaultWindow;
  Second window = 0;
  if (!absl::SimpleAtoi(*text, &window)) window = parse_length(*text).value_or(0);
  if (window < 1 || window > telemetry::kMaxDetailSpan) {
    return invalid("window: {} is not a length from 1s to 1h, such as 30s or 5m", excerpt(*text));
  }
  return window;
}

Second start_of(absl::CivilMonth month) {
  return absl::ToUnixSeconds(absl::FromCivil(month, absl::UTCTimeZone()));
}

}  // namespace

absl::StatusOr<Second> parse_time(std::string_view text, Second now) {
  const std::optional<Second> time = parse_any_time({text.data(), text.size()}, now);
  if (!time || *time < 0 || *time > kLastSecond) {
    return invalid(
        "{} is not a time; give one like 2027-01-31T14:05:00Z or 14:05, Unix seconds, or an age like 10m",
        excerpt(text));
  }
  return *time;
}

absl::StatusOr<Span> explain_span(const http::Fields& query, Second horizon) {
  TIDEGATE_ASSIGN(const Second window, window_parameter(query));
  if (!query.contains("at")) return Span{horizon - window, horizon};

  TIDEGATE_ASSIGN(const Second at, time_parameter(query, "at", horizon, horizon));
  if (at > horizon + kClockAllowance) {
    return invalid("at: {} has not come yet; it is {}", format_time(at), format_time(horizon));
  }
  const Second oldest = horizon - telemetry::kDetailRetention;
  if (at < oldest)
    return invalid("at: {} is too long ago; detail is kept from {}", format_time(at), format_time(oldest));
  const Second until = std::min(at + (window + 1) / 2, horizon);
  return Span{std::max(until - window, oldest), until};
}

std::optional<Second> explain_moment(const http::Fields& query, Second horizon) {
  const std::optional<std::string> text = http::find(query, "at");
  return text ? parse_any_time(*text, horizon) : std::nullopt;
}

absl::StatusOr<bool> explain_by_name(const http::Fields& query) {
  const std::optional<std::string> text = http::find(query, "by");
  if (text && *text != "name") return invalid("by: {} is not 'name'", excerpt(*text));
  return text.has_value();
}

absl::StatusOr<Span> usage_span(const http::Fields& query, Second horizon) {
  if (const std::optional<std::string> text = http::find(query, "month")) {
    if (query.contains("from") || query.contains("until"))
      return invalid("month: give it without from and until");
    absl::CivilMonth month;
    if (!absl::ParseCivilTime(*text, &month) || month.year() < 1970 || month.year() > 9999) {
      return invalid("month: {} is not a month like 2027-01", excerpt(*text));
    }
    return Span{start_of(month), start_of(month + 1)};
  }
  TIDEGATE_ASSIGN(const Second until, time_parameter(query, "until", horizon + 1, horizon + 1));
  const absl::CivilMonth month = absl::ToCivilMonth(absl::FromUnixSeconds(until - 1), absl::UTCTimeZone());
  TIDEGATE_ASSIGN(const Second from, time_parameter(query, "from", horizon, start_of(month)));
  if (from >= until) return invalid("from: {} is not before {}", format_time(from), format_time(until));
  return Span{from, until};
}

std::string format_time(Second second) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(second), absl::UTCTimeZone());
}

}  // namespace tidegate::monitor

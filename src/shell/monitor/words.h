#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "http/message.h"
#include "telemetry/lines.h"

// Times as people write and read them.
namespace tidegate::monitor {

// Takes RFC 3339, a UTC date, time of day or both, Unix seconds, `now`, or an age such as `10m` or `2d ago`.
[[nodiscard]] absl::StatusOr<telemetry::Second> parse_time(std::string_view text, telemetry::Second now);

// The seconds that an `explain` call's parameters `at` and `window` ask about.
[[nodiscard]] absl::StatusOr<telemetry::Span> explain_span(const http::Fields& query,
                                                           telemetry::Second horizon);

// The moment that `at` names, if it is given.
[[nodiscard]] std::optional<telemetry::Second> explain_moment(const http::Fields& query,
                                                              telemetry::Second horizon);

// Whether `by` says that the subject is a group's name, whatever it looks like.
[[nodiscard]] absl::StatusOr<bool> explain_by_name(const http::Fields& query);

// The seconds that a `usage` call's `month`, or `from` and `until`, ask about.
[[nodiscard]] absl::StatusOr<telemetry::Span> usage_span(const http::Fields& query,
                                                         telemetry::Second horizon);

// RFC 3339, in UTC.
[[nodiscard]] std::string format_time(telemetry::Second second);

}  // namespace tidegate::monitor

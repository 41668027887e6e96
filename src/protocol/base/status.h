#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "absl/status/statusor.h"

// Returns from the function if the absl::Status `expression` is an error.
#define TIDEGATE_TRY(expression) \
  if (absl::Status tidegate_status = (expression); !tidegate_status.ok()) return tidegate_status

// Likewise for an absl::StatusOr, whose value otherwise goes to `target`: a variable or a declaration.
#define TIDEGATE_ASSIGN(target, ...) \
  TIDEGATE_ASSIGN_VIA(TIDEGATE_JOIN(result_, __LINE__), target, __VA_ARGS__)

// NOLINTBEGIN(bugprone-macro-parentheses): a declaration cannot stand in parentheses.
#define TIDEGATE_ASSIGN_VIA(result, target, ...) \
  auto result = (__VA_ARGS__);                   \
  if (!result.ok()) return result.status();      \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)
#define TIDEGATE_JOIN(left, right) TIDEGATE_JOIN_EXPANDED(left, right)
#define TIDEGATE_JOIN_EXPANDED(left, right) left##right

namespace tidegate {

// Debian's Abseil has a string view of its own, which nothing else takes.
[[nodiscard]] inline std::string message_of(const absl::Status& status) {
  return std::string(status.message());
}

// The same error, as "`context`: message".
[[nodiscard]] inline absl::Status in_context(std::string_view context, const absl::Status& error) {
  return {error.code(), std::string(context) + ": " + message_of(error)};
}

}  // namespace tidegate

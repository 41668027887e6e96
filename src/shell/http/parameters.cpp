#include "http/parameters.h"

#include <fmt/format.h>

#include "absl/strings/numbers.h"
#include "base/excerpt.h"

namespace tidegate::http {

absl::StatusOr<std::uint64_t> parse_number(std::string_view field, const std::string& text) {
  std::uint64_t number = 0;
  if (absl::SimpleAtoi(text, &number)) return number;
  return absl::InvalidArgumentError(fmt::format("{}: {} is not a whole number", field, excerpt(text)));
}

absl::StatusOr<bool> query_flag(const http::Request& request, std::string_view name) {
  const std::string text = http::find(request.query, name).value_or("false");
  bool flag = false;
  if (absl::SimpleAtob(text, &flag)) return flag;
  return absl::InvalidArgumentError(fmt::format("{}: {} is neither true nor false", name, excerpt(text)));
}

absl::StatusOr<std::size_t> page_size(const http::Request& request) {
  const auto text = http::find(request.query, "limit");
  if (!text) return kUsualPage;
  auto limit = parse_number("limit", *text);
  if (!limit.ok() || (*limit >= 1 && *limit <= kMaxPage)) return limit;
  return absl::InvalidArgumentError(fmt::format("limit: must be from 1 to {}", kMaxPage));
}

}  // namespace tidegate::http

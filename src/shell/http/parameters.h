#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "http/message.h"

// Query parameters that many routes share. Errors name the parameter.
namespace tidegate::http {

inline constexpr std::size_t kUsualPage = 1'000;
inline constexpr std::size_t kMaxPage = 10'000;

[[nodiscard]] absl::StatusOr<std::uint64_t> parse_number(std::string_view field, const std::string& text);
[[nodiscard]] absl::StatusOr<bool> query_flag(const Request& request, std::string_view name);

// The parameter `limit`.
[[nodiscard]] absl::StatusOr<std::size_t> page_size(const Request& request);

}  // namespace tidegate::http

#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "http/router.h"

namespace tidegate {

struct ApiToken {
  std::string name;  // Stands in the record of changes.
  http::Access access = http::Access::kWrite;
  std::string secret;
};

// Each line is `NAME read|write SECRET`. Blank lines and those that start with # are skipped. The first token
// may be just a secret, if it is as `init` writes it or is all of the file; it is named `admin` and may
// write. Errors never quote the text.
[[nodiscard]] absl::StatusOr<std::vector<ApiToken>> parse_tokens(const std::string& file);

// Has at least one token.
[[nodiscard]] absl::StatusOr<std::vector<ApiToken>> load_tokens(const std::string& path);

// The comments and blank lines of the file's `earlier` text keep their places.
[[nodiscard]] std::string write_tokens(std::span<const ApiToken> tokens, const std::string& earlier = "");

[[nodiscard]] std::string_view access_name(http::Access access);

}  // namespace tidegate

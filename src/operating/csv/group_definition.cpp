#include "csv/group_definition.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "base/excerpt.h"

namespace tidegate {

absl::StatusOr<Mode> parse_mode(std::string_view text) {
  const std::string word = absl::AsciiStrToLower(std::string(text));
  if (word == "strict") return Mode::kStrict;
  if (word == "loose") return Mode::kLoose;
  if (word == "exempt") return Mode::kExempt;
  return absl::InvalidArgumentError(fmt::format("{} is neither strict nor loose nor exempt", excerpt(text)));
}

}  // namespace tidegate

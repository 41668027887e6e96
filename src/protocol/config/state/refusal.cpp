#include "config/state/refusal.h"

#include <fmt/core.h>

#include "base/excerpt.h"

namespace tidegate {

std::optional<Refusal> check_deletions(std::size_t deleted, std::size_t groups) {
  constexpr std::size_t kFew = 10;  // Groups, or percent of them.
  if (deleted <= kFew || 100 * deleted <= kFew * groups) return std::nullopt;
  return Refusal{
      .code = absl::StatusCode::kAborted,
      .message = fmt::format(
          "this would delete {} of the {} groups. Check that the file is whole; to delete more than a "
          "tenth, give --allow-mass-delete (in the API, allow_mass_delete=true)",
          deleted, groups)};
}

wire::CommandResult to_result(const Refusal& refusal) {
  wire::CommandResult result;
  result.set_code(static_cast<int>(refusal.code));
  result.set_field(refusal.field);
  result.set_message(refusal.message);
  result.set_group(refusal.group);
  return result;
}

absl::Status to_status(const wire::CommandResult& result) {
  std::string text;
  if (!result.group().empty()) absl::StrAppend(&text, "group ", excerpt(result.group()), ": ");
  if (!result.field().empty()) absl::StrAppend(&text, result.field(), ": ");
  return {static_cast<absl::StatusCode>(result.code()), text + result.message()};
}

}  // namespace tidegate

#include "config/refusal.h"

#include "base/excerpt.h"

namespace tidegate {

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

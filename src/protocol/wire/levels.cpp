#include "wire/levels.h"

#include <algorithm>
#include <climits>

#include "base/status.h"
#include "wire/schema.h"

namespace tidegate {
namespace {

constexpr Level kNewestLevel = 3;

static_assert(newest_rules_at(kNewestLevel) == wire::Rules_MAX, "new rules belong to the newest level");

}  // namespace

Level newest_level() { return kNewestLevel; }

void fit_to_level(Level level, wire::Command& command) {
  command.set_rules(std::min(command.rules(), newest_rules_at(level)));
}

absl::StatusOr<wire::Command> read_command(std::string_view bytes) {
  wire::Command command;
  if (bytes.size() > INT_MAX || !command.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    return absl::InvalidArgumentError("the command is malformed");
  TIDEGATE_TRY(check_all_known("Command", bytes));
  return command;
}

}  // namespace tidegate

#pragma once

#include <optional>

#include "packet/table_plan.h"
#include "wire/config.pb.h"

// A server's lease ends if one change takes it a second, and growing a large table takes longer. So the
// largest changes are announced by a command of their own. Servers grow their tables between other changes,
// and count that command as prepared once they have.
namespace tidegate {

// The announcement that should go before `command`, if it needs one.
[[nodiscard]] std::optional<wire::Command> room_command(const wire::Command& command);

// Asks for no more than one change could need.
[[nodiscard]] TableRoom to_room(const wire::TableRoom& message);

}  // namespace tidegate

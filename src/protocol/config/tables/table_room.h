#pragma once

#include <optional>
#include <span>

#include "config/state/revision.h"
#include "packet/table_plan.h"
#include "wire/config.pb.h"

// A server's lease ends if one change takes it a second, and growing a large table takes longer. So a change
// that would add many entries is first only announced, and its sender repeats it. Servers grow their tables
// between other changes, and count the announcement as prepared once they have.
namespace tidegate {

// By how much the revisions grow a server's table, if that should be announced.
[[nodiscard]] std::optional<wire::TableRoom> room_for(std::span<const Revision> revisions);

// Asks for no more than one change could need.
[[nodiscard]] TableRoom to_room(const wire::TableRoom& message);

}  // namespace tidegate

#pragma once

#include <optional>
#include <span>

#include "config/group.h"
#include "config/state/members.h"

// Edits of a group's members, whose work grows with the edit and hardly with the group.
namespace tidegate {

// Lists those last that the group does not yet cover.
[[nodiscard]] std::optional<Refusal> add_members(const std::vector<Prefix>& members, Group& group);

// As cut_out().
[[nodiscard]] std::optional<Refusal> cut_members(std::span<const Prefix> holes, MappedPiece mapped,
                                                 Group& group);

// Drops the ceilings and minimums of addresses that have left.
[[nodiscard]] std::optional<Refusal> prune(Group& group);

// The part of the group's weight() that such an edit reads, if it touches that cover.
[[nodiscard]] std::size_t weigh_member_edit(const Group& group, std::span<const Prefix> touched, bool cuts);

}  // namespace tidegate

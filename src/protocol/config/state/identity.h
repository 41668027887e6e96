#pragma once

#include <optional>
#include <vector>

#include "config/import/import.h"

// Usage is booked under a group's serial, so a group that is brought back must get its old one.
namespace tidegate {

// Leaves in each row the serial that its group is to have, or zero for its present one or a new one.
//
// A row of a backup keeps its serial, unless this region knows it under another name. Any other row gets that
// of its namesake, if an import deleted that. A table's row then also gets that group's top-ups. A group that
// was deleted by name is not meant to come back.
//
// A backup's `first_serial` tells whether it is another region's.
void keep_identities(const ConfigView& current, std::vector<ImportRow>& rows,
                     std::optional<std::uint64_t> first_serial = std::nullopt);

}  // namespace tidegate

#pragma once

#include "config/state/catalog.h"
#include "wire/config.pb.h"

// Earlier releases stored a member such as ::ffff:100.64.0.1 as IPv6, and let another group hold 100.64.0.1.
// Their logs must replay with the results that callers were given, so the state machine still takes such
// members as they come. Ordinary changes then rewrite them.
namespace tidegate {

// Gives the first few groups that have mapped members their IPv4 form. An address that another group holds as
// IPv4 stays there, as that is the cap which has been in force.
[[nodiscard]] wire::GroupChanges unmap_some(const Catalog& catalog);

}  // namespace tidegate

#pragma once

#include "absl/status/status.h"
#include "base/level.h"
#include "base/node_id.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// The oldest level that this program speaks. It opens the files of any level, and a region that starts on
// older ones rises to this by itself. See docs/developers/levels.md.
inline constexpr Level kOldestLevel = kSecondLevel;

// Not OK if the message shows that an earlier release runs the region below kOldestLevel. `own` is the level
// that the receiver knows of, which proves nothing unless it `is_current`.
[[nodiscard]] absl::Status check_level_spoken(Level own, bool is_current, NodeId from,
                                              const wire::Envelope& message);

}  // namespace tidegate

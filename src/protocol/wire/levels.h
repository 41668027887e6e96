#pragma once

#include <string_view>

#include "absl/status/statusor.h"
#include "base/level.h"
#include "wire/config.pb.h"
#include "wire/features.h"

// The levels that this program knows, and what its commands look like at each. See docs/developers/levels.md.
// tests/upgrade/next_level.cpp takes the place of levels.cpp in a program that poses as the next release.
namespace tidegate {

[[nodiscard]] Level newest_level();

// The newest that a command may ask for.
[[nodiscard]] constexpr wire::Rules newest_rules_at(Level level) {
  if (has(level, kPassingStates)) return wire::SIXTH_RULES;
  return level == kFirstLevel ? wire::FOURTH_RULES : wire::FIFTH_RULES;
}

// Makes a command one that every program of the region's level applies alike.
void fit_to_level(Level level, wire::Command& command);

// A saved command of any level. The error is FailedPrecondition if only a newer program can apply it, and
// InvalidArgument if none can.
[[nodiscard]] absl::StatusOr<wire::Command> read_command(std::string_view bytes);

}  // namespace tidegate

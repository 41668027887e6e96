#pragma once

#include "base/level.h"

// What a region does only once it has reached a level, because the release before would misread it. Code asks
// `has(region.level, kSomeFeature)`, and compares no levels itself. See docs/levels.md.
namespace tidegate {

struct Feature {
  Level since;
};

[[nodiscard]] constexpr bool has(Level level, Feature feature) { return level >= feature.since; }

// An attached server's heartbeats say in words what is wrong with its ports.
inline constexpr Feature kNamedPortFaults{kThirdLevel};

}  // namespace tidegate

#pragma once

#include "base/level.h"

// What a region does only once it has reached a level, because the release before would misread it. Code asks
// `has(region.level, kSomeFeature)`, and compares no levels itself. See docs/developers/levels.md.
namespace tidegate {

struct Feature {
  Level since;
};

[[nodiscard]] constexpr bool has(Level level, Feature feature) { return level >= feature.since; }

// The log of events says when traffic or nodes were not watched.
inline constexpr Feature kUnknownSpanEvents{kThirdLevel};

// Books list the processes that have worked on them, so that a server can tell its own region from a clone.
inline constexpr Feature kBookRuns{kThirdLevel};

// The record of a cold start says by how much the wall clocks contradict it.
inline constexpr Feature kCheckedColdStarts{kThirdLevel};

// An owner's answer for `explain` names the servers that were too far from it, as strandings with key 0.
inline constexpr Feature kFarServersInDetail{kThirdLevel};

// Owners record outlines of their books on the replicas, if the region names zones.
inline constexpr Feature kOutlines{kThirdLevel};

// An attached server's heartbeats say in words what is wrong with its ports.
inline constexpr Feature kNamedPortFaults{kThirdLevel};

// Groups can be boosted and suspended, and a write that changes nothing takes no version: SIXTH_RULES.
// They can also have quotas and tokens.
inline constexpr Feature kPassingStates{kThirdLevel};

// Control traffic is encrypted, each server may have its own key, and removing a server revokes that.
inline constexpr Feature kSealedTraffic{kThirdLevel};

// The outage policy `keep-slices`, which the release before would save as `stop`.
inline constexpr Feature kKeptSlices{kThirdLevel};

// Backups carry usage, and the release before would refuse such a file.
inline constexpr Feature kUsageInBackups{kThirdLevel};

}  // namespace tidegate

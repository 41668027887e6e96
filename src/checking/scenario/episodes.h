#pragma once

#include <span>
#include <string_view>

#include "scenario/script.h"

namespace tidegate::scenario {

// One kind of failure, from its start to its repair. It picks its nodes at random.
struct Episode {
  std::string_view name;
  std::string_view description;
  bool
      needs_replicas;  // Two such episodes never overlap: each needs a leader, and counts on the other disks.
  void (*play)(Script& script, Duration from, Duration until);
};

// They need at least three allocators and two servers.
[[nodiscard]] std::span<const Episode> all_episodes();

// Fill a scenario with episodes, and with groups over their caps whose settings change during them.
void repeat_episodes(Script& script, std::span<const Episode> episodes);  // Each in turn.
void add_random_episodes(Script& script);                                 // At random, some overlapping.

// How long repeat_episodes() takes to play one.
inline constexpr Duration kEpisodeCycle = 8s;

}  // namespace tidegate::scenario

#pragma once

#include <string>
#include <vector>

#include "telemetry/explanation.h"

namespace tidegate::telemetry {

inline constexpr std::size_t kBusiestShown = 20;

struct BusyCap {
  Key key = 0;
  std::string name;
  Rate cap;
  bool shadow = false;
  std::size_t servers = 0;
  Traffic traffic;
};

// One second of the whole region.
struct Busiest {
  Second second = 0;
  std::size_t servers_heard = 0;
  Line total;                 // A packet between two groups counts twice.
  std::vector<BusyCap> caps;  // By bytes offered, most first.
};

// It takes two rounds, since no server sees all of a cap: each server names its own busiest, and then gives
// its exact lines for the likeliest of those named.
[[nodiscard]] std::vector<Key> likeliest_keys(const Answers& first_round);
[[nodiscard]] Busiest rank_busiest(Second second, const Answers& second_round);

}  // namespace tidegate::telemetry

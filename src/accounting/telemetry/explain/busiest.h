#pragma once

#include <map>
#include <string>
#include <vector>

#include "telemetry/explain/explanation.h"
#include "telemetry/rates/rates.h"

namespace tidegate::telemetry {

inline constexpr std::size_t kBusiestShown = 20;
inline constexpr Second kOverflowMemory = 10;  // So that a socket that overflows now and then is always seen.

struct BusyCap {
  Key key = 0;
  std::string name;
  Rate cap;
  bool shadow = false;
  std::size_t servers = 0;
  Traffic traffic;
};

struct HeardServer {
  bool counted = false;                      // It had recorded the second.
  std::uint64_t socket_dropped_packets = 0;  // In the last kOverflowMemory seconds.
  std::uint64_t offered = 0;                 // These three are its part of the region's totals.
  std::uint64_t forwarded = 0;
  std::uint64_t dropped = 0;
};

// One second of the whole region. A packet between two groups counts once in the totals.
struct Busiest {
  Second second = 0;
  std::map<std::uint16_t, HeardServer> servers;
  Line total;                      // Without what groups in shadow mode would have lost.
  std::uint64_t socket_bytes = 0;  // Lost before they could count in `total`.
  std::uint64_t dropped_below_cap = 0;
  std::vector<BusyCap> caps;  // By bytes offered, most first.
};

// It takes two rounds, since no server sees all of a cap. Each server names its own busiest caps, and the
// suspects: those whose drops it does not blame on the cap. Then it gives its exact lines for the likeliest
// of those named. Suspects are sampled when there are many, which makes `dropped_below_cap` an estimate.
struct Suspect {
  Key key = 0;
  double bytes = 0;
};

// A server's side. `spells` are those of the last kOverflowMemory seconds. Each `phase` is random, in [0, 1).
[[nodiscard]] wire::Answer answer_busiest(const wire::Question::Busiest& question, std::vector<Line> lines,
                                          std::vector<Line> ceilings, const std::vector<wire::Spell>& spells,
                                          double phase);

[[nodiscard]] std::vector<Suspect> choose_suspects(const Answers& first_round, double phase);
[[nodiscard]] std::vector<Key> likeliest_keys(const Answers& first_round,
                                              const std::vector<Suspect>& suspects);
[[nodiscard]] CapSums sums_of(const Answers& answers);  // Key 0 is the sum of all.

// `excused` are the second round's sums, as judge_sums() left them.
[[nodiscard]] Busiest rank_busiest(Second second, const Answers& second_round, const CapSums& excused,
                                   const std::vector<Suspect>& suspects);

}  // namespace tidegate::telemetry

#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace tidegate::sim {

struct SeedRange {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
};

// Plays each seed in a child process, `jobs` at a time, so that a broken invariant or an endless loop costs
// one seed and not the run. `play` runs in the child, and its result is handed to `played` in the caller; a
// child that died is reported to `crashed` instead. Call it before the process has threads.
struct SeedFarm {
  std::function<std::string(std::uint64_t seed)> play;
  std::function<void(std::uint64_t seed, const std::string& result)> played;
  std::function<void(std::uint64_t seed, const std::string& cause)> crashed;

  void run(SeedRange seeds, unsigned jobs) const;
};

}  // namespace tidegate::sim

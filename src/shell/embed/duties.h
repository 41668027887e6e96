#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/published.h"

namespace tidegate::embed {

// The calls that a data plane owes for one worker. Leaving one out stops traffic or passes a cap, and nothing
// else would show why.
class alignas(64) Duties {
 public:
  enum Duty : std::uint8_t { kEndBatch, kRelease, kAskDeadline, kCount };

  // ---- The worker's thread

  void owe(Duty duty) { steps_[duty].update(steps_[duty].get() | 1U); }
  void fulfil(Duty duty) { steps_[duty].add(steps_[duty].get() % 2); }

  // ---- The control thread

  // Returns a duty that has been owed without a break for `looks` of these calls.
  [[nodiscard]] std::optional<Duty> look(unsigned looks);

  // What was left out, in the names of the workers' calls or of the one-thread cycle's.
  [[nodiscard]] static const char* describe(Duty duty, bool has_workers);

 private:
  struct Seen {
    std::uint64_t steps = 0;
    unsigned looks = 0;
  };

  std::array<Published<std::uint64_t>, kCount> steps_{};  // Odd while it is owed.
  alignas(64) std::array<Seen, kCount> seen_{};
};

}  // namespace tidegate::embed

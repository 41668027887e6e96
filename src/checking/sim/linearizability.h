#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "sim/clock.h"

namespace tidegate::sim {

// One call on one register, from its first sending to its answer, however many retries lay between.
struct Call {
  enum class Kind : std::uint8_t {
    kRead,
    kWrite,
    kSwap,         // A write on the condition that the register held `expected`.
    kRefusedSwap,  // The same, answered with a failed precondition.
  };

  Kind kind = Kind::kRead;
  std::uint64_t value = 0;  // Read or written.
  std::uint64_t expected = 0;
  TrueTime sent{};
  TrueTime answered = kForever;  // An unanswered write may take effect at any later time, or never.
};

[[nodiscard]] std::string to_string(const Call& call);

// Looks for an order of the calls that respects real time and explains every answer. If there is none,
// returns the first call whose answer rules it out. At most 64 calls may be open at once.
[[nodiscard]] std::optional<Call> find_unexplained_call(std::uint64_t initial_value,
                                                        std::span<const Call> history);

}  // namespace tidegate::sim

#pragma once

#include <cstdint>

#include "absl/container/btree_map.h"
#include "telemetry/lines.h"

namespace tidegate::telemetry {

// Usage is billed in intervals of this length, which start on its multiples.
inline constexpr Second kInterval = 300;

[[nodiscard]] constexpr Second interval_of(Second second) { return second - second % kInterval; }

// Whether a statement from outside is one that a server could have written.
[[nodiscard]] bool is_well_formed(const wire::Statement& statement);

// Which seconds of which servers one interval's sums include. It is stored with them, and is what makes
// adding a statement safe to repeat.
class Coverage {
 public:
  Coverage() = default;
  explicit Coverage(const wire::Coverage& columns);
  [[nodiscard]] wire::Coverage to_wire() const;

  // Notes the statement and returns true, unless some of its time is covered or passed already. A `newcomer`
  // did not exist before this statement, so the time before it is no gap. `partial` seconds stay a gap.
  [[nodiscard]] bool admit(std::uint16_t server, const wire::Statement& statement, bool newcomer,
                           bool partial);

  // How many of the interval's first `elapsed` seconds the server has not accounted for.
  [[nodiscard]] Second missing_seconds(std::uint16_t server, Second elapsed) const;

  // Whether this covers all that `other` does, and more.
  [[nodiscard]] bool exceeds(const Coverage& other) const;
  [[nodiscard]] Second covered_seconds() const;

  struct Part {
    Second reached = 0;  // From the interval's start.
    Second covered = 0;
    bool stopped = false;
  };
  [[nodiscard]] const absl::btree_map<std::uint16_t, Part>& parts() const { return parts_; }

 private:
  absl::btree_map<std::uint16_t, Part> parts_;
};

}  // namespace tidegate::telemetry

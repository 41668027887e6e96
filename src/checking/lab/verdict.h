#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "audit/report.h"
#include "lab/evidence.h"

namespace tidegate::lab {

// Its value is the program's exit code.
enum class Outcome : std::uint8_t { kHeld = 0, kBroken = 1, kInvalid = 2 };

struct Verdict {
  Outcome outcome = Outcome::kHeld;
  std::vector<std::string> failures;  // What the region did wrong, besides the report's breaches.
  std::vector<std::string> invalid;   // What the harness did wrong.
  std::string conclusion;             // The printed report's last lines.
};

// The share of the packets that the harness lost or failed to send.
[[nodiscard]] double harness_loss(const audit::Totals& totals);

// An invalid run shows no promise kept, but what it proves broken stays broken.
[[nodiscard]] Verdict reach_verdict(const Evidence& evidence, const audit::Report& report);

}  // namespace tidegate::lab

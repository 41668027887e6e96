#pragma once

#include <filesystem>
#include <span>

#include "absl/status/statusor.h"
#include "lab/evidence.h"
#include "scenario/scenario.h"

namespace tidegate::lab {

// Its value is the program's exit code.
enum class Outcome : std::uint8_t { kHeld = 0, kBroken = 1, kInvalid = 2 };

// Audits a run, writes report.json, report.html and plot.svg in `out`, and prints the verdicts.
[[nodiscard]] absl::StatusOr<Outcome> judge(const scenario::Scenario& scenario, const Evidence& evidence,
                                            std::span<const audit::PacketRecord> packets,
                                            const std::filesystem::path& out, bool print_breakdown);

}  // namespace tidegate::lab

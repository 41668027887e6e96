#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "audit/audit.h"
#include "lab/evidence.h"
#include "lab/verdict.h"
#include "scenario/scenario.h"

namespace tidegate::lab {

// Audits a run, writes report.json, report.html and plot.svg in `out`, and prints the verdicts.
[[nodiscard]] absl::StatusOr<Outcome> judge(const scenario::Scenario& scenario, const Evidence& evidence,
                                            std::span<const audit::PacketRecord> packets,
                                            const std::filesystem::path& out, bool print_breakdown);

// Lines for the printed report, and fields for report.json.
struct Addendum {
  std::string text;
  nlohmann::ordered_json json = nlohmann::ordered_json::object();
};

// The two halves of judge(): how it audits, and what it does with the report.
[[nodiscard]] audit::AuditOptions audit_options();
[[nodiscard]] absl::StatusOr<Outcome> pronounce(const scenario::Scenario& scenario, const Evidence& evidence,
                                                const audit::Report& report, const Addendum& more,
                                                const std::filesystem::path& out, bool print_breakdown);

}  // namespace tidegate::lab

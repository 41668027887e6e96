#pragma once

#include <filesystem>
#include <iosfwd>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "lab/evidence.h"
#include "scenario/scenario.h"

// The raw records of a run: a folder with the scenario's four files, evidence.json and packets.zst. The
// readers check every index against the scenario, so that what they return is safe to audit.
namespace tidegate::lab {

[[nodiscard]] absl::Status write_evidence(const Evidence& evidence, const std::filesystem::path& folder);
[[nodiscard]] absl::StatusOr<Evidence> read_evidence(const scenario::Scenario& scenario,
                                                     const std::filesystem::path& folder);

[[nodiscard]] absl::Status write_packets(std::span<const audit::PacketRecord> packets,
                                         const std::filesystem::path& folder);
[[nodiscard]] absl::StatusOr<std::vector<audit::PacketRecord>> read_packets(
    const scenario::Scenario& scenario, const std::filesystem::path& folder);

// The same contents, as a tap sends them.
[[nodiscard]] nlohmann::json evidence_json(const Evidence& evidence);
[[nodiscard]] absl::StatusOr<Evidence> parse_evidence(const scenario::Scenario& scenario,
                                                      const nlohmann::json& json);
[[nodiscard]] absl::Status write_packets(std::span<const audit::PacketRecord> packets, std::ostream& stream);
[[nodiscard]] absl::StatusOr<std::vector<audit::PacketRecord>> read_packets(
    const scenario::Scenario& scenario, std::istream& stream, std::uint64_t stream_bytes);

// Counts, as a rehearsal's host sends them.
[[nodiscard]] absl::Status write_counts(std::span<const audit::PacketCount> counts, std::ostream& stream);
[[nodiscard]] absl::StatusOr<std::vector<audit::PacketCount>> read_counts(const scenario::Scenario& scenario,
                                                                          std::istream& stream,
                                                                          std::uint64_t stream_bytes);

// Adds the faults in a table `begun_unix_ms,in_force_unix_ms,action,target,value`, which something other than
// the lab applied.
[[nodiscard]] absl::Status add_outside_faults(const scenario::Scenario& scenario,
                                              const std::filesystem::path& table, Evidence& evidence);

[[nodiscard]] nlohmann::ordered_json costs_json(const Costs& costs);

}  // namespace tidegate::lab

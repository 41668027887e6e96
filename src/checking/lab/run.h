#pragma once

#include <filesystem>
#include <optional>

#include "lab/judge.h"
#include "lab/site.h"

namespace tidegate::lab {

struct RunOptions {
  std::filesystem::path scenario;
  std::filesystem::path out;
  bool quiet = false;
  bool breakdown = false;
  RemoteOptions remote;  // Without a manifest, the lab starts a region of its own.
  std::optional<std::int64_t> start_unix_ms;
};

// Plays a scenario on real processes, saves the raw records in OUT/records, and judges them.
[[nodiscard]] absl::StatusOr<Outcome> run(const RunOptions& options);

struct ReauditOptions {
  std::filesystem::path dir;     // The OUT of a run. Its reports are replaced.
  std::filesystem::path faults;  // Faults that something else applied, if any.
  bool breakdown = false;
};

[[nodiscard]] absl::StatusOr<Outcome> reaudit(const ReauditOptions& options);

// The steps of a run that a rehearsal takes too.

// Saves the scenario, and sees that no report of an earlier run can be taken for this one's.
[[nodiscard]] absl::Status prepare_folder(const scenario::Scenario& scenario,
                                          const std::filesystem::path& out);

// Returns once every server has them.
[[nodiscard]] absl::Status load_groups(const scenario::Scenario& scenario, Site& site);

// Sets the history's longest stall and its clock error from the hosts' own, and complains if that is too
// large.
void note_timing_errors(Evidence& evidence);

}  // namespace tidegate::lab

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

}  // namespace tidegate::lab

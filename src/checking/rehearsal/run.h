#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "lab/judge.h"
#include "lab/site.h"

namespace tidegate::rehearsal {

struct RunOptions {
  std::filesystem::path out;
  std::uint32_t workers = 1;  // In each server.
  bool quiet = false;
  bool breakdown = false;
  lab::RemoteOptions remote;  // Its `taps` is where hosts connect. Without a manifest, this is the only host.
};

// Plays the scenario on servers that make their own packets, and judges the counts of their verdicts. If it
// is made of `acts`, the report has figures for each.
[[nodiscard]] absl::StatusOr<lab::Outcome> rehearse(const scenario::Scenario& scenario,
                                                    const std::vector<std::string>& acts,
                                                    const RunOptions& options);

}  // namespace tidegate::rehearsal

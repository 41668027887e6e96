#pragma once

#include <atomic>
#include <cstddef>
#include <stop_token>

#include "absl/status/statusor.h"
#include "admin/node_link.h"
#include "config/import.h"

namespace tidegate::admin {

// The configuration with every change acknowledged before the call. It blocks.
[[nodiscard]] absl::StatusOr<ConfigView> current_view(const NodeLink& link);

// What this replica's import or restore is doing, for other threads to read.
struct ImportProgress {
  std::atomic<const char*> phase = "idle";
  std::atomic<std::size_t> groups = 0;
  std::atomic<std::size_t> staged = 0;
};

// Stages the rows no faster than the servers follow, then switches them on. It blocks, and returns the
// version at which they were saved.
[[nodiscard]] absl::StatusOr<ConfigVersion> run_import(const NodeLink& link, Import import,
                                                       ImportProgress& progress,
                                                       const std::stop_token& abandoned);

}  // namespace tidegate::admin

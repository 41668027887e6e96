#pragma once

#include <atomic>
#include <cstddef>
#include <optional>
#include <stop_token>
#include <string>

#include "absl/status/statusor.h"
#include "admin/node_link.h"
#include "config/import/import.h"

namespace tidegate::admin {

// The configuration with every change acknowledged before the call. It blocks.
[[nodiscard]] absl::StatusOr<ConfigView> current_view(const NodeLink& link);

// What this replica's import or restore is doing, for other threads to read.
struct ImportProgress {
  std::atomic<const char*> phase = "idle";
  std::atomic<std::size_t> groups = 0;
  std::atomic<std::size_t> staged = 0;
};

// What an earlier call under this key came to, if this replica has applied it. It blocks.
[[nodiscard]] absl::StatusOr<std::optional<wire::CommandResult>> earlier_result(const NodeLink& link,
                                                                                const std::string& key);

// For a call that has nothing to change, or is refused: spends the stamp's key, if any, on that. It blocks,
// and returns the key's first result.
[[nodiscard]] absl::StatusOr<wire::CommandResult> save_verdict(const NodeLink& link, wire::Command stamp,
                                                               wire::CommandResult verdict);

// Stages the rows no faster than the servers follow, then switches them on. It blocks, and returns the first
// result of the import's key, which it must have.
[[nodiscard]] absl::StatusOr<wire::CommandResult> run_import(const NodeLink& link, Import import,
                                                             ImportProgress& progress,
                                                             const std::stop_token& abandoned);

}  // namespace tidegate::admin

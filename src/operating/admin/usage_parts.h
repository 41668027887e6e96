#pragma once

#include <mutex>
#include <string>
#include <string_view>

#include "admin/calls.h"
#include "monitor/usage_backups.h"

namespace tidegate::admin {

// The usage in the API's backups and restores. Its calls block, so they are for slow routes.
class UsageParts {
 public:
  explicit UsageParts(UsageBackups* book) : book_(book) {}

  // Turns an answer with a backup of the groups into one with usage, if the region's level allows it.
  absl::Status add_to_backup(const NodeLink& link, const http::Request& request, http::Response& backup);

  // For a backup that has been checked. Returns the answer's `usage`.
  absl::StatusOr<Json> restore_all(const NodeLink& link, const http::Request& request);

  // The routes for one part.
  absl::Status give(const NodeLink& link, const http::Request& request, const http::Reply& reply);
  absl::Status take(const NodeLink& link, const http::Request& request, const http::Reply& reply);

 private:
  [[nodiscard]] absl::StatusOr<std::uint64_t> version_if_ready(const NodeLink& link) const;

  UsageBackups* book_;  // Null without a monitor.
  std::mutex taking_;   // One part at a time, which bounds the memory.
};

// The backup of the groups inside a backup. It checks all the rest first.
[[nodiscard]] absl::StatusOr<std::string_view> groups_in(std::string_view backup);

}  // namespace tidegate::admin

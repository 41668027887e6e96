#include "admin/usage_parts.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/importer.h"
#include "admin/limits.h"
#include "base/status.h"
#include "consensus/snapshots/backup_file.h"
#include "wire/features.h"

namespace tidegate::admin {
namespace {

constexpr const char* kNextPart = "tidegate-next-part";

UsageBackups::IsWanted is_wanted(const NodeLink& link, const http::Request& request) {
  return [&] { return !link.is_closed() && !request.abandoned.stop_requested(); };
}

void add_counts(const wire::UsageRestored& restored, Json& sums) {
  for (const auto& [name, count] : {std::pair{"intervals", restored.intervals()},
                                    {"added", restored.added()},
                                    {"left_out", restored.left_out()}})
    sums[name] = sums.value(name, std::uint64_t{0}) + count;
}

}  // namespace

absl::StatusOr<std::string_view> groups_in(std::string_view backup) {
  if (!consensus::has_usage(backup)) return backup;
  TIDEGATE_TRY(consensus::check_backup(consensus::BackupReader(backup)).status());
  return consensus::BackupReader(backup).next();
}

absl::StatusOr<std::uint64_t> UsageParts::version_if_ready(const NodeLink& link) const {
  TIDEGATE_ASSIGN(const ConfigView view, current_view(link));
  if (book_ != nullptr && has(view.region.level, kUsageInBackups)) return view.version;
  return absl::AbortedError(
      fmt::format("usage in backups needs level {}; finish the upgrade first", kUsageInBackups.since));
}

absl::Status UsageParts::add_to_backup(const NodeLink& link, const http::Request& request,
                                       http::Response& backup) {
  if (const absl::Status ready = version_if_ready(link).status(); !ready.ok())
    return absl::IsAborted(ready) ? absl::OkStatus() : ready;
  absl::StatusOr<wire::UsagePart> part = book_->read("", is_wanted(link, request));
  if (absl::IsAborted(part.status())) return absl::OkStatus();
  const std::size_t enough = std::min(backup.body.size() + kMaxUsageBytesInAnswer,
                                      kMaxBulkBodyBytes - consensus::kMaxUsagePartBytes);
  consensus::BackupWriter writer;
  writer.append(std::exchange(backup.body, {}), backup.body);
  for (; part.ok(); part = book_->read(part->next(), is_wanted(link, request))) {
    writer.append(consensus::seal_usage(*part), backup.body);
    if (!part->next().empty() && backup.body.size() < enough) continue;
    writer.finish(backup.body);
    if (!part->next().empty()) backup.headers[kNextPart] = part->next();
    return absl::OkStatus();
  }
  return absl::UnavailableError(message_of(part.status()) + "; ask another, or give without_usage=true");
}

absl::StatusOr<Json> UsageParts::restore_all(const NodeLink& link, const http::Request& request) {
  TIDEGATE_ASSIGN(const bool dry_run, query_flag(request, "dry_run"));
  if (!dry_run) TIDEGATE_TRY(version_if_ready(link).status());
  consensus::BackupReader reader(request.body);
  TIDEGATE_TRY(reader.next().status());
  for (Json counts = Json::object();;) {
    TIDEGATE_ASSIGN(const std::string_view frame, reader.next());
    counts.erase("added");  // A repeat of the call gets the first answer.
    if (frame.empty()) return counts;
    TIDEGATE_ASSIGN(wire::UsagePart part, consensus::open_usage(frame));
    counts["whole"] = part.next().empty();
    if (dry_run) {
      counts["intervals"] = counts.value("intervals", 0) + part.intervals_size();
      continue;
    }
    const auto restored = book_->restore(std::move(part), is_wanted(link, request));
    if (!restored.ok()) {
      // A deadline's error tells the caller that something is saved, and that a repeat may complete it.
      return absl::Status(
          absl::IsUnavailable(restored.status()) ? absl::StatusCode::kDeadlineExceeded
                                                 : restored.status().code(),
          "the groups are restored and saved, but not all usage: " + message_of(restored.status()));
    }
    add_counts(*restored, counts);
  }
}

absl::Status UsageParts::give(const NodeLink& link, const http::Request& request, const http::Reply& reply) {
  TIDEGATE_TRY(version_if_ready(link).status());
  TIDEGATE_ASSIGN(const wire::UsagePart part,
                  book_->read(http::find(request.query, "after").value_or(""), is_wanted(link, request)));
  http::Response response{.content_type = "application/octet-stream", .body = consensus::seal_usage(part)};
  if (!part.next().empty()) response.headers[kNextPart] = part.next();
  reply(std::move(response));
  return absl::OkStatus();
}

absl::Status UsageParts::take(const NodeLink& link, const http::Request& request, const http::Reply& reply) {
  std::unique_lock lock(taking_, std::try_to_lock);
  if (!lock) return absl::ResourceExhaustedError("this replica is busy with another part of a restore");
  TIDEGATE_ASSIGN(wire::UsagePart part, consensus::open_usage(request.body));
  TIDEGATE_ASSIGN(const std::uint64_t version, version_if_ready(link));
  TIDEGATE_ASSIGN(const wire::UsageRestored restored,
                  book_->restore(std::move(part), is_wanted(link, request)));
  lock.unlock();  // Before the answer, which the caller's next part may follow at once.
  Json counts = Json::object();
  add_counts(restored, counts);
  reply(json_response({{"version", version}, {"usage", counts}}));
  return absl::OkStatus();
}

}  // namespace tidegate::admin

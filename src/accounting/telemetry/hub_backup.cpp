// How a Hub's book goes into a backup, and comes back from one.
#include "base/status.h"
#include "telemetry/hub.h"
#include "wire/features.h"

namespace tidegate::telemetry {
namespace {

constexpr int kRestoreNotices = 3;  // If all are lost, a peer copies within the hour.

}  // namespace

absl::Status Hub::check_fit_for_backups() const {
  if (peers_.empty() && clock_.can_be_read() && !clock_.is_set() && !book_.is_whole())
    return absl::AbortedError("a lone allocator keeps no usage until a server has started");
  if (!clock_.can_be_read() || !is_whole() || !has(level_, kUsageInBackups))
    return absl::UnavailableError("this replica's usage is not ready, or is still being copied");
  return absl::OkStatus();
}

absl::StatusOr<std::size_t> Hub::collect_for_backup(Instant now, Second until) {
  TIDEGATE_TRY(check_fit_for_backups());
  return bookkeeper_.hurry(now, until, silent_);
}

absl::StatusOr<bool> Hub::back_up(Instant now, RegionIdentity region, PartReader& reader) {
  TIDEGATE_TRY(check_fit_for_backups());
  if (reconciler_.follows_restore())
    return absl::UnavailableError("this replica is still copying restored usage");
  absl::StatusOr<bool> is_complete = storage_failure();
  const bool was_read = survive(complain_, [&] {
    UsageQuery bills = gap_query(now);
    bills.earlier_region = earlier_region(region.first_serial);
    bills.unfollowed = unfollowed(now, bills.horizon);
    is_complete = reader.step(book_, region, bills, clock_.second_at(now));
  });
  if (!was_read) reader.start_over();
  return is_complete;
}

absl::StatusOr<bool> Hub::restore(Instant now, RegionIdentity region, PartWriter& writer) {
  TIDEGATE_TRY(check_fit_for_backups());
  absl::StatusOr<bool> is_complete;
  const bool stored = survive(complain_, [&] {
    if (clock_.is_set()) book_.set_roster(roster_, clock_.second_at(now));
    is_complete = writer.step(book_, region, clock_.second_at(now));
    if (is_complete.value_or(false)) database_.flush();
  });
  if (writer.result().added() + writer.result().left_out() > 0) restore_notices_ = kRestoreNotices;
  if (!stored) {
    writer.start_over();
    return storage_failure();
  }
  if (is_complete.value_or(false)) tell_of_restore();
  return is_complete;
}

// Peers otherwise compare only their last hours. An inventory that nobody asked for has them compare all.
void Hub::tell_of_restore() {
  if (restore_notices_ == 0) return;
  --restore_notices_;
  wire::Answer notice;
  notice.mutable_inventory();
  for (const NodeId peer : peers_) send_answer(outbox_, peer, /*call=*/0, notice);
}

}  // namespace tidegate::telemetry

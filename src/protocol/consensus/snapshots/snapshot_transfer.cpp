#include "consensus/snapshots/snapshot_transfer.h"

#include <algorithm>

#include "consensus/snapshots/snapshot_format.h"

namespace tidegate::consensus {
namespace {

constexpr std::size_t kChunksPerPull = 8;
constexpr Duration kProbeAfter = 150ms;
constexpr Duration kGiveUpAfter = 2s;
constexpr std::uint64_t kMaxSnapshotBytes = std::uint64_t{8} << 30;
constexpr std::uint64_t kMaxReservedBytes = std::uint64_t{1} << 30;

}  // namespace

void SnapshotSender::on_pull(Instant now, NodeIndex from, const wire::SnapshotPull& pull) {
  if (pull.probe()) return echo(now, from, pull.serial());
  // On a detour each pull comes twice. A restarted receiver that repeats a serial will probe, and pull anew.
  if (std::exchange(last_pull_[from], pull.serial()) == pull.serial()) return;
  const auto transfer = transfers_.find(from);
  if (transfer != transfers_.end() && pull.checksum() == snapshot_checksum(*transfer->second.snapshot)) {
    send_window(now, from, pull.offset());
    return;
  }
  if (std::exchange(loading_, true)) return;
  disk_.load_snapshot([this, from, pull](Instant loaded_at, absl::StatusOr<Blob> snapshot) {
    loading_ = false;
    status_ = snapshot.status();
    lost_ = !snapshot.ok() || *snapshot == nullptr;
    if (lost_) return;
    const bool resumes = pull.checksum() == snapshot_checksum(**snapshot);
    disk_.dispose(std::exchange(transfers_[from].snapshot, *std::move(snapshot)));
    send_window(loaded_at, from, resumes ? pull.offset() : 0);
  });
}

void SnapshotSender::echo(Instant now, NodeIndex to, std::uint64_t serial) {
  if (const auto transfer = transfers_.find(to); transfer != transfers_.end())
    transfer->second.expires_at = now + kGiveUpAfter;
  // It would overtake the chunks that it is to follow.
  if (loading_) return;
  Message message;
  message.mutable_snapshot_chunk()->set_echo(serial);
  messenger_.to_replica(to, std::move(message));
}

void SnapshotSender::send_window(Instant now, NodeIndex to, std::size_t offset) {
  Transfer& transfer = transfers_.at(to);
  transfer.expires_at = now + kGiveUpAfter;
  const std::string& bytes = *transfer.snapshot;
  for (std::size_t left = kChunksPerPull; left > 0 && offset < bytes.size(); --left, offset += chunk_bytes_) {
    Message message;
    wire::SnapshotChunk& chunk = *message.mutable_snapshot_chunk();
    chunk.set_checksum(snapshot_checksum(bytes));
    chunk.set_size(bytes.size());
    chunk.set_offset(offset);
    chunk.set_data(bytes.substr(offset, chunk_bytes_));
    chunk.set_ends_window(left == 1);
    messenger_.to_replica(to, std::move(message));
  }
}

void SnapshotSender::tick(Instant now) {
  for (auto& [replica, transfer] : transfers_) {
    if (now >= transfer.expires_at) disk_.dispose(std::move(transfer.snapshot));
  }
  std::erase_if(transfers_, [](const auto& transfer) { return !transfer.second.snapshot; });
}

Instant SnapshotSender::next_deadline() const {
  Instant deadline = kNever;
  for (const auto& [replica, transfer] : transfers_) deadline = std::min(deadline, transfer.expires_at);
  return deadline;
}

void SnapshotReceiver::on_offer(Instant now, NodeIndex from) {
  offered_at_ = now;
  if (source_ == from) return;
  // Replicas often have the same snapshot, so what has come is kept.
  source_ = from;
  pull(now);
}

Blob SnapshotReceiver::on_chunk(Instant now, NodeIndex from, const wire::SnapshotChunk& chunk) {
  if (source_ != from || chunk.size() > kMaxSnapshotBytes) return nullptr;
  if (chunk.echo() != 0) {
    if (chunk.echo() == serial_) pull(now);
    return nullptr;
  }
  if (chunk.checksum() != checksum_) {
    // Only a transfer from the start may change to another snapshot.
    if (checksum_ != 0 && chunk.offset() != 0) return nullptr;
    checksum_ = chunk.checksum();
    drop_bytes();
    bytes_.reserve(std::min(chunk.size(), kMaxReservedBytes));
  }
  if (early_.size() >= 2 * kChunksPerPull) early_.erase(std::prev(early_.end()));
  if (chunk.offset() >= bytes_.size()) early_.emplace(chunk.offset(), chunk);
  bool window_ended = false;
  while (const auto next = early_.extract(bytes_.size())) {
    bytes_ += next.mapped().data();
    window_ended = next.mapped().ends_window();
    pull_at_ = now + kProbeAfter;
  }
  if (bytes_.size() < chunk.size()) {
    if (window_ended) pull(now);
    return nullptr;
  }
  Blob snapshot = make_blob(std::exchange(bytes_, {}));
  reset();
  return snapshot;
}

void SnapshotReceiver::tick(Instant now) {
  if (now < next_deadline()) return;
  if (now > offered_at_ + kGiveUpAfter) {
    reset();
  } else {
    send_pull(now, true);
  }
}

void SnapshotReceiver::pull(Instant now) {
  ++serial_;
  send_pull(now, false);
}

void SnapshotReceiver::send_pull(Instant now, bool probe) {
  if (!source_) return;
  pull_at_ = now + kProbeAfter;
  Message message;
  message.mutable_snapshot_pull()->set_checksum(checksum_);
  message.mutable_snapshot_pull()->set_offset(bytes_.size());
  message.mutable_snapshot_pull()->set_serial(serial_);
  message.mutable_snapshot_pull()->set_probe(probe);
  messenger_.to_replica(*source_, std::move(message));
}

void SnapshotReceiver::reset() {
  source_.reset();
  checksum_ = 0;
  drop_bytes();
}

void SnapshotReceiver::drop_bytes() {
  early_.clear();
  if (!bytes_.empty()) disk_.dispose(make_blob(std::exchange(bytes_, {})));
}

}  // namespace tidegate::consensus

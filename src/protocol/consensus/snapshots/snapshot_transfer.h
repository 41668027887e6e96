#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "consensus/disk.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// Serves this replica's snapshot in chunks. It keeps the bytes in memory while somebody pulls them, so a
// transfer survives a newer snapshot.
class SnapshotSender {
 public:
  SnapshotSender(std::size_t chunk_bytes, Disk& disk, Messenger& messenger)
      : chunk_bytes_(chunk_bytes), disk_(disk), messenger_(messenger) {}

  void on_pull(Instant now, NodeIndex from, const wire::SnapshotPull& pull);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Why the snapshot could not be read the last time.
  [[nodiscard]] const absl::Status& status() const { return status_; }

  // Whether it has been unreadable or missing since the last call.
  [[nodiscard]] bool take_loss() { return std::exchange(lost_, false); }

 private:
  struct Transfer {
    Blob snapshot;
    Instant expires_at;
  };

  void echo(Instant now, NodeIndex to, std::uint64_t serial);
  void send_window(Instant now, NodeIndex to, std::size_t offset);

  std::size_t chunk_bytes_;
  Disk& disk_;
  Messenger& messenger_;
  std::map<NodeIndex, Transfer> transfers_;
  std::map<NodeIndex, std::uint64_t> last_pull_;  // Its serial.
  bool loading_ = false;
  bool lost_ = false;
  absl::Status status_;
};

// Pulls a snapshot from whoever offers one, and gives up when the offers stop.
//
// Chunks travel in order on a stream, which may be slow. So when they pause, it sends a probe, whose echo
// queues behind them, and pulls again only if that arrives first.
class SnapshotReceiver {
 public:
  SnapshotReceiver(Disk& disk, Messenger& messenger) : disk_(disk), messenger_(messenger) {}

  void on_offer(Instant now, NodeIndex from);

  // Returns the snapshot, not yet checked, when this was its last chunk.
  [[nodiscard]] Blob on_chunk(Instant now, NodeIndex from, const wire::SnapshotChunk& chunk);

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return source_ ? pull_at_ : kNever; }

 private:
  void pull(Instant now);
  void send_pull(Instant now, bool probe);
  void reset();
  void drop_bytes();

  Disk& disk_;
  Messenger& messenger_;
  std::optional<NodeIndex> source_;
  std::uint64_t checksum_ = 0;
  std::uint64_t serial_ = 0;
  std::string bytes_;
  std::map<std::uint64_t, wire::SnapshotChunk> early_;  // By offset: chunks that have overtaken others.
  Instant offered_at_;
  Instant pull_at_;
};

}  // namespace tidegate::consensus

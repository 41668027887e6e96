#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <utility>
#include <vector>

#include "base/node_id.h"
#include "base/time.h"
#include "config/feed/download_queue.h"
#include "config/feed/table_snapshot.h"
#include "config/state/machine.h"
#include "wire/outbox.h"

namespace tidegate {

// A replica's half of the feed. Each server has one request outstanding, so a slow server is sent no more
// than it can take and holds up nobody.
class FeedService {
 public:
  FeedService(const ConfigMachine& machine, Outbox& outbox) : machine_(machine), outbox_(outbox) {}

  void receive(Instant now, NodeId from, const wire::FeedMessage& message);
  void tick(Instant now);

  // It moves when the machine applies a command, and may then lie in the past.
  [[nodiscard]] Instant next_deadline() const;

  // Snapshots that are no longer offered. One may be the last to hold a million groups, so free them
  // elsewhere.
  [[nodiscard]] std::vector<std::shared_ptr<const void>> take_spent() { return std::exchange(spent_, {}); }

 private:
  struct Offered {
    TableSnapshot snapshot;
    Instant taken;
    Instant last_used;
    absl::btree_set<NodeId> readers;  // Those that have had a chunk, and have not gone on to deltas.

    [[nodiscard]] Instant kept_until() const;
  };

  [[nodiscard]] bool answer_some();
  void on_chunk_request(Instant now, NodeId from, const wire::ChunkRequest& request);
  void send_chunk(Instant now, NodeId to, const wire::ChunkRequest& request);
  [[nodiscard]] std::size_t kept_bytes() const;
  void forget_reader(NodeId server);
  void retire(std::vector<Offered>::iterator offered);
  Offered& recent_snapshot(Instant now, ConfigVersion at_least);

  const ConfigMachine& machine_;
  Outbox& outbox_;
  absl::btree_map<NodeId, wire::DeltaRequest> waiting_;
  DownloadQueue downloads_;
  absl::btree_map<NodeId, wire::ChunkRequest> seeking_;  // For chunks whose place is still being found.
  Instant seek_at_ = kLongAgo;
  ConfigVersion answered_version_ = 0;
  bool in_round_ = false;
  Instant next_round_ = kLongAgo;
  Instant go_on_at_ = kNever;     // With a round that is partly sent, or with requests that came late.
  std::vector<Offered> offered_;  // Oldest first.
  std::vector<std::shared_ptr<const void>> spent_;
};

}  // namespace tidegate

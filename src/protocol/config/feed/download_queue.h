#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <optional>
#include <utility>

#include "base/node_id.h"
#include "base/time.h"
#include "wire/feed.pb.h"

namespace tidegate {

// Lets a few servers at a time load the table from one replica, in the order in which they came. Hundreds at
// once would put that many chunks ahead of the replica's other work and on its link, and all finish late.
class DownloadQueue {
 public:
  static constexpr std::size_t kPlaces = 32;

  // A server that is told to wait asks again this often.
  static constexpr Duration kWaitingPoll = 500ms;

  // Whether the request may be answered now. Otherwise it is kept. Only a first chunk ever waits.
  [[nodiscard]] bool admit(Instant now, NodeId server, const wire::ChunkRequest& request);

  // The server wants no more chunks.
  void release(NodeId server);

  // The next request whose turn has come.
  [[nodiscard]] std::optional<std::pair<NodeId, wire::ChunkRequest>> take(Instant now);
  [[nodiscard]] Instant next_deadline() const;

 private:
  struct Waiter {
    NodeId server;
    wire::ChunkRequest request;
    Instant asked;
  };

  [[nodiscard]] bool has_place(Instant now);

  absl::btree_map<NodeId, Instant> places_;  // Each is kept until then.
  std::deque<Waiter> waiters_;
};

}  // namespace tidegate

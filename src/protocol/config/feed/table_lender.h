#pragma once

#include <cstdint>
#include <optional>

#include "base/node_id.h"
#include "base/time.h"
#include "config/tables/server_tables.h"
#include "wire/outbox.h"

namespace tidegate {

// Copies a server's tables to a peer that no replica feeds. The chunks are read straight from the tables in
// force, so they cost no memory, and a change makes the peer start over.
//
// It serves one peer at a time and pauses between chunks, because its own packets come first. Each peer that
// is done serves the next.
class TableLender {
 public:
  // `seed` must differ at each start.
  TableLender(const ServerTables& tables, std::uint64_t seed, Outbox& outbox)
      : tables_(tables), edition_(seed | 1U), outbox_(outbox) {}

  [[nodiscard]] bool is_free_for(Instant now, NodeId peer) const {
    return peer == borrower_ || now >= free_at_;
  }

  void on_request(Instant now, NodeId from, const wire::ChunkRequest& request);

  // `version` is that of the tables.
  void tick(Instant now, ConfigVersion version);
  [[nodiscard]] Instant next_deadline() const { return request_ ? send_at_ : kNever; }

 private:
  const ServerTables& tables_;
  std::uint64_t edition_;
  Outbox& outbox_;

  NodeId borrower_;
  std::optional<wire::ChunkRequest> request_;
  Instant send_at_ = kLongAgo;
  Instant free_at_ = kLongAgo;
};

}  // namespace tidegate

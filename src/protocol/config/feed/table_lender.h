#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "base/node_id.h"
#include "base/time.h"
#include "config/feed/delta_log.h"
#include "config/tables/server_tables.h"
#include "wire/outbox.h"

namespace tidegate {

// Copies a server's tables to a peer that no replica feeds. The chunks are read straight from the tables in
// force, so they cost no memory. If a change comes meanwhile, it waits until they have all been read and
// *kept*. The last chunks then bring the changes since, so a peer still gets the version that is in force.
//
// It serves one peer at a time and pauses between chunks, because its own packets come first. Each peer that
// is done serves the next.
class TableLender {
 public:
  // `log` leads up to `tables`. `seed` must differ at each start.
  TableLender(const ServerTables& tables, const DeltaLog& log, std::uint64_t seed, Outbox& outbox)
      : tables_(tables), log_(log), edition_(seed | 1U), outbox_(outbox) {}

  // It may add to each last chunk.
  using Postscript = std::function<void(wire::TableChunk&)>;
  void set_postscript(Postscript postscript) { postscript_ = std::move(postscript); }

  [[nodiscard]] bool is_free_for(Instant now, NodeId peer) const {
    return peer == borrower_ || now >= free_at_;
  }

  void on_request(Instant now, NodeId from, const wire::ChunkRequest& request);

  // Reads a millisecond's worth of chunks, if a peer has begun a copy. Returns whether the tables may change
  // without spoiling that.
  [[nodiscard]] bool keep_some(Instant now);

  // Call it when the log has grown, as that soon forgets.
  void keep_changes();

  // `version` is that of the tables.
  void tick(Instant now, ConfigVersion version);
  [[nodiscard]] Instant next_deadline() const { return request_ ? send_at_ : kept_ ? wanted_until_ : kNever; }

  void forget_kept() { kept_.reset(); }

 private:
  struct Kept {
    ConfigVersion version = 0;
    std::map<std::uint32_t, wire::TableChunk> chunks;  // By index.
    ConfigVersion leads_to = version;                  // With the changes in them,
    std::size_t later_bytes = 0;                       // which take so much,
    std::size_t last_bytes = 0;                        // and so much in the last chunk.

    [[nodiscard]] std::uint32_t next() const { return chunks.empty() ? 0 : chunks.rbegin()->second.next(); }
    [[nodiscard]] bool is_whole() const { return !chunks.empty() && next() == 0; }
    [[nodiscard]] std::optional<wire::TableChunk> find(std::uint32_t index) const;
    void add_change(std::string delta);
  };

  [[nodiscard]] std::optional<wire::TableChunk> read_chunk(std::uint32_t index) const;

  const ServerTables& tables_;
  const DeltaLog& log_;
  std::uint64_t edition_;
  Outbox& outbox_;
  Postscript postscript_;

  NodeId borrower_;
  std::optional<wire::ChunkRequest> request_;
  Instant send_at_ = kLongAgo;
  Instant free_at_ = kLongAgo;
  ConfigVersion being_copied_ = 0;  // Until its last chunk has gone.
  Instant wanted_until_ = kLongAgo;
  std::optional<Kept> kept_;
};

}  // namespace tidegate

#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/server_disk.h"
#include "config/feed/feed_client.h"
#include "wire/outbox.h"

namespace tidegate {

// Keeps a copy of a server's tables on its disk, so that a next process which reaches nobody can follow the
// outage policy. To the FeedClient it is a peer by the server's own name, which borrows the tables and lends
// them.
//
// A disk may be of any age, so a copy counts only if the server's RestartNotes name it. Those also hold all
// changes since. Once they are many, a new copy is made. See journal/outage-policy.md.
class TableStore final : public Outbox {
 public:
  // It passes the FeedClient's other messages to `outbox`. `renew_notes` is called when they should name
  // other copies. `seed` must differ at each start.
  TableStore(NodeId self, std::uint64_t seed, ServerDisk& disk, Outbox& outbox,
             std::function<void()> renew_notes)
      : self_(self), next_id_(seed), disk_(disk), outbox_(outbox), renew_notes_(std::move(renew_notes)) {}

  // Reads the copy that these notes name, and lends it from then on unless some node has been quicker. It may
  // block, as ServerDisk::read() does.
  void recall(const wire::RestartNotes& notes, Instant lend_from);

  // The version from which the notes should hold every change, if there is one.
  [[nodiscard]] std::optional<ConfigVersion> needs_changes_after() const;
  // Names the copies that the changes in them follow.
  void complete(wire::RestartNotes& notes);

  // The tables were a lost region's.
  void forget();

  // It makes a copy only while the tables are current. Call it at each heartbeat, and by next_deadline().
  void tick(Instant now, FeedClient& feed, bool is_current);
  [[nodiscard]] Instant next_deadline() const { return letter_ ? kLongAgo : kNever; }

  void send(NodeId to, const wire::Envelope& message) override;

 private:
  struct Copy {
    std::uint64_t id = 0;
    ConfigVersion version = 0;
  };

  void lend(Instant now, FeedClient& feed, const wire::ChunkRequest& request);
  void take(Instant now, FeedClient& feed, const wire::TableChunk& chunk);
  void borrow(Instant now, FeedClient& feed);
  void write(std::optional<Copy> copy, std::string bytes);

  NodeId self_;
  std::uint64_t next_id_;
  ServerDisk& disk_;
  Outbox& outbox_;
  std::function<void()> renew_notes_;
  std::optional<wire::FeedMessage> letter_;  // From the FeedClient, which must not be called back at once.

  wire::StoredTable recalled_;  // Until the server has tables.
  Instant lend_from_ = kNever;

  std::optional<Copy> stored_;
  std::optional<Copy> coming_;  // Being written.
  bool is_writing_ = false;
  bool has_file_ = false;
  bool is_outdated_ = false;  // Many changes follow `stored_`.

  std::optional<wire::ChunkRequest> wanted_;  // The next chunk of the copy under way.
  std::string bytes_;                         // A StoredTable, so far.
  ConfigVersion later_ = 0;                   // The changes that its chunks have brought.
  Instant began_ = kLongAgo;
  Instant next_try_ = kLongAgo;
};

}  // namespace tidegate

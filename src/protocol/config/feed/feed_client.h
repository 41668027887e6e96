#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/node_id.h"
#include "base/time.h"
#include "config/feed/delta_log.h"
#include "config/feed/delta_queue.h"
#include "config/feed/feed_patience.h"
#include "config/feed/feed_sources.h"
#include "config/feed/table_lender.h"
#include "config/tables/server_tables.h"
#include "wire/outbox.h"

namespace tidegate {

// A server's half of the feed. It loads a snapshot, then always has a request for the next deltas waiting at
// one replica. It has no timer while nothing changes: heard_of() tells it when that request has been lost.
class FeedClient {
 public:
  // `seeds` are whom to ask until there is a Region: at least one replica, and peers for when none answers.
  // The first tick() starts the load. Tables that packets cannot see yet are built through `offload`,
  // or through `urgent` if changes wait for them.
  // `random` must differ at each start. `put_in_force` must take_update() and set its limits.
  FeedClient(NodeId self, const std::vector<NodeId>& seeds, std::uint64_t random, Outbox& outbox,
             Offload offload, Offload urgent, std::function<void(Instant)> put_in_force);

  // Also answers peers that ask for deltas or for the tables.
  void receive(Instant now, NodeId from, const wire::FeedMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Call it with every version that a replica or a peer server says that it has.
  void heard_of(Instant now, NodeId holder, ConfigVersion version);

  // A replica has long run without hearing this server. It may have taken the place of all that the table
  // names.
  void try_stranger(Instant now, NodeId replica);

  // For the server's next process, which may find only an older table. It applies those that this lacks,
  // unless it is fetching something.
  [[nodiscard]] wire::DeltaBatch last_deltas(ConfigVersion up_to, std::size_t bytes,
                                             ConfigVersion all_after) const {
    return log_.last_up_to(up_to, bytes, all_after);
  }
  void redo(Instant now, NodeId self, wire::DeltaBatch batch);

  // A lender adds to its copy the limits that it withholds. The second gives those that came with the table.
  void add_to_copies(TableLender::Postscript postscript) { lender_.set_postscript(std::move(postscript)); }
  [[nodiscard]] const wire::RestartNotes& withheld_by_lender() const { return withheld_by_lender_; }

  // A part of what may be its answer came at that time. To ask again would only put a copy behind it.
  void note_answer_arriving(Instant at);

  // How the server stands, which says what it may go by while it catches up. See DeltaQueue.
  struct Standing {
    Instant current_until = kNever;  // From then on its table may have lacked a change for long.
    bool has_served = false;         // It has had a lease or an even share.
    Instant headless_until = kLongAgo;
  };
  void set_standing(const Standing& standing) { standing_ = standing; }

  // No change that was acknowledged before `as_of` has a higher version.
  void confirm(Instant now, ConfigVersion version, Instant as_of);

  // While it is, no packet may go by the table, and version() must not be shown. `put_in_force` is called as
  // that begins.
  [[nodiscard]] bool is_provisional() const { return unapplied_.is_provisional(); }

  // Loads a snapshot of any version, as at the start. Returns false, and does nothing, while a change is
  // being applied.
  [[nodiscard]] bool start_over();

  // Zero until the first snapshot is complete. Only start_over() takes it back.
  [[nodiscard]] ConfigVersion version() const { return log_.newest(); }
  [[nodiscard]] bool loaded() const { return version() > 0; }

  // How many of the last versions have only staged parts of an import, and so changed nothing in force.
  [[nodiscard]] std::uint64_t staging_versions() const { return staging_versions_; }

  // Whether its last snapshot was a replica's, and took so long that much may have changed meanwhile. That
  // is forgotten once the server is current.
  [[nodiscard]] bool was_load_slow() const { return patience_.was_load_slow(); }

  // Like version(), but an import's steps count only once they are in the staged table, and an
  // announcement only once the live one has room.
  [[nodiscard]] ConfigVersion prepared_version() const {
    return std::min(tables_.backlog().value_or(version() + 1),
                    tables_.growing_since().value_or(version() + 1)) -
           1;
  }

  [[nodiscard]] const Region& region() const { return tables_.region(); }
  [[nodiscard]] const AddressTable& addresses() const { return tables_.addresses(); }
  [[nodiscard]] const MinimumTable& minimums() const { return tables_.live().minimums(); }
  [[nodiscard]] bool is_writing() const { return tables_.is_writing(); }
  [[nodiscard]] GroupLimits limits(GroupId id) const { return tables_.limits(id); }

  // Call it after each receive() and tick(), and put it in force before the next packet and before showing
  // version().
  [[nodiscard]] ConfigUpdate take_update() { return std::exchange(update_, {}); }

 private:
  struct Download {
    ConfigVersion version = 0;
    std::uint64_t edition = 0;
    std::optional<NodeId> lender;  // The one peer that may send chunks.
    std::uint32_t next_index = 0;
    std::size_t later = 0;  // The changes since `version` that its chunks have brought so far.
    Instant first_came = kNever;
    bool waits_for_place = false;  // See DownloadQueue.
    bool has_last = false;
    // A snapshot may be of any age when it is whole. So it then waits in `unapplied_`, as an empty first
    // delta, and takes in those after it before it goes into force.
    enum class Turn : std::uint8_t { kToCome, kQueued, kTaken } turn = Turn::kToCome;
    SnapshotLoad tables;
  };

  void on_piece(Instant now, NodeId from, const wire::DeltaPiece& piece);
  void on_deltas(Instant now, NodeId from, wire::DeltaBatch batch);
  void on_chunk(Instant now, NodeId from, const wire::TableChunk& chunk);
  void on_deltas_gone(Instant now, NodeId from);
  void on_delta_request(Instant now, NodeId from, const wire::DeltaRequest& request);
  void look_for_lender();
  void start_download(ConfigVersion version, std::uint64_t edition = 0);
  void resume_if_built(Instant now);
  void apply_or_gather(Instant now, NodeId source, ConfigVersion newest);
  void review_gathered(Instant now);
  [[nodiscard]] bool leap(Instant now);
  void apply_some(Instant now);
  void top_up();
  void resume(Instant now, NodeId source);
  void ask(Instant now, NodeId source);
  void ask_for_deltas(Instant now, NodeId source);
  void ask_for_chunk(Instant now, NodeId source);
  void on_queued(Instant now, NodeId from);
  void try_own_replica(NodeId source, wire::Envelope& request);
  void advanced(Instant now, NodeId source);
  void give_up_chunks();
  void widen_requests();
  void note_repeat(Instant now, std::size_t bytes);
  [[nodiscard]] bool can_read_batch() const;
  void read_batches(Instant now);
  [[nodiscard]] bool is_snapshot_queued() const {
    return download_ && download_->turn == Download::Turn::kQueued;
  }
  [[nodiscard]] ConfigVersion before_queue() const {
    return is_snapshot_queued() ? download_->version - 1 : version();
  }
  [[nodiscard]] ConfigVersion fetched() const { return before_queue() + unapplied_.gathered(); }
  [[nodiscard]] bool sends_chunks(NodeId node) const;
  [[nodiscard]] NodeId next_source() const;

  FeedSources sources_;
  FeedPatience patience_;
  Outbox& outbox_;
  Offload offload_;
  Offload urgent_;
  std::function<void(Instant)> put_in_force_;
  ServerTables tables_;
  DeltaLog log_;
  std::uint64_t staging_versions_ = 0;
  TableLender lender_;
  wire::RestartNotes withheld_by_lender_;
  ConfigUpdate update_;

  DeltaQueue unapplied_;
  Standing standing_;
  ConfigVersion leap_to_ =
      0;  // The version that a snapshot is to bring in place of deltas, until it is current.
  DeltaAssembly assembly_;  // Of the one after fetched().
  std::optional<Download> download_;

  // How many batches it asks for at once. That grows with each whole answer, and is one again after a
  // request has timed out, since the answer may then come twice.
  std::uint32_t batches_ = 1;
  bool more_is_coming_ = false;  // The last batch that it took was not the last of its answer.

  // Batches wait here, by the version that they follow, until those before them have come and been applied.
  std::multimap<ConfigVersion, std::pair<NodeId, wire::DeltaBatch>> unread_batches_;
  Instant batch_began_ = kNever;  // Of the batch just applied, until the next call shows how long it took.
  std::size_t batch_weight_ = 0;  // What has been written to the live table since the last batch was read.
  Instant rest_until_ = kLongAgo;

  std::optional<NodeId> source_;  // Whom it asked last.
  Instant ask_again_ = kLongAgo;
  Instant source_heard_ = kLongAgo;  // Or asked.
  NodeId feeding_replica_;           // The last to send it anything.
  Instant replica_fed_at_ = kLongAgo;
  Instant next_stranger_at_ = kLongAgo;
  int unanswered_ = 0;
  Instant chunk_asked_at_ = kNever;  // When the chunk that it lacks was first asked for.

  // Nothing is asked for until the tables have caught up with what has come, and then of this node.
  std::optional<NodeId> resume_from_;
  Instant check_built_at_ = kNever;
};

}  // namespace tidegate

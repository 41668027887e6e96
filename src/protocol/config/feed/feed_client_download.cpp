// How a server loads a whole table, from a replica or from a peer.
#include <algorithm>

#include "config/feed/download_queue.h"
#include "config/feed/feed_client.h"

namespace tidegate {
namespace {

using Incoming = DeltaQueue::Incoming;

constexpr std::uint32_t kChunksPerTry = 16;

}  // namespace

// Before its first table a server has no lease to keep and no packet to forward, so it builds that itself.
void FeedClient::start_download(ConfigVersion version, std::uint64_t edition) {
  unapplied_.clear();
  assembly_ = {};
  download_ = Download{.version = version,
                       .edition = edition,
                       .lender = download_ ? download_->lender : std::nullopt,
                       .tables = SnapshotLoad(loaded() ? offload_ : run_at_once, offload_)};
}

void FeedClient::look_for_lender() {
  wire::Envelope envelope;
  envelope.mutable_feed()->mutable_delta_request();
  for (const NodeId peer : sources_.take_peers()) outbox_.send(peer, envelope);
}

// A snapshot takes the table's place at once, so an even share goes on. It is tried once, as the changes that
// are made meanwhile may be as many again.
bool FeedClient::leap(Instant now) {
  if (leap_to_ != 0 || now >= standing_.headless_until || resume_from_->role != Role::kAllocator ||
      tables_.changing() || is_provisional() || unapplied_.next() == nullptr ||
      !unapplied_.would_stop_for_long())
    return false;
  leap_to_ = unapplied_.last_version();
  unanswered_ = 0;
  start_download(0);
  ask(now, *std::exchange(resume_from_, std::nullopt));
  return true;
}

void FeedClient::on_deltas_gone(Instant now, NodeId from) {
  const bool peer = from.role == Role::kServer;
  // A replica that is only slow will bring the rest sooner than a peer could bring everything.
  const Duration wait = patience_.queue_time() + (unapplied_.gathered() > 0 ? FeedPatience::kForChunk : 0s);
  if (peer && now < replica_fed_at_ + (1 + FeedPatience::kChunkRetries) * wait) {
    if (from == source_) ask(now, feeding_replica_);
    return;
  }
  if (download_) {
    // A peer's tables are for when the download has stalled, and no other peer has just been asked.
    const bool under_way = download_->next_index > 0 && unanswered_ <= FeedPatience::kChunkRetries;
    const bool keeps = under_way || resume_from_ || (download_->lender && source_ == download_->lender);
    if (peer ? keeps : !is_snapshot_queued()) return;
  }
  if (!download_ || is_snapshot_queued()) start_download(0);
  if (peer) {
    download_->lender = from;
    chunk_asked_at_ = now;  // The time spent on silent replicas says nothing of this path.
  }
  ask(now, from);
}

void FeedClient::ask_for_chunk(Instant now, NodeId source) {
  wire::Envelope envelope;
  wire::ChunkRequest& request = *envelope.mutable_feed()->mutable_chunk_request();
  request.set_version(download_->version);
  request.set_edition(download_->edition);
  request.set_index(download_->next_index);
  request.set_at_least(std::max(version() + 1, source.role == Role::kAllocator ? leap_to_ : 0));
  outbox_.send(source, envelope);
  chunk_asked_at_ = std::min(chunk_asked_at_, now);
  ask_again_ =
      now + (download_->next_index > 0 ? patience_.for_later_chunk(unanswered_) : FeedPatience::kForChunk);
  if (download_->edition == 0) try_own_replica(source, envelope);
}

// After a cold start every server begins with whichever replica is ready first. So now and then it asks its
// own replica for the same chunk, and goes on with the one that answers first.
void FeedClient::try_own_replica(NodeId source, wire::Envelope& request) {
  const NodeId own = sources_.own_replica(loaded() ? &region() : nullptr);
  if (own == source || request.feed().chunk_request().index() % kChunksPerTry != kChunksPerTry - 1) return;
  request.mutable_feed()->mutable_chunk_request()->set_or_nothing(true);
  outbox_.send(own, request);
}

void FeedClient::on_queued(Instant now, NodeId from) {
  if (from != source_ || download_->next_index > 0) return;
  download_->waits_for_place = true;
  unanswered_ = 0;
  chunk_asked_at_ = kNever;
  ask_again_ = now + DownloadQueue::kWaitingPoll;
}

void FeedClient::on_chunk(Instant now, NodeId from, const wire::TableChunk& chunk) {
  wire::Delta delta;
  if (!sends_chunks(from) || !delta.ParseFromString(chunk.delta())) return;
  if (chunk.delta().empty()) return on_queued(now, from);
  const ConfigVersion chunk_version = delta.version();
  if (chunk_version <= version()) return;
  // Within one edition it does not matter who sent which chunk.
  const auto belongs = [&] {
    return chunk_version == download_->version && chunk.edition() == download_->edition;
  };
  // Changes are being made, so a peer's copy may never end. A replica keeps its snapshot still.
  if (from == download_->lender && chunk.edition() == download_->edition &&
      chunk_version > download_->version) {
    download_->lender.reset();
    start_download(0);
    resume_from_.reset();
    unanswered_ = 0;
    return ask(now, next_source());
  }
  const bool starts_over = download_->next_index == 0 || (from == source_ && unanswered_ > 0) ||
                           chunk_version > download_->version;
  if (chunk.index() == 0 && !belongs() && starts_over) start_download(chunk_version, chunk.edition());
  if (!belongs() || download_->has_last || chunk.index() != download_->next_index) return;
  std::vector<wire::Delta> later;
  for (const std::string& bytes : chunk.later()) {
    wire::Delta& change = later.emplace_back();
    if (!change.ParseFromString(bytes) || change.version() != chunk_version + download_->later + later.size())
      return;
  }

  download_->first_came = std::min(download_->first_came, now);
  download_->tables.add(std::move(delta), update_);
  for (wire::Delta& change : later) download_->tables.add(std::move(change), update_);
  download_->later += later.size();
  download_->next_index = std::max(chunk.next(), chunk.index() + 1);
  patience_.note_chunk_time(now - std::exchange(chunk_asked_at_, kNever));
  download_->has_last = chunk.next() == 0;
  if (download_->has_last) {
    download_->version += download_->later;
    withheld_by_lender_ = chunk.withheld();
  }
  source_ = resume_from_ = from;
  resume_if_built(now);
}

void FeedClient::resume(Instant now, NodeId source) {
  unanswered_ = 0;
  if (!download_->has_last) return ask(now, source);
  if (download_->turn == Download::Turn::kToCome)
    patience_.note_load_time(source.role == Role::kAllocator ? now - download_->first_came : 0s);
  // A peer lends only the version that it goes by.
  if (download_->turn == Download::Turn::kToCome && loaded() && now >= standing_.current_until &&
      source.role == Role::kAllocator) {
    download_->turn = Download::Turn::kQueued;
    // The changes since may then take long too.
    if (was_load_slow()) tables_.find_cuts(download_->tables, update_);
    const auto place = std::make_shared<Incoming>();
    place->parsed = true;
    unapplied_.add(place);
    const ConfigVersion heard = sources_.version_of(source);
    return apply_or_gather(now, source, std::max(heard, unapplied_.goal()));
  }
  tables_.open_slots(download_->tables, update_);
  put_in_force_(now);
  tables_.replace_with(std::move(download_->tables), update_);
  log_.reset(download_->version);
  staging_versions_ = 0;
  advanced(now, source);
}

void FeedClient::top_up() {
  const auto due = unapplied_.take_all();
  if (due.empty()) return;
  download_->turn = Download::Turn::kTaken;
  assembly_ = {};
  for (std::size_t i = 1; i < due.size() && due[i]->delta.version() == download_->version + 1; ++i) {
    download_->tables.add(std::move(due[i]->delta), update_);
    ++download_->version;
  }
}

void FeedClient::give_up_chunks() {
  if (!is_snapshot_queued()) download_.reset();
}

bool FeedClient::sends_chunks(NodeId node) const {
  return download_ && !is_snapshot_queued() && (node.role == Role::kAllocator || node == download_->lender);
}

}  // namespace tidegate

#include "config/feed/feed_client.h"

#include <algorithm>

namespace tidegate {
namespace {

using Incoming = DeltaQueue::Incoming;

// For headless peers, which are rarely more than a moment apart.
constexpr std::size_t kDeltaBudgetBytes = std::size_t{1} << 20U;

// How long a source has to deliver deltas that another is known to hold. It is above the replicas' gap
// between rounds, and doubles while nobody answers.
constexpr Duration kDeltaPatience = 30ms;
constexpr int kMaxDoublings = 3;

// A chunk may be queued behind those of a thousand other servers, and asking again would only lengthen that
// queue. So it also gets twice as long as the last one took, up to a limit.
constexpr Duration kChunkPatience = 100ms;
constexpr Duration kLongestChunkTime = 2s;

// Another replica may have to start a download over, so the first is given a few more chances.
constexpr int kChunkRetries = 3;

constexpr std::uint32_t kChunksPerTry = 16;

// A server that has no table asks this many peers with each try, once this many tries have gone unanswered.
constexpr std::size_t kPeersPerTry = 8;
constexpr int kTriesBeforePeers = 3;

constexpr Duration kBuiltCheckGap = 1ms;
constexpr Duration kBatchGap = 100us;
constexpr Duration kLongestRest = 5ms;
constexpr std::size_t kWeightWorthARest = kLightWeight / 16;

// A snapshot may be a second old as it begins, and a change must bind within two.
constexpr Duration kSlowLoad = 500ms;

// Deltas that come twice show that requests were repeated too soon. So many bytes earn one more
// kChunkPatience.
constexpr std::size_t kRepeatedBytesPerStep = std::size_t{16} << 10U;

// A server that is current must turn to another replica in time to keep its lease, so it earns only so many
// steps. It forgets them once no delta has come twice for a while.
constexpr std::size_t kMostStepsWhileCurrent = 3;
constexpr Duration kRepeatsRememberedFor = 10s;

constexpr std::uint32_t kBatchesGrowth = 8;

}  // namespace

FeedClient::FeedClient(NodeId self, const std::vector<NodeId>& seeds, std::uint64_t random, Outbox& outbox,
                       Offload offload, Offload urgent, std::function<void(Instant)> put_in_force)
    : self_(self),
      next_peer_(self.index),
      outbox_(outbox),
      offload_(std::move(offload)),
      urgent_(std::move(urgent)),
      put_in_force_(std::move(put_in_force)),
      tables_(offload_, urgent_),
      lender_(tables_, random, outbox),
      log_(kDeltaBudgetBytes) {
  for (const NodeId seed : seeds) {
    if (seed != self) (seed.role == Role::kAllocator ? seeds_ : peers_).push_back(seed);
  }
  start_download(0);
}

void FeedClient::receive(Instant now, NodeId from, const wire::FeedMessage& message) {
  if (message.has_deltas()) {
    unread_batches_.emplace(message.deltas().after(), std::pair(from, message.deltas()));
    if (unread_batches_.size() > kMostBatches) unread_batches_.erase(std::prev(unread_batches_.end()));
  } else if (message.has_piece()) {
    on_piece(now, from, message.piece());
  } else if (message.has_chunk()) {
    on_chunk(now, from, message.chunk());
  } else if (message.has_delta_request()) {
    on_delta_request(now, from, message.delta_request());
  } else if (message.has_chunk_request()) {
    lender_.on_request(now, from, message.chunk_request());
  }
  read_batches(now);
}

// A peer that hears that the deltas are gone asks for the tables, so it hears that only if it can have them.
void FeedClient::on_delta_request(Instant now, NodeId from, const wire::DeltaRequest& request) {
  if (request.after() >= version() || is_provisional()) return;
  if (!log_.has_deltas_after(request.after()) && !lender_.is_free_for(now, from)) return;
  for (const wire::Envelope& message : log_.answer(request)) outbox_.send(from, message);
}

void FeedClient::tick(Instant now) {
  lender_.tick(now, is_provisional() ? 0 : version());
  review_gathered(now);
  resume_if_built(now);
  read_batches(now);
  if (resume_from_ || can_read_batch() || now < ask_again_) return;
  batches_ = 1;
  ++unanswered_;
  const bool worth_waiting = download_ && download_->next_index > 0 && unanswered_ <= kChunkRetries;
  ask(now, worth_waiting ? *source_ : next_source());
  if (!loaded() && unanswered_ > kTriesBeforePeers) look_for_lender();
}

Instant FeedClient::next_deadline() const {
  return std::min({lender_.next_deadline(), unapplied_.next_review(),
                   resume_from_ || can_read_batch() ? kNever : ask_again_,
                   resume_from_ || tables_.changing() || can_read_batch() ? check_built_at_ : kNever});
}

bool FeedClient::start_over() {
  if (resume_from_ || tables_.changing()) return false;
  log_.reset(0);
  leap_to_ = 0;
  ahead_.clear();
  unread_batches_.clear();
  download_.reset();
  start_download(0);
  unanswered_ = 0;
  ask_again_ = kLongAgo;
  return true;
}

void FeedClient::look_for_lender() {
  wire::Envelope envelope;
  envelope.mutable_feed()->mutable_delta_request();
  for (std::size_t i = 0; i < std::min(kPeersPerTry, peers_.size()); ++i)
    outbox_.send(peers_[next_peer_++ % peers_.size()], envelope);
}

// Before its first table a server has no lease to keep and no packet to forward, so it builds that itself.
void FeedClient::start_download(ConfigVersion version, std::uint64_t edition) {
  unapplied_.clear();
  assembly_ = {};
  download_ = Download{.version = version,
                       .edition = edition,
                       .lender = download_ ? download_->lender : std::nullopt,
                       .tables = SnapshotLoad(loaded() ? offload_ : run_at_once, offload_)};
}

void FeedClient::resume_if_built(Instant now) {
  check_built_at_ = now + kBuiltCheckGap;
  tables_.close_some(update_);
  if (!unapplied_.is_due()) tables_.grow_some();
  if (!resume_from_) return;
  if (is_snapshot_queued()) top_up();
  if (is_snapshot_queued()) return;
  if (unapplied_.is_due()) {
    if (leap(now)) return;
    apply_some(now);
    if (!unapplied_.is_due()) advanced(now, *resume_from_);
  } else if (!download_->tables.busy() && !tables_.changing()) {
    resume(now, *std::exchange(resume_from_, std::nullopt));
  }
}

void FeedClient::apply_or_gather(Instant now, NodeId source, ConfigVersion newest) {
  give_up_chunks();
  resume_from_.reset();
  // A replica may be behind, and its answer old. A peer's version it needs in any case, to count its pledge.
  using enum DeltaQueue::Need;
  const bool doubts_source = standing_.has_served && source.role == Role::kAllocator;
  const bool is_current = now < standing_.current_until;
  unapplied_.offer(now, fetched() >= newest, is_current ? kNone : doubts_source ? kMajority : kSource);
  if (!unapplied_.review(now, before_queue())) {
    // On a slow path the rest may take long.
    if (queue_time() > 0s)
      std::ranges::copy(unapplied_.take_new_limits(), std::back_inserter(update_.coming_cuts));
    return advanced(now, source);
  }
  resume_from_ = source;
  resume_if_built(now);
}

void FeedClient::confirm(Instant now, ConfigVersion version, Instant as_of) {
  if (now < standing_.current_until) {
    leap_to_ = 0;
    was_load_slow_ = false;
    limit_patience(now);
  }
  unapplied_.confirm(version, as_of);
  review_gathered(now);
}

void FeedClient::review_gathered(Instant now) {
  if (!unapplied_.review(now, before_queue())) return;
  resume_from_ = source_;
  check_built_at_ = now;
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

// Stops after a millisecond or two, or at a delta whose table is not ready.
void FeedClient::apply_some(Instant now) {
  for (std::size_t weight = 0; weight < kLightWeight; unapplied_.pop(version())) {
    Incoming* const incoming = unapplied_.next();
    if (incoming == nullptr) return;
    auto& [pieces, delta, parsed] = *incoming;
    if (delta.version() != version() + 1) return unapplied_.clear();
    if (is_provisional()) put_in_force_(now);
    if (!tables_.prepare(delta, update_)) return;
    weight += delta.live().weight() + delta.live().groups_size();
    batch_weight_ += delta.live().weight();
    tables_.open_slots(delta, update_);
    put_in_force_(now);
    tables_.apply(std::move(delta), update_);
    log_.append(std::move(pieces));
  }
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

void FeedClient::resume(Instant now, NodeId source) {
  unanswered_ = 0;
  if (!download_->has_last) return ask(now, source);
  if (download_->turn == Download::Turn::kToCome)
    was_load_slow_ = source.role == Role::kAllocator && now >= download_->first_came + kSlowLoad;
  // A peer lends only the version that it goes by.
  if (download_->turn == Download::Turn::kToCome && loaded() && now >= standing_.current_until &&
      source.role == Role::kAllocator) {
    download_->turn = Download::Turn::kQueued;
    // The changes since may then take long too.
    if (was_load_slow_) tables_.find_cuts(download_->tables, update_);
    const auto place = std::make_shared<Incoming>();
    place->parsed = true;
    unapplied_.add(place);
    const ConfigVersion heard = ahead_.contains(source) ? ahead_[source] : 0;
    return apply_or_gather(now, source, std::max(heard, unapplied_.goal()));
  }
  tables_.replace_with(std::move(download_->tables), update_);
  log_.reset(download_->version);
  advanced(now, source);
}

void FeedClient::heard_of(Instant now, NodeId holder, ConfigVersion version) {
  if (version <= this->version()) return;
  ahead_[holder] = version;
  if (holder == source_) source_heard_ = now;
  // A source that has fallen silent is not merely slow.
  if (queue_time() > 0s && source_ && !sends_chunks(*source_) && now >= source_heard_ + kSlowLoad)
    ask_again_ = std::min(ask_again_, now);
  const bool peer = holder.role == Role::kServer;
  // A peer that is behind the snapshot does not bear it out, but without a majority it is the only way on.
  const bool settles = version > before_queue() || !unapplied_.is_confirmed(now);
  if (peer && unapplied_.gathered() > 0 && version <= fetched() && settles) {
    unapplied_.settle_for(std::max(version, before_queue() + 1) - before_queue());
    resume_from_ = holder;
    check_built_at_ = now;
  } else if (ask_again_ == kNever) {
    ask_again_ = peer ? now : now + kDeltaPatience;
  } else if (peer && !download_ && !assembly_.begun()) {
    // Its pledge is of no use until this server has caught up, and the grace is short.
    ask_again_ = std::min(ask_again_, now + kDeltaPatience);
  }
}

bool FeedClient::can_read_batch() const {
  return !unread_batches_.empty() && !unapplied_.is_due() && unread_batches_.begin()->first <= fetched();
}

// Stops after one batch has been applied. If that wrote many members, it then rests for as long as it took:
// the thread also serves packets, which would otherwise starve for the whole of a long answer.
void FeedClient::read_batches(Instant now) {
  if (batch_began_ < now)
    rest_until_ = now + std::min(now - std::exchange(batch_began_, kNever), kLongestRest);
  const bool rests = batch_began_ != kNever || now < rest_until_;
  for (const ConfigVersion before = version(); !rests && can_read_batch() && version() == before;) {
    const auto [from, batch] = std::move(unread_batches_.extract(unread_batches_.begin()).mapped());
    on_deltas(now, from, batch);
    if (std::exchange(batch_weight_, 0) >= kWeightWorthARest && batch.more()) batch_began_ = now;
  }
  // A later batch has come, so the next one is lost rather than slow.
  const bool has_gap = !unread_batches_.empty() && !unapplied_.is_due() && !can_read_batch();
  if (has_gap && unanswered_ == 0 && !download_) ask_again_ = std::min(ask_again_, now + kDeltaPatience);
  if (can_read_batch()) check_built_at_ = std::max(now + kBatchGap, rest_until_);
}

void FeedClient::widen_requests() { batches_ = std::min(kBatchesGrowth * batches_, kMostBatches); }

void FeedClient::note_repeat(Instant now, std::size_t bytes) {
  repeated_bytes_ += bytes;
  last_repeat_ = now;
  if (now < standing_.current_until) limit_patience(now);
  // The answer that it awaits may be queued behind this one.
  ask_again_ = std::max(ask_again_, now + std::min(queue_time(), kChunkPatience));
}

void FeedClient::limit_patience(Instant now) {
  const bool is_recent = now < last_repeat_ + kRepeatsRememberedFor;
  repeated_bytes_ = is_recent ? std::min(repeated_bytes_, kMostStepsWhileCurrent * kRepeatedBytesPerStep) : 0;
}

void FeedClient::on_deltas(Instant now, NodeId from, const wire::DeltaBatch& batch) {
  const ConfigVersion before = fetched();
  // Even if a late copy holds some news, a later request has asked for that. To take it and ask again would
  // keep two answers on their way from then on.
  if (batch.after() < before) return note_repeat(now, batch.ByteSizeLong());
  if (batch.deltas().empty()) {
    if (batch.newest() > before) on_deltas_gone(now, from);
    return;
  }
  if (!loaded()) return;
  for (const std::string& delta : batch.deltas()) {
    const auto incoming = std::make_shared<Incoming>(DeltaPieces{delta});
    incoming->parse();
    if (incoming->delta.version() != fetched() + 1) break;
    unapplied_.add(incoming);
  }
  if (fetched() == before) return;
  ahead_[from] = batch.newest();
  more_is_coming_ = batch.more();
  if (!batch.more()) widen_requests();
  apply_or_gather(now, from, batch.newest());
}

void FeedClient::on_piece(Instant now, NodeId from, const wire::DeltaPiece& piece) {
  if (std::pair(piece.after(), piece.index()) < std::pair(fetched(), assembly_.first_missing()))
    note_repeat(now, piece.data().size());
  if (!loaded() || piece.after() != fetched() || unapplied_.is_due() || !assembly_.add(piece)) return;
  ahead_[from] = piece.newest();
  give_up_chunks();
  resume_from_.reset();
  unanswered_ = 0;
  ask_again_ = now + queue_time() + kChunkPatience;
  if (assembly_.whole()) {
    const auto incoming = std::make_shared<Incoming>(assembly_.take());
    unapplied_.add(incoming);
    widen_requests();
    urgent_([incoming] { incoming->parse(); });
    apply_or_gather(now, from, piece.newest());
  } else if (assembly_.first_missing() >= piece.answer_end()) {
    widen_requests();
    ask(now, from);
  }
}

void FeedClient::on_deltas_gone(Instant now, NodeId from) {
  const bool peer = from.role == Role::kServer;
  if (download_) {
    // A peer's tables are for when the download has stalled, and no other peer has just been asked.
    const bool under_way = download_->next_index > 0 && unanswered_ <= kChunkRetries;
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

void FeedClient::on_chunk(Instant now, NodeId from, const wire::TableChunk& chunk) {
  wire::Delta delta;
  if (!sends_chunks(from) || !delta.ParseFromString(chunk.delta())) return;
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

  download_->first_came = std::min(download_->first_came, now);
  download_->tables.add(std::move(delta), update_);
  download_->next_index = std::max(chunk.next(), chunk.index() + 1);
  chunk_time_ = std::clamp<Duration>(now - std::exchange(chunk_asked_at_, kNever), 0s, kLongestChunkTime);
  download_->has_last = chunk.next() == 0;
  source_ = resume_from_ = from;
  resume_if_built(now);
}

void FeedClient::give_up_chunks() {
  if (!is_snapshot_queued()) download_.reset();
}

void FeedClient::advanced(Instant now, NodeId source) {
  give_up_chunks();
  assembly_ = {};
  resume_from_.reset();
  chunk_asked_at_ = kNever;
  unanswered_ = 0;
  absl::erase_if(ahead_, [&](const auto& entry) { return entry.second <= version(); });
  if (std::exchange(more_is_coming_, false)) {
    source_ = source;
    source_heard_ = now;
    ask_again_ = now + queue_time() + kChunkPatience;
    return;
  }
  // A peer keeps no requests, so once it has nothing more the next one waits at a replica.
  const bool useful = source.role == Role::kAllocator || ahead_.contains(source);
  ask(now, useful ? source : next_source());
}

void FeedClient::ask(Instant now, NodeId source) {
  source_ = source;
  source_heard_ = now;
  more_is_coming_ = false;
  wire::Envelope envelope;
  if (sends_chunks(source)) {
    wire::ChunkRequest& request = *envelope.mutable_feed()->mutable_chunk_request();
    request.set_version(download_->version);
    request.set_edition(download_->edition);
    request.set_index(download_->next_index);
    request.set_at_least(std::max(version() + 1, source.role == Role::kAllocator ? leap_to_ : 0));
    chunk_asked_at_ = std::min(chunk_asked_at_, now);
    const bool begun = download_->next_index > 0;
    ask_again_ = now + kChunkPatience +
                 (begun ? kChunkPatience * std::min(unanswered_, kChunkRetries) + 2 * chunk_time_ : 0s);
  } else {
    wire::DeltaRequest& request = *envelope.mutable_feed()->mutable_delta_request();
    request.set_after(fetched());
    request.set_piece(assembly_.first_missing());
    request.set_batches(batches_);
    const bool behind = !ahead_.empty() || download_ || assembly_.begun();
    const Duration patience = assembly_.begun() ? kChunkPatience : kDeltaPatience;
    // The answer to an unanswered request may be queued ahead of this one's. A current server cannot wait
    // for that, as it must turn to another replica in time to keep its lease.
    const int answers = unanswered_ > 0 && now >= standing_.current_until ? 2 : 1;
    const Duration queued = std::max(queue_time(), std::min(answers * queue_time(), kLongestChunkTime));
    ask_again_ = behind ? now + queued + patience * (1 << std::min(unanswered_, kMaxDoublings)) : kNever;
  }
  // A holder that does not deliver is forgotten until it is heard from again.
  if (unanswered_ > 0) ahead_.erase(source);
  outbox_.send(source, envelope);
  if (sends_chunks(source) && download_->edition == 0) try_own_replica(source, envelope);
}

// What a slow path adds to the wait for deltas. Each repeated request would put another copy on it.
Duration FeedClient::queue_time() const {
  const auto steps = static_cast<std::int64_t>(repeated_bytes_ / kRepeatedBytesPerStep);
  const Duration shown = std::min<Duration>(steps * kChunkPatience, kLongestChunkTime);
  return std::max<Duration>(shown, was_load_slow_ ? 2 * chunk_time_ : 0s);
}

bool FeedClient::sends_chunks(NodeId node) const {
  return download_ && !is_snapshot_queued() && (node.role == Role::kAllocator || node == download_->lender);
}

// After a cold start every server begins with whichever replica is ready first. So now and then it asks its
// own replica for the same chunk, and goes on with the one that answers first.
void FeedClient::try_own_replica(NodeId source, wire::Envelope& request) {
  const std::vector<NodeId> all = replicas();
  const NodeId own = all.at(self_.index % all.size());
  if (own == source || request.feed().chunk_request().index() % kChunksPerTry != kChunksPerTry - 1) return;
  request.mutable_feed()->mutable_chunk_request()->set_or_nothing(true);
  outbox_.send(own, request);
}

std::vector<NodeId> FeedClient::replicas() const {
  std::vector<NodeId> replicas;
  for (const ReplicaEntry& replica : region().replicas) replicas.push_back(replica.id);
  return loaded() && !replicas.empty() ? replicas : seeds_;
}

// Those known to be ahead in turn, replicas before peers. Failing that, every replica in turn, with each
// server starting at a different one.
NodeId FeedClient::next_source() const {
  if (loaded() && !ahead_.empty()) {
    const auto first_replica = ahead_.lower_bound(allocator_id(0));
    const auto first = first_replica == ahead_.end() ? ahead_.begin() : first_replica;
    const auto count = std::distance(first, ahead_.end());
    const auto holder = [&](int turn) { return std::next(first, (self_.index + turn) % count)->first; };
    return holder(unanswered_ > 0 && holder(unanswered_) == source_ ? unanswered_ + 1 : unanswered_);
  }
  const std::vector<NodeId> replicas = this->replicas();
  const auto last = std::ranges::find(replicas, source_.value_or(self_));
  const bool failed = unanswered_ > 0 && last != replicas.end();
  return replicas.at((failed ? last - replicas.begin() + 1 : self_.index + unanswered_) % replicas.size());
}

}  // namespace tidegate

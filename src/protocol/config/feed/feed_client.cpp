#include "config/feed/feed_client.h"

#include <algorithm>

#include "config/feed/rounds.h"

namespace tidegate {
namespace {

using Incoming = DeltaQueue::Incoming;

// For headless peers, which are rarely more than a moment apart.
constexpr std::size_t kDeltaBudgetBytes = std::size_t{1} << 20U;

// A server that has no table also asks peers, once this many tries have gone unanswered.
constexpr int kTriesBeforePeers = 3;

// Changes wait for a peer's copy only while the server would then have this long before it is out of date.
constexpr Duration kTimeToCatchUp = 500ms;

constexpr Duration kBuiltCheckGap = 1ms;
constexpr Duration kBatchGap = 100us;
constexpr Duration kLongestRest = 5ms;
constexpr std::size_t kWeightWorthARest = kLightWeight / 16;

constexpr std::uint32_t kBatchesGrowth = 8;

[[nodiscard]] bool only_stages(const wire::Delta& delta) {
  return (delta.has_staged() || delta.has_next_stage()) && !delta.has_region() && !delta.has_live() &&
         delta.stage_end() != wire::Delta::COMMIT;
}

}  // namespace

FeedClient::FeedClient(NodeId self, const std::vector<NodeId>& seeds, std::uint64_t random, Outbox& outbox,
                       Offload offload, Offload urgent, std::function<void(Instant)> put_in_force)
    : sources_(self, seeds),
      outbox_(outbox),
      offload_(std::move(offload)),
      urgent_(std::move(urgent)),
      put_in_force_(std::move(put_in_force)),
      tables_(offload_, urgent_),
      log_(kDeltaBudgetBytes),
      lender_(tables_, log_, random, outbox) {
  start_download(0);
}

void FeedClient::receive(Instant now, NodeId from, const wire::FeedMessage& message) {
  patience_.note_whole_message(now);
  if (from.role == Role::kAllocator) {
    feeding_replica_ = from;
    replica_fed_at_ = now;
  }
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

void FeedClient::redo(Instant now, NodeId self, wire::DeltaBatch batch) {
  if (download_ || resume_from_ || unapplied_.is_due() || fetched() != version()) return;
  if (version() < batch.after() || version() >= batch.after() + batch.deltas_size()) return;
  batch.mutable_deltas()->DeleteSubrange(0, static_cast<int>(version() - batch.after()));
  batch.set_after(version());
  on_deltas(now, self, std::move(batch));
}

void FeedClient::note_answer_arriving(Instant at) {
  if (at == kLongAgo) return;
  const bool is_current = loaded() && at < standing_.current_until;
  ask_again_ = std::max(ask_again_, patience_.note_part(at, unanswered_, is_current));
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
  const bool worth_waiting = download_ && (download_->next_index > 0 || download_->waits_for_place) &&
                             unanswered_ <= FeedPatience::kChunkRetries;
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
  staging_versions_ = 0;
  lender_.forget_kept();
  leap_to_ = 0;
  sources_.forget_all();
  unread_batches_.clear();
  download_.reset();
  start_download(0);
  unanswered_ = 0;
  ask_again_ = kLongAgo;
  return true;
}

void FeedClient::resume_if_built(Instant now) {
  check_built_at_ = now + kBuiltCheckGap;
  tables_.close_some(update_);
  if (!unapplied_.is_due()) tables_.grow_some();
  if (!resume_from_) return;
  if (is_snapshot_queued()) top_up();
  if (is_snapshot_queued()) return;
  if (unapplied_.is_due()) {
    if (leap(now) || (now + kTimeToCatchUp < standing_.current_until && !lender_.keep_some(now))) return;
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
    if (patience_.queue_time() > 0s)
      std::ranges::copy(unapplied_.take_new_limits(), std::back_inserter(update_.coming_cuts));
    return advanced(now, source);
  }
  resume_from_ = source;
  resume_if_built(now);
}

void FeedClient::confirm(Instant now, ConfigVersion version, Instant as_of) {
  if (now < standing_.current_until) {
    leap_to_ = 0;
    patience_.note_current(now);
  }
  unapplied_.confirm(version, as_of);
  review_gathered(now);
}

void FeedClient::review_gathered(Instant now) {
  if (!unapplied_.review(now, before_queue())) return;
  resume_from_ = source_;
  check_built_at_ = now;
}

// Stops after a millisecond or two, or at a delta whose table is not ready.
void FeedClient::apply_some(Instant now) {
  for (std::size_t weight = 0; weight < kLightWeight; unapplied_.pop(version())) {
    Incoming* const incoming = unapplied_.next();
    if (incoming == nullptr) return;
    wire::Delta& delta = incoming->delta;
    if (delta.version() != version() + 1) return unapplied_.clear();
    if (is_provisional()) put_in_force_(now);
    if (!tables_.prepare(delta, update_)) return;
    weight += delta.live().weight() + delta.live().groups_size();
    batch_weight_ += delta.live().weight();
    tables_.open_slots(delta, update_);
    put_in_force_(now);
    staging_versions_ = only_stages(delta) ? staging_versions_ + 1 : 0;
    tables_.apply(std::move(delta), update_);
    log_.append(std::move(incoming->pieces));
    lender_.keep_changes();
  }
}

void FeedClient::heard_of(Instant now, NodeId holder, ConfigVersion version) {
  if (version <= this->version()) return;
  sources_.note_ahead(holder, version);
  if (holder == source_) source_heard_ = now;
  // A source that has fallen silent is not merely slow.
  if (patience_.queue_time() > 0s && source_ && !sends_chunks(*source_) &&
      now >= source_heard_ + FeedPatience::kSlowLoad)
    ask_again_ = std::min(ask_again_, now);
  const bool peer = holder.role == Role::kServer;
  // A peer that is behind the snapshot does not bear it out, but without a majority it is the only way on.
  const bool settles = version > before_queue() || !unapplied_.is_confirmed(now);
  if (peer && unapplied_.gathered() > 0 && version <= fetched() && settles) {
    unapplied_.settle_for(std::max(version, before_queue() + 1) - before_queue());
    resume_from_ = holder;
    check_built_at_ = now;
  } else if (ask_again_ == kNever) {
    ask_again_ = peer ? now : now + FeedPatience::kForDeltas + wait_for_round(region());
  } else if (peer && !download_ && !assembly_.begun()) {
    // Its pledge is of no use until this server has caught up, and the grace is short.
    ask_again_ = std::min(ask_again_, now + FeedPatience::kForDeltas);
  }
}

void FeedClient::try_stranger(Instant now, NodeId replica) {
  const bool is_fed = resume_from_ || (ask_again_ != kNever && unanswered_ <= FeedPatience::kChunkRetries);
  if (!loaded() || is_fed || now < next_stranger_at_) return;
  next_stranger_at_ = now + FeedPatience::kSlowLoad;
  ask(now, replica);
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
    auto [from, batch] = std::move(unread_batches_.extract(unread_batches_.begin()).mapped());
    const bool has_more = batch.more();
    on_deltas(now, from, std::move(batch));
    if (std::exchange(batch_weight_, 0) >= kWeightWorthARest && has_more) batch_began_ = now;
  }
  // A later batch has come, so the next one is lost rather than slow.
  const bool has_gap = !unread_batches_.empty() && !unapplied_.is_due() && !can_read_batch();
  if (has_gap && unanswered_ == 0 && !download_)
    ask_again_ = std::min(ask_again_, now + FeedPatience::kForDeltas);
  if (can_read_batch()) check_built_at_ = std::max(now + kBatchGap, rest_until_);
}

void FeedClient::widen_requests() { batches_ = std::min(kBatchesGrowth * batches_, kMostBatches); }

void FeedClient::note_repeat(Instant now, std::size_t bytes) {
  patience_.note_repeat(now, bytes, now < standing_.current_until);
  // The answer that it awaits may be queued behind this one.
  ask_again_ = std::max(ask_again_, now + std::min(patience_.queue_time(), FeedPatience::kForChunk));
}

void FeedClient::on_deltas(Instant now, NodeId from, wire::DeltaBatch batch) {
  const ConfigVersion before = fetched();
  // Even if a late copy holds some news, a later request has asked for that. To take it and ask again would
  // keep two answers on their way from then on.
  if (batch.after() < before) return note_repeat(now, batch.ByteSizeLong());
  if (batch.deltas().empty()) {
    if (batch.newest() > before) on_deltas_gone(now, from);
    return;
  }
  if (!loaded()) return;
  for (std::string& delta : *batch.mutable_deltas()) {
    const auto incoming = std::make_shared<Incoming>();
    incoming->pieces.push_back(std::move(delta));
    incoming->is_parsed_on_use = fetched() > before && now < standing_.current_until;
    if (!incoming->is_parsed_on_use) {
      incoming->parse();
      if (incoming->delta.version() != fetched() + 1) break;
    }
    unapplied_.add(incoming);
  }
  if (fetched() == before) return;
  sources_.note_ahead(from, batch.newest());
  more_is_coming_ = batch.more();
  if (!batch.more()) widen_requests();
  apply_or_gather(now, from, batch.newest());
}

void FeedClient::on_piece(Instant now, NodeId from, const wire::DeltaPiece& piece) {
  if (std::pair(piece.after(), piece.index()) < std::pair(fetched(), assembly_.first_missing()))
    note_repeat(now, piece.data().size());
  if (!loaded() || piece.after() != fetched() || unapplied_.is_due() || !assembly_.add(piece)) return;
  sources_.note_ahead(from, piece.newest());
  give_up_chunks();
  resume_from_.reset();
  unanswered_ = 0;
  ask_again_ = now + patience_.queue_time() + FeedPatience::kForChunk;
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

NodeId FeedClient::next_source() const {
  return sources_.next(loaded() ? &region() : nullptr, source_, unanswered_);
}

void FeedClient::advanced(Instant now, NodeId source) {
  give_up_chunks();
  assembly_ = {};
  resume_from_.reset();
  chunk_asked_at_ = kNever;
  unanswered_ = 0;
  sources_.forget_up_to(version());
  if (std::exchange(more_is_coming_, false)) {
    source_ = source;
    source_heard_ = now;
    ask_again_ = now + patience_.queue_time() + FeedPatience::kForChunk;
    return;
  }
  // A peer keeps no requests, so once it has nothing more the next one waits at a replica.
  const bool useful = source.role == Role::kAllocator || sources_.version_of(source) != 0;
  ask(now, useful ? source : next_source());
}

void FeedClient::ask(Instant now, NodeId source) {
  source_ = source;
  source_heard_ = now;
  more_is_coming_ = false;
  sends_chunks(source) ? ask_for_chunk(now, source) : ask_for_deltas(now, source);
  // A holder that does not deliver is forgotten until it is heard from again.
  if (unanswered_ > 0) sources_.forget(source);
}

void FeedClient::ask_for_deltas(Instant now, NodeId source) {
  wire::Envelope envelope;
  wire::DeltaRequest& request = *envelope.mutable_feed()->mutable_delta_request();
  request.set_after(fetched());
  request.set_piece(assembly_.first_missing());
  request.set_batches(batches_);
  outbox_.send(source, envelope);
  const bool behind = sources_.is_any_ahead() || download_ || assembly_.begun();
  const bool is_current = now < standing_.current_until;
  const Duration round = source.role == Role::kAllocator ? wait_for_round(region()) : 0s;
  ask_again_ =
      behind ? now + round + patience_.for_deltas(unanswered_, assembly_.begun(), is_current) : kNever;
}

}  // namespace tidegate

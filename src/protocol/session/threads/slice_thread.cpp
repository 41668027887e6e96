#include "session/threads/slice_thread.h"

#include <algorithm>

namespace tidegate {

SliceThread::SliceThread(NodeId self, SliceThreadId id, std::deque<ShardKeeper>& shards, Outbox& outbox,
                         ThreadExchange* exchange)
    : self_(self), id_(id), shards_(shards), outbox_(outbox), exchange_(exchange), links_(self, outbox) {
  if (exchange == nullptr) return;
  joint_ = std::make_unique<JointSender>(self, id, exchange->datagrams, outbox);
  // While the receiving thread has shards it has them all, and nobody to wait for.
  links_.share_paths(*joint_, id == kReceivingThread ? Links::Sending::kAlone : Links::Sending::kJointly);
}

bool SliceThread::enter(Instant now, ShardKeeper& shard) {
  now_ = std::max(now_, now);
  return shard.mailbox().thread() == id_ && shard.read_mail(now_, links_);
}

void SliceThread::receive(Instant now, NodeId from, const wire::SliceBundle& bundle) {
  stalls_.note(now);
  const bool from_server = from.role == Role::kServer;
  if (std::max(bundle.server(), bundle.owner()) >= kMaxNodeIndex ||
      (from_server && from.index != bundle.server()))
    return;
  const NodeId owner = allocator_id(static_cast<std::uint16_t>(bundle.owner()));
  if (owner == self_) {
    distribute(now, from, bundle);
  } else if (from_server || from == owner) {
    wire::Envelope envelope;
    *envelope.mutable_slice() = bundle;
    outbox_.send(from_server ? owner : server_id(static_cast<std::uint16_t>(bundle.server())), envelope);
  }
}

Owner* SliceThread::owner_here(std::size_t shard) const {
  return shard < shards_.size() && shards_[shard].mailbox().thread() == id_ ? shards_[shard].owner()
                                                                            : nullptr;
}

void SliceThread::prefetch_frames(const wire::SliceBundle& bundle) const {
  absl::InlinedVector<std::pair<Owner*, const wire::SliceFrame*>, kMaxShards> frames;
  for (const wire::SliceMessage& message : bundle.messages()) {
    if (Owner* const owner = owner_here(message.shard())) frames.emplace_back(owner, &message.frame());
  }
  for (int step = 0; step < Owner::kPrefetchSteps; ++step) {
    for (const auto& [owner, frame] : frames)
      owner->prefetch_frame(step, static_cast<ServerIndex>(bundle.server()), *frame);
  }
}

void SliceThread::prefetch_ticks(Instant now) const {
  absl::InlinedVector<Owner*, kMaxShards> due;
  for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
    Owner* const owner = owner_here(shard);
    if (owner != nullptr && now >= owner->next_deadline()) due.push_back(owner);
  }
  for (int step = 0; step < Owner::kPrefetchSteps; ++step) {
    for (Owner* const owner : due) owner->prefetch_tick(step, now);
  }
}

void SliceThread::distribute(Instant now, NodeId from, const wire::SliceBundle& bundle) {
  prefetch_frames(bundle);
  std::array<wire::SliceBundle*, kMostSliceThreads> parts{};
  for (const wire::SliceMessage& message : bundle.messages()) {
    if (message.shard() >= shards_.size()) continue;
    ShardKeeper& shard = shards_[message.shard()];
    if (enter(now, shard)) {
      shard.receive(from, bundle, message);
      continue;
    }
    const SliceThreadId thread = shard.mailbox().thread();
    if (parts[thread] == nullptr) parts[thread] = begin_part(thread, from, bundle);
    if (parts[thread] != nullptr) parts[thread]->add_messages()->MergeFrom(message);
  }
}

// Null if the thread can take no more.
wire::SliceBundle* SliceThread::begin_part(SliceThreadId thread, NodeId from,
                                           const wire::SliceBundle& whole) {
  std::unique_ptr<Parcel>& parcel = outgoing_[thread];
  if (!parcel) {
    if (exchange_->inboxes[thread].is_overrun(now_)) return nullptr;
    parcel = std::make_unique<Parcel>(now_);
    has_outgoing_ = true;
  }
  joint_->expect(static_cast<ServerIndex>(whole.server()), thread);
  return &parcel->add_part(from, whole);
}

void SliceThread::post_parcels() {
  if (!std::exchange(has_outgoing_, false)) return;
  for (SliceThreadId thread = 0; thread < kMostSliceThreads; ++thread) {
    if (outgoing_[thread] && exchange_->inboxes[thread].post(std::move(outgoing_[thread])))
      exchange_->host.wake_thread(thread);
  }
}

const wire::SliceBundle* SliceThread::receive_handed(Instant now) {
  while (!incoming_ || incoming_->is_read()) {
    incoming_ = exchange_->inboxes[id_].take();
    if (!incoming_) return nullptr;
  }
  stalls_.note(now);
  const auto [from, bundle] = incoming_->read();
  distribute(now, from, *bundle);  // A shard may have moved on meanwhile.
  joint_->finish(static_cast<ServerIndex>(bundle->server()));
  return bundle;
}

void SliceThread::tick(Instant now) {
  post_parcels();
  prefetch_ticks(now);
  bool is_needed = exchange_ != nullptr && id_ == kReceivingThread;
  for (ShardKeeper& shard : shards_) {
    if (!enter(now, shard)) continue;
    shard.tick();
    is_needed = exchange_ != nullptr;
  }
  stalls_.note(now);
  if (!is_needed) stalls_.rest();
  links_.flush(now_);
  if (joint_) joint_->flush(now_);
}

Instant SliceThread::next_deadline() const {
  Instant deadline = std::min(links_.next_deadline(), stalls_.next_deadline());
  if (exchange_ != nullptr) {
    if (has_outgoing_ || (incoming_ && !incoming_->is_read()) || !exchange_->inboxes[id_].is_empty())
      return kLongAgo;
    deadline = std::min(deadline, joint_->next_deadline());
  }
  for (const ShardKeeper& shard : shards_) {
    if (shard.mailbox().thread() == id_) deadline = std::min(deadline, shard.next_deadline());
  }
  return deadline;
}

}  // namespace tidegate

#include "session/threads/slice_thread.h"

#include <algorithm>

namespace tidegate {
namespace {

wire::SliceBundle with_only(const wire::SliceMessage& message, const wire::SliceBundle& bundle) {
  wire::SliceBundle part;
  part.set_thread(bundle.thread());
  part.set_server(bundle.server());
  part.set_owner(bundle.owner());
  part.set_stamp(bundle.stamp());
  if (bundle.has_echo()) part.set_echo(bundle.echo());
  part.set_lost(bundle.lost());
  part.set_number(bundle.number());
  part.set_more_copies(bundle.more_copies());
  *part.add_messages() = message;
  return part;
}

}  // namespace

bool SliceThread::enter(Instant now, ShardKeeper& shard) {
  now_ = std::max(now_, now);
  return shard.mailbox().thread() == id_ && shard.read_mail(now_, links_);
}

void SliceThread::receive(Instant now, NodeId from, const wire::SliceBundle& bundle) {
  const bool from_server = from.role == Role::kServer;
  if (std::max(bundle.server(), bundle.owner()) >= kMaxNodeIndex ||
      (from_server && from.index != bundle.server()))
    return;
  const NodeId owner = allocator_id(static_cast<std::uint16_t>(bundle.owner()));
  if (owner == self_) {
    for (const wire::SliceMessage& message : bundle.messages()) {
      if (message.shard() >= shards_.size()) continue;
      if (ShardKeeper& shard = shards_[message.shard()]; enter(now, shard)) {
        shard.receive(from, bundle, message);
      } else {
        shard.mailbox().post(now, ShardMailbox::Stray{from, with_only(message, bundle)});
      }
    }
  } else if (from_server || from == owner) {
    wire::Envelope envelope;
    *envelope.mutable_slice() = bundle;
    outbox_.send(from_server ? owner : server_id(static_cast<std::uint16_t>(bundle.server())), envelope);
  }
}

void SliceThread::tick(Instant now) {
  for (ShardKeeper& shard : shards_) {
    if (enter(now, shard)) shard.tick();
  }
  links_.flush(now_);
  lateness_.set(links_.lateness());
}

Instant SliceThread::next_deadline() const {
  Instant deadline = links_.next_deadline();
  for (const ShardKeeper& shard : shards_) {
    if (shard.mailbox().thread() == id_) deadline = std::min(deadline, shard.next_deadline());
  }
  return deadline;
}

}  // namespace tidegate

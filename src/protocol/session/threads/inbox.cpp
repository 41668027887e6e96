#include "session/threads/inbox.h"

namespace tidegate {
namespace {

// By this age a frame's sender has repeated it, and the packets that it asks tokens for are gone.
constexpr Duration kLongestWait = 250ms;

google::protobuf::ArenaOptions in_large_blocks() {
  google::protobuf::ArenaOptions options;
  options.start_block_size = options.max_block_size = 32768;
  return options;
}

}  // namespace

Parcel::Parcel(Instant now) : begun_(now), arena_(in_large_blocks()) {}

wire::SliceBundle& Parcel::add_part(NodeId from, const wire::SliceBundle& whole) {
  wire::SliceBundle& part = *google::protobuf::Arena::CreateMessage<wire::SliceBundle>(&arena_);
  part.set_server(whole.server());
  part.set_owner(whole.owner());
  part.set_stamp(whole.stamp());
  if (whole.has_echo()) part.set_echo(whole.echo());
  part.set_lost(whole.lost());
  part.set_number(whole.number());
  part.set_more_copies(whole.more_copies());
  parts_.push_back({from, &part});
  return part;
}

bool ThreadInbox::is_overrun(Instant now) const { return waiting_since_.get() < now - kLongestWait; }

bool ThreadInbox::post(std::unique_ptr<Parcel> parcel) {
  const std::scoped_lock lock(mutex_);
  parcels_.push_back(std::move(parcel));
  waiting_since_.update(parcels_.front()->begun());
  return parcels_.size() == 1;
}

std::unique_ptr<Parcel> ThreadInbox::take() {
  const std::scoped_lock lock(mutex_);
  if (parcels_.empty()) return nullptr;
  std::unique_ptr<Parcel> first = std::move(parcels_.front());
  parcels_.pop_front();
  waiting_since_.set(parcels_.empty() ? kNever : parcels_.front()->begun());
  return first;
}

}  // namespace tidegate

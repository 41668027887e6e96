#include "session/service.h"

#include "base/slots.h"

namespace tidegate {

bool SliceService::set_region(Instant now, const Region& region) {
  const bool same_roster =
      region.roster_version == region_.roster_version && region.servers.size() == region_.servers.size();
  region_ = region;
  if (same_roster || (owner_ && owner_->follow_roster(now, region))) return true;
  owner_.reset();
  return false;
}

void SliceService::set_limits(Instant now, GroupId group, const GroupLimits& limits) {
  cover_slot(limits_, group);
  if (limits_[group] == limits) return;
  limits_[group] = limits;
  if (owner_) owner_->accounts().limits_changed(now, group);
}

void SliceService::set_owner_lease(Instant now, const OwnerLease& owner_lease) {
  if (owner_lease.ballot != last_ballot_ || now >= owner_lease_until_) owner_.reset();
  if (owner_lease.ballot > last_ballot_ && now < owner_lease.until) {
    last_ballot_ = owner_lease.ballot;
    owner_ = std::make_unique<Owner>(now, owner_lease.ballot, region_, limits_, outbox_, stats_, planner_);
  }
  owner_lease_until_ = owner_lease.until;
  if (owner_) owner_->set_owner_lease(now, owner_lease);
}

void SliceService::receive(Instant now, NodeId from, const wire::SliceMessage& message) {
  if (message.has_to_host()) return relay(from, message);
  const bool from_server = from.role == Role::kServer;
  if (message.server() >= kMaxNodeIndex || (from_server && from.index != message.server())) return;
  const NodeId owner = owner_of(message.channel());
  if (owner == self_) {
    if (owner_ && now < owner_lease_until_) owner_->receive(now, from, message);
  } else if (from_server || from == owner) {
    wire::Envelope envelope;
    *envelope.mutable_slice() = message;
    outbox_.send(from_server ? owner : server_id(static_cast<std::uint16_t>(message.server())), envelope);
  }
}

// Between a server and a host that cannot reach each other.
void SliceService::relay(NodeId from, const wire::SliceMessage& message) {
  std::uint32_t sender = message.server();
  std::uint32_t receiver = message.to_host().host();
  if (message.to_host().from_host()) std::swap(sender, receiver);
  if (from.role != Role::kServer || from.index != sender || receiver >= kMaxNodeIndex) return;
  wire::Envelope envelope;
  *envelope.mutable_slice() = message;
  outbox_.send(server_id(static_cast<std::uint16_t>(receiver)), envelope);
}

void SliceService::tick(Instant now) {
  if (now >= owner_lease_until_) owner_.reset();
  if (owner_) owner_->tick(now);
}

void SliceService::collect_stranded(std::vector<Stranded>& stranded) {
  if (owner_) owner_->accounts().collect_stranded(stranded);
}

}  // namespace tidegate

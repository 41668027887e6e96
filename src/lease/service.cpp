#include "lease/service.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate {
namespace {

constexpr Duration kPresenceGap = 200ms;

}  // namespace

bool PeerRecord::is_serving(Instant now) const { return serving && now - heard < 4 * kPresenceGap; }

LeaseService::LeaseService(Instant now, NodeId self, std::uint64_t seed, Outbox& outbox)
    : self_(self),
      start_(now),
      outbox_(self, outbox),
      stamper_(now, lease::scramble(seed)),
      desk_(now, roster_, stamper_, outbox_),
      nominee_(self, roster_, stamper_, ~seed, outbox_),
      next_presence_(now) {}

void LeaseService::set_region(Instant now, const Region& region) {
  const bool same_roster = roster_.version() == region.roster_version && !quorum_.members().empty();
  roster_ = lease::Roster(region);
  quorum_ = lease::Quorum(region);
  nominee_.set_quorum(quorum_);
  if (!same_roster) desk_.roster_changed();
  settle(now);
}

void LeaseService::resign(Instant now) {
  nominee_.resign();
  settle(now);
}

void LeaseService::set_version(std::uint64_t version) {
  version_ = version;
  desk_.set_version(version);
  introductions_.set_version(version);
}

void LeaseService::set_consensus(Instant now, bool current, std::optional<NodeId> leader) {
  if (current == current_ && leader == leader_) return;
  current_ = current;
  leader_ = leader;
  settle(now);
}

Instant LeaseService::opens_at() const {
  if (!current_ || !quorum_.seat_of(self_)) return kNever;
  return start_ + lease::replica_start_wait(quorum_.members().size());
}

void LeaseService::receive(Instant now, NodeId from, const wire::LeaseMessage& message) {
  dispatch(now, from, message);
  settle(now);
}

void LeaseService::dispatch(Instant now, NodeId from, const wire::LeaseMessage& message) {
  if (message.has_heartbeat()) {
    if (from.role != Role::kServer) return;
    check_clock(now, message.heartbeat().echo(), message.heartbeat().held_us());
    desk_.is_current(now) ? introductions_.forget() : introductions_.on_heartbeat(from, message.heartbeat());
    desk_.on_heartbeat(now, from, message.heartbeat());
    return;
  }
  if (!quorum_.seat_of(from)) return;
  if (message.has_roll_call()) {
    check_clock(now, message.roll_call().echo(), message.roll_call().held_us());
    desk_.on_roll_call(now, from, message.roll_call(), leader_.value_or(from) == from);
  }
  if (message.has_roll_call_reply()) nominee_.on_reply(now, from, message.roll_call_reply());
  if (message.has_presence())
    peers_[from] = {now, message.presence().serving(), message.presence().version()};
}

// A replica whose clock has stood still would pass on vouches that have run out, and trust its mandate.
void LeaseService::check_clock(Instant now, std::uint64_t echo, std::uint32_t held_us) {
  const auto echoed = stamper_.read(now, echo);
  if (!echoed || !lease::shows_stopped_clock(now - *echoed, held_us)) return;
  stamper_.void_stamps(now);
  desk_.clock_stopped();
  nominee_.resign();
}

// Brings the desk and the nominee in line with whatever has just changed.
void LeaseService::settle(Instant now) {
  open_ = serving(now);
  desk_.set_open(open_);
  if (!open_ || leader_ != self_) {
    nominee_.resign();
  } else if (nominee_.is_beaten(now, desk_.promised())) {
    nominee_.stand(now, desk_.promised());
  }
  nominee_.tick(now);
  outbox_.deliver([&](const wire::LeaseMessage& message) { dispatch(now, self_, message); });
}

void LeaseService::tick(Instant now) {
  settle(now);
  desk_.tick(now);
  if (now >= next_presence_) announce(now);
}

void LeaseService::announce(Instant now) {
  next_presence_ = now + kPresenceGap;
  lease::Sender sender(outbox_);
  wire::Presence& presence = *sender.message().mutable_presence();
  presence.set_serving(open_);
  presence.set_version(version_);
  for (const NodeId replica : quorum_.members()) {
    if (replica != self_) sender.send(replica);
  }
}

Instant LeaseService::next_deadline() const {
  return std::min(
      {next_presence_, desk_.next_deadline(), nominee_.next_deadline(), open_ ? kNever : opens_at()});
}

PeerRecord LeaseService::peer(NodeId replica) const {
  const auto found = peers_.find(replica);
  return found == peers_.end() ? PeerRecord{} : found->second;
}

}  // namespace tidegate

#include "consensus/routing/detours.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tidegate::consensus {
namespace {

// An ordinary election is over by then.
constexpr Duration kSeekAfter = 100ms;

// Replicas that have nothing else to say still exchange their directories within this time.
constexpr Duration kPeerIsAliveFor = 500ms;

// A leader that hears a follower has repeated its entries by then. An owner may not lack them for long.
constexpr Duration kStuckAfter = 300ms;

constexpr Duration kUnheardAfter = 100ms;
constexpr Duration kDetourLife = 150ms;

// Nothing shows that the direct stream works again. So such a detour ends this long after it was last needed.
constexpr Duration kAppendDetourLife = 60s;

}  // namespace

Detours::Detours(Instant now, NodeIndex self, AddressOf address_of, Outbox& outbox)
    : self_(self), address_of_(std::move(address_of)), outbox_(outbox), now_(now), led_at_(now) {}

void Detours::advance(Instant now, bool has_leader) {
  now_ = now;
  if (has_leader) led_at_ = now;
}

std::optional<Message> Detours::receive(NodeIndex from, const Message& message) {
  peers_[from].heard_at = now_;
  if (message.has_gate_answer() || message.has_vote_result()) peers_[from].answered_at = now_;
  if (message.has_append()) peers_[from].stable = message.append().stable();
  if (message.has_snapshot_chunk() || !message.append().entries().empty()) peers_[from].stuck_since = kNever;
  if (!message.has_detour()) return std::nullopt;
  const wire::Detour& detour = message.detour();
  if (detour.to() != self_) {
    pass_on(from, detour);
    return std::nullopt;
  }
  Message inner;
  if (detour.from() >= kMaxNodeIndex || detour.from() == self_ || !inner.ParseFromString(detour.message()))
    return std::nullopt;
  if (detour.unheard() || !hears(detour.from())) {
    Peer& sender = peers_[detour.from()];
    sender.relay = from;
    sender.relay_until = now_ + kDetourLife;
  }
  return inner;
}

// To a relay that is behind, the name may still mean a process that has been replaced.
void Detours::pass_on(NodeIndex from, const wire::Detour& detour) {
  if (detour.from() == from && detour.to() < kMaxNodeIndex && detour.address() == address_of_(detour.to()))
    post(detour.to(), detour);
}

bool Detours::seems_unheard(NodeIndex to, const Message& message) {
  Peer& peer = peers_[to];
  if (message.has_gate_ask() || message.has_vote())
    return now_ >= led_at_ + kSeekAfter && now_ >= peer.answered_at + kPeerIsAliveFor;
  if (!message.has_append_result()) return false;
  const std::uint64_t last_index = message.append_result().last_index();
  const bool is_stuck = std::exchange(peer.last_index, last_index) == last_index && last_index < peer.stable;
  peer.stuck_since = is_stuck ? std::min(peer.stuck_since, now_) : kNever;
  return now_ - kStuckAfter >= peer.stuck_since;
}

void Detours::send(NodeId to, const wire::Envelope& envelope) {
  outbox_.send(to, envelope);
  if (to.role != Role::kAllocator) return;
  const Message& message = envelope.consensus();
  const bool starved = (message.has_append() || message.has_snapshot_chunk()) && relays_appends(to.index);
  std::vector<NodeIndex> relays;
  if (seems_unheard(to.index, message)) {
    for (const auto& [replica, peer] : peers_) {
      if (replica != to.index && now_ < peer.heard_at + kPeerIsAliveFor) relays.push_back(replica);
    }
  } else if (in_use(to.index)) {
    relays.push_back(peers_.at(to.index).relay);
  } else if (starved) {
    relays.push_back(peers_.at(to.index).append_relay);
  }
  if (relays.empty()) return;

  wire::Detour detour;
  detour.set_from(self_);
  detour.set_to(to.index);
  detour.set_address(address_of_(to.index));
  detour.set_unheard(starved || !hears(to.index));
  detour.set_message(message.SerializeAsString());
  for (const NodeIndex relay : relays) post(relay, detour);
}

void Detours::post(NodeIndex to, const wire::Detour& detour) {
  wire::Envelope envelope;
  *envelope.mutable_consensus()->mutable_detour() = detour;
  outbox_.send(allocator_id(static_cast<std::uint16_t>(to)), envelope);
}

void Detours::relay_appends(NodeIndex replica, NodeIndex relay) {
  peers_[replica].append_relay = relay;
  peers_[replica].append_relay_until = now_ + kAppendDetourLife;
}

bool Detours::relays_appends(NodeIndex replica) const {
  const auto peer = peers_.find(replica);
  return peer != peers_.end() && now_ < peer->second.append_relay_until;
}

void Detours::keep_relaying_appends() {
  for (const auto& [replica, peer] : peers_) {
    if (relays_appends(replica)) relay_appends(replica, peer.append_relay);
  }
}

bool Detours::in_use(NodeIndex replica) const {
  const auto peer = peers_.find(replica);
  return peer != peers_.end() && now_ < peer->second.relay_until;
}

bool Detours::hears(NodeIndex replica) const {
  const auto peer = peers_.find(replica);
  return peer != peers_.end() && now_ < peer->second.heard_at + kUnheardAfter;
}

}  // namespace tidegate::consensus

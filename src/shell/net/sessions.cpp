#include "net/sessions.h"

#include <utility>

#include "wire/features.h"

namespace tidegate {
namespace {

using Verdict = Opened::Verdict;

// As the level rises, peers that have yet to hear of it lose nothing.
constexpr Duration kClearOutlastsLevelBy = 2s;

// Tells a node of the last release why it gets no answers. It has no body, and so gets none itself.
std::string level_notice(const Credentials& own, NodeId to) {
  wire::Envelope notice;
  notice.set_level(level_to_wire(kSealedTraffic.since));
  return seal_frame(own.keys, own.self, to, notice);
}

}  // namespace

Sessions::Sessions(NodeId self, Keyring keys)
    : own_(std::make_shared<const Credentials>(Credentials{self, std::move(keys)})),
      peers_(std::size_t{2} * kMaxNodeIndex),
      takes_clear_until_(own_->keys.may_speak_in_clear() ? kNever : kLongAgo),
      revoked_by_(self) {}

std::unique_lock<std::mutex> Sessions::lock(NodeId node, Peer*& peer) {
  peer = &peers_.at(node.index + (node.role == Role::kAllocator ? kMaxNodeIndex : 0));
  std::unique_lock held(peer->mutex);
  if (!peer->sessions) {
    const std::scoped_lock reading(own_mutex_);
    peer->own = own_;
    peer->sessions = std::make_unique<PeerSessions>(node);
  }
  return held;
}

void Sessions::publish(Credentials credentials) {
  {
    const std::scoped_lock replacing(own_mutex_);
    own_ = std::make_shared<const Credentials>(std::move(credentials));
  }
  for (Peer& peer : peers_) {
    const std::scoped_lock held(peer.mutex);
    if (!peer.sessions) continue;
    peer.own = own_;
    peer.sessions->follow(*own_);
  }
}

void Sessions::set_keys(Keyring keys) {
  if (keys == own_->keys) return;
  is_revoked_ = false;
  revoked_by_ = own_->self;
  if (!keys.may_speak_in_clear()) takes_clear_until_ = kLongAgo;
  if (keys.may_speak_in_clear() && !has(level_, kSealedTraffic)) takes_clear_until_ = kNever;
  publish({own_->self, std::move(keys), own_->serials});
}

void Sessions::set_serials(const KeySerials& serials) {
  if (serials != own_->serials) publish({own_->self, own_->keys, serials});
}

void Sessions::set_level(Instant now, Level level) {
  if (level <= level_) return;
  level_ = level;
  if (has(level, kSealedTraffic) && takes_clear_until_.load() == kNever)
    takes_clear_until_ = has_taken_clear_ ? now + kClearOutlastsLevelBy : kLongAgo;
}

bool Sessions::speaks_in_clear_to(const Peer& peer) const {
  return takes_clear_until_.load() == kNever && !peer.speaks_sealed;
}

bool Sessions::speaks_in_clear_to(NodeId peer) {
  Peer* entry = nullptr;
  const auto held = lock(peer, entry);
  return speaks_in_clear_to(*entry);
}

Identity Sessions::guess(NodeId peer) {
  Peer* entry = nullptr;
  const auto held = lock(peer, entry);
  return entry->sessions->guess(*entry->own);
}

std::optional<std::string> Sessions::seal(Instant now, NodeId to, std::string payload) {
  Peer* peer = nullptr;
  const auto held = lock(to, peer);
  if (speaks_in_clear_to(*peer)) return seal_packed(peer->own->keys, peer->own->self, to, std::move(payload));
  return peer->sessions->seal(now, *peer->own, std::move(payload));
}

Opened Sessions::open(Instant now, std::string_view bytes, std::string& room) {
  if (bytes.size() < kFrameOverhead) return {};
  const auto [version, sender] = FrameHeader::read(bytes);
  Peer* peer = nullptr;
  const auto held = lock(sender, peer);
  if (version != kSealedVersion) return open_clear(now, *peer, bytes);
  Opened opened = peer->sessions->open(now, *peer->own, bytes, room);
  if (opened.verdict == Verdict::kFresh || (opened.verdict == Verdict::kHandshake && !opened.answers.empty()))
    peer->speaks_sealed = peer->sessions->has_session();
  if (opened.is_revocation && !peer->own->keys.has_cluster_key()) {
    const NodeId last = revoked_by_.exchange(sender);
    if (sender.role == Role::kAllocator || (last != sender && last != peer->own->self)) is_revoked_ = true;
  }
  return opened;
}

Opened Sessions::open_clear(Instant now, Peer& peer, std::string_view bytes) {
  const Credentials& own = *peer.own;
  const std::optional<Frame> frame =
      own.keys.has_cluster_key() ? open_frame(own.keys, own.self, bytes) : std::nullopt;
  if (!frame) return {};
  if (frame->is_level_notice()) return {Verdict::kHandshake, {frame->sender}};
  if (takes_clear(now)) {
    has_taken_clear_ = true;
    peer.speaks_sealed = false;
    return {Verdict::kFresh, *frame};
  }
  Opened opened = peer.sessions->turn_away(now, own);
  if (!opened.answers.empty()) opened.answers.push_back(level_notice(own, frame->sender));
  return opened;
}

}  // namespace tidegate

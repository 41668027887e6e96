#include "node/split_watch.h"

#include <fmt/core.h>

#include "node/fleet_status.h"

namespace tidegate {

std::uint64_t SplitWatch::own_digest() const { return config_.digest_at(config_.version()).value_or(0); }

void SplitWatch::note(Instant now, NodeId peer, const wire::Presence& presence) {
  if (presence.digest() == 0) return;
  Peer& known = peers_[peer];
  known.heard = now;
  if (known.version > config_.version() && known.version < presence.version()) return;
  compare(known);
  known.version = presence.version();
  known.digest = presence.digest();
  compare(known);
}

void SplitWatch::compare(Peer& peer) const {
  if (const auto own = config_.digest_at(peer.version); own && peer.digest != 0)
    peer.differs = *own != peer.digest;
}

std::optional<std::string> SplitWatch::problem(Instant now, NodeId self) const {
  std::string names;
  for (const auto& [id, peer] : peers_) {
    if (peer.differs && now < peer.heard + kSilentAfter) names += " " + to_string(id);
  }
  if (names.empty()) return std::nullopt;
  return fmt::format("allocators hold other groups than {} at the same version; see docs/recovery.md:{}",
                     to_string(self), names);
}

}  // namespace tidegate

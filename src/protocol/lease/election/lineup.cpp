#include "lease/election/lineup.h"

#include <algorithm>
#include <utility>

#include "lease/timing.h"

namespace tidegate {

bool PeerRecord::is_serving(Instant now) const { return serving && now - heard < 4 * lease::kPresenceGap; }

namespace lease {
namespace {

constexpr Duration kSilentAfter = 2 * kPresenceGap;

// A replica that keeps failing would cost its shards a takeover each time.
constexpr Duration kFirstProbation = 2s;
constexpr Duration kLongestProbation = 300s;
constexpr int kProbationFactor = 4;

}  // namespace

// Reads the shard's position among all, from 0 to 1, as digits. Each picks one of the seats that are left.
std::size_t place_in_line(Shard shard, std::size_t seat, std::size_t seats) {
  std::size_t position = shard.id;
  for (std::size_t place = 0; place < seats; ++place) {
    position *= seats - place;
    const std::size_t picked = position / shard.map.count;
    if (picked == seat) return place;
    if (picked < seat) --seat;
    position %= shard.map.count;
  }
  return seats;
}

void Lineup::note(NodeId replica, const PeerRecord& record) {
  Peer& peer = peers_[replica];
  if (record.heard - peer.record.heard > kSilentAfter) peer.sound_since = kNever;
  // Half the margin at which it would be unseated again.
  const bool is_sound =
      record.takes_offers && std::uint64_t{record.placement} * 8 >= std::uint64_t{placement_} * 7;
  peer.sound_since = is_sound ? std::min(peer.sound_since, record.heard) : kNever;
  peer.record = record;
}

PeerRecord Lineup::peer(NodeId replica) const {
  const auto found = peers_.find(replica);
  return found == peers_.end() ? PeerRecord{} : found->second.record;
}

void Lineup::note_fall(Instant now, NodeId replica) {
  Peer& peer = peers_[replica];
  peer.sound_since = kNever;
  // Its shards go to several others, one after another.
  if (now - peer.fell_at < kFirstProbation) return;
  peer.fell_at = now;
  peer.probation.note(
      now, std::clamp(kProbationFactor * peer.probation.at(now), kFirstProbation, kLongestProbation));
}

std::size_t Lineup::place_of(ShardId shard, NodeId replica) const {
  return place_in_line({shards_, shard}, quorum_.seat_of(replica).value_or(SIZE_MAX), quorum_.voters());
}

// The better placed go first, and among equals the shard's own order holds. The leader is likely to be the
// first that is fit, so it begins if there has been no owner.
int Lineup::turn(Instant now, ShardId shard, std::optional<NodeId> owner) const {
  const auto order = [&](NodeId replica) {
    return std::pair(owner || replica != leader_, place_of(shard, replica));
  };
  return static_cast<int>(std::ranges::count_if(quorum_.members(), [&](NodeId replica) {
    const PeerRecord other = peer(replica);
    if (replica == self_ || replica == owner || now - other.heard > kSilentAfter) return false;
    return outdoes(other.placement, placement_) ||
           (!outdoes(placement_, other.placement) && order(replica) < order(self_));
  }));
}

bool Lineup::may_inherit(Instant now, NodeId replica) const {
  const auto peer = peers_.find(replica);
  return peer != peers_.end() && now - peer->second.record.heard <= kSilentAfter &&
         now - peer->second.probation.at(now) >= peer->second.sound_since;
}

// A shard only ever moves up its order, so the moves come to an end.
Offer Lineup::offer(Instant now, ShardSet shards, const Ballots& owners) const {
  absl::InlinedVector<NodeId, 9> line{self_};
  for (const NodeId replica : quorum_.members()) {
    if (replica != self_ && may_inherit(now, replica)) line.push_back(replica);
  }
  for (const NodeId heir : line) {
    if (owners.owned_by(heir).count() + 1 >= owners.owned_by(self_).count()) continue;
    Offer offer{.heir = heir};
    for_each_shard(shards, [&](ShardId shard) {
      offer.shards[shard] =
          std::ranges::min(line, {}, [&](NodeId id) { return place_of(shard, id); }) == heir;
    });
    if (offer.shards.any()) return offer;
  }
  return {};
}

}  // namespace lease
}  // namespace tidegate

#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/node_id.h"
#include "base/shard_set.h"
#include "base/time.h"

namespace tidegate {

inline constexpr Duration kLeaseLength = 400ms;  // L
inline constexpr Duration kGraceLength = 400ms;  // G

// No owner lets a pool take longer to pay for a token, from the token's use.
inline constexpr Duration kLongestTokenDebt = 400ms;

// A server whose clock stops has been sent two reminders by each replica within this time and a round trip.
inline constexpr Duration kRemindedWithin = 160ms;

// Names one spell of one replica as the owner of some shards. For each shard the highest ballot wins. None is
// used twice, and 0 means none.
using Ballot = std::uint64_t;

// Who owns some shards, as far as a server knows, and how to get there.
struct OwnerRoute {
  Ballot ballot = 0;  // The highest heard of. Grants under a lower one must be ignored.
  ShardSet shards = kEveryShard;
  std::optional<NodeId> via;  // The replica to send slice messages to: the owner, or one that reaches it.
  Duration round_trip{};  // Of the last heartbeat to that replica. Those never queue behind slice messages.
  bool is_lossy = false;  // That replica's answers have lately been lost or slow. False without `via`.

  bool operator==(const OwnerRoute&) const = default;
};

// What a server may rely on, on its own clock. This is all that the slices know of leases.
//
// The instants only rise, but for a revocation. A server that learns that its clock has stood still, as a
// paused virtual machine's does, cannot tell how old anything that it holds is. So in one step `lease_until`
// goes back to at least G before the present, which ends the lease and its grace, and every other instant
// that rests on a peer's word goes back too. `lease` stays until a lease with a new identity follows. Whoever
// enforces them must therefore:
//  - replace its copy with each new one, never keep the later of two instants;
//  - before the next packet, give up all that it drew on the old instants: slices, tokens, workers' budgets;
//  - after a wake, let waiting control messages be read before waiting packets are admitted.
struct LeaseTerms {
  std::uint64_t lease = 0;            // The newest lease's identity, never reused; 0 before the first.
  Instant lease_until = kLongAgo;     // Once passed, it rises again only if no owner can have noticed.
  Instant vouched_until = kLongAgo;   // Nobody is headless before this: slices may pass the even share.
  Instant headless_until = kLongAgo;  // Nobody is vouched for before this: the even share is safe.
  Instant pledged_until = kLongAgo;   // This server does not vouch before this.
  bool keeps_slices = false;          // While it is headless, by the operator's choice and against the caps.

  // A shorter lease within the lease, for the part of each slice above the even share. It never outlasts the
  // lease, and never resumes: the next has a higher identity, within a round trip if the server is healthy.
  // It counts for slices only once the owner has confirmed that it has heard of it. No token outlasts it.
  std::uint64_t short_lease = 0;
  Instant short_lease_until = kLongAgo;

  // Before this, a packet passes if neither of its addresses is in a group, or only in shadow or unlimited
  // ones. From then on it is dropped, because they may have been given a cap since the server last heard.
  Instant uncapped_until = kLongAgo;

  // From the one to the other, every packet passes, by the operator's choice.
  Instant open_from = kLongAgo;
  Instant open_until = kLongAgo;

  absl::InlinedVector<OwnerRoute, 6> owners;  // Highest ballot first. No shard is in two.

  bool operator==(const LeaseTerms&) const = default;
  [[nodiscard]] bool is_open(Instant now) const { return now < open_until && now >= open_from; }

  // Its ballot is 0 if the server has heard of none.
  [[nodiscard]] OwnerRoute owner(ShardId shard) const {
    for (const OwnerRoute& route : owners) {
      if (route.shards[shard]) return route;
    }
    return {};
  }
};

// A proof that a server held no lease at `proved_at`, on the owner's clock.
struct Silence {
  std::uint16_t server = 0;
  Instant lease_ended_by;  // Every lease that it held before `proved_at` had run out by then.
  Instant proved_at;
};

// What the owner of some shards may rely on, on its own clock. It is any one replica, not always the Raft
// leader. Its roster is no older than any earlier owner's, but its other configuration may be a little over a
// second behind.
struct OwnerLease {
  Ballot ballot = 0;              // 0 unless a majority of replicas has promised this replica's ballot.
  ShardSet shards = kEveryShard;  // It says nothing of the others.
  Instant until = kLongAgo;       // The owner does nothing from then on; if it passes, a new ballot follows.
  Instant vouched_until = kLongAgo;  // Nobody is headless before this.
  std::vector<Silence> silences;     // The newest proof, under this ballot, for each server that has one.

  // The same for short leases. A proof covers each short lease that the owner had heard of by `proved_at`,
  // and frees what was granted under it above the even share. The owner must still send that cut: a server
  // whose clock stood still for under a round trip learns of it in no other way.
  std::vector<Silence> short_silences;

  // The longest that a pool may take to pay for a token, from its use: under this owner, and earlier ones.
  Duration token_debt = kLongestTokenDebt;
  Duration inherited_token_debt = kLongestTokenDebt;

  // The shards are soon to be offered to another replica, which would have to wait out their pools' debts.
  bool is_moving = false;
};

[[nodiscard]] constexpr NodeId owner_of(Ballot ballot) {
  return allocator_id(static_cast<std::uint16_t>(ballot % kMaxNodeIndex));
}

}  // namespace tidegate

#pragma once

#include <deque>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "allocate/queue_reserves.h"
#include "base/region.h"
#include "base/shard_map.h"
#include "wire/outbox.h"

namespace tidegate {

// The reserves that nodes tell each other of. Owners tell the replicas, as a server that is cut off behind
// its queue cannot tell their successors. They tell the servers of a lost one's, for an outage and for
// replicas that all restart. For what servers tell, see PeerReserves.
//
// The teller may die before a replica starts, so its hearers repeat its word to the replicas. Such hearsay
// replaces no note, is not passed on, and lapses within a second. So no echo can keep a reserve alive.
class ReserveNotes {
 public:
  ReserveNotes(NodeId self, Outbox& outbox) : self_(self), outbox_(outbox) {}

  void share(Instant now, const Region& region, std::span<const KeptReserve> own);
  void receive(Instant now, const wire::ReserveNotice& notice);

  // While nobody can repeat them, the notes that owners would keep for good do not lapse.
  void prolong(Instant now);

  [[nodiscard]] std::vector<KeptReserve> of(Instant now, Shard shard) const;

 private:
  struct Note {
    KeptReserve reserve;
    Instant lapses_at = kLongAgo;
    bool is_own = false;
  };

  [[nodiscard]] std::vector<KeptReserve> to_pass_on(const Region& region) const;
  void tell(Instant now, const auto& nodes, std::span<const KeptReserve> news, bool is_hearsay);

  NodeId self_;
  Outbox& outbox_;
  std::map<KeptReserve::Key, Note> notes_;
  std::deque<Note> hearsay_;
  Instant next_repeat_ = kLongAgo;
  unsigned repeats_ = 0;
};

}  // namespace tidegate

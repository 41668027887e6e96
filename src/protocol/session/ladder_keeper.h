#pragma once

#include <cstdint>
#include <vector>

#include "base/region.h"
#include "datapath/gate_table.h"
#include "lease/terms.h"

namespace tidegate {

// Works out for how long a server is sure of its slices, from its lease and from what the shards' owners know
// of that lease. There is one Ladder for all shards, so that packet cores check one deadline. It therefore
// goes by the shard that knows the least.
class LadderKeeper {
 public:
  explicit LadderKeeper(GateTable& gates) : gates_(gates), owners_(gates.shards().count) {}

  void set_region(Instant now, const Region& region);
  void set_terms(Instant now, const LeaseTerms& terms);
  [[nodiscard]] const LeaseTerms& terms() const { return terms_; }

  // Call it before greeting a shard's owner. It gives up whatever an earlier owner may have taken back.
  void meet_owner(Instant now, ShardId shard);

  // The shard's owner goes by this server's roster, and so keeps as much back for it.
  void agree_on_roster(Instant now, ShardId shard);

  // The shard's owner has heard of this short lease, and has sent every cut that it made on an earlier one.
  void confirm_short_lease(Instant now, ShardId shard, std::uint64_t short_lease);

  // The shard's owner has given the server its default slice.
  void note_welcome(ShardId shard) { owners_[shard].has_welcomed = true; }
  [[nodiscard]] bool is_welcomed_by_all() const;

  // Gives up every slice, and allows none until rejoin().
  void leave(Instant now);
  void rejoin() { leaving_ = false; }
  [[nodiscard]] bool is_leaving() const { return leaving_; }

 private:
  struct OwnersView {
    std::uint64_t short_lease = 0;  // The last that it has confirmed.
    Share even = 0;                 // No more than the even share by its roster.
    Share alone = 0;                // No more than it keeps back for this server.
    bool has_welcomed = false;      // Under `held_lease_`. An earlier owner's welcome counts too.
  };

  void forfeit(Instant now);
  void update(Instant now);

  GateTable& gates_;
  std::vector<OwnersView> owners_;  // By shard.
  LeaseTerms terms_;
  Ladder ladder_;
  Share alone_ = 0;               // By the newest limits.
  std::uint64_t held_lease_ = 0;  // The lease under which the slices were granted.
  bool leaving_ = false;
};

}  // namespace tidegate

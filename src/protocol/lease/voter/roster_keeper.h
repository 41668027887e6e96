#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>

#include "base/region.h"
#include "lease/voter/service.h"
#include "wire/config.pb.h"

namespace tidegate {

// Takes joining and leaving servers, and new limits, through the steps that follow an operator's command. It
// runs on the leader, and a new leader starts every wait afresh.
//
// A newcomer is admitted once no server can still be using the larger even share of the smaller roster.
// That takes enough leased servers on the new roster to vouch, which leaves too few to pledge under the old
// one, and then time for the others' leases and pledges to end. A leaver is removed only well after it has
// stopped, because the even share rises when it goes.
//
// The old limits end only once every server that may be forwarding has obeyed the new ones too, as one that
// is cut off keeps the alone rate of its limits for good.
class RosterKeeper {
 public:
  // `region_version` is the configuration version at which `region` came about.
  void set_region(Instant now, const Region& region, std::uint64_t region_version);
  void forget() { *this = {}; }

  [[nodiscard]] bool has_work() const { return !movers_.empty() || region_.next_limits; }
  [[nodiscard]] std::optional<wire::ServerChange> next_step(Instant now, const LeaseService& leases);
  [[nodiscard]] std::optional<wire::LimitsChange> next_limits_step(Instant now, const LeaseService& leases);

 private:
  struct Mover {
    RosterEntry entry;
    std::uint64_t since_version = 0;  // It has been in its present state since this version at the latest.
    Instant due = kNever;
  };

  [[nodiscard]] bool fleet_has_applied(Instant now, const LeaseService& leases, std::uint64_t version) const;
  [[nodiscard]] bool a_lease_is_ending(Instant now, const LeaseService& leases) const;
  [[nodiscard]] std::optional<wire::ServerChange::Step> step_for(Instant now, const LeaseService& leases,
                                                                 Mover& mover) const;

  Region region_;
  std::uint64_t region_version_ = 0;
  absl::btree_map<NodeId, Mover> movers_;

  std::uint64_t limits_since_version_ = 0;
  absl::btree_set<NodeId> obeying_;  // Seen with a lease at that version or later.
  Instant limits_due_ = kNever;
};

}  // namespace tidegate

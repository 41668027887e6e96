#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>

#include "base/region.h"
#include "lease/voter/service.h"
#include "wire/config.pb.h"

namespace tidegate {

// Takes joining and leaving servers through the steps that follow an operator's command. It runs on the
// leader, and a new leader starts every wait afresh.
//
// A newcomer is admitted once no server can still be using the larger even share of the smaller roster.
// That takes K + 1 leased servers on the new roster, which leaves too few to pledge under the old one, and
// then time for the others' leases and pledges to end. A leaver is removed only well after it has stopped,
// because the even share rises when it goes.
class RosterKeeper {
 public:
  // `region_version` is the configuration version at which `region` came about.
  void set_region(Instant now, const Region& region, std::uint64_t region_version);
  void forget() { *this = {}; }

  [[nodiscard]] bool has_work() const { return !movers_.empty(); }
  [[nodiscard]] std::optional<wire::ServerChange> next_step(Instant now, const LeaseService& leases);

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

  std::vector<RosterEntry> servers_;
  std::vector<NodeId> incumbents_;  // The servers that may be forwarding.
  std::uint32_t tolerated_dead_ = 0;
  std::uint64_t region_version_ = 0;
  absl::btree_map<NodeId, Mover> movers_;
};

}  // namespace tidegate

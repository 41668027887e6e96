#include "lease/roster.h"

namespace tidegate::lease {

Roster::Roster(const Region& region)
    : key_(region),
      limits_version_(region.limits_version),
      vouches_(region, ServerQuorum::Word::kVouch),
      pledges_(region, ServerQuorum::Word::kPledge),
      groups_(groups_of(region, region)),
      tolerated_dead_(region.tolerated_dead) {
  for (const RosterEntry& entry : region.servers) {
    servers_.push_back(entry.id);
    if (entry.id.index >= states_.size()) states_.resize(entry.id.index + 1);
    states_[entry.id.index] = entry.state;
  }
}

}  // namespace tidegate::lease

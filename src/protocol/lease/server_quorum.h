#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/region.h"
#include "lease/tally.h"

namespace tidegate::lease {

// Counts servers' vouches or pledges, each good until some instant, and tells how long enough of them hold.
//
// The servers form one group, or one for each zone. Vouches need K + 1 servers in each of a majority of the
// groups, and pledges all but K in each of a majority. Two majorities share a group, and within it the two
// sets share a server. No server vouches and pledges at once, so the two never both hold.
//
// While the limits change, there must be enough by the old ones and by the new.
class ServerQuorum {
 public:
  enum class Word : std::uint8_t { kVouch, kPledge };

  ServerQuorum() = default;  // It is never met.
  ServerQuorum(const Region& region, Word word);

  void add(std::uint16_t server, Instant until);
  [[nodiscard]] Instant until() const { return until_; }

 private:
  struct Rule {
    std::vector<Tally> groups;
    std::vector<std::size_t> group_of;  // By server. Past the last group if it is in none.
  };

  std::vector<Rule> rules_;
  Instant until_ = kLongAgo;
};

// The roster as those limits group it.
[[nodiscard]] std::vector<std::vector<NodeId>> groups_of(const Region& region, const RegionLimits& limits);

// Whether the servers for which `counts` holds would be enough to vouch.
[[nodiscard]] bool are_enough_to_vouch(const Region& region,
                                       const std::function<bool(const RosterEntry&)>& counts);

}  // namespace tidegate::lease

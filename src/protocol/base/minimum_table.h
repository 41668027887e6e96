#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "base/member_key.h"
#include "base/minimum.h"

namespace tidegate {

// Minimums, by cap and address: an owner's for its shard, or a server's for all groups.
class MinimumTable {
 public:
  using Rates = absl::flat_hash_map<MemberKey, float>;  // Bytes a second.

  void set(GroupId group, std::span<const Minimum> minimums) {
    groups_.erase(group);
    if (!minimums.empty()) groups_[group].assign(minimums.begin(), minimums.end());
    for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
      const CapId cap = cap_id(group, direction);
      caps_.erase(cap);
      for (const auto& [member, rates] : minimums) {
        if (const Rate rate = rates[static_cast<std::size_t>(direction)]; rate != Rate{})
          caps_[cap][key_of(member.base)] += static_cast<float>(rate.bits_per_second) / 8;
      }
    }
  }

  // Null if the cap has none.
  [[nodiscard]] const Rates* find(CapId cap) const {
    const auto found = caps_.find(cap);
    return found == caps_.end() ? nullptr : &found->second;
  }

  [[nodiscard]] float rate_of(CapId cap, MemberKey key) const {
    const Rates* const rates = find(cap);
    return rates != nullptr && rates->contains(key) ? rates->at(key) : 0;
  }

  [[nodiscard]] std::span<const Minimum> of(GroupId group) const {
    const auto found = groups_.find(group);
    return found == groups_.end() ? std::span<const Minimum>() : found->second;
  }

 private:
  absl::flat_hash_map<GroupId, std::vector<Minimum>> groups_;
  absl::flat_hash_map<CapId, Rates> caps_;
};

}  // namespace tidegate

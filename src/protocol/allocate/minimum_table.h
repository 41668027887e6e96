#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "base/minimum.h"
#include "policy/address_list.h"

namespace tidegate {

// The minimums of one shard's caps. Servers learn of them only from a Census.
class MinimumTable {
 public:
  using Rates = absl::flat_hash_map<MemberKey, float>;  // Bytes a second.

  void set(GroupId group, std::span<const Minimum> minimums) {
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

 private:
  absl::flat_hash_map<CapId, Rates> caps_;
};

}  // namespace tidegate

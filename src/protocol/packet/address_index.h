#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "packet/dense_table.h"
#include "packet/prefix_table.h"

namespace tidegate {

// The part of an AddressTable that look-ups read, and the look-up of one address. The kernel's program
// compiles this too: see shared_word.h. Every call is right on any thread, also during an update.
struct AddressIndex {
  using Ipv4Table = PrefixTable<Ipv4Bucket>;
  using Ipv6Table = PrefixTable<Ipv6Bucket>;

  // Members that are moving to other groups, sorted, with the groups that they had.
  using Leaving = std::vector<std::pair<Prefix, GroupId>>;

  // The address's group at this rank, or its ceiling if it has one. It must not be IPv4-mapped.
  [[nodiscard]] GroupId slot_of(const Address& address) const {
    return regroupings.undisturbed([&] {
      const GroupId group = find(address);
      const AddressIndex* const ceilings = observe(visible_ceilings);
      if (ceilings == nullptr || !ceilings->is_parent(group)) return group;
      const GroupId ceiling = ceilings->find(address);
      return ceiling == kNoGroup ? group : ceiling;
    });
  }

  // Members move from `ipv4` to `dense`, so it looks in that order.
  [[nodiscard]] GroupId find(const Address& address) const {
    return regroupings.undisturbed([&] {
      GroupId group = address.family == Family::kIpv4 ? ipv4.find(address) : ipv6.find(address);
      if (group == kNoGroup) group = dense.find(address);
      const Leaving* const old = observe(leaving);
      // The kernel cannot read that list.
      return group == kNoGroup && old != nullptr && may_go_on(0, 0) ? find_in(*old, address.in({})) : group;
    });
  }

  // For the index of ceilings: whether the group may have one.
  [[nodiscard]] bool is_parent(GroupId group) const {
    return (observe(observe(parent_bits)[group / 64]) >> group % 64 & 1U) != 0;
  }

  [[nodiscard]] static GroupId find_in(const Leaving& members, const Address& address) {
    const auto after =
        std::ranges::upper_bound(members, address, {}, [](const auto& entry) { return entry.first.base; });
    return after != members.begin() && std::prev(after)->first.contains(address) ? std::prev(after)->second
                                                                                 : kNoGroup;
  }

  Garbage garbage;
  Ipv4Table ipv4{garbage};  // The IPv4 members that are not in `dense`.
  Ipv6Table ipv6{garbage};
  DenseTable dense;
  const Leaving* leaving = nullptr;
  ChangeCount regroupings;
  const AddressIndex* visible_defaults = nullptr;  // The members of Scope::kDefault.
  const AddressIndex* visible_ceilings = nullptr;
  const std::uint64_t* parent_bits =
      nullptr;  // There, a bit for each group. A stale one only costs a look-up.
};

}  // namespace tidegate

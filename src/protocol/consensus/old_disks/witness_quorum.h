#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <set>

#include "wire/consensus.pb.h"

namespace tidegate::consensus {

// The leader needs half of the witnesses and a gate more than half, so the two always share one. While the
// set changes, each needs that of both lists. An empty list has no quorum.

template <typename Test>
[[nodiscard]] bool of_each_list(const wire::WitnessSet& set, Test test) {
  return test(set.current()) && (!set.joint() || test(set.previous()));
}

template <typename Predicate>
[[nodiscard]] bool half_of(const wire::WitnessSet& set, Predicate holds) {
  return of_each_list(set, [&](const auto& list) {
    return !list.empty() && 2 * std::ranges::count_if(list, holds) >= list.size();
  });
}

// How many witnesses of a list may be on old disks at once: a quarter, but so few that a gate passes when all
// have restarted.
[[nodiscard]] constexpr std::ptrdiff_t tolerated_old_disks(std::ptrdiff_t witnesses) {
  return (witnesses + 1) / 4;
}

// More than half, even without those that may be on old disks. An informed witness is on none.
template <typename Testified, typename Informed>
[[nodiscard]] bool most_of(const wire::WitnessSet& set, Testified testified, Informed informed) {
  return of_each_list(set, [&](const auto& list) {
    const std::ptrdiff_t sound =
        std::max(std::ranges::count_if(list, informed),
                 std::ranges::count_if(list, testified) - tolerated_old_disks(list.size()));
    return 2 * sound > list.size();
  });
}

[[nodiscard]] inline std::set<std::uint32_t> members_of(const wire::WitnessSet& set) {
  std::set<std::uint32_t> members(set.current().begin(), set.current().end());
  members.insert(set.previous().begin(), set.previous().end());
  return members;
}

[[nodiscard]] inline wire::WitnessSet witness_set_of(const wire::ListEntry& entry) {
  wire::WitnessSet set;
  if (!set.ParseFromString(entry.data())) set.Clear();
  return set;
}

}  // namespace tidegate::consensus

#pragma once

#include <algorithm>

#include "wire/consensus.pb.h"

namespace tidegate::consensus {

// The leader needs half of the witnesses and a gate more than half, so the two always share one. While the
// set changes, each needs that of both lists. An empty list has no quorum.

template <typename Test>
[[nodiscard]] bool of_each_list(const wire::WitnessSet& set, Test test) {
  return test(set.current()) && (!set.changing() || test(set.previous()));
}

template <typename Predicate>
[[nodiscard]] bool half_of(const wire::WitnessSet& set, Predicate holds) {
  return of_each_list(set, [&](const auto& list) {
    return !list.empty() && 2 * std::ranges::count_if(list, holds) >= list.size();
  });
}

template <typename Predicate>
[[nodiscard]] bool most_of(const wire::WitnessSet& set, Predicate holds) {
  return of_each_list(set,
                      [&](const auto& list) { return 2 * std::ranges::count_if(list, holds) > list.size(); });
}

[[nodiscard]] inline wire::WitnessSet witness_set_of(const wire::Landmark& entry) {
  wire::WitnessSet set;
  if (!set.ParseFromString(entry.data())) set.Clear();
  return set;
}

}  // namespace tidegate::consensus

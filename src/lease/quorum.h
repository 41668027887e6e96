#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>
#include <vector>

#include "base/region.h"
#include "base/time.h"

namespace tidegate::lease {

// The replicas, and what makes a majority of them: during a change, a majority of both lists.
class Quorum {
 public:
  Quorum() = default;
  explicit Quorum(const Region& region);

  // A replica's place in this list is its seat.
  [[nodiscard]] const std::vector<NodeId>& members() const { return members_; }
  [[nodiscard]] std::optional<std::size_t> seat_of(NodeId replica) const;

  // The latest instant that `of(seat)` reaches for a majority.
  template <typename Of>
  [[nodiscard]] Instant latest(Of of) const {
    return agreed(of, std::greater{}, kLongAgo);
  }

  // The earliest instant that `of(seat)` does not pass for a majority.
  template <typename Of>
  [[nodiscard]] Instant earliest(Of of) const {
    return agreed(of, std::less{}, kNever);
  }

  // Rearranges state kept by seat of `before` into this quorum's seats. Newcomers start afresh.
  template <typename State>
  [[nodiscard]] std::vector<State> reseat(const Quorum& before, const std::vector<State>& states) const {
    std::vector<State> moved(members_.size());
    for (std::size_t seat = 0; seat < members_.size(); ++seat) {
      if (const auto old_seat = before.seat_of(members_[seat])) moved[seat] = states[*old_seat];
    }
    return moved;
  }

 private:
  template <typename Of, typename Better>
  [[nodiscard]] Instant agreed(Of of, Better better, Instant worst) const {
    std::optional<Instant> result;
    for (const std::vector<std::size_t>& seats : lists_) {
      if (seats.empty()) continue;
      absl::InlinedVector<Instant, 9> values;
      for (const std::size_t seat : seats) values.push_back(of(seat));
      std::ranges::sort(values, better);
      const Instant median = values[values.size() / 2];
      if (!result || better(*result, median)) result = median;
    }
    return result.value_or(worst);
  }

  std::vector<NodeId> members_;
  std::array<std::vector<std::size_t>, 2> lists_;
};

}  // namespace tidegate::lease

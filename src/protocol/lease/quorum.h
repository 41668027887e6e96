#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstddef>
#include <optional>
#include <vector>

#include "base/region.h"
#include "base/time.h"

namespace tidegate::lease {

// The replicas, and what makes a majority of them. One that is being added has a seat, so that it can take
// over at once, but no vote. Lists change by one replica at a time, so a majority of one meets any majority
// of the next, and AllocatorNode keeps changes far enough apart that no older list is in use.
class Quorum {
 public:
  Quorum() = default;
  explicit Quorum(const Region& region);

  // A replica's place in this list is its seat.
  [[nodiscard]] const std::vector<NodeId>& members() const { return members_; }
  [[nodiscard]] std::size_t voters() const { return voters_; }  // They have the first seats.
  [[nodiscard]] std::optional<std::size_t> seat_of(NodeId replica) const;
  [[nodiscard]] bool is_voter(NodeId replica) const { return seat_of(replica).value_or(voters_) < voters_; }
  [[nodiscard]] bool is_sole_voter(NodeId replica) const {
    return voters_ == 1 && members_.front() == replica;
  }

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
    if (voters_ == 0) return worst;
    absl::InlinedVector<Instant, 9> values;
    for (std::size_t seat = 0; seat < voters_; ++seat) values.push_back(of(seat));
    std::ranges::sort(values, better);
    return values[values.size() / 2];
  }

  std::vector<NodeId> members_;
  std::size_t voters_ = 0;  // The first seats.
};

}  // namespace tidegate::lease

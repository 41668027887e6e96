#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <vector>

#include "enforce/share.h"

namespace tidegate {

// A share over all of time. It begins at nothing.
class ShareHistory {
 public:
  void add(Instant from, std::int64_t amount) { steps_[from] += amount; }
  void add(Instant from, Instant to, std::int64_t amount) {
    if (from >= to) return;
    add(from, amount);
    add(to, -amount);
  }

  [[nodiscard]] const std::map<Instant, std::int64_t>& steps() const { return steps_; }

  [[nodiscard]] std::int64_t at(Instant time) const {
    std::int64_t share = 0;
    for (const auto& [from, amount] : steps_) share += from <= time ? amount : 0;
    return share;
  }

  [[nodiscard]] std::int64_t highest() const {
    std::int64_t share = 0;
    std::int64_t highest = 0;
    for (const auto& [from, amount] : steps_) highest = std::max(highest, share += amount);
    return highest;
  }

  [[nodiscard]] Area over(Instant from, Instant to) const {
    Area total = 0;
    for (const auto& [at, amount] : steps_) total += amount * (to - std::clamp(at, from, to)).count();
    return total;
  }

 private:
  std::map<Instant, std::int64_t> steps_;
};

struct Spent {
  Instant at;
  Area cost = 0;
};

// By brute force. The excess is greatest in a window that begins or ends at a packet or at a step.
inline testing::AssertionResult every_window_is_covered(const std::vector<Spent>& spent,
                                                        const ShareHistory& owned) {
  constexpr Area kRounding = area(kWholeCap, 10ns);
  std::vector<Instant> edges;
  edges.reserve(spent.size() + owned.steps().size());
  for (const Spent& packet : spent) edges.push_back(packet.at);
  for (const auto& [at, amount] : owned.steps()) edges.push_back(at);
  for (const Instant edge : edges) {
    for (const Instant from : {edge - 1ns, edge - kWindow}) {
      Area excess = -owned.over(from, from + kWindow);
      for (const Spent& packet : spent)
        excess += packet.at > from && packet.at <= from + kWindow ? packet.cost : 0;
      if (excess > kRounding) {
        return testing::AssertionFailure()
               << "the window from " << to_seconds(from.time_since_epoch()) << " s is over by "
               << static_cast<double>(excess) / area(kWholeCap, kWindow) << " of the cap";
      }
    }
  }
  return testing::AssertionSuccess();
}

}  // namespace tidegate

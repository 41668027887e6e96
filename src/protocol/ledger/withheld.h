#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <ranges>

#include "enforce/share.h"

namespace tidegate {

// The part of every cap that an owner keeps back for servers that have not told it what they hold. It falls
// in steps as time passes. All the owner's ledgers read the one copy.
class Withheld {
 public:
  // `until` is kNever if the end is not known yet.
  void add(Share amount, Instant until) { change(amount, until); }
  void remove(Share amount, Instant until) { change(-amount, until); }

  void forget_before(Instant time) { ends_.erase(ends_.begin(), ends_.lower_bound(time)); }

  [[nodiscard]] std::int64_t at(Instant time) const {
    std::int64_t sum = 0;
    for (auto end = ends_.upper_bound(time); end != ends_.end(); ++end) sum += end->second;
    return sum;
  }

  // From when it is at most `room`.
  [[nodiscard]] Instant fits_from(std::int64_t room) const {
    for (const auto& [end, amount] : ends_ | std::views::reverse) {
      room -= amount;
      if (room < 0) return end;
    }
    return kLongAgo;
  }

  [[nodiscard]] Instant next_fall(Instant now) const {
    const auto next = ends_.upper_bound(now);
    return next == ends_.end() ? kNever : next->first;
  }

 private:
  // Ends are rounded up to this, so that a zone's servers make a few steps, and not one each.
  using Step = std::chrono::duration<std::int64_t, std::centi>;

  void change(Share amount, Instant until) {
    const Instant end = std::min<Instant>(kNever, std::chrono::ceil<Step>(until));
    ends_[end] += amount;
    if (ends_[end] == 0) ends_.erase(end);
  }

  std::map<Instant, std::int64_t> ends_;  // How much comes free at each.
};

}  // namespace tidegate

#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"

namespace tidegate::lease {

// Counts servers' words, each good until some instant, and tells how long enough of them hold together.
class Tally {
 public:
  explicit Tally(std::size_t needed = 1) : needed_(needed) {}

  void add(std::uint16_t server, Instant until);

  [[nodiscard]] Instant until() const {
    return longest_.size() < needed_ ? kLongAgo : longest_.begin()->first;
  }

 private:
  std::size_t needed_;
  std::vector<Instant> by_server_;
  absl::btree_set<std::pair<Instant, std::uint16_t>> longest_;  // At most `needed_`, one for each server.
};

}  // namespace tidegate::lease

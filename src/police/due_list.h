#pragma once

#include <algorithm>
#include <utility>

#include "base/group.h"
#include "base/time.h"
#include "police/ring.h"

namespace tidegate {

// The caps about which the owner is to be told something, in order. But when more is due than can be said,
// those with sparse traffic wait, as they have least to lose.
class DueList {
 public:
  void add(Instant now, CapId cap, bool dense) { (dense ? dense_ : sparse_).push_back({now, cap}); }

  [[nodiscard]] bool empty() const { return dense_.empty() && sparse_.empty(); }
  [[nodiscard]] bool has_dense() const { return !dense_.empty(); }

  // When the oldest was added; kNever if there is none.
  [[nodiscard]] Instant since() const { return std::min(since(dense_), since(sparse_)); }

  CapId take(Instant now) {
    const bool in_order = since(sparse_) < since(dense_) && now < since(sparse_) + kOverdue;
    Ring<Entry>& ring = in_order || dense_.empty() ? sparse_ : dense_;
    const CapId cap = ring.front().second;
    ring.pop_front();
    return cap;
  }

 private:
  using Entry = std::pair<Instant, CapId>;

  static constexpr Duration kOverdue = 80ms;

  [[nodiscard]] static Instant since(const Ring<Entry>& ring) {
    return ring.empty() ? kNever : ring[0].first;
  }

  Ring<Entry> dense_;
  Ring<Entry> sparse_;
};

}  // namespace tidegate

#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "enforce/bucket.h"

namespace tidegate {

// The bytes that one core has drawn from a bucket and not yet settled, and what they keep open there. The
// kernel's program compiles this too.
struct Drawing {
  // Refuses if the bucket's backlog would pass `limit`, or if it is no longer in `generation`. While this has
  // no bytes, set that from the bucket before reading its tariff.
  [[nodiscard]] bool try_add(Bucket& bucket, Instant now, std::uint32_t more, Duration limit,
                             Bucket::Tariff tariff) {
    const Duration price = tariff.cost_of(more);
    if (!bucket.try_draw(generation, now, price, limit)) return false;
    bytes += more;
    cost += price;
    return true;
  }

  // Pays for all bytes but the `unspent`, whose packets had left by then.
  void settle(Bucket& bucket, std::uint64_t unspent, Instant left_by) {
    if (unspent < bytes) bucket.settle(generation, shrink_to(unspent), left_by);
  }

  // Returns all bytes but the `kept` to the bucket. None of them may have been spent.
  void give_back(Bucket& bucket, std::uint64_t kept) {
    if (kept < bytes) bucket.cancel(generation, shrink_to(kept));
  }

  std::uint64_t bytes = 0;
  Duration cost{};
  Bucket::Generation generation = 0;

 private:
  // Returns the cost that this frees. Bytes that are left always keep some: a bucket that closes with nothing
  // open recalls no credit.
  [[nodiscard]] Duration shrink_to(std::uint64_t left) {
    const std::uint64_t part = static_cast<std::uint64_t>(cost.count()) * left / std::exchange(bytes, left);
    const Duration kept{left == 0 ? 0 : std::max<std::uint64_t>(part, 1)};
    return std::exchange(cost, kept) - kept;
  }
};

}  // namespace tidegate

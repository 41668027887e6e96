#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "base/time.h"
#include "police/share.h"

namespace tidegate {

// The owner's books for one cap. Invariant: at every instant, what is charged covers all that servers may be
// using, and take() never lifts it above kLedgerLimit.
//
// The books reach one window back. A share that has lain unused can be handed on with its past, so that the
// receiver starts with savings and need not wait for its first packet's worth.
class Ledger {
 public:
  // Charges a share that is already held, whether or not it fits.
  void charge(std::int64_t amount) { charged_ += amount; }

  // The holder has confirmed, or its lease proves, that the share carries no traffic from `free_from` on.
  void release(Instant now, Share amount, Instant free_from);

  // What has belonged to nobody from `since` on. Negative while more than the limit is charged.
  [[nodiscard]] std::int64_t free_since(Instant since) const;

  // Charges a share that is free now, and returns since when it has been.
  Instant take(Instant now, Share amount);

  // The next time that more becomes free; kNever if none is known.
  [[nodiscard]] Instant next_release(Instant now) const;

 private:
  struct Release {
    Instant free_from;
    std::int64_t amount = 0;
  };

  std::int64_t charged_ = 0;
  absl::InlinedVector<Release, 2> releases_;  // Of the last window and the future, earliest first.
};

}  // namespace tidegate

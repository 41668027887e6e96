#pragma once

#include "base/outage_policy.h"
#include "base/time.h"

namespace tidegate::lease {

// Decides when a server goes by its region's OutagePolicy, and keeps count of that time.
class StandingPolicy {
 public:
  // What the server can prove.
  struct Proofs {
    bool trusts_table = false;     // See VersionRecord::guarantees().
    bool wants_lease = false;      // It is active in its table's roster, and has no lease.
    Instant earlier_process_done;  // By then, all that its last process sent or promised is over.
    Instant uncapped_until;
    Instant even_share_until;
    Instant lease_until;
  };

  void set(OutagePolicy policy) { policy_ = policy; }

  // Call it whenever the proofs may have changed, and at each heartbeat.
  void update(Instant now, const Proofs& proofs);

  // Until when the server goes on without proof.
  [[nodiscard]] Instant uncapped_until() const { return assumed_until_; }
  [[nodiscard]] Instant even_share_until() const {
    return assumed_ >= OutagePolicy::kEvenShares ? assumed_until_ : kLongAgo;
  }

  // What the server would follow if it lost its lease now.
  [[nodiscard]] OutagePolicy allowed() const { return allowed_; }

  // kStop unless the server passes more than it can prove to be safe.
  [[nodiscard]] OutagePolicy in_use(Instant now) const;
  [[nodiscard]] Duration time_in_use(Instant now) const;

 private:
  OutagePolicy policy_ = OutagePolicy::kStop;  // The table's.
  OutagePolicy allowed_ = OutagePolicy::kStop;
  OutagePolicy assumed_ = OutagePolicy::kStop;  // The policy that last moved `assumed_until_`.
  Instant assumed_until_ = kLongAgo;
  Instant proved_until_ = kLongAgo;  // Of all that `assumed_` allows.
  Instant trying_since_ = kNever;    // To win a lease.
  Instant updated_at_ = kLongAgo;
  Duration time_in_use_{};  // Up to `updated_at_`.
};

}  // namespace tidegate::lease

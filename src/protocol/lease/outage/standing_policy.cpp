#include "lease/outage/standing_policy.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// The policy steps in this long before a proof ends, so that the next update() comes in time.
constexpr Duration kLead = 2 * kHeartbeatGap;

}  // namespace

void StandingPolicy::update(Instant now, const Proofs& proofs) {
  time_in_use_ = time_in_use(now);
  updated_at_ = now;
  trying_since_ = proofs.wants_lease ? std::min(trying_since_, now) : kNever;
  const auto proved_until = [&proofs](OutagePolicy policy) {
    if (policy == OutagePolicy::kKeepSlices) return proofs.lease_until;
    return policy == OutagePolicy::kEvenShares ? proofs.even_share_until : proofs.uncapped_until;
  };
  // A server that starts, or wakes from a pause, in a sound region has its lease before it has tried this
  // long.
  const bool has_tried = proofs.wants_lease &&
                         now >= std::max(trying_since_ + kGraceLength - kLead, proofs.earlier_process_done);
  allowed_ = proofs.trusts_table ? policy_ : OutagePolicy::kStop;
  if (allowed_ != OutagePolicy::kStop && has_tried && now + kLead >= proved_until(allowed_)) {
    assumed_ = allowed_;
    // A little at a time, so that it ends soon after a lease, and in the kernel of a daemon that has died.
    assumed_until_ = now + kLongestPledge;
  }
  proved_until_ = proved_until(assumed_);
}

OutagePolicy StandingPolicy::in_use(Instant now) const {
  return now >= proved_until_ && now < assumed_until_ ? assumed_ : OutagePolicy::kStop;
}

Duration StandingPolicy::time_in_use(Instant now) const {
  const Instant from = std::max(updated_at_, proved_until_);
  const Instant until = std::min(now, assumed_until_);
  return until > from ? time_in_use_ + (until - from) : time_in_use_;
}

}  // namespace tidegate::lease

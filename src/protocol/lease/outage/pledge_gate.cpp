#include "lease/outage/pledge_gate.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// A pledge delays the vouches, so a server that may be about to win its first lease gives that a head start.
constexpr Duration kTimeForFirstLease = 700ms;

}  // namespace

// The last process counted as leased for a lease's length after its end. Older pledges than that must be
// over.
Instant PledgeGate::seeks_from() const {
  return started_ + std::max(kServerStartWait + kPledgeDelay, at_least(kLeaseLength + kLongestPledge));
}

void PledgeGate::on_request(const wire::PledgeRequest& request) {
  if (request.outage_version() != 0 && request.outage_version() <= record_.inherited())
    same_outage_ = request.outage_version();
}

void PledgeGate::update(Instant now, Instant current_as_of, bool has_proof) {
  const LeaseTerms& terms = context_.terms;
  const bool leased = now < terms.lease_until;
  const bool resumes = terms.lease == 0 && same_outage_ != 0 && context_.version >= record_.inherited();
  if (leased || has_proof || resumes) {
    pledges_from_ = std::min(pledges_from_, now);
  } else if (current_as_of >= started_) {
    pledges_from_ = std::min(pledges_from_, now + kTimeForFirstLease);
  }

  std::uint64_t& outage = context_.outage_version;
  if (leased) {
    outage = 0;
  } else if (outage == 0 && (resumes || has_proof)) {
    outage = resumes ? same_outage_ : context_.version;
  }
  // Once this process may be counted as having its version, the last one's record must not stay.
  if (now >= pledges_from_) record_.keep(now, outage == 0 ? 0 : context_.version);
  context_.outage_on_disk = !record_.is_clear();
}

}  // namespace tidegate::lease

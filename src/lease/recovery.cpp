#include "lease/recovery.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// A pledge delays the vouches, so a server that may be about to win its first lease gives that a head start.
constexpr Duration kTimeForFirstLease = 700ms;

}  // namespace

// The last process counted as leased for a lease's length after its end. Older pledges than that must be
// over.
Instant Recovery::seeks_from() const {
  return started_ + std::max(kServerStartWait + kPledgeDelay, at_least(kLeaseLength + kLongestPledge));
}

void Recovery::update(Instant now, const Evidence& evidence) {
  const std::uint64_t inherited = record_.inherited();
  const bool outage_lasts = evidence.outage_version != 0 && evidence.outage_version <= inherited;
  const bool leased = now < context_.standing.lease_until;
  if (leased || evidence.has_proof || (outage_lasts && context_.version >= inherited)) {
    pledges_from_ = std::min(pledges_from_, now);
  } else if (evidence.current_as_of >= started_) {
    pledges_from_ = std::min(pledges_from_, now + kTimeForFirstLease);
  }

  if (leased) {
    outage_version_ = 0;
  } else if (outage_version_ == 0 && evidence.has_proof) {
    outage_version_ = context_.version;
  }
  if (outage_version_ != 0) {
    record_.keep(now, context_.version);
  } else if (context_.standing.lease != 0) {
    record_.keep(now, 0);
  } else if (inherited != 0 && now >= pledges_from_) {
    record_.keep(now, std::max(inherited, context_.version));
  }
  context_.outage_on_disk = !record_.is_clear();
}

}  // namespace tidegate::lease

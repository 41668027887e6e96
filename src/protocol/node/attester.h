#pragma once

#include <optional>

#include "config/state/machine.h"
#include "consensus/replica.h"
#include "lease/sender.h"
#include "lease/voter/service.h"

namespace tidegate {

// Tells servers without a lease, and restarted replicas, how far the saved changes can reach. It needs no
// leader and no other replica.
class Attester {
 public:
  Attester(NodeId self, consensus::Replica& replica, const ConfigMachine& config, const LeaseService& leases,
           Outbox& outbox)
      : self_(self), replica_(replica), config_(config), leases_(leases), sender_(outbox) {}

  void answer(Instant now, NodeId from, const wire::AttestationRequest& request);

  // As attest(), or null if that is too old to be of use.
  [[nodiscard]] const wire::Attestation* attest_if_recent(Instant now);

  // What it would answer now, without the echo.
  [[nodiscard]] const wire::Attestation& attest(Instant now);

 private:
  void look_again(Instant now);

  NodeId self_;
  consensus::Replica& replica_;
  const ConfigMachine& config_;
  const LeaseService& leases_;
  lease::Sender sender_;

  // A thousand servers may ask, so each look serves many.
  Instant look_at_ = kLongAgo;
  lease::VersionBound bound_;
};

}  // namespace tidegate

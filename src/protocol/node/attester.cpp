#include "node/attester.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr Duration kLookGap = 20ms;

}  // namespace

void Attester::answer(Instant now, NodeId from, const wire::AttestationRequest& request) {
  if (now >= look_at_) look_again(now);
  if (now >= bound_.as_of + lease::kMaxConfigLag) return;
  wire::Attestation& attestation = *sender_.message().mutable_attestation();
  attestation.set_echo(request.stamp());
  bound_.write(now, *attestation.mutable_bound());
  sender_.send(from);
}

void Attester::look_again(Instant now) {
  look_at_ = now + kLookGap;
  const consensus::Horizon horizon = replica_.poll_witnesses(now);
  bound_ = {config_.version(), horizon.as_of};
  wire::Attestation& attestation = *sender_.message().mutable_attestation();
  attestation.set_index(horizon.unapplied);
  attestation.set_none_enforces(
      std::ranges::none_of(config_.region().servers, [&](const RosterEntry& server) {
        const lease::ServerRecord record = leases_.record(server.id);
        return now - record.heard < kLeaseLength &&
               (record.lease_state == LeaseState::kLeased || record.lease_state == LeaseState::kHeadless);
      }));
}

}  // namespace tidegate

#include "node/attester.h"

#include <algorithm>

#include "lease/outage/attestation_seeker.h"

namespace tidegate {
namespace {

constexpr Duration kLookGap = 20ms;

}  // namespace

void Attester::answer(Instant now, NodeId from, const wire::AttestationRequest& request) {
  if (attest_if_recent(now) == nullptr) return;
  sender_.message().mutable_attestation()->set_echo(request.stamp());
  sender_.send(from);
}

const wire::Attestation* Attester::attest_if_recent(Instant now) {
  const wire::Attestation& attestation = attest(now);
  return micros(attestation.bound().age_us()) < lease::kMaxConfigLag ? &attestation : nullptr;
}

const wire::Attestation& Attester::attest(Instant now) {
  if (now >= look_at_) look_again(now);
  wire::Attestation& attestation = *sender_.message().mutable_attestation();
  attestation.clear_echo();
  bound_.write(now, *attestation.mutable_bound());
  return attestation;
}

void Attester::look_again(Instant now) {
  look_at_ = now + kLookGap;
  const consensus::Horizon horizon = replica_.poll_witnesses(now);
  bound_ = {config_.version() + horizon.versions_ahead, std::max(horizon.as_of, horizon.unchecked_as_of)};
  wire::Attestation& attestation = *sender_.message().mutable_attestation();
  attestation.set_index(horizon.unapplied);
  attestation.set_acknowledged_index(horizon.acknowledged);
  const bool stays = std::ranges::count(lease::attesters_of(config_.region()), self_) > 0;
  attestation.set_region_version(stays && horizon.unchecked_as_of == kLongAgo ? config_.region_version() : 0);
  attestation.set_none_enforces(
      std::ranges::none_of(config_.region().servers, [&](const RosterEntry& server) {
        const lease::ServerRecord record = leases_.record(server.id);
        return now - record.heard < kLeaseLength &&
               (record.lease_state == LeaseState::kLeased || record.lease_state == LeaseState::kHeadless);
      }));
}

}  // namespace tidegate

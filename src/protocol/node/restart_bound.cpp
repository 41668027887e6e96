#include "node/restart_bound.h"

#include <algorithm>

#include "lease/outage/attestation_seeker.h"
#include "lease/voter/version_bound.h"

namespace tidegate {
namespace {

// Under a live leader a replica has usually caught up by then, and the witnesses are spared the poll.
constexpr Duration kFirstAskAfter = 100ms;
constexpr Duration kAskEvery = 25ms;

}  // namespace

RestartBound::RestartBound(Instant now, NodeId self, std::uint64_t seed, const consensus::Replica& replica,
                           const ConfigMachine& config, Attester& attester, Outbox& outbox)
    : self_(self),
      replica_(replica),
      config_(config),
      attester_(attester),
      stamper_(now, lease::scramble(~seed)),
      sender_(outbox),
      started_at_(now),
      ask_at_(now + kFirstAskAfter) {}

void RestartBound::tick(Instant now) {
  if (now < next_deadline()) return;
  ask_at_ = now + kAskEvery;
  if (replica_.continues_last_process()) version_ = config_.version();
  judge(now, attester_.attest(now));
  sender_.message().mutable_attestation_request()->set_stamp(stamper_.stamp(now));
  for (const ReplicaEntry& replica : config_.region().replicas) {
    if (replica.id != self_) sender_.send(replica.id);
  }
}

void RestartBound::on_attestation(Instant now, NodeId from, const wire::Attestation& attestation) {
  // One that is being removed may not have heard of that, nor of the changes since.
  if (std::ranges::count(lease::attesters_of(config_.region()), from) == 0) return;
  if (const auto asked = stamper_.read(now, attestation.echo())) judge(*asked, attestation);
}

void RestartBound::judge(Instant asked, const wire::Attestation& attestation) {
  const lease::VersionBound bound = lease::VersionBound::read(asked, attestation.bound());
  if (version_ || bound.as_of < started_at_) return;
  if (attestation.acknowledged_index() > replica_.applied_index()) return;
  if (attestation.region_version() == 0 || attestation.region_version() > config_.region_version()) return;
  version_ = std::max(bound.version, config_.version());
}

}  // namespace tidegate

#include "lease/outage/attestation_seeker.h"

#include <algorithm>

#include "lease/voter/version_bound.h"

namespace tidegate::lease {

std::vector<NodeId> attesters_of(const Region& region) {
  std::vector<NodeId> attesters;
  for (const ReplicaEntry& replica : region.replicas) {
    if (region.next_replicas.empty() || std::ranges::count(region.next_replicas, replica) > 0)
      attesters.push_back(replica.id);
  }
  return attesters;
}

void AttestationSeeker::set_region(const Region& region) { attesters_ = attesters_of(region); }

void AttestationSeeker::version_changed() {
  if (heard_.version <= context_.version) held_ = std::max(held_, heard_);
}

void AttestationSeeker::on_answer(Instant now, NodeId from, const wire::HeartbeatAnswer& answer) {
  if (answer.version() != 0) {
    Mark& mark = answer.version() <= context_.version ? held_ : heard_;
    mark = std::max(mark, Mark{answer.version(), answer.index()});
  }
  if (!answer.has_attestation() || std::ranges::count(attesters_, from) == 0) return;
  if (const auto asked = context_.stamper.read(now, answer.echo()))
    on_attestation(*asked, answer.attestation());
}

void AttestationSeeker::on_attestation(Instant asked, const wire::Attestation& attestation) {
  const VersionBound bound = VersionBound::read(asked, attestation.bound());
  const bool is_unchecked = attestation.index() == UINT64_MAX;
  if (is_unchecked && bound.version <= context_.version && attestation.acknowledged_index() <= held_.index)
    unchecked_as_of_ = std::max(unchecked_as_of_, bound.as_of);
  if (bound.version > context_.version || attestation.index() > held_.index) return;
  as_of_ = std::max(as_of_, bound.as_of);
  if (attestation.none_enforces()) none_enforces_as_of_ = std::max(none_enforces_as_of_, bound.as_of);
}

}  // namespace tidegate::lease

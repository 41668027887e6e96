#include "watch/sampler.h"

#include <algorithm>

namespace tidegate::monitor {
namespace {

// After a stall, a server may take this long to read and judge the packets that waited.
constexpr Duration kCatchUpTime = 50ms;

bool is_unvouched(const ServerStatus& status) {
  return status.lease_state == LeaseState::kLeased && !status.vouched;
}

}  // namespace

CollectedTraffic collect_traffic(Instant now, ServerNode& node) {
  CollectedTraffic collected;
  node.collect_usage(now, collected.usage);
  node.collect_talks(collected.talks);
  const auto look_up = [&](GroupId slot) {
    const auto [entry, fresh] = collected.groups.try_emplace(slot);
    if (fresh) entry->second = node.limits(slot);
    if (entry->second.parent != kNoGroup) entry->second = node.limits(entry->second.parent);
  };
  for (const Talk& talk : collected.talks) look_up(group_of(talk.cap));
  for (const Usage& usage : collected.usage) {
    if (usage.limits.parent != kNoGroup) look_up(usage.limits.parent);
  }
  return collected;
}

telemetry::Sample Sampler::take(const ServerLook& seen, bool exiting, telemetry::Second doubted) {
  telemetry::Sample sample = sample_of(*seen.collected);
  sample.condition = condition_since_last_sample(seen);
  // A drained server may be out of the roster before the replicas next ask for its statements.
  sample.stopping = exiting || seen.status.lease_state == LeaseState::kStopped;
  // An override, or a trial, forwards even before there is a table of groups.
  sample.incomplete =
      last_sampled_.status.applied_version == 0 &&
      seen.status.counters.unattributed_packets > last_sampled_.status.counters.unattributed_packets;
  // The outage policy goes by a table that may be old, so these bytes may be another group's by now.
  sample.unconfirmed =
      seen.status.counters.outage_policy_time > last_sampled_.status.counters.outage_policy_time &&
      (!sample.lines.empty() ||
       seen.status.counters.unknown_passed_packets > last_sampled_.status.counters.unknown_passed_packets);
  sample.unconfirmed |= seen.status.counters.billing_doubts > last_sampled_.status.counters.billing_doubts;
  // The kernel may send its backlog after the process has ended, and nobody bills it then.
  sample.unconfirmed |= exiting && seen.status.counters.postponed_bytes > 0;
  sample.unconfirmed_before = doubted;
  sample.unconfirmed |= sample.unconfirmed_before > 0;
  sample.last_packet = seen.status.last_packet;
  sample.unpoliced = seen.status.counters.unpoliced_packets > last_sampled_.status.counters.unpoliced_packets;
  last_sampled_ = {.at = seen.at, .status = seen.status, .counters = seen.counters};
  return sample;
}

telemetry::Condition Sampler::condition_since_last_sample(const ServerLook& seen) const {
  const ServerCounters& before = last_sampled_.status.counters;
  LeaseState state = seen.status.lease_state;
  if (state == LeaseState::kLeased && seen.status.counters.leases_lost != before.leases_lost)
    state = LeaseState::kGrace;
  if (state == LeaseState::kLeased && (is_unvouched(seen.status) || is_unvouched(last_sampled_.status)))
    state = LeaseState::kUnvouched;
  if (state != LeaseState::kStopped &&
      seen.status.counters.out_of_service_packets != before.out_of_service_packets)
    state = LeaseState::kStarting;
  const Instant second_ended = std::min(seen.at, last_sampled_.at + 1s);
  return {
      .lease_state = state,
      .received_packets = seen.counters.packets_received - last_sampled_.counters.packets_received,
      .socket_dropped_packets = seen.counters.packets_overflowed - last_sampled_.counters.packets_overflowed,
      .stalled = seen.last_stalled > second_ended - kCatchUpTime};
}

void tell_if_unbilled(const telemetry::Sample& sample, const ServerLook& seen,
                      std::span<const NodeId> allocators, Outbox& outbox) {
  if (!sample.incomplete || seen.status.applied_version != 0) return;
  for (const NodeId allocator : allocators)
    telemetry::send_answer(outbox, allocator, 0, telemetry::word_of_unbilled_second());
}

}  // namespace tidegate::monitor

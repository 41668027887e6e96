#include "audit/network.h"

#include <algorithm>

#include "audit/terms.h"

namespace tidegate::audit {
namespace {

using scenario::Degradation;
using scenario::FaultAction;

Degradation stacked(const Degradation& a, const Degradation& b) {
  return {a.delay + b.delay, a.jitter + b.jitter, a.loss + b.loss - a.loss * b.loss};
}

}  // namespace

Network::Network(std::size_t servers, std::size_t allocators, bool optimist)
    : servers_(servers),
      majority_(allocators / 2 + 1),
      optimist_(optimist),
      processes_(servers + allocators),
      degradations_(processes_.size()),
      lost_(processes_.size() * processes_.size()) {}

void Network::apply(const scenario::ResolvedFault& fault) {
  if (fault.action == FaultAction::kHeal) {
    lost_.assign(lost_.size(), false);
    std::ranges::fill(degradations_, Degradation{});
  }
  for (const NodeId id : fault.target) {
    const std::size_t node = number(id);
    apply_to_process(fault, processes_[node]);
    if (fault.action == FaultAction::kDegrade)
      degradations_[node] = stacked(degradations_[node], fault.degradation);
    for (const NodeId other : fault.others) {
      lost_[node * processes_.size() + number(other)] = true;
      if (fault.action == FaultAction::kPartition) lost_[number(other) * processes_.size() + node] = true;
    }
  }
}

void Network::apply_to_process(const scenario::ResolvedFault& fault, Process& process) const {
  switch (fault.action) {
    case FaultAction::kKill:
    case FaultAction::kStop:
      process.alive = false;
      break;
    case FaultAction::kPause:
    case FaultAction::kResume:
      process.paused = fault.action == FaultAction::kPause;
      break;
    case FaultAction::kStart:
    case FaultAction::kWipe:
    case FaultAction::kRewind:
      if (fault.action == FaultAction::kStart && process.alive) break;
      process = {.ready = optimist_, .has_table = false, .doubts = process.doubts, .started_by = &fault};
      break;
    default:
      break;
  }
}

bool Network::works(std::size_t node) const {
  const Process& process = processes_[node];
  if (process.doubts > 0) return optimist_;
  return process.alive && !process.paused && process.ready;
}

bool Network::reaches(std::size_t speaker, std::size_t listener) const {
  return works(speaker) && !lost_[speaker * processes_.size() + listener];
}

bool Network::linked_promptly(std::size_t a, std::size_t b) const {
  if (!linked(a, b)) return false;
  // Jitter is uniform, so on average the two ways add one whole jitter.
  const Degradation path = stacked(degradations_[a], degradations_[b]);
  return a == b || (2 * path.delay + path.jitter < kSlowRoundTrip && path.loss < kHeavyLoss);
}

template <typename Holds>
std::size_t Network::count_replicas(Holds holds) const {
  std::size_t count = 0;
  for (std::size_t replica = servers_; replica < processes_.size(); ++replica)
    count += holds(replica) ? 1 : 0;
  return count;
}

bool Network::reaches_majority(std::size_t node) const {
  return count_replicas([&](std::size_t replica) { return linked(node, replica); }) >= majority_;
}

bool Network::reaches_majority_promptly(std::size_t node) const {
  return count_replicas([&](std::size_t replica) { return linked_promptly(node, replica); }) >= majority_;
}

bool Network::reached_by_a_replica(std::size_t node) const {
  return count_replicas([&](std::size_t replica) { return reaches(replica, node); }) > 0;
}

bool Network::replicas_have_majority() const {
  return count_replicas([&](std::size_t replica) { return reaches_majority_promptly(replica); }) > 0;
}

std::vector<bool> Network::pledges_in_reach(std::size_t node) const {
  std::vector<bool> pledges(servers_);
  for (std::size_t server = 0; server < servers_; ++server)
    pledges[server] = can_pledge(server) && linked_promptly(node, server);
  return pledges;
}

}  // namespace tidegate::audit

#include "lease/voter/outsiders.h"

#include <utility>

#include "base/lease_state.h"
#include "lease/timing.h"

namespace tidegate::lease {

// One that is yet to be added, or has been drained, knows that it must not forward.
void Outsiders::on_heartbeat(Instant now, NodeId from, const wire::Heartbeat& heartbeat) {
  const bool has_stopped = heartbeat.lease_state() == static_cast<std::uint32_t>(LeaseState::kStopped);
  if (has_stopped && !outsiders_.contains(from)) return;
  outsiders_[from].heard = now;
  if (!heartbeat.address().empty()) note_address(from, heartbeat.address());
}

void Outsiders::note_address(NodeId server, const std::string& address) {
  if (std::exchange(outsiders_[server].address, address) != address) ++changes_;
}

void Outsiders::note_heard(Instant now, NodeId from) {
  if (const auto known = outsiders_.find(from); known != outsiders_.end()) known->second.heard = now;
}

void Outsiders::follow(const Roster& roster) {
  changes_ += absl::erase_if(outsiders_, [&](const auto& entry) { return roster.contains(entry.first); });
}

std::vector<NodeId> Outsiders::heard(Instant now) const {
  std::vector<NodeId> servers;
  for (const auto& [server, outsider] : outsiders_) {
    if (now < outsider.heard + kSettleTime) servers.push_back(server);
  }
  return servers;
}

void Outsiders::append_to(std::vector<ReplicaEntry>& nodes) const {
  for (const auto& [server, outsider] : outsiders_) {
    if (!outsider.address.empty()) nodes.push_back({server, outsider.address});
  }
}

}  // namespace tidegate::lease

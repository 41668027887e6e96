#include "lease/voter/reachability.h"

#include <algorithm>
#include <utility>

namespace tidegate::lease {
namespace {

constexpr Duration kReportLife = 800ms;

// Longer than replicas differ in noticing that a server has come or gone.
constexpr Duration kLastingAfter = 1s;

constexpr Duration kDoubtLasts = 5s;

bool has(const std::string& bits, NodeId server) {
  const std::size_t byte = server.index / 8U;
  return byte < bits.size() && (static_cast<unsigned char>(bits[byte]) >> (server.index % 8U) & 1U) != 0;
}

}  // namespace

std::string Reachability::to_bits(const std::vector<NodeId>& servers) {
  std::string bits;
  for (const NodeId server : servers) {
    const std::size_t byte = server.index / 8U;
    bits.resize(std::max(bits.size(), byte + 1));
    bits[byte] = static_cast<char>(static_cast<unsigned char>(bits[byte]) | 1U << (server.index % 8U));
  }
  return bits;
}

void Reachability::note(Instant now, NodeId replica, const std::string& unreached,
                        const std::vector<NodeId>& servers) {
  const Report* const before = recent(now, replica);
  const Instant unbroken_since = before != nullptr ? before->unbroken_since : now;
  const Report last = std::exchange(reports_[replica], {now, unreached, unbroken_since});
  if (unreached.empty()) return;
  for (const NodeId server : servers) {
    const auto is_reached_by = [&](const auto& other) { return reaches(now, other.first, server); };
    if (!has(unreached, server) || std::ranges::none_of(reports_, is_reached_by)) continue;
    const auto known = last.missed_since.find(server);
    const bool goes_on = known != last.missed_since.end() && now < last.at + kReportLife;
    reports_[replica].missed_since[server] = goes_on ? known->second : now;
  }
}

const Reachability::Report* Reachability::recent(Instant now, NodeId replica) const {
  const auto report = reports_.find(replica);
  return report != reports_.end() && now < report->second.at + kReportLife ? &report->second : nullptr;
}

bool Reachability::reaches(Instant now, NodeId replica, NodeId server) const {
  const Report* report = recent(now, replica);
  return report != nullptr && !has(report->unreached, server);
}

std::ptrdiff_t Reachability::count_reaching(Instant now, const std::vector<ReplicaEntry>& replicas,
                                            NodeId server) const {
  return std::ranges::count_if(replicas,
                               [&](const ReplicaEntry& replica) { return reaches(now, replica.id, server); });
}

bool Reachability::can_tell_silence(Instant now, NodeId self,
                                    const std::vector<ReplicaEntry>& replicas) const {
  const auto has_listened = [&](NodeId replica) {
    const Report* const report = recent(now, replica);
    return report != nullptr && report->at >= report->unbroken_since + kLastingAfter;
  };
  return has_listened(self) &&
         2 * std::ranges::count_if(replicas, has_listened, &ReplicaEntry::id) > std::ssize(replicas);
}

std::optional<NodeId> Reachability::cut_off_by(Instant now, const Region& region,
                                               const std::vector<ReplicaEntry>& next) const {
  for (const RosterEntry& server : region.servers) {
    const std::ptrdiff_t before = count_reaching(now, region.replicas, server.id);
    const std::ptrdiff_t after = count_reaching(now, next, server.id);
    if (2 * after <= std::ssize(next) && (2 * before > std::ssize(region.replicas) || after < before))
      return server.id;
  }
  return std::nullopt;
}

bool Reachability::allows_newcomer(Instant now, NodeId self, const Region& region) {
  const std::vector<ReplicaEntry>& next = region.next_replicas;
  if (next.size() <= region.replicas.size()) {
    awaited_.clear();
    return true;
  }
  tells_awaited_ = std::ranges::count(region.replicas, self, &ReplicaEntry::id) == 0;
  if (recent(now, self) == nullptr || cut_off_by(now, region, next)) doubted_until_ = now + kDoubtLasts;
  const auto has_majority = [&](const std::vector<ReplicaEntry>& replicas, NodeId server) {
    return 2 * count_reaching(now, replicas, server) > std::ssize(replicas);
  };
  for (const ReplicaEntry& replica : next) {
    if (std::ranges::count(region.replicas, replica) > 0) continue;
    for (const NodeId server : missed_by(now, replica.id)) {
      if (has_majority(region.replicas, server)) awaited_.insert(server);
    }
  }
  absl::erase_if(awaited_, [&](NodeId server) { return has_majority(next, server); });
  return std::ranges::all_of(region.servers, [&](const RosterEntry& server) {
    return has_majority(next, server.id) || (now >= doubted_until_ && !awaited_.contains(server.id));
  });
}

std::string Reachability::awaited_to_tell() const {
  return tells_awaited_ ? to_bits({awaited_.begin(), awaited_.end()}) : "";
}

void Reachability::note_awaited(const std::string& awaited, const std::vector<NodeId>& servers) {
  if (awaited.empty()) return;
  for (const NodeId server : servers) {
    if (has(awaited, server)) awaited_.insert(server);
  }
}

std::vector<NodeId> Reachability::missed_by(Instant now, NodeId replica) const {
  std::vector<NodeId> servers;
  const Report* report = recent(now, replica);
  if (report == nullptr) return servers;
  for (const auto& [server, since] : report->missed_since) {
    if (report->at >= since + kLastingAfter) servers.push_back(server);
  }
  return servers;
}

}  // namespace tidegate::lease

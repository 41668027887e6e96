#include "lease/reach.h"

#include <algorithm>
#include <utility>

namespace tidegate::lease {
namespace {

constexpr Duration kReportLife = 800ms;

// Longer than replicas differ in noticing that a server has come or gone.
constexpr Duration kLastingAfter = 1s;

bool has(const std::string& bits, NodeId server) {
  const std::size_t byte = server.index / 8U;
  return byte < bits.size() && (static_cast<unsigned char>(bits[byte]) >> (server.index % 8U) & 1U) != 0;
}

}  // namespace

std::string Reach::to_bits(const std::vector<NodeId>& servers) {
  std::string bits;
  for (const NodeId server : servers) {
    const std::size_t byte = server.index / 8U;
    bits.resize(std::max(bits.size(), byte + 1));
    bits[byte] = static_cast<char>(static_cast<unsigned char>(bits[byte]) | 1U << (server.index % 8U));
  }
  return bits;
}

void Reach::note(Instant now, NodeId replica, const std::string& unreached,
                 const std::vector<NodeId>& servers) {
  const Report last = std::exchange(reports_[replica], {now, unreached});
  if (unreached.empty()) return;
  for (const NodeId server : servers) {
    const auto is_reached_by = [&](const auto& other) { return reaches(now, other.first, server); };
    if (!has(unreached, server) || std::ranges::none_of(reports_, is_reached_by)) continue;
    const auto known = last.missed_since.find(server);
    const bool goes_on = known != last.missed_since.end() && now < last.at + kReportLife;
    reports_[replica].missed_since[server] = goes_on ? known->second : now;
  }
}

bool Reach::reaches(Instant now, NodeId replica, NodeId server) const {
  const auto report = reports_.find(replica);
  return report != reports_.end() && now < report->second.at + kReportLife &&
         !has(report->second.unreached, server);
}

std::vector<NodeId> Reach::missed_by(Instant now, NodeId replica) const {
  std::vector<NodeId> servers;
  const auto report = reports_.find(replica);
  if (report == reports_.end() || now >= report->second.at + kReportLife) return servers;
  for (const auto& [server, since] : report->second.missed_since) {
    if (report->second.at >= since + kLastingAfter) servers.push_back(server);
  }
  return servers;
}

}  // namespace tidegate::lease

#include "lab/path_jitter.h"

#include "audit/fleet.h"
#include "scenario/script.h"

namespace tidegate::lab {
namespace {

constexpr std::uint64_t kProbesPerSecond = 100;      // Through each server.
constexpr std::uint32_t kProbeSource = 0xc000'02fd;  // 192.0.2.253, and the next address is the destination.

}  // namespace

void add_probes(scenario::Scenario& scenario) {
  scenario.rows.push_back({.end = scenario.duration,
                           .source = Address::ipv4(kProbeSource),
                           .destination = Address::ipv4(kProbeSource + 1),
                           .rate = {kProbesPerSecond * scenario.servers * scenario::kSmallestPacket * 8},
                           .bytes = scenario::kSmallestPacket,
                           .servers = scenario::server_range(0, scenario.servers)});
}

std::optional<Duration> measure_path_jitter(const scenario::Scenario& scenario, const audit::History& history,
                                            std::span<const audit::PacketRecord> packets) {
  const audit::Fleet fleet = audit::replay_fleet(scenario, history);
  std::vector<Duration> delays;
  for (const audit::PacketRecord& packet : packets) {
    if (packet.row + 1 != scenario.rows.size() || packet.bytes == 0 || !packet.received()) continue;
    const audit::Span way{micros(packet.sent_us), micros(packet.received_us)};
    if (fleet.servers[packet.server].reachable.covers(way)) delays.push_back(way.length());
  }
  if (delays.empty()) return std::nullopt;
  std::ranges::sort(delays);
  return delays[delays.size() * 999 / 1000] - delays.front();
}

}  // namespace tidegate::lab

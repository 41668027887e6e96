#pragma once

#include <functional>

#include "audit/audit.h"
#include "scenario/schedule.h"
#include "scenario/script.h"

namespace tidegate::audit {

using scenario::mbps;
using scenario::server_range;
using scenario::TimedPacket;

// Passes a chosen rate in bits a second, with a bucket three packets deep.
class Limiter {
 public:
  bool pass(const TimedPacket& packet, double rate) {
    tokens_ = std::min(3.0 * packet.bytes,
                       tokens_ + to_seconds(packet.at - std::exchange(last_, packet.at)) * rate / 8);
    if (tokens_ < packet.bytes) return false;
    tokens_ -= packet.bytes;
    return true;
  }

 private:
  double tokens_ = 0;
  Duration last_{};
};

// A run of 12 s on four servers, in which the test plays the product.
struct PlantedRun {
  scenario::Scenario scenario{.servers = 4, .allocators = 3, .duration = 12s, .seed = 1};
  scenario::Script script{scenario, "test"};
  History history;
  std::vector<PacketRecord> packets;

  // A group with a cap of 20 Mbps that is offered 60.
  std::uint32_t add_busy_group(Mode mode = Mode::kStrict, std::vector<std::uint16_t> servers = {0, 1, 2, 3}) {
    const std::uint32_t group = script.add_group("acme", mbps(20), mode);
    script.offer(group,
                 {.end = scenario.duration, .rate = mbps(60), .bytes = 500, .servers = std::move(servers)});
    return group;
  }

  void fault(Duration at, std::string_view action, std::string_view target = "",
             std::string_view value = "") {
    scenario::FleetState fleet;
    fleet.servers.resize(scenario.servers);
    fleet.allocators.resize(scenario.allocators);
    history.faults.push_back({at, at, *resolve(*scenario::parse_fault(action, target, value), fleet)});
  }

  // It is acknowledged 10 ms later.
  void change(Duration at, scenario::Change change) {
    history.changes.push_back({static_cast<std::uint32_t>(scenario.events.size()), at, at + 10ms});
    scenario.events.push_back({at, std::move(change)});
  }

  void cap_change(Duration at, std::uint32_t group, Rate cap) {
    change(at, {.group = group, .caps = {cap, std::nullopt}});
  }

  Report forward(const std::function<bool(const TimedPacket&)>& passes) {
    packets.clear();
    for (scenario::Schedule schedule(scenario); !schedule.done(); schedule.advance()) {
      const TimedPacket& packet = schedule.packet();
      const auto sent = static_cast<std::uint32_t>(to_micros(packet.at));
      packets.push_back({sent, passes(packet) ? sent + 50 : PacketRecord::kNotReceived, packet.row,
                         packet.server, packet.bytes});
    }
    return audit(scenario, history, packets);
  }

  // One central limiter, whose rate in Mbps depends on the time.
  Report limit(const std::function<double(Duration)>& rate) {
    Limiter limiter;
    return forward([&](const TimedPacket& packet) { return limiter.pass(packet, 1e6 * rate(packet.at)); });
  }
};

inline std::vector<Promise> broken(const Report& report) {
  std::vector<Promise> promises;
  promises.reserve(report.breaches.size());
  for (const Breach& breach : report.breaches) promises.push_back(breach.promise);
  return promises;
}

}  // namespace tidegate::audit

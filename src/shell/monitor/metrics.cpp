#include "monitor/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>
#include <ranges>
#include <string>
#include <vector>

#include "client/words.h"

namespace tidegate::monitor {
namespace {

constexpr std::size_t kLongestWaitSeconds = 15;  // Scrapes at Prometheus's usual interval miss none.

using Labels = std::vector<prometheus::ClientMetric::Label>;

// The values are read from the node at each scrape, so there is no registry to keep in step.
class Exposition {
 public:
  Exposition& counter(const char* name, const char* help) {
    return open(name, help, prometheus::MetricType::Counter);
  }
  Exposition& gauge(const char* name, const char* help) {
    return open(name, help, prometheus::MetricType::Gauge);
  }

  // Adds a series to the family that was opened last.
  template <typename Number>
  void add(Number value, Labels labels = {}) {
    prometheus::ClientMetric& metric = families_.back().metric.emplace_back();
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }

  [[nodiscard]] http::Response response() const {
    return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
            .body = prometheus::TextSerializer().Serialize(families_)};
  }

 private:
  Exposition& open(const char* name, const char* help, prometheus::MetricType type) {
    families_.push_back({.name = std::string("tidegate_") + name, .help = help, .type = type});
    return *this;
  }

  std::vector<prometheus::MetricFamily> families_;
};

prometheus::ClientMetric::Label direction_label(std::size_t direction) {
  return {"direction", std::string(kDirectionNames[direction])};
}

template <typename Number>
void add_by_direction(Exposition& family, const std::array<Number, 2>& values) {
  for (std::size_t direction = 0; direction < 2; ++direction)
    family.add(values[direction], {direction_label(direction)});
}

void add_common(Exposition& out, NodeId self, std::uint64_t version, const NodeCounters& counters,
                const OwnHealth& health) {
  out.gauge("node_info", "Names the node.").add(1, {{"node", to_string(self)}});
  out.gauge("config_version", "The configuration version that this node has applied.").add(version);
  out.counter("control_sent_bytes_total", "Control traffic sent, with headers.")
      .add(counters.control_bytes_sent);
  out.counter("control_refused_messages_total", "Control messages that were malformed or not authenticated.")
      .add(counters.control_messages_refused);
  out.counter("control_shed_messages_total",
              "Control messages lost in this node, to overload or a missing route.")
      .add(counters.control_messages_shed);
  out.gauge("control_failing_paths", "Peers that this node reaches only on its other control network.")
      .add(counters.failing_paths[0], {{"network", "first"}});
  out.add(counters.failing_paths[1], {{"network", "second"}});
  out.counter("long_turns_total", "Turns of the event loop that took more CPU time than the label says.");
  for (std::size_t i = 0; i < kLongTurnMillis.size(); ++i)
    out.add(counters.long_turns[i], {{"over_ms", std::to_string(kLongTurnMillis[i])}});
  out.counter("telemetry_storage_errors_total", "Failed reads and writes of the telemetry file.")
      .add(health.storage_errors);
  if (health.ahead_of_wall_clock) {
    out.gauge("region_clock_offset_seconds",
              "How far the region's clock is ahead of this machine's wall clock.")
        .add(to_seconds(*health.ahead_of_wall_clock));
  }
}

void add_bytes(Exposition& out, const ByteTotals& bytes) {
  add_by_direction(out.counter("server_offered_bytes_total", "Bytes offered to groups' caps."),
                   bytes.offered);
  add_by_direction(out.counter("server_forwarded_bytes_total", "Bytes of groups forwarded."),
                   bytes.forwarded);
  add_by_direction(
      out.counter("server_shadow_dropped_bytes_total", "Bytes that shadow groups would have lost."),
      bytes.shadow_dropped);
  out.counter("server_dropped_bytes_total",
              "Bytes of groups dropped, by this server's reason. It cannot tell whose fault that is: see "
              "tidegate_region_dropped_below_cap_bytes_per_second.");
  for (std::size_t direction = 0; direction < 2; ++direction) {
    for (std::size_t cause = 0; cause < kDropCauses; ++cause) {
      // Only the sum over all servers shows whether the group was over its cap.
      const telemetry::Cause label = telemetry::cause_of(static_cast<DropCause>(cause));
      const std::string name(label == telemetry::Cause::kOverCap ? "over_share" : to_string(label));
      out.add(bytes.dropped[direction][cause], {direction_label(direction), {"cause", name}});
    }
    out.add(bytes.too_big[direction], {direction_label(direction), {"cause", "too_big"}});
    out.add(bytes.unsent[direction], {direction_label(direction), {"cause", "not_sent"}});
  }
  add_by_direction(
      out.counter("server_ceiling_dropped_bytes_total", "Bytes dropped over ceilings inside groups."),
      bytes.over_ceiling);
}

void add_delay(Exposition& out, const ByteTotals& bytes) {
  add_by_direction(
      out.counter("server_marked_bytes_total", "Bytes forwarded with an ECN mark instead of dropped."),
      bytes.marked);
  add_by_direction(
      out.counter("server_waited_byte_seconds_total", "Forwarded bytes, each times how long it was held."),
      bytes.waited_byte_seconds);
  std::array<double, 2> longest{};
  for (const auto& second : bytes.longest_wait_micros) {
    for (std::size_t direction = 0; direction < 2; ++direction) {
      longest[direction] = std::max(longest[direction], second[direction] / 1e6);
    }
  }
  add_by_direction(out.gauge("server_longest_wait_seconds",
                             "The longest that a forwarded packet was held, in the last 15 s."),
                   longest);
}

void add_packets(Exposition& out, const NodeCounters& counters, const ServerCounters& server) {
  out.counter("server_received_packets_total", "Datagrams read from the data port.")
      .add(counters.packets_received);
  out.counter("server_forwarded_packets_total", "Datagrams sent to the next hop.")
      .add(counters.packets_forwarded);
  out.counter("server_ungrouped_packets_total",
              "Packets passed because neither address is in a group, or one is exempt.")
      .add(server.unknown_passed_packets);
  out.counter("server_unpoliced_packets_total",
              "Packets passed whatever their caps, by an override or on trial.")
      .add(server.unpoliced_packets);
  out.counter("server_arp_packets_total", "ARP and IPv6 neighbour discovery packets passed uncharged.")
      .add(counters.arp_passed);
  out.counter("server_finished_packets_total",
              "Packets whose checksum or segmentation the sender had left undone.")
      .add(counters.packets_finished);
  out.counter("server_unfinishable_packets_total",
              "Packets passed with a checksum that could not be checked. If they arrive damaged, run "
              "`ethtool -K DEVICE tx off` on their sender.")
      .add(counters.packets_unfinishable);
  out.counter("server_lost_packets_total", "Packets lost other than at a cap.");
  out.add(counters.packets_overflowed, {{"cause", "full_socket"}});
  out.add(counters.packets_cancelled, {{"cause", "not_sent"}});
  out.add(counters.packets_malformed, {{"cause", "malformed"}});
  out.add(counters.packets_too_big, {{"cause", "too_big"}});
  out.add(counters.packets_no_route, {{"cause", "no_route"}});
  out.add(counters.arp_limited, {{"cause", "arp_limit"}});
  out.add(server.unknown_dropped_packets, {{"cause", "unknown_address"}});
  out.add(server.out_of_service_packets, {{"cause", "out_of_service"}});
}

void add_own_shards(Exposition& out, const FleetStatus& fleet) {
  const auto found = std::ranges::find(fleet.replicas, fleet.self, &FleetReplica::id);
  const FleetReplica self = found == fleet.replicas.end() ? FleetReplica{} : *found;
  out.gauge("allocator_shard_owned", "1 if this replica owns the shard.");
  for (ShardId shard = 0; shard < fleet.shards.count; ++shard)
    out.add(self.shards.test(shard), {{"shard", std::to_string(shard)}});
  out.gauge("allocator_slice_thread_shards", "How many of those are on each thread.");
  for (std::size_t i = 0; i < self.threads.size(); ++i)
    out.add(self.threads[i].shards.count(), {{"thread", std::to_string(i)}});
  out.gauge("allocator_slice_thread_busy_ratio",
            "The part of a core that they used in the last second or so.");
  for (std::size_t i = 0; i < self.threads.size(); ++i)
    out.add(self.threads[i].busy, {{"thread", std::to_string(i)}});
}

void add_fleet(Exposition& out, const FleetStatus& fleet) {
  out.gauge("allocator_leader", "1 if this replica orders configuration changes.")
      .add(fleet.leader == fleet.self);
  out.gauge("allocator_owner", "1 if this replica owns the most shards, which takes a majority.")
      .add(fleet.owner == fleet.self);
  add_own_shards(out, fleet);
  out.gauge("fleet_servers", "Servers in the roster.").add(fleet.servers.size());
  out.gauge("fleet_server_leased", "1 if an active server holds a lease, as far as this replica knows.");
  for (const FleetServer& server : fleet.servers) {
    if (server.state == ServerState::kActive) out.add(server.leased, {{"server", to_string(server.id)}});
  }
}

// Absent while no server has been counted.
void add_region_traffic(Exposition& out, const telemetry::Busiest& busiest) {
  if (std::ranges::none_of(std::views::values(busiest.servers), &telemetry::HeardServer::counted)) return;
  out.gauge("region_offered_bytes_per_second",
            "What groups were offered in a recent second, on the servers that answered.")
      .add(busiest.total.offered + busiest.socket_bytes);
  out.gauge("region_dropped_below_cap_bytes_per_second", "What they lost of that by the provider's fault.")
      .add(busiest.dropped_below_cap);
}

void add_busiest(Exposition& out, const telemetry::Busiest& busiest) {
  const auto add_each = [&](const auto& value_of) {
    for (const telemetry::BusyCap& cap : busiest.caps) {
      out.add(value_of(cap), {{"group", cap.name},
                              direction_label(cap.key % 2),
                              {"serial", std::to_string(telemetry::serial_of(cap.key))},
                              {"shadow", cap.shadow ? "true" : "false"}});
    }
  };
  out.gauge("busiest_cap_bytes_per_second", "The caps with the most traffic in the last second.");
  add_each([](const telemetry::BusyCap& cap) {
    if (cap.cap == kBlocked) return 0.0;
    return cap.cap == kUnlimited ? std::numeric_limits<double>::infinity() : cap.cap.bits_per_second / 8.0;
  });
  out.gauge("busiest_offered_bytes_per_second", "What they were offered.");
  add_each([](const telemetry::BusyCap& cap) { return cap.traffic.offered; });
  out.gauge("busiest_forwarded_bytes_per_second", "What they forwarded.");
  add_each([](const telemetry::BusyCap& cap) { return cap.traffic.forwarded; });
  out.gauge("busiest_mean_wait_seconds", "How long what they forwarded was held.");
  add_each([](const telemetry::BusyCap& cap) { return mean_wait_millis(cap.traffic) / 1e3; });
}

}  // namespace

void ByteTotals::add_second(std::span<const telemetry::Line> lines) {
  if (longest_wait_micros.size() == kLongestWaitSeconds) longest_wait_micros.pop_front();
  std::array<std::uint64_t, 2>& longest = longest_wait_micros.emplace_back();
  for (const telemetry::Line& line : lines) {
    const auto direction = static_cast<std::size_t>(telemetry::direction_in(line.key));
    offered[direction] += line.offered;
    forwarded[direction] += line.forwarded;
    for (std::size_t cause = 0; cause < kDropCauses; ++cause) {
      (line.shadow ? shadow_dropped[direction] : dropped[direction][cause]) += line.dropped[cause];
    }
    (line.shadow ? shadow_dropped : over_ceiling)[direction] += line.over_ceiling;
    too_big[direction] += line.too_big;
    unsent[direction] += line.unsent;
    marked[direction] += line.marked;
    waited_byte_seconds[direction] += line.waited_byte_millis / 1e3;
    longest[direction] = std::max(longest[direction], line.longest_wait_micros);
  }
}

http::Response render_metrics(const ServerMetrics& metrics) {
  const ServerStatus& status = metrics.status;
  Exposition out;
  add_common(out, status.id, status.applied_version, metrics.counters, metrics.health);
  out.gauge("server_ready", "1 if routers should send this server traffic.").add(status.ready);
  out.gauge("server_footing", "1 for the step of the safe-share ladder that the server stands on.");
  for (const LeaseState lease_state : {LeaseState::kLeased, LeaseState::kStarting, LeaseState::kGrace,
                                       LeaseState::kAlone, LeaseState::kHeadless, LeaseState::kStopped}) {
    out.add(lease_state == status.lease_state, {{"footing", std::string(to_string(lease_state))}});
  }
  out.gauge("server_passes_uncapped", "1 while addresses in no group, and shadow groups, pass.")
      .add(status.current);
  out.gauge("server_override", "1 for what the operator lets the server do without a lease.");
  for (const OverrideMode mode : kOverrideModes)
    out.add(mode == status.override.mode, {{"mode", std::string(to_string(mode))}});
  out.gauge("server_override_seconds", "How long until the override lapses.")
      .add(to_seconds(status.override.left));
  out.gauge("server_outage_policy_in_use", "1 while the server forwards by this policy, without proof.");
  for (const OutagePolicy policy : std::span(kOutagePolicies).subspan(1))
    out.add(policy == status.policy_in_use, {{"policy", std::string(to_string(policy))}});
  out.counter("server_outage_policy_seconds_total", "For how long it has forwarded by the outage policy.")
      .add(to_seconds(status.counters.outage_policy_time));
  out.counter("server_leases_lost_total", "Leases that ran out.").add(status.counters.leases_lost);
  out.counter("server_demand_entries_total", "Demand entries reported.").add(metrics.counters.demand_entries);
  out.counter("server_token_requests_total", "Requests for tokens.").add(metrics.counters.token_requests);
  add_bytes(out, metrics.bytes);
  add_delay(out, metrics.bytes);
  add_packets(out, metrics.counters, status.counters);
  return out.response();
}

http::Response render_metrics(const AllocatorMetrics& metrics) {
  Exposition out;
  add_common(out, metrics.fleet.self, metrics.fleet.version, metrics.counters, metrics.health);
  add_fleet(out, metrics.fleet);
  out.gauge("status_problems", "How many problems `tidegate status` shows on this replica.")
      .add(metrics.problems);
  if (const auto& life = metrics.certificate) {
    out.gauge("api_certificate_expiry_timestamp_seconds",
              "When the API's certificate, or one in its chain, expires.")
        .add(life->until.time_since_epoch().count());
    out.gauge("api_certificate_expires_soon", "1 in its last 30 days, or the last fifth of a short life.")
        .add(life->ends_soon(http::CertificateLife::now()));
  }
  out.gauge("groups", "Groups in the configuration.").add(metrics.groups);
  out.gauge("members", "Addresses and prefixes in all groups.").add(metrics.members);
  out.counter("allocator_slice_entries_total", "Slice entries sent.").add(metrics.counters.slice_entries);
  out.gauge("rollout_delay_seconds", "The age of the oldest change that an active server has not applied.")
      .add(to_seconds(metrics.rollout_delay));
  out.counter("rollouts_late_total", "Times that an active server took over 2 s to apply a change.")
      .add(metrics.late_rollouts);
  add_region_traffic(out, metrics.busiest);
  add_busiest(out, metrics.busiest);
  return out.response();
}

}  // namespace tidegate::monitor

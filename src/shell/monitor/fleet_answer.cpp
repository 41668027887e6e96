#include "monitor/fleet_answer.h"

#include <nlohmann/json.hpp>

#include "node/fleet_health.h"
#include "watch/rollout_watch.h"

namespace tidegate::monitor {
namespace {

Json node_json(const std::optional<NodeId>& node) { return node ? Json(to_string(*node)) : Json(); }

// A replica is called silent only if the leader misses it too. Otherwise the fault may lie with this one.
std::string_view state_of(const FleetReplica& replica, const KnownFleet& fleet) {
  if (replica.id == fleet.status.self || is_heard(replica.last_heard))
    return replica.serving ? "serving" : "starting";
  const bool has_leaders_word = fleet.status.leader && fleet.status.owner;
  return has_leaders_word && !fleet.healthy_replicas.contains(replica.id) ? "silent" : "unknown";
}

std::string_view state_of(const FleetServer& server, const KnownFleet& fleet) {
  if (is_heard(server.last_heard)) return to_string(server.lease_state);
  return is_unknown(fleet.status, server) ? "unknown" : "silent";
}

Json server_json(const FleetServer& server, const KnownFleet& fleet, const telemetry::Busiest& busiest) {
  const auto heard = busiest.servers.find(server.id.index);
  const telemetry::HeardServer news =
      heard == busiest.servers.end() ? telemetry::HeardServer{} : heard->second;
  const auto entry = std::ranges::find(fleet.region.servers, server.id, &RosterEntry::id);
  return {{"id", to_string(server.id)},
          {"counted", news.counted},
          {"socket_dropped_packets", news.socket_dropped_packets},
          {"offered_bps", news.offered * 8},
          {"forwarded_bps", news.forwarded * 8},
          {"dropped_bps", news.dropped * 8},
          {"state", state_of(server, fleet)},
          {"active", server.state == ServerState::kActive},
          {"cordoned", entry != fleet.region.servers.end() && entry->cordoned},
          {"version", server.applied_version}};
}

}  // namespace

Json fleet_json(const KnownFleet& fleet, const telemetry::Busiest& busiest) {
  const FleetStatus& status = fleet.status;
  Json json = {{"replica", to_string(status.self)},
               {"leader", node_json(status.leader)},
               {"owner", node_json(status.owner)},
               {"version", status.version},
               {"even_shares", is_held_to_even_shares(status, fleet.region)},
               {"allocators", Json::array()},
               {"servers", Json::array()}};
  for (const FleetReplica& replica : status.replicas) {
    const auto url = fleet.api_urls.find(replica.id);
    json["allocators"].push_back({{"id", to_string(replica.id)},
                                  {"url", url == fleet.api_urls.end() ? Json() : Json(url->second)},
                                  {"state", state_of(replica, fleet)}});
  }
  for (const FleetServer& server : status.servers)
    json["servers"].push_back(server_json(server, fleet, busiest));
  return json;
}

}  // namespace tidegate::monitor

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "admin/allocator_list.h"
#include "admin/calls.h"
#include "admin/rollout_json.h"
#include "admin/routes.h"
#include "base/status.h"
#include "config/state/machine.h"
#include "config/state/region_limits.h"
#include "consensus/replica.h"
#include "lease/timing.h"
#include "node/allocator_node.h"
#include "node/fleet_health.h"
#include "node/upgrade.h"

namespace tidegate::admin {
namespace {

using http::Reply;
using http::Request;

// All that one replica knows of the region's health, copied from the node.
struct Overview {
  FleetStatus fleet;
  consensus::ReplicaStatus consensus;
  Region region;
  std::vector<ReplicaEntry> introduced;
  std::size_t groups = 0;
  std::size_t members = 0;
  std::vector<std::string> host_problems;
};

Overview overview_of(Instant now, const AllocatorNode& node, std::vector<std::string> host_problems) {
  return {node.status(now),
          node.replica().status(),
          node.region(),
          node.replica().introduced(),
          node.config().group_count(),
          node.config().member_count(),
          std::move(host_problems)};
}

Json name_or_null(const std::optional<NodeId>& id) { return id ? Json(to_string(*id)) : Json(); }

Json millis_or_null(const std::optional<Duration>& span) { return span ? Json(*span / 1ms) : Json(); }

std::string_view state_name(const RosterEntry& server) {
  if (server.state == ServerState::kLeaving) return server.stopped ? "drained" : "draining";
  if (server.state == ServerState::kJoining) return "joining";
  return server.cordoned ? "cordoned" : "active";
}

FleetServer seen(const FleetStatus& fleet, NodeId id) {
  const auto server = std::ranges::lower_bound(fleet.servers, id, {}, &FleetServer::id);
  return server != fleet.servers.end() && server->id == id ? *server : FleetServer{.id = id};
}

// What a server last said of itself is no longer news once it has gone quiet.
bool is_silent(const FleetServer& server) {
  return !server.leased && server.last_heard.value_or(1s) >= 400ms;
}

std::string_view lease_name(const FleetStatus& fleet, const FleetServer& server) {
  if (!is_silent(server)) return to_string(server.lease_state);
  return is_unknown(fleet, server) ? "unknown" : "silent";
}

// Such as "3 servers", or "2 servers in each of 2 zones".
std::string vouchers_needed(const RegionLimits& limits, std::string_view noun) {
  const std::string zones = fmt::format(" in each of {} zones", limits.zones.size() / 2 + 1);
  return fmt::format("{} {}{}", limits.tolerated_dead + 1, noun, limits.zones.empty() ? "" : zones);
}

std::string even_shares_problem(const Overview& overview) {
  std::vector<std::string> needed;
  for (const RegionLimits& limits : overview.region.obeyed_limits())
    needed.push_back(vouchers_needed(limits, "servers"));
  return fmt::format(
      "every cap is held to even shares, so each server forwards at most 1/{} of it; that ends when {} "
      "have a lease (now {})",
      overview.region.servers.size(), fmt::join(needed, " and "),
      std::ranges::count_if(overview.fleet.servers, &FleetServer::leased));
}

Json describe_limits(const RegionLimits& limits) {
  const bool by_zone = !limits.zones.empty();
  return {{"min_cap", limits.min_cap.bits_per_second},
          {"max_servers", limits.max_servers},
          {"tolerated_dead", by_zone ? Json("zone") : Json(limits.tolerated_dead)},
          {"counted_zones",
           by_zone ? Json{{"names", limits.zones}, {"tolerated_dead", limits.tolerated_dead}} : Json()}};
}

Json describe_servers(const Overview& overview) {
  Json servers = Json::array();
  for (const RosterEntry& entry : overview.region.servers) {
    const FleetServer server = seen(overview.fleet, entry.id);
    servers.push_back({{"id", to_string(entry.id)},
                       {"address", entry.address},
                       {"state", state_name(entry)},
                       {"lease", lease_name(overview.fleet, server)},
                       {"ready", server.ready && !is_silent(server)},
                       {"idle_ms", server.idle / 1ms},
                       {"override", to_string(server.override.mode)},
                       {"override_s", server.override.left / 1s},
                       {"policy_in_use", to_string(server.policy_in_use)},
                       {"applied_version", server.applied_version},
                       {"last_heard_ms", millis_or_null(server.last_heard)}});
    if (!entry.zone.empty()) servers.back()["zone"] = entry.zone;
  }
  return servers;
}

Json numbers_of(ShardSet shards, ShardMap map) {
  Json numbers = Json::array();
  for (ShardId shard = 0; shard < map.count; ++shard) {
    if (shards[shard]) numbers.push_back(shard);
  }
  return numbers;
}

void add_shards(const FleetStatus& fleet, Json& allocator) {
  const auto found =
      std::ranges::find(fleet.replicas, parse_node_id(allocator["id"].get<std::string>()), &FleetReplica::id);
  const FleetReplica replica = found == fleet.replicas.end() ? FleetReplica{} : *found;
  allocator["shards"] = numbers_of(replica.shards, fleet.shards);
  Json& threads = allocator["slice_threads"] = Json::array();
  if (!is_heard(replica.last_heard)) return;
  for (const FleetThread& thread : replica.threads)
    threads.push_back({{"shards", numbers_of(thread.shards, fleet.shards)},
                       {"busy", std::round(1000 * thread.busy) / 1000}});
}

std::string far_servers_problem(const std::string& self) {
  return fmt::format("over {} ms from {}, so customers may get too little there",
                     lease::kQuickRoundTrip / 1ms, self);
}

// Those that name no node but the one that answers.
std::vector<std::string> region_problems(const Overview& overview, const Json& allocators,
                                         const Json& servers) {
  std::vector<std::string> problems = overview.host_problems;
  const std::string self = to_string(overview.fleet.self);
  const auto is_self = [&self](const Json& allocator) { return allocator["id"] == self; };
  if (!allocators.empty() && std::ranges::none_of(allocators, is_self)) {
    problems.push_back(self + " is not one of the region's allocators, so what it shows is out of date");
  } else if (!overview.consensus.problem.empty()) {
    problems.push_back(fmt::format("{}: {}", self, overview.consensus.problem));
  } else if (!overview.fleet.leader) {
    problems.push_back(self + " knows of no leader, so it can neither save nor read groups");
  } else if (!overview.fleet.owner) {
    problems.emplace_back("no allocator is rebalancing slices");
  }
  if (is_held_to_even_shares(overview.fleet, overview.region))
    problems.push_back(even_shares_problem(overview));
  const std::size_t staying = std::ranges::count_if(overview.region.servers, [](const RosterEntry& server) {
    return server.state != ServerState::kLeaving;
  });
  if (!allocators.empty() && !do_enough_stay(overview.region, overview.region.coming_limits())) {
    problems.push_back(fmt::format("the region needs {} that are not leaving, and has {}; add one",
                                   vouchers_needed(overview.region.coming_limits(), "or more servers"),
                                   staying));
  } else if (!allocators.empty() &&
             !do_enough_stay(overview.region, overview.region.coming_limits(), /*dead_zones=*/1)) {
    problems.push_back(fmt::format(
        "the region no longer tolerates a dead zone, as too few zones have {} or more servers; add servers, "
        "or set tolerated_dead anew",
        overview.region.coming_limits().tolerated_dead + 1));
  }
  const auto has_state = [&servers](std::string_view state) {
    return std::ranges::any_of(servers, [&](const Json& server) { return server["state"] == state; });
  };
  if (has_state("cordoned") && !has_state("active"))
    problems.emplace_back("every server is cordoned, so routers have none to send traffic to");
  return problems;
}

std::vector<std::string> problems_of(const Overview& overview, const Json& allocators, const Json& servers) {
  std::vector<std::string> problems = region_problems(overview, allocators, servers);
  const std::string self = to_string(overview.fleet.self);
  const auto name_any = [&problems](const Json& nodes, std::string_view what, const auto& is_wrong) {
    std::vector<std::string> names;
    for (const Json& node : nodes) {
      if (is_wrong(node)) names.push_back(node["id"]);
    }
    if (!names.empty()) problems.push_back(fmt::format("{}: {}", what, fmt::join(names, " ")));
  };
  const auto name_those = [&](const Json& nodes, std::string_view what, const auto& is_wrong) {
    name_any(nodes, what, [&](const Json& node) {
      return (node["state"] == "active" || node["state"] == "cordoned") && is_wrong(node);
    });
  };
  if (overview.fleet.leader) {
    name_those(allocators, "out of touch with the leader, behind it, or unable to write",
               [](const Json& node) { return node["healthy"] == false; });
    name_any(allocators, "joining, but out of touch with the leader or behind it",
             [](const Json& node) { return node["state"] == "joining" && node["healthy"] == false; });
  } else {
    name_any(allocators, "allocators that " + self + " does not hear", [&](const Json& node) {
      return std::ranges::any_of(overview.fleet.replicas, [&](const FleetReplica& replica) {
        return node["id"] == to_string(replica.id) && node["id"] != self && !is_heard(replica.last_heard);
      });
    });
  }
  for (const FleetReplica& replica : overview.fleet.replicas) {
    if (replica.trusts_disk) problems.push_back(to_string(replica.id) + " still runs with --trust-disk");
    name_those(servers, "out of touch with " + to_string(replica.id), [&](const Json& node) {
      return std::ranges::count(replica.missed, parse_node_id(node["id"].get<std::string>())) > 0;
    });
  }
  name_those(servers, "the joining allocator gets no vote until it reaches these, or they are removed",
             [&](const Json& node) {
               return std::ranges::count(overview.fleet.awaited,
                                         parse_node_id(node["id"].get<std::string>())) > 0;
             });
  const auto is_unknown = [](const Json& node) { return node["lease"] == "unknown"; };
  name_those(servers, "unknown, as they are not heard by " + self, is_unknown);
  name_those(servers, "without a lease",
             [&](const Json& node) { return node["lease"] != "leased" && !is_unknown(node); });
  if (overview.region.next_limits) {
    name_those(servers, "the change of limits waits until these have a lease, or are removed",
               [](const Json& node) { return node["lease"] != "leased"; });
  }
  name_any(servers, "silent while joining or draining; start them, or remove them with --powered-off",
           [&](const Json& node) {
             return (node["state"] == "joining" || node["state"] == "draining") && node["lease"] == "silent";
           });
  name_those(servers, "leased but not ready", [](const Json& node) {
    return node["state"] == "active" && node["lease"] == "leased" && node["ready"] == false;
  });
  const auto name_flagged = [&](bool FleetServer::* flag, std::string_view what) {
    name_those(servers, what, [&](const Json& node) {
      return seen(overview.fleet, parse_node_id(node["id"].get<std::string>()).value_or(NodeId{})).*flag;
    });
  };
  name_flagged(&FleetServer::is_far, far_servers_problem(self));
  name_flagged(&FleetServer::disk_fails, "cannot write to their disks, so usage and changes are at risk");
  for (const FleetServer& server : overview.fleet.servers) {
    std::string text = server.port_fault;  // Devices' names may hold any bytes.
    std::ranges::replace_if(text, std::not_fn(absl::ascii_isprint), '?');
    if (!text.empty()) problems.push_back(fmt::format("{}: {}", to_string(server.id), text));
  }
  for (const OverrideMode mode : {OverrideMode::kEvenShares, OverrideMode::kForwardAll}) {
    name_those(servers, fmt::format("caps may leak under the override {}", to_string(mode)),
               [name = std::string(to_string(mode))](const Json& node) { return node["override"] == name; });
  }
  name_those(servers, "forwarding by the outage policy, so caps may leak",
             [](const Json& node) { return node["policy_in_use"] != "stop"; });
  return problems;
}

Json describe(const Overview& overview) {
  Json allocators = describe_allocators(overview.region, overview.consensus.members, overview.introduced);
  // Only a leader says which replicas are healthy.
  for (Json& allocator : allocators) allocator["health_known"] = overview.fleet.leader.has_value();
  for (Json& allocator : allocators) add_shards(overview.fleet, allocator);
  const Json servers = describe_servers(overview);
  const std::vector<std::string> problems = problems_of(overview, allocators, servers);
  Json status = {{"healthy", problems.empty()},
                 {"problems", problems},
                 {"replica", to_string(overview.fleet.self)},
                 {"leader", name_or_null(overview.fleet.leader)},
                 {"slice_owner", name_or_null(overview.fleet.owner)},
                 {"shards", overview.fleet.shards.count},
                 {"version", overview.fleet.version},
                 {"level", overview.region.level},
                 {"upgrade", Upgrade(overview.fleet, overview.region).state()},
                 {"outage_policy", to_string(overview.region.outage_policy)},
                 {"groups", overview.groups},
                 {"members", overview.members},
                 {"even_shares", is_held_to_even_shares(overview.fleet, overview.region)},
                 {"allocators", allocators},
                 {"servers", servers}};
  status.update(describe_limits(overview.region));
  status["next_limits"] =
      overview.region.next_limits ? describe_limits(*overview.region.next_limits) : Json();
  return status;
}

absl::Status get_status(const HostProblems& host_problems, const HostProblems& host_notes,
                        const NodeLink& link, const Request& /*request*/, const Reply& reply) {
  link.peek([reply, host_problems, host_notes](Instant now, AllocatorNode& node) {
    reply(deferred_json([overview = overview_of(now, node, host_problems(now)), notes = host_notes(now)] {
      Json status = describe(overview);
      status["notes"] = notes;
      return status;
    }));
  });
  return absl::OkStatus();
}

absl::Status get_rollout(const NodeLink& link, const Request& request, const Reply& reply) {
  std::optional<ConfigVersion> version;
  if (const std::string& text = request.path_parameters.at("version"); text != "newest") {
    TIDEGATE_ASSIGN(version, parse_number("version", text));
  }
  const auto answer = [reply, version](Instant now, AllocatorNode& node) {
    // A replica that has not caught up may not know the roster, and would find no straggler in an empty one.
    if (!node.serving(now)) {
      reply(http::error_response(absl::UnavailableError("this replica is catching up")));
      return;
    }
    reply(deferred_json([fleet = node.status(now), region = node.region(), version] {
      return describe_rollout(fleet, region, version.value_or(fleet.version));
    }));
  };
  link.peek([link, reply, version, answer](Instant now, AllocatorNode& node) {
    // Nor need one that has fallen behind know the roster of a later version.
    version && *version <= node.applied_version() ? answer(now, node) : link.read(reply, answer);
  });
  return absl::OkStatus();
}

// Passing through the node's thread shows that it is not stuck.
absl::Status get_health(const NodeLink& link, const Request& /*request*/, const Reply& reply) {
  link.peek([reply](Instant, AllocatorNode&) { reply(json_response({{"ok", true}})); });
  return absl::OkStatus();
}

absl::Status readiness(Instant now, const AllocatorNode& node) {
  if (!node.serving(now)) return absl::UnavailableError("this replica is catching up");
  if (!node.can_stand_in(now))
    return absl::UnavailableError("this replica has only just begun to renew leases");
  if (!node.replica().leader()) return absl::UnavailableError("this replica knows of no leader");
  const consensus::ReplicaStatus status = node.replica().status();
  if (!status.can_write) return absl::UnavailableError("this replica cannot write to its disk");
  if (!status.is_saved) return absl::UnavailableError("this replica waits for its disk");
  return absl::OkStatus();
}

absl::Status get_readiness(const NodeLink& link, const Request& /*request*/, const Reply& reply) {
  link.peek([reply](Instant now, AllocatorNode& node) {
    const absl::Status ready = readiness(now, node);
    reply(ready.ok() ? json_response({{"ok", true}}) : http::error_response(ready));
  });
  return absl::OkStatus();
}

}  // namespace

void add_status_routes(http::Router& router, const NodeLink& link, HostProblems host_problems,
                       HostProblems host_notes) {
  using enum http::Access;
  router.add({"GET", "/v1/status", kRead,
              handler(link, std::bind_front(get_status, std::move(host_problems), std::move(host_notes)))});
  router.add({"GET", "/v1/rollout/{version}", kRead, handler(link, get_rollout)});
  router.add({"GET", "/healthz", kPublic, handler(link, get_health), /*max_body=*/0, /*timeout=*/1s});
  router.add({"GET", "/readyz", kPublic, handler(link, get_readiness), /*max_body=*/0, /*timeout=*/1s});
}

}  // namespace tidegate::admin

namespace tidegate {

std::function<std::size_t()> look_for_problems(Instant now, const AllocatorNode& node,
                                               std::vector<std::string> host_problems) {
  return [overview = admin::overview_of(now, node, std::move(host_problems))] {
    return admin::describe(overview)["problems"].size();
  };
}

}  // namespace tidegate

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/calls.h"
#include "admin/routes.h"
#include "base/status.h"
#include "config/state/machine.h"
#include "lease/voter/reachability.h"
#include "net/endpoint.h"
#include "node/allocator_node.h"

namespace tidegate::admin {
namespace {

using http::Reply;
using http::Request;

struct Newcomer {
  std::string address;
  std::string zone;
};

// Resolved here, as no node's loop may wait for DNS.
absl::StatusOr<Newcomer> newcomer_in(const Request& request) {
  TIDEGATE_ASSIGN(const Json body, parse_json_object(request.body));
  if (body.size() != 1 + body.count("zone") || !body.contains("address") || !body["address"].is_string()) {
    return absl::InvalidArgumentError(
        R"(address: the body must be {"address": "HOST:PORT"}, the node's control port, and may have a "zone")");
  }
  if (body.contains("zone") && !body["zone"].is_string())
    return absl::InvalidArgumentError("zone: must be a string");
  const auto endpoint = Endpoint::resolve_destination(body["address"].get<std::string>());
  if (!endpoint.ok()) return in_context("address", absl::InvalidArgumentError(endpoint.status().message()));
  return Newcomer{endpoint->to_string(), body.value("zone", "")};
}

absl::Status step_server(const NodeLink& link, const Request& request, wire::ServerChange::Step step,
                         const Newcomer& newcomer, const Reply& reply) {
  TIDEGATE_ASSIGN(const NodeId id, node_in(request, Role::kServer));
  TIDEGATE_ASSIGN(wire::Command command, command_for(request));
  command.mutable_server()->set_step(step);
  command.mutable_server()->set_index(id.index);
  command.mutable_server()->set_address(newcomer.address);
  command.mutable_server()->set_zone(newcomer.zone);
  save(link, std::move(command), reply);
  return absl::OkStatus();
}

absl::Status add_server(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const Newcomer newcomer, newcomer_in(request));
  return step_server(link, request, wire::ServerChange::ADD, newcomer, reply);
}

absl::Status drain_server(const NodeLink& link, const Request& request, const Reply& reply) {
  return step_server(link, request, wire::ServerChange::DRAIN, {}, reply);
}

absl::Status cordon_server(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_TRY(check_no_body(request));
  return step_server(link, request, wire::ServerChange::CORDON, {}, reply);
}

absl::Status uncordon_server(const NodeLink& link, const Request& request, const Reply& reply) {
  return step_server(link, request, wire::ServerChange::UNCORDON, {}, reply);
}

// A server that runs on, uncounted, would add its share to everyone's cap. One that is heard is surely
// running.
absl::Status check_silent(const FleetStatus& fleet, NodeId id) {
  const auto server = std::ranges::find(fleet.servers, id, &FleetServer::id);
  if (server == fleet.servers.end()) return absl::OkStatus();
  if (server->is_reached || server->last_heard.value_or(1s) < 1s)
    return absl::AbortedError(fmt::format("{} is running, so drain it instead", to_string(id)));
  if (fleet.can_tell_silence) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("the allocators have yet to listen for {} for long enough", to_string(id)));
}

absl::Status remove_server(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const NodeId id, node_in(request, Role::kServer));
  TIDEGATE_ASSIGN(const bool powered_off, query_flag(request, "powered_off"));
  if (!powered_off) return drain_server(link, request, reply);
  TIDEGATE_ASSIGN(const wire::Command stamp, command_for(request));
  link.read(reply, [=](Instant now, AllocatorNode& node) {
    absl::Status status = check_silent(node.status(now), id);
    if (status.ok()) status = step_server(link, request, wire::ServerChange::MARK_STOPPED, {}, reply);
    if (!status.ok()) refuse(link, stamp, status, reply);
  });
  return absl::OkStatus();
}

// The list of replicas with `id` at `address`, or without `id` if that is empty. If this is the present list,
// it calls off the change to `id` that is under way.
absl::StatusOr<std::vector<ReplicaEntry>> replicas_with(const Region& region, NodeId id,
                                                        const std::string& address) {
  const auto others = [id](std::vector<ReplicaEntry> list) {
    std::erase_if(list, [id](const ReplicaEntry& entry) { return entry.id == id; });
    return list;
  };
  std::vector<ReplicaEntry> next = others(region.replicas);
  if (!region.next_replicas.empty() && others(region.next_replicas) != next) {
    return absl::AbortedError(
        "another allocator is still joining or leaving; wait for it, or call that change off");
  }
  if (address.empty()) {
    if (next == region.replicas && region.next_replicas.empty()) {
      return absl::NotFoundError(fmt::format("{} is not an allocator of this region", to_string(id)));
    }
    return next;
  }
  const auto present = std::ranges::find(region.replicas, id, &ReplicaEntry::id);
  if (present != region.replicas.end() && present->address != address) {
    return absl::AlreadyExistsError(
        fmt::format("id: {} is at {}; remove it first, or pick a new name", to_string(id), present->address));
  }
  next.insert(next.begin() + std::min(present - region.replicas.begin(), std::ssize(next)), {id, address});
  return next;
}

void fill(google::protobuf::RepeatedPtrField<wire::NodeSpec>& specs,
          const std::vector<ReplicaEntry>& replicas) {
  for (const ReplicaEntry& replica : replicas) {
    wire::NodeSpec& spec = *specs.Add();
    spec.set_index(replica.id.index);
    spec.set_address(replica.address);
  }
}

// Leases need a majority too. An addition is not checked here: the newcomer waits for its vote instead.
absl::Status check_reach(Instant now, const AllocatorNode& node, const std::vector<ReplicaEntry>& remaining) {
  const std::optional<NodeId> server = node.reach().cut_off_by(now, node.region(), remaining);
  if (!server) return absl::OkStatus();
  const std::string message = fmt::format(
      "{0} would not reach a majority of the allocators. `tidegate status` names those that miss it: check "
      "their firewalls, and that their files give {0}'s address if it has moved, or remove them first",
      to_string(*server));
  const auto has_missed_it = [&](const ReplicaEntry& replica) {
    return std::ranges::count(node.reach().missed_by(now, replica.id), *server) > 0;
  };
  return std::ranges::any_of(node.region().replicas, has_missed_it) ? absl::AbortedError(message)
                                                                    : absl::UnavailableError(message);
}

// Whether a replica may go, given those that would remain.
using MayLeave = std::function<absl::Status(NodeId leaver, const std::vector<NodeId>& remaining)>;

absl::Status plan_replicas(Instant now, const AllocatorNode& node, NodeId id, const Newcomer& newcomer,
                           const MayLeave& may_leave, wire::ReplicaChange& change) {
  TIDEGATE_ASSIGN(const std::vector<ReplicaEntry> next, replicas_with(node.region(), id, newcomer.address));
  std::vector<NodeId> ids(next.size());
  std::ranges::transform(next, ids.begin(), &ReplicaEntry::id);
  if (const absl::Status safe = node.check_replica_change(now, ids); !safe.ok()) {
    return absl::IsUnavailable(safe) ? safe : absl::AbortedError(safe.message());
  }
  if (next.size() < node.region().replicas.size()) {
    TIDEGATE_TRY(check_reach(now, node, next));
    TIDEGATE_TRY(may_leave(id, ids));
  }
  fill(*change.mutable_replicas(), node.region().replicas);
  fill(*change.mutable_next_replicas(), next);
  for (wire::NodeSpec& spec : *change.mutable_next_replicas()) {
    if (spec.index() == id.index) spec.set_zone(newcomer.zone);
  }
  change.set_if_region_version(node.config().region_version());
  return absl::OkStatus();
}

// Answers once the change has begun. The leader completes it when the newcomer has caught up.
absl::Status change_replicas(const NodeLink& link, const Request& request, const Newcomer& newcomer,
                             const MayLeave& may_leave, const Reply& reply) {
  TIDEGATE_ASSIGN(const NodeId id, node_in(request, Role::kAllocator));
  TIDEGATE_ASSIGN(const wire::Command stamp, command_for(request));
  link.read(reply, [=](Instant now, AllocatorNode& node) {
    wire::Command command = stamp;
    const absl::Status planned =
        plan_replicas(now, node, id, newcomer, may_leave, *command.mutable_replicas());
    planned.ok() ? save(link, std::move(command), reply) : refuse(link, stamp, planned, reply);
  });
  return absl::OkStatus();
}

absl::Status add_allocator(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const Newcomer newcomer, newcomer_in(request));
  return change_replicas(link, request, newcomer, nullptr, reply);
}

absl::Status remove_allocator(const RemovalCheck& check, const NodeLink& link, const Request& request,
                              const Reply& reply) {
  TIDEGATE_ASSIGN(const bool powered_off, query_flag(request, "powered_off"));
  const MayLeave may_leave = [check, powered_off](NodeId leaver, const std::vector<NodeId>& remaining) {
    return check(leaver, remaining, powered_off);
  };
  return change_replicas(link, request, {}, may_leave, reply);
}

}  // namespace

void add_fleet_routes(http::Router& router, const NodeLink& link, RemovalCheck check_removal) {
  const auto add = [&router](std::string method, std::string pattern, http::Handler handler) {
    router.add({.method = std::move(method),
                .pattern = std::move(pattern),
                .access = http::Access::kWrite,
                .handler = std::move(handler),
                .timeout = 10s,
                .slow = true});
  };
  add("PUT", "/v1/servers/{id}", handler(link, add_server));
  add("DELETE", "/v1/servers/{id}", handler(link, remove_server, {"powered_off"}));
  add("PUT", "/v1/servers/{id}/cordon", handler(link, cordon_server));
  add("DELETE", "/v1/servers/{id}/cordon", handler(link, uncordon_server));
  add("PUT", "/v1/allocators/{id}", handler(link, add_allocator));
  add("DELETE", "/v1/allocators/{id}",
      handler(link, std::bind_front(remove_allocator, std::move(check_removal)), {"powered_off"}));
}

}  // namespace tidegate::admin

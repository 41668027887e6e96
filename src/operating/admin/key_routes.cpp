#include "admin/key_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/calls.h"
#include "base/status.h"
#include "node/allocator_node.h"
#include "wire/features.h"

namespace tidegate::admin {
namespace {

using http::Reply;
using http::Request;

absl::Status check_level(const Region& region) {
  if (has(region.level, kSealedTraffic)) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("servers' own keys need level {}, and the region is at {}; finish the upgrade first",
                  kSealedTraffic.since, region.level));
}

// A key is derived and not stored, so a repeat gets the same one until that is revoked.
absl::Status get_key(const ClusterKeys& cluster_keys, const NodeLink& link, const Request& request,
                     const Reply& reply) {
  TIDEGATE_ASSIGN(const NodeId id, node_in(request, Role::kServer));
  link.read(reply, [=](Instant, AllocatorNode& node) {
    if (const absl::Status level = check_level(node.region()); !level.ok())
      return reply(http::error_response(level));
    reply(deferred_json([id, keys = cluster_keys(), serial = least_serial(node.region().key_serials, id)] {
      return Json{{"id", to_string(id)}, {"serial", serial}, {"key", keys.issue({id, serial}).value()}};
    }));
  });
  return absl::OkStatus();
}

absl::Status revoke_key(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const NodeId id, node_in(request, Role::kServer));
  TIDEGATE_ASSIGN(const wire::Command stamp, command_for(request));
  link.read(reply, [=](Instant, AllocatorNode& node) {
    wire::Command command = stamp;
    command.mutable_server()->set_step(wire::ServerChange::REVOKE);
    command.mutable_server()->set_index(id.index);
    const absl::Status level = check_level(node.region());
    level.ok() ? save(link, std::move(command), reply) : refuse(link, stamp, level, reply);
  });
  return absl::OkStatus();
}

}  // namespace

void add_key_routes(http::Router& router, PostToNode post, ClusterKeys cluster_keys) {
  constexpr const char* kPath = "/v1/servers/{id}/key";
  const NodeLink link(std::move(post));
  router.add(
      {"GET", kPath, http::Access::kWrite, handler(link, std::bind_front(get_key, std::move(cluster_keys)))});
  router.add({"DELETE", kPath, http::Access::kWrite, handler(link, revoke_key)});
}

}  // namespace tidegate::admin

// Rolling upgrades: which levels the nodes know, and raising the region's.
#include <nlohmann/json.hpp>

#include "admin/calls.h"
#include "admin/routes.h"
#include "base/status.h"
#include "node/allocator_node.h"
#include "node/upgrade.h"

namespace tidegate::admin {
namespace {

using http::Reply;
using http::Request;

Json names_of(const std::vector<NodeId>& nodes) {
  Json names = Json::array();
  for (const NodeId node : nodes) names.push_back(to_string(node));
  return names;
}

Json describe(const Upgrade& upgrade) {
  Json nodes = Json::array();
  for (const auto& [id, newest] : upgrade.nodes)
    nodes.push_back({{"id", to_string(id)}, {"newest_level", newest ? Json(*newest) : Json()}});
  return {{"state", upgrade.state()},           {"level", upgrade.level},
          {"newest_level", upgrade.newest},     {"behind", names_of(upgrade.behind)},
          {"silent", names_of(upgrade.silent)}, {"nodes", nodes}};
}

absl::Status get_upgrade(const NodeLink& link, const Request& /*request*/, const Reply& reply) {
  link.read(reply, [reply](Instant now, AllocatorNode& node) {
    reply(deferred_json([upgrade = Upgrade(node.status(now), node.region())] { return describe(upgrade); }));
  });
  return absl::OkStatus();
}

// A node that goes back between this check and the change then finds itself too old, and refuses.
absl::Status finish_upgrade(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_TRY(check_no_body(request));
  TIDEGATE_ASSIGN(const bool skip_silent, query_flag(request, "skip_silent"));
  TIDEGATE_ASSIGN(const wire::Command stamp, command_for(request));
  link.read(reply, [=](Instant now, AllocatorNode& node) {
    const Upgrade upgrade(node.status(now), node.region());
    if (const absl::Status status = upgrade.check_can_finish(skip_silent); !status.ok())
      return refuse(link, stamp, status, reply);
    wire::Command command = stamp;
    command.set_raise_level(upgrade.newest);
    save(link, std::move(command), reply);
  });
  return absl::OkStatus();
}

}  // namespace

void add_upgrade_routes(http::Router& router, const NodeLink& link) {
  router.add({"GET", "/v1/upgrade", http::Access::kRead, handler(link, get_upgrade)});
  router.add(
      {"POST", "/v1/upgrade/finish", http::Access::kWrite, handler(link, finish_upgrade, {"skip_silent"})});
}

}  // namespace tidegate::admin

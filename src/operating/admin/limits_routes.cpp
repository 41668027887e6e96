// A region's limits, and the zones of its nodes.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/calls.h"
#include "admin/routes.h"
#include "base/excerpt.h"
#include "base/status.h"

namespace tidegate::admin {
namespace {

using http::Reply;
using http::Request;

absl::Status invalid(std::string_view field, std::string_view cause) {
  return absl::InvalidArgumentError(fmt::format("{}: {}", field, cause));
}

bool is_count(const Json& value) { return value.is_number_unsigned() && value <= UINT32_MAX; }

absl::Status read_limit(const std::string& name, const Json& value, wire::LimitsChange& change) {
  if (name == "min_cap") {
    const absl::StatusOr<Rate> cap = read_cap(value);
    if (!cap.ok()) return in_context(name, cap.status());
    change.set_min_cap(cap->bits_per_second);
  } else if (name == "max_servers") {
    if (!is_count(value)) return invalid(name, "must be a whole number");
    change.set_max_servers(value);
  } else if (name != "tolerated_dead") {
    return invalid(excerpt(name), "the limits are min_cap, max_servers and tolerated_dead");
  } else if (value == "zone") {
    change.set_tolerates_zone(true);
  } else {
    if (!is_count(value)) return invalid(name, R"(must be a whole number, or "zone")");
    change.set_tolerated_dead(value);
  }
  return absl::OkStatus();
}

absl::Status change_limits(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const Json body, parse_json_object(request.body));
  if (body.empty()) return absl::InvalidArgumentError("give min_cap, max_servers or tolerated_dead");
  TIDEGATE_ASSIGN(wire::Command command, command_for(request));
  for (const auto& limit : body.items())
    TIDEGATE_TRY(read_limit(limit.key(), limit.value(), *command.mutable_limits()));
  save(link, std::move(command), reply);
  return absl::OkStatus();
}

absl::Status place_in_zone(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const Json body, parse_json_object(request.body));
  if (body.size() != 1 || !body.contains("nodes") || !body["nodes"].is_array() || body["nodes"].empty())
    return invalid("nodes", R"(the body must be such as {"nodes": ["s0", "a1"]})");
  TIDEGATE_ASSIGN(wire::Command command, command_for(request));
  wire::ZoneChange& change = *command.mutable_zone();
  change.set_zone(request.path_parameters.at("zone"));
  for (const Json& name : body["nodes"]) {
    const std::optional<NodeId> id = name.is_string() ? parse_node_id(name.get<std::string>()) : std::nullopt;
    if (!id) return invalid("nodes", excerpt(name.dump()) + " is not a name like s3 or a1");
    id->role == Role::kServer ? change.add_servers(id->index) : change.add_replicas(id->index);
  }
  save(link, std::move(command), reply);
  return absl::OkStatus();
}

}  // namespace

void add_limits_routes(http::Router& router, const NodeLink& link) {
  router.add({"PATCH", "/v1/limits", http::Access::kWrite, handler(link, change_limits)});
  router.add({"PATCH", "/v1/zones/{zone}", http::Access::kWrite, handler(link, place_in_zone)});
}

}  // namespace tidegate::admin

// What servers do while they can prove nothing.
#include <nlohmann/json.hpp>

#include "admin/calls.h"
#include "admin/routes.h"
#include "base/status.h"
#include "node/allocator_node.h"

namespace tidegate::admin {
namespace {

using http::Reply;
using http::Request;

std::vector<std::string_view> waived_by(OutagePolicy policy) {
  if (policy == OutagePolicy::kStop) return {};
  std::vector<std::string_view> waived = {
      "that a change binds within 2 s: a server passes what had no cap when it last heard",
      "that bills are whole: the seconds in which a server forwards by the policy are marked as gaps",
      "that a server which is cut off from all others fails its readiness check"};
  if (policy == OutagePolicy::kEvenShares) {
    waived.emplace_back(
        "the strict and loose caps: each server that is cut off may add its even share of the caps that it "
        "last heard of");
  }
  if (policy == OutagePolicy::kKeepSlices) {
    waived.emplace_back(
        "the strict and loose caps: a cap may be passed twice over if all servers lose their leases "
        "together, and once more for each further set of servers that lose theirs");
  }
  return waived;
}

absl::Status get_policy(const NodeLink& link, const Request& /*request*/, const Reply& reply) {
  link.read(reply, [reply](Instant, AllocatorNode& node) {
    const OutagePolicy policy = node.region().outage_policy;
    reply(json_response({{"policy", to_string(policy)}, {"waives", waived_by(policy)}}));
  });
  return absl::OkStatus();
}

absl::Status set_policy(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const Json body, parse_json_object(request.body));
  const auto* const policy = std::ranges::find_if(
      kOutagePolicies, [&body](OutagePolicy each) { return body == Json{{"policy", to_string(each)}}; });
  if (policy == kOutagePolicies.end()) {
    return absl::InvalidArgumentError(
        "policy: must be stop, pass-uncapped, even-shares or keep-slices, and the body's only field");
  }
  TIDEGATE_ASSIGN(wire::Command command, command_for(request));
  command.set_outage_policy(static_cast<std::uint32_t>(*policy));
  save(link, std::move(command), reply);
  return absl::OkStatus();
}

}  // namespace

void add_outage_policy_routes(http::Router& router, const NodeLink& link) {
  router.add({"GET", "/v1/outage-policy", http::Access::kRead, handler(link, get_policy)});
  router.add({"PUT", "/v1/outage-policy", http::Access::kWrite, handler(link, set_policy)});
}

}  // namespace tidegate::admin

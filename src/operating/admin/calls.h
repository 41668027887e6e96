#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "admin/node_link.h"
#include "client/group_json.h"
#include "http/parameters.h"
#include "http/router.h"
#include "wire/config.pb.h"

// What the API's routes have in common.
namespace tidegate::admin {

// Either answers through the Reply, now or later, or returns the error to answer with.
using Action = std::function<absl::Status(const NodeLink&, const http::Request&, const http::Reply&)>;

// Refuses any query parameter but `parameters`, and the body of a DELETE.
[[nodiscard]] http::Handler handler(const NodeLink& link, Action action,
                                    std::initializer_list<std::string_view> parameters = {});

// It allows `{}` and `null`, which some clients send for want of a body.
[[nodiscard]] absl::Status check_no_body(const http::Request& request);

// The node that the path names as `id`.
[[nodiscard]] absl::StatusOr<NodeId> node_in(const http::Request& request, Role role);

using http::parse_number;

// Whether the route honours If-Match and If-None-Match. A write must not go ahead as if it had.
enum class Conditions : std::uint8_t { kRefused, kHonoured };

// A command with no body yet: who asks, when, and under which idempotency key.
[[nodiscard]] absl::StatusOr<wire::Command> command_for(const http::Request& request,
                                                        Conditions conditions = Conditions::kRefused);

[[nodiscard]] wire::CommandResult refusal_for(const absl::Status& error);

// OK, or why the command changed nothing or may not have been saved.
[[nodiscard]] absl::Status outcome_of(const absl::StatusOr<wire::CommandResult>& result);

// Submits the command, and answers with the version at which it was saved.
void save(const NodeLink& link, wire::Command command, http::Reply reply);

// Answers a write that does not fit the state as this replica has read it. Under a key, that goes through the
// log: the call may have been made before, and no copy of it may be made afterwards.
void refuse(const NodeLink& link, wire::Command stamp, const absl::Status& error, http::Reply reply);

[[nodiscard]] http::Response json_response(const Json& json, int status = 200);

// `make` runs later, off the node's thread. It writes about that many objects.
[[nodiscard]] http::Response deferred_json(std::function<Json()> make, std::size_t objects = 1);

}  // namespace tidegate::admin

#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace tidegate::http {

// Headers (by lower-case name), or decoded parameters.
using Fields = std::map<std::string, std::string, std::less<>>;

struct Request {
  std::string method;
  std::string path;  // As sent: still percent-encoded, and without the query.
  Fields query;
  Fields headers;
  std::string body;

  // Filled in by the server.
  Fields path_parameters;     // The values of the route's {placeholders}.
  std::string caller;         // The name of the token that was presented.
  std::stop_token abandoned;  // The caller has hung up, or the call has timed out.

  std::uint64_t only_serial = 0;  // For a group's own token: that group's. See admin/customer_gate.h.
};

struct Response {
  int status = 200;
  std::string content_type = "application/json";
  std::string body;
  Fields headers;

  // If set, the server calls it on a thread of its own to make the body, which spares the thread that
  // replies.
  std::function<std::string()> render;
  bool render_is_long = false;  // Then that thread is not one that serves sockets.
};

[[nodiscard]] std::optional<std::string> find(const Fields& fields, std::string_view name);

// Refuses any query parameter but the `known`, so that a misspelt one cannot pass for an absent one.
[[nodiscard]] absl::Status check_parameters(const Request& request, std::span<const std::string_view> known);

// {"error": {"code": "invalid_argument", "message": "..."}}, under the HTTP status that suits `error`.
[[nodiscard]] Response error_response(const absl::Status& error);
[[nodiscard]] Response error_response(int status, const absl::Status& error);

// For a cursor from which a listing cannot go on.
[[nodiscard]] absl::Status expired_error(const std::string& message);

// The reverse of error_response(): OK for a 2xx answer, and otherwise the error that it describes.
[[nodiscard]] absl::Status status_of(const Response& response);

// Whether error_response() made it, rather than a gateway on the way.
[[nodiscard]] bool is_own_error(const Response& response);

// By a call's Idempotency-Key, its caller can tell the answer from a gateway's copy of one. Gateways may drop
// the header. So with this value of Prefer, errors and answers of health have the key in their bodies too.
inline constexpr const char* kKeyInBody = "key-in-body";
void give_key_back(const std::string& key, bool in_body, Response& response);
[[nodiscard]] bool gives_key_back(const std::string& key, const Response& response);

[[nodiscard]] std::string percent_encode(std::string_view text);

// The request line's target: the path and the encoded query.
[[nodiscard]] std::string target_of(const Request& request);

// Fills in the path and the query from a request line's target.
[[nodiscard]] absl::Status parse_target(std::string_view target, Request& request);

// Nothing if an escape is malformed.
[[nodiscard]] std::optional<std::string> percent_decode(std::string_view text);

}  // namespace tidegate::http

#include "admin/calls.h"

#include <fmt/format.h>
#include <sodium.h>

#include <array>
#include <nlohmann/json.hpp>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "admin/limits.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "config/group.h"
#include "config/state/refusal.h"

namespace tidegate::admin {
namespace {

// Covers the whole request, so that a key used again for another change can never swallow that change.
std::string fingerprint(const std::string& key, const http::Request& request) {
  std::array<unsigned char, 16> digest{};
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, digest.size());
  const std::string head = fmt::format("{}\n{} {}\n{}\n{}\n", key, request.method, http::target_of(request),
                                       http::find(request.headers, "if-match").value_or(""),
                                       http::find(request.headers, "if-none-match").value_or(""));
  for (const std::string* part : {&head, &request.body}) {
    crypto_generichash_update(&state, reinterpret_cast<const unsigned char*>(part->data()), part->size());
  }
  crypto_generichash_final(&state, digest.data(), digest.size());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace

http::Handler handler(const NodeLink& link, Action action,
                      std::initializer_list<std::string_view> parameters) {
  return [link, action = std::move(action), known = std::vector(parameters)](const http::Request& request,
                                                                             const http::Reply& reply) {
    absl::Status status = http::check_parameters(request, known);
    if (status.ok() && request.method == "DELETE") status = check_no_body(request);
    if (status.ok()) status = action(link, request, reply);
    if (!status.ok()) reply(http::error_response(status));
  };
}

absl::StatusOr<NodeId> node_in(const http::Request& request, Role role) {
  const std::string& text = request.path_parameters.at("id");
  const auto id = parse_node_id(text);
  if (id && id->role == role) return *id;
  return absl::InvalidArgumentError(
      fmt::format("id: {} is not a name like {}", excerpt(text), to_string(NodeId{role, 3})));
}

absl::Status check_no_body(const http::Request& request) {
  std::string text = request.body;
  std::erase_if(text, absl::ascii_isspace);
  if (text.empty() || text == "{}" || text == "null") return absl::OkStatus();
  return absl::InvalidArgumentError("body: this call takes none");
}

absl::StatusOr<wire::Command> command_for(const http::Request& request, Conditions conditions) {
  for (const char* header : {"if-match", "if-none-match"}) {
    if (conditions == Conditions::kRefused && request.headers.contains(header))
      return absl::InvalidArgumentError(
          fmt::format("{}: only a write to one group takes this header", header));
  }
  wire::Command command;
  command.set_rules(kPresentRules);
  command.set_key_names_call(true);
  command.set_actor(request.caller);
  const auto since_epoch = std::chrono::system_clock::now().time_since_epoch();
  command.set_unix_ms(std::chrono::floor<std::chrono::milliseconds>(since_epoch).count());
  if (const auto key = http::find(request.headers, "idempotency-key")) {
    if (key->empty() || key->size() > kMaxIdempotencyKeyBytes) {
      return absl::InvalidArgumentError(
          fmt::format("Idempotency-Key: takes 1 to {} bytes", kMaxIdempotencyKeyBytes));
    }
    command.set_idempotency_key(fingerprint(*key, request));
  }
  return command;
}

wire::CommandResult refusal_for(const absl::Status& error) {
  return to_result({.code = error.code(), .message = message_of(error)});
}

absl::Status outcome_of(const absl::StatusOr<wire::CommandResult>& result) {
  if (!result.ok()) return result.status();
  absl::Status status = to_status(*result);
  // To a caller, ResourceExhausted means "try again", which does not help against a limit of size.
  return absl::IsResourceExhausted(status) ? absl::OutOfRangeError(status.message()) : status;
}

void save(const NodeLink& link, wire::Command command, http::Reply reply) {
  link.submit(std::move(command),
              [reply = std::move(reply)](const absl::StatusOr<wire::CommandResult>& result) {
                if (const absl::Status outcome = outcome_of(result); !outcome.ok()) {
                  reply(http::error_response(outcome));
                  return;
                }
                reply({.body = fmt::format(R"({{"version":{},"created":{},"changed":{},"replayed":{}}})"
                                           "\n",
                                           result->version(), result->created(), !result->unchanged(),
                                           result->replayed())});
              });
}

void refuse(const NodeLink& link, wire::Command stamp, const absl::Status& error, http::Reply reply) {
  if (stamp.idempotency_key().empty() || absl::IsUnavailable(error))
    return reply(http::error_response(error));
  *stamp.mutable_verdict() = refusal_for(error);
  save(link, std::move(stamp), std::move(reply));
}

http::Response json_response(const Json& json, int status) {
  return {.status = status, .body = to_text(json)};
}

http::Response deferred_json(std::function<Json()> make, std::size_t objects) {
  constexpr std::size_t kFewObjects = 100;
  return {.render = [make = std::move(make)] { return to_text(make()); },
          .render_is_long = objects > kFewObjects};
}

}  // namespace tidegate::admin

#include "client/api_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>
#include <utility>

#include "base/status.h"
#include "base/time.h"
#include "client/group_json.h"
#include "csv/groups_file.h"

namespace tidegate {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kProbeTimeout = 300ms;
constexpr auto kProbeGap = 250ms;

http::Request group_request(std::string method, std::string_view name, const WriteOptions& options = {}) {
  http::Request request{.method = std::move(method), .path = "/v1/groups/" + http::percent_encode(name)};
  if (options.if_version == 0) {
    request.headers["if-none-match"] = "*";
  } else if (options.if_version) {
    request.headers["if-match"] = fmt::format("\"{}\"", *options.if_version);
  }
  if (!options.idempotency_key.empty()) request.headers["idempotency-key"] = options.idempotency_key;
  return request;
}

// Gives `read` the answer's JSON, and turns a missing or mistyped field into an error.
template <typename Result>
absl::StatusOr<Result> read_answer(const absl::StatusOr<http::Response>& response, auto read) {
  if (!response.ok()) return response.status();
  try {
    return read(Json::parse(response->body));
  } catch (const Json::exception& error) {
    return absl::InternalError(fmt::format("the answer is not tidegate's: {}", error.what()));
  }
}

// Such as a gateway's 504, or the page that it shows instead. It says nothing of what the replica behind it
// did, so a write may be saved, unless the gateway has refused the request itself. It may forbid an answer
// too.
bool is_proxys_failure(const http::Response& response, bool write) {
  if (response.status / 100 == 2) {
    const Json body = Json::parse(response.body, nullptr, false);
    // A write is answered with the version that it saved, or with the foreign usage that it decided on.
    const bool has_version = body.contains("version") && body["version"].is_number_unsigned();
    return write && !has_version && !body.contains("decided");
  }
  const bool refused = response.status == 401 || response.status == 413;
  return (response.status >= 500 || (write && !refused)) && !http::is_own_error(response);
}

// Whether a replica has looked at the idempotency key, so that its answer covers earlier attempts too.
bool speaks_for_the_key(const absl::StatusOr<http::Response>& response) {
  if (!response.ok() || response->status == 403 || response->status == 408) return false;
  return response->status < 300 || http::is_own_error(*response);
}

// Why an attempt is worth making again elsewhere. Nothing if it has its result.
std::optional<absl::Status> setback_in(const absl::StatusOr<http::Response>& response, bool write) {
  if (!response.ok()) {
    return absl::IsInvalidArgument(response.status()) ? std::nullopt : std::optional(response.status());
  }
  if (is_proxys_failure(*response, write))
    return absl::DeadlineExceededError(
        fmt::format("HTTP {}, which is not tidegate's answer", response->status));
  const bool passing = response->status == 401 || response->status == 429 || response->status >= 502;
  return passing ? std::optional(http::status_of(*response)) : std::nullopt;
}

// What to tell the caller of several failed attempts. That one replica surely did not make a change must
// never hide that another may have.
class Failures {
 public:
  explicit Failures(bool write) : write_(write) {}

  void add(const absl::Status& error, bool answered) {
    const Weight weight = weigh(error, answered);
    if (weight < weight_) return;
    weight_ = weight;
    message_ = (answered || weight == kDistrust ? "" : "no allocator answered: ") + message_of(error);
  }

  // Each replica has its own certificate and tokens, so another may do, but waiting mends neither.
  [[nodiscard]] bool only_distrust() const { return weight_ == kDistrust; }

  [[nodiscard]] bool may_be_saved() const { return weight_ >= kLostWrite; }

  [[nodiscard]] absl::Status summary() const {
    if (only_distrust()) return absl::UnauthenticatedError(message_);
    return absl::UnavailableError(message_ +
                                  (weight_ == kLostWrite ? "; the change may or may not be saved" : ""));
  }

 private:
  enum Weight : std::uint8_t { kNoAnswer, kDistrust, kRefusal, kLostWrite, kUndecidedWrite };

  [[nodiscard]] Weight weigh(const absl::Status& error, bool answered) const {
    if (absl::IsUnauthenticated(error)) return kDistrust;
    if (write_ && absl::IsDeadlineExceeded(error)) return answered ? kUndecidedWrite : kLostWrite;
    return answered ? kRefusal : kNoAnswer;
  }

  bool write_;
  Weight weight_ = kNoAnswer;
  std::string message_;
};

}  // namespace

std::string random_key() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

absl::StatusOr<ClientOptions> local_cluster_options(const std::string& dir) {
  const std::string path = dir + "/cluster.json";
  std::ifstream file(path);
  if (!file) return absl::NotFoundError(fmt::format("cannot read {}; is that cluster up?", path));
  try {
    const Json cluster = Json::parse(file);
    ClientOptions options{.token = cluster.at("token")};
    for (const Json& allocator : cluster.at("allocators")) options.endpoints.push_back(allocator.at("admin"));
    return options;
  } catch (const std::exception&) {  // Its text may quote the token.
    return absl::InvalidArgumentError(fmt::format("{} does not describe a cluster", path));
  }
}

absl::StatusOr<ApiClient> ApiClient::create(ClientOptions options) {
  if (options.endpoints.empty()) return absl::InvalidArgumentError("no endpoint of an allocator was given");
  ApiClient client;
  for (const std::string& endpoint : options.endpoints) {
    auto connection = http::Connection::create(endpoint, options.connection);
    if (!connection.ok()) return connection.status();
    client.connections_.push_back(*std::move(connection));
  }
  client.options_ = std::move(options);
  return client;
}

absl::StatusOr<ApiClient> ApiClient::pinned_to(const std::string& endpoint) const {
  return create({{endpoint}, options_.token, options_.connection, /*patience=*/0s, /*attempt=*/1s});
}

void ApiClient::prefer_ready() {
  for (std::size_t left = connections_.size(); left > 0; --left, prefer_next()) {
    const auto response = connections_[current_]->send({.method = "GET", .path = "/readyz"}, kProbeTimeout);
    if (response.ok() && response->status == 200) return;
  }
}

// A long call is silent while it works, so only a second connection shows that its replica has frozen.
absl::StatusOr<http::Response> ApiClient::send_while_alive(http::Request& request,
                                                           std::chrono::milliseconds attempt) {
  TIDEGATE_ASSIGN(const auto probe,
                  http::Connection::create(options_.endpoints[current_], options_.connection));
  const std::stop_source abandon;
  request.abandoned = abandon.get_token();
  auto response =
      std::async(std::launch::async, [&] { return connections_[current_]->send(request, attempt); });
  const auto longest_silence = std::max(options_.patience, options_.attempt);
  for (auto heard_at = Clock::now(); response.wait_for(kProbeGap) != std::future_status::ready;) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(heard_at + longest_silence - Clock::now());
    if (left <= 0ms) {
      abandon.request_stop();
      break;
    }
    const auto health = probe->send({.method = "GET", .path = "/healthz"}, std::min(left, options_.attempt));
    if (health.ok() && health->status < 500) heard_at = Clock::now();
  }
  return response.get();
}

absl::StatusOr<http::Response> ApiClient::exchange(http::Request request,
                                                   std::optional<std::chrono::milliseconds> attempt) {
  request.headers["authorization"] = "Bearer " + options_.token;
  if (request.method != "GET")
    request.headers.insert({{"idempotency-key", random_key()}, {"prefer", http::kKeyInBody}});
  if (!request.body.empty()) request.headers.try_emplace("content-type", "application/json");

  auto deadline = Clock::now() + options_.patience;
  const bool write = request.method != "GET" && http::find(request.query, "dry_run") != "true";
  Failures failures(write);
  for (std::size_t tries = 1;; ++tries) {
    if (attempt) prefer_ready();
    auto response = attempt ? send_while_alive(request, *attempt)
                            : connections_[current_]->send(request, options_.attempt);
    // A replica gives a call's key back, so a refusal without it may be a gateway's copy of an earlier one.
    if (write && response.ok() && response->status / 100 == 4 && response->status != 413 &&
        http::is_own_error(*response) &&
        !http::gives_key_back(request.headers.at("idempotency-key"), *response))
      response->body.clear();
    std::optional<absl::Status> setback = setback_in(response, write);
    if (!setback && failures.may_be_saved() && !speaks_for_the_key(response))
      setback = absl::UnavailableError("");
    if (!setback && write && response.ok() && response->status / 100 == 2 && options_.on_saved)
      options_.on_saved();
    if (!setback) return response;
    failures.add(*setback, response.ok() && !is_proxys_failure(*response, write));
    if (tries == 1 && response.ok() && response->status == 403)
      return failures.summary();  // So it would again.
    // Waiting for one replica must not use up the time of those that have not been tried.
    if (request.abandoned.stop_requested() && tries < connections_.size())
      deadline = Clock::now() + options_.patience;
    // An import that another replica began would end the one that this replica is busy with.
    if (!attempt || !response.ok() || response->status != 429) prefer_next();
    const bool tried_all = tries % connections_.size() == 0;
    if (Clock::now() >= deadline || (tried_all && failures.only_distrust())) return failures.summary();
    if (tried_all) std::this_thread::sleep_for(20ms * std::min<std::size_t>(tries, 5));
  }
}

absl::StatusOr<http::Response> ApiClient::call(http::Request request,
                                               std::optional<std::chrono::milliseconds> attempt) {
  auto response = exchange(std::move(request), attempt);
  if (!response.ok()) return response;
  TIDEGATE_TRY(http::status_of(*response));
  return response;
}

absl::StatusOr<std::string> ApiClient::get(std::string path, http::Fields query) {
  auto response = call({.method = "GET", .path = std::move(path), .query = std::move(query)});
  if (!response.ok()) return response.status();
  return std::move(response->body);
}

absl::StatusOr<std::uint64_t> ApiClient::version_in(const absl::StatusOr<http::Response>& response) {
  return read_answer<std::uint64_t>(response, [this](const Json& json) {
    last_write_changed_ = !json.contains("changed") || json["changed"] != false;
    return json.at("version").get<std::uint64_t>();
  });
}

absl::StatusOr<std::uint64_t> ApiClient::put_group(const GroupDefinition& group,
                                                   const WriteOptions& options) {
  http::Request request = group_request("PUT", group.name, options);
  request.body = to_text(to_json(group));
  return version_in(call(std::move(request)));
}

absl::StatusOr<std::uint64_t> ApiClient::edit_group(std::string_view name, const GroupEdit& edit,
                                                    const WriteOptions& options) {
  http::Request request = group_request("PATCH", name, options);
  request.body = to_text(to_json(edit));
  return version_in(call(std::move(request)));
}

absl::StatusOr<std::uint64_t> ApiClient::delete_group(std::string_view name, const WriteOptions& options) {
  return version_in(call(group_request("DELETE", name, options)));
}

absl::StatusOr<std::uint64_t> ApiClient::write_state(std::string method, std::string_view name,
                                                     std::string_view state, std::string body,
                                                     const WriteOptions& options) {
  http::Request request = group_request(std::move(method), name, options);
  request.path += fmt::format("/{}", state);
  request.body = std::move(body);
  return version_in(call(std::move(request)));
}

absl::StatusOr<std::uint64_t> ApiClient::load_groups(std::span<const GroupDefinition> groups) {
  return version_in(call({.method = "POST",
                          .path = "/v1/import",
                          .headers = {{"content-type", "text/csv"}},
                          .body = csv::write_groups(groups)},
                         kBulkAttempt));
}

absl::StatusOr<StoredGroup> ApiClient::get_group(std::string_view name) {
  return read_answer<StoredGroup>(call(group_request("GET", name)),
                                  [&](const Json& json) -> absl::StatusOr<StoredGroup> {
                                    auto group = group_from_json(name, json);
                                    if (!group.ok()) return group.status();
                                    return StoredGroup{*std::move(group), json.at("version")};
                                  });
}

absl::StatusOr<Rollout> ApiClient::rollout(std::uint64_t version) {
  const auto response = call({.method = "GET", .path = fmt::format("/v1/rollout/{}", version)});
  return read_answer<Rollout>(response, [](const Json& json) {
    // An allocator of 0.5.0 knows only of stragglers.
    const Json& stragglers = json.at("stragglers");
    return Rollout{json.at("servers"), stragglers.get<std::vector<std::string>>(),
                   json.value("binding", stragglers.empty())};
  });
}

absl::StatusOr<Rollout> ApiClient::wait_until_applied(std::uint64_t version,
                                                      std::chrono::milliseconds timeout) {
  const auto deadline = Clock::now() + timeout;
  for (;;) {
    auto reach = rollout(version);
    if (!reach.ok() || reach->is_binding || Clock::now() >= deadline) return reach;
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace tidegate

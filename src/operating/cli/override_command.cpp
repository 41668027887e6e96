#include "cli/override_command.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>

#include "base/status.h"
#include "commands/commands.h"
#include "commands/output.h"
#include "commands/target.h"
#include "commands/text_table.h"
#include "daemon/key_files.h"
#include "daemon/override_route.h"
#include "daemon/region_file.h"
#include "http/connection.h"
#include "net/endpoint.h"

namespace tidegate {
namespace {

constexpr std::chrono::milliseconds kPatience{2000};
constexpr std::size_t kCallsAtOnce = 64;

struct Arguments {
  std::filesystem::path config = "/etc/tidegate/region.json";
  std::filesystem::path dir;
  std::vector<std::string> servers;
  bool all = false;
  bool json = false;
  std::string span = "1h";
};

// A server that has its own key takes an order under no other. The cluster key can make that one.
absl::StatusOr<Keyring> keys_for(const RegionFile& file, NodeId server, const Json& serial) {
  absl::StatusOr<Keyring> cluster = Keyring::load(file.key_file);
  if (!serial.is_number_unsigned()) return cluster;
  if (!cluster.ok() || !cluster->has_cluster_key())
    return load_keys(file.key_file, own_key_file(file, server), server);
  TIDEGATE_ASSIGN(const std::string own, cluster->issue({server, serial.get<KeySerial>()}));
  return Keyring::parse(own);
}

// A server that listens everywhere is called where its control port is.
absl::StatusOr<std::string> health_url(const RegionFile::Server& server) {
  TIDEGATE_ASSIGN(const Endpoint health, Endpoint::resolve(server.health));
  if (!health.is_wildcard()) return "http://" + health.to_string();
  return fmt::format("http://{}:{}", server.control.substr(0, server.control.rfind(':')), health.port());
}

absl::StatusOr<Json> call(http::Connection& connection, const http::Request& request, NodeId server) {
  TIDEGATE_ASSIGN(const http::Response response, connection.send(request, kPatience));
  TIDEGATE_TRY(http::status_of(response));
  Json answer = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (!answer.is_object() || answer["server"] != to_string(server))
    return absl::FailedPreconditionError("something else answers at its health port");
  return answer;
}

absl::StatusOr<Json> visit(const RegionFile& file, const RegionFile::Server& server,
                           const std::optional<Override>& order) {
  TIDEGATE_ASSIGN(const std::string url, health_url(server));
  TIDEGATE_ASSIGN(const auto connection, http::Connection::create(url, {.allow_plain_http = true}));
  TIDEGATE_ASSIGN(Json state, call(*connection, {.method = "GET", .path = kOverridePath}, server.id));
  if (!order) return state;
  TIDEGATE_ASSIGN(const Keyring keys, keys_for(file, server.id, state["key_serial"]));
  const std::string body =
      Json{{"mode", to_string(order->mode)}, {"seconds", order->left / 1s}, {"challenge", state["challenge"]}}
          .dump();
  return call(*connection,
              {.method = "PUT",
               .path = kOverridePath,
               .headers = {{kSignatureHeader, sign_override(keys, body)}},
               .body = body},
              server.id);
}

// Many of them may be dead, so they are called side by side.
Json visit_all(const RegionFile& file, const std::vector<RegionFile::Server>& servers,
               const std::optional<Override>& order) {
  std::vector<Json> answers(servers.size());
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t i = next++; i < servers.size(); i = next++) {
      const absl::StatusOr<Json> state = visit(file, servers[i], order);
      answers[i] =
          state.value_or(Json{{"server", to_string(servers[i].id)}, {"error", message_of(state.status())}});
      answers[i].erase("challenge");
    }
  };
  std::vector<std::jthread> callers;
  while (callers.size() < std::min(kCallsAtOnce, servers.size())) callers.emplace_back(work);
  callers.clear();
  return answers;
}

// A server that was added later may be in no file but its own. The newest table knows of it.
void add_unlisted(Json& answers) {
  const auto newest = std::ranges::max_element(
      answers, {}, [](const Json& answer) { return answer.value("applied_version", Json()); });
  if (newest == answers.end()) return;
  for (const Json& name : newest->value("roster", Json())) {
    if (std::ranges::any_of(answers, [&](const Json& answer) { return answer["server"] == name; })) continue;
    answers.push_back(
        {{"server", name}, {"error", "not called, as it is in the roster but not in this region file"}});
  }
}

std::string describe(const Json& answers) {
  using commands::cell;
  TextTable rows{{"SERVER", "OVERRIDE", "LAPSES IN", "LEASE", "READY", "VERSION", "POLICY IN USE", "KEY"}};
  std::string errors;
  for (Json answer : answers) {
    if (answer.contains("error")) {
      errors += printable(fmt::format("{}: {}", cell(answer["server"]), cell(answer["error"]))) + "\n";
      continue;
    }
    rows.push_back({cell(answer["server"]), cell(answer["mode"]),
                    answer["seconds"] == 0 ? "" : cell(answer["seconds"]) + " s", cell(answer["lease"]),
                    answer["ready"] == true ? "yes" : "no", cell(answer["applied_version"]),
                    answer["policy_in_use"] == "stop" ? "" : cell(answer["policy_in_use"]),
                    answer["key_serial"].is_null() ? "cluster" : "own"});
  }
  return (rows.size() > 1 ? align_columns(rows) : "") + errors;
}

absl::StatusOr<std::vector<RegionFile::Server>> chosen_servers(const RegionFile& file,
                                                               const Arguments& arguments, bool changes) {
  if (arguments.servers.empty()) {
    if (changes && !arguments.all) return absl::InvalidArgumentError("name the servers, or give --all");
    return file.servers;
  }
  std::vector<RegionFile::Server> servers;
  for (const std::string& name : arguments.servers) {
    const std::optional<NodeId> id = parse_node_id(name);
    if (!id) return absl::InvalidArgumentError("a server is named like s0, not " + printable(name));
    TIDEGATE_ASSIGN(servers.emplace_back(), file.server(*id));
  }
  return servers;
}

absl::StatusOr<Duration> parse_span(const std::string& text) {
  absl::Duration span;
  if (!absl::ParseDuration(text, &span) || span < absl::Seconds(1) ||
      span > absl::FromChrono(kLongestOverride))
    return absl::InvalidArgumentError("--for must be from 1s to 24h, such as 90s, 30m or 2h");
  return absl::ToChronoNanoseconds(span);
}

void run(const Arguments& arguments, std::optional<OverrideMode> mode) {
  const Duration span = or_fail(parse_span(arguments.span));
  const RegionFile file =
      or_fail(load_region_file(arguments.dir.empty() ? arguments.config : arguments.dir / "region.json"));
  const auto servers = or_fail(chosen_servers(file, arguments, mode.has_value()));
  std::optional<Override> order;
  if (mode) order = {*mode, span};
  Json answers = visit_all(file, servers, order);
  if (arguments.servers.empty()) add_unlisted(answers);
  for (Json& answer : answers) answer.erase("roster");
  commands::print(arguments.json ? to_text({{"servers", answers}}) : describe(answers));
  if (std::ranges::any_of(answers, [](const Json& answer) { return answer.contains("error"); }))
    throw CLI::RuntimeError(1);
}

void add_action(CLI::App& parent, const char* name, std::optional<OverrideMode> mode, const char* purpose) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *parent.add_subcommand(name, purpose);
  CLI::Option* const servers = command.add_option("servers", arguments->servers, "Such as s0 s3");
  command.add_flag("--all", arguments->all, "Every server in the region's file")->excludes(servers);
  if (mode.value_or(OverrideMode::kNone) != OverrideMode::kNone)
    command.add_option("--for", arguments->span, "When it lapses; 24h at most")->capture_default_str();
  CLI::Option* const config =
      command
          .add_option("--config", arguments->config,
                      "The region's configuration file, which says where the keys are")
          ->capture_default_str();
  command.add_option("--dir", arguments->dir, "Or the directory of a local cluster")->excludes(config);
  command.add_flag("--json", arguments->json, "Print JSON");
  command.callback([arguments, mode] { run(*arguments, mode); });
}

}  // namespace

void add_override_command(CLI::App& app) {
  CLI::App& parent =
      *app.add_subcommand("override", "Make servers forward during an outage, at the risk of exceeding caps");
  parent.require_subcommand(1);
  add_action(parent, "show", std::nullopt, "Ask each server for its state, with no need of allocators");
  add_action(parent, "even-shares", OverrideMode::kEvenShares,
             "Without a lease, take cap / N. Waives the strict and loose caps, and the 2 s for changes");
  add_action(parent, "forward-all", OverrideMode::kForwardAll,
             "Without a lease, forward everything. Waives those, and the safe share too");
  add_action(parent, "clear", OverrideMode::kNone, "End an override now");
  refuse_empty_values(parent);
}

}  // namespace tidegate

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>

#include "base/excerpt.h"
#include "base/time.h"
#include "base/units.h"
#include "commands/families.h"
#include "commands/output.h"
#include "commands/text_table.h"

namespace tidegate::commands {
namespace {

struct LimitsArguments {
  std::optional<std::string> min_cap;
  std::optional<std::uint32_t> max_servers;
  std::optional<std::string> tolerated_dead;
  double wait_s = 60;
  std::shared_ptr<Target> target;
};

Json limits_body(const LimitsArguments& arguments) {
  Json body = Json::object();
  if (arguments.min_cap) body["min_cap"] = *arguments.min_cap;
  if (arguments.max_servers) body["max_servers"] = *arguments.max_servers;
  if (std::uint32_t count = 0; arguments.tolerated_dead) {
    const bool is_number = absl::SimpleAtoi(*arguments.tolerated_dead, &count);
    body["tolerated_dead"] = is_number ? Json(count) : Json(*arguments.tolerated_dead);
  }
  return body;
}

std::uint64_t save(ApiClient& client, std::string path, const Json& body, bool quietly) {
  const http::Response saved =
      or_fail(client.call({.method = "PATCH", .path = std::move(path), .body = to_text(body)}));
  const std::uint64_t version = Json::parse(saved.body).at("version");
  if (!quietly) print(fmt::format("Saved at version {}.\n", version));
  return version;
}

// Null if the change is not complete in time.
Json status_once_complete(ApiClient& client, std::uint64_t version, Duration time) {
  const auto deadline = std::chrono::steady_clock::now() + time;
  for (;; std::this_thread::sleep_for(100ms)) {
    Json status = Json::parse(client.get("/v1/status").value_or(""), nullptr, false);
    if (status.contains("version") && status["version"] >= version && status["next_limits"].is_null())
      return status;
    if (std::chrono::steady_clock::now() >= deadline) return nullptr;
  }
}

// Somebody may have called the change off, or made another.
bool has_limits(const Json& status, Json wanted) {
  if (wanted.contains("min_cap"))
    wanted["min_cap"] = parse_rate(wanted["min_cap"].get<std::string>()).value_or(Rate{}).bits_per_second;
  return std::ranges::all_of(std::array{"min_cap", "max_servers", "tolerated_dead"}, [&](const char* name) {
    return !wanted.contains(name) || wanted[name] == status.at(name);
  });
}

void print_limits(const Json& status, bool json) {
  Json limits;
  for (const char* const name : {"min_cap", "max_servers", "tolerated_dead", "counted_zones", "next_limits"})
    limits[name] = status.at(name);
  if (json) return print(to_text(limits));
  TextTable rows{{"", "MIN CAP", "MAX SERVERS", "TOLERATED DEAD"}};
  const auto add_row = [&rows](std::string title, const Json& values) {
    std::string dead = cell(values.at("tolerated_dead"));
    if (const Json& zones = values.at("counted_zones"); !zones.is_null()) {
      dead += fmt::format(" (of {}), and {} in each other",
                          fmt::join(zones.at("names").get<std::vector<std::string>>(), ", "),
                          cell(zones.at("tolerated_dead")));
    }
    rows.push_back(
        {std::move(title), to_string(Rate{values.at("min_cap")}), cell(values.at("max_servers")), dead});
  };
  add_row("in force", limits);
  if (!limits["next_limits"].is_null()) add_row("changing to", limits["next_limits"]);
  print(align_columns(rows));
}

void run_limits(const LimitsArguments& arguments) {
  ApiClient client = connect(*arguments.target);
  const bool json = arguments.target->json;
  const Json body = limits_body(arguments);
  if (body.empty()) return print_limits(get_json(client, "/v1/status"), json);
  const Json status =
      status_once_complete(client, save(client, "/v1/limits", body, json), from_seconds(arguments.wait_s));
  if (status.is_null()) {
    remark(
        "tidegate: the change is not complete yet, and goes on. `tidegate status` names the servers that it "
        "waits for. To call it off, set the old limits again.\n");
    still_pending();
  }
  print_limits(status, json);
  if (has_limits(status, body)) return;
  remark("tidegate: another change has taken the place of this one\n");
  throw CLI::RuntimeError(1);
}

void add_limits(CLI::App& fleet) {
  CLI::App& command =
      *fleet.add_subcommand("limits", "Show the region's limits, or change them under traffic");
  const auto arguments = std::make_shared<LimitsArguments>();
  command.add_option("--min-cap", arguments->min_cap, "The lowest cap that a group may have")
      ->type_name("RATE");
  command.add_option("--max-servers", arguments->max_servers, "The most servers that the region may have")
      ->type_name("COUNT");
  command
      .add_option("--tolerated-dead", arguments->tolerated_dead,
                  "How many servers may be dead while the rest forward without allocators")
      ->type_name("COUNT|zone");
  add_wait_timeout(command, arguments->wait_s);
  arguments->target = add_target_options(command);
  command.callback([arguments] { run_limits(*arguments); });
}

void add_zone(CLI::App& fleet) {
  CLI::App& command = *fleet.add_subcommand("zone", "Say which zone some nodes are in");
  const auto zone = std::make_shared<std::string>();
  const auto nodes = std::make_shared<std::vector<std::string>>();
  command.add_option("zone", *zone, "Its name")->required();
  command.add_option("nodes", *nodes, "Such as s0 s1 a0")->required();
  command.callback([zone, nodes, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    const std::uint64_t version =
        save(client, "/v1/zones/" + http::percent_encode(*zone), {{"nodes", *nodes}}, target->json);
    if (target->json) print(to_text({{"zone", *zone}, {"version", version}}));
  });
}

}  // namespace

void add_wait_timeout(CLI::App& command, double& seconds) {
  command
      .add_option("--wait-timeout", seconds, "Exit with code 4 if it is not complete by then (default 60)")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 86400.0).description(""));
}

void add_limits_commands(CLI::App& fleet) {
  add_limits(fleet);
  add_zone(fleet);
}

}  // namespace tidegate::commands

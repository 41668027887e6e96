#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "commands/families.h"
#include "commands/output.h"
#include "commands/text_table.h"

namespace tidegate::commands {
namespace {

std::string advice_for(const Json& upgrade) {
  if (upgrade.at("state") == "finished") return "No node that is heard knows a newer one.";
  const std::string newest = cell(upgrade.at("newest_level"));
  if (upgrade.at("state") == "rolling")
    return fmt::format("Only some nodes are known to have level {}. Any can still go back.", newest);
  return fmt::format(
      "Every node knows level {}. `tidegate upgrade finish` raises it, and then none can go back.", newest);
}

void print_upgrade(const Json& upgrade) {
  std::map<std::string, std::vector<std::string>> nodes;
  for (const Json& node : upgrade.at("nodes")) {
    const Json& newest = node.at("newest_level");
    nodes[newest.is_null() ? "not heard" : cell(newest)].push_back(cell(node.at("id")));
  }
  TextTable rows{{"NEWEST LEVEL", "NODES"}};
  for (const auto& [newest, names] : nodes) rows.push_back({newest, fmt::to_string(fmt::join(names, " "))});
  print(fmt::format("The region is at level {}. {}\n\n{}", cell(upgrade.at("level")), advice_for(upgrade),
                    align_columns(rows)));
}

void add_status(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "status", "Show the region's level of formats, and the newest that each node knows");
  command.callback([target = add_target_options(command)] {
    ApiClient client = connect(*target);
    const Json upgrade = get_json(client, "/v1/upgrade");
    target->json ? print(to_text(upgrade)) : print_upgrade(upgrade);
  });
}

void add_finish(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "finish", "Raise the region's level once every node knows it. There is no way back");
  // Lets an upgrade end while a machine is down. Off, as a node that is only out of this replica's reach
  // would stop if it is old. Give it when the nodes that `finish` names are off. See journal/levels.md.
  const auto* skip = command.add_flag("--skip-silent")
                         ->description("Do not wait for nodes that are down. They must return upgraded");
  const auto wait = add_wait_options(command);
  command.callback([skip, wait, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    const Json before = get_json(client, "/v1/upgrade");
    const http::Request request{.method = "POST",
                                .path = "/v1/upgrade/finish",
                                .query = {{"skip_silent", fmt::to_string(skip->as<bool>())}}};
    Json answer = Json::parse(or_fail(client.call(request)).body);
    answer["level"] = get_json(client, "/v1/upgrade").at("level");
    const std::string headline =
        answer["level"] == before.at("level")
            ? fmt::format("The region stays at level {}: no node knows a newer one.\n", cell(answer["level"]))
            : fmt::format("The region is now at level {}.\n", cell(answer["level"]));
    report_rollout(client, *target, *wait, headline, answer);
  });
}

}  // namespace

void add_upgrade_commands(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("upgrade", "Follow and finish a rolling upgrade");
  parent.require_subcommand(1);
  add_status(parent);
  add_finish(parent);
}

}  // namespace tidegate::commands

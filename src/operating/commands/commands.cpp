#include "commands/commands.h"

#include <CLI/CLI.hpp>
#include <span>

#include "commands/families.h"

namespace tidegate {

void refuse_empty_values(CLI::App& command) {
  const CLI::Validator filled(
      [](const std::string& value) {
        return value.empty() ? "the value is empty; give one, or leave it out" : "";
      },
      "");
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_min() > 0 && !option->check_lname("after")) option->check(filled);
  }
  for (CLI::App* subcommand : command.get_subcommands({})) refuse_empty_values(*subcommand);
}

void add_operator_commands(CLI::App& app) {
  const std::size_t others = app.get_subcommands({}).size();
  commands::add_group_commands(app);
  commands::add_status_commands(app);
  commands::add_bulk_commands(app);
  commands::add_fleet_commands(app);
  commands::add_upgrade_commands(app);
  commands::add_outage_policy_command(app);
  commands::add_token_commands(app);
  commands::add_watch_commands(app);
  commands::add_explain_command(app);
  commands::add_usage_command(app);
  commands::add_foreign_usage_commands(app);
  const std::vector<CLI::App*> all = app.get_subcommands({});
  for (CLI::App* command : std::span(all).subspan(others)) refuse_empty_values(*command);
}

}  // namespace tidegate

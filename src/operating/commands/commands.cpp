#include "commands/commands.h"

#include "commands/families.h"

namespace tidegate {

void add_operator_commands(CLI::App& app) {
  commands::add_group_commands(app);
  commands::add_status_commands(app);
  commands::add_bulk_commands(app);
  commands::add_fleet_commands(app);
  commands::add_token_commands(app);
  commands::add_explain_command(app);
  commands::add_usage_command(app);
}

}  // namespace tidegate

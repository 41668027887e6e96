#pragma once

#include "commands/commands.h"

namespace tidegate::commands {

void add_group_commands(CLI::App& app);     // group, member
void add_plan_commands(CLI::App& group);    // group suspend, resume, quota, top-up, token
void add_status_commands(CLI::App& app);    // status, changes, rollout
void add_bulk_commands(CLI::App& app);      // import, export, backup, restore
void add_fleet_commands(CLI::App& app);     // fleet
void add_limits_commands(CLI::App& fleet);  // fleet limits, fleet zone
void add_token_commands(CLI::App& app);     // token
void add_watch_commands(CLI::App& app);     // rates, events
void add_upgrade_commands(CLI::App& app);
void add_outage_policy_command(CLI::App& app);
void add_explain_command(CLI::App& app);
void add_usage_command(CLI::App& app);
void add_foreign_usage_commands(CLI::App& app);

void add_wait_timeout(CLI::App& command, double& seconds);

}  // namespace tidegate::commands

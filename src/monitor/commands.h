#pragma once

#include "commands/target.h"

namespace tidegate {

void add_explain_command(CLI::App& app);
void add_usage_command(CLI::App& app);

}  // namespace tidegate

#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's name.
class App;
}

namespace tidegate {

// Adds the commands that an operator runs against a region's API: group, member, status and the like.
void add_operator_commands(CLI::App& app);

// An unset shell variable must not pass for an option or a name that was left out. Only `--after ""`, which
// starts a list, may be empty.
void refuse_empty_values(CLI::App& command);

}  // namespace tidegate

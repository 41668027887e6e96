#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): the library's name.
class App;
}

namespace tidegate {

// Adds the subcommands of `tidegate lab`.
void add_lab_commands(CLI::App& lab);

}  // namespace tidegate

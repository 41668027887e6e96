#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's name.
class App;
}

namespace tidegate {

// Adds the subcommands of `tidegate cluster`.
void add_cluster_commands(CLI::App& cluster);

}  // namespace tidegate

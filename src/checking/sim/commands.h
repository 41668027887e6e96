#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's name.
class App;
}  // namespace CLI

namespace tidegate {

// Adds the subcommands of `tidegate sim`.
void add_sim_commands(CLI::App& sim);

}  // namespace tidegate

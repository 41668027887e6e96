#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's name.
class App;
}  // namespace CLI

namespace tidegate {

// `tidegate sim run|fuzz|replay`.
void add_sim_commands(CLI::App& app);

}  // namespace tidegate

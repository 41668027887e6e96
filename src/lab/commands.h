#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): the library's name.
class App;
}

namespace tidegate {

// Adds `lab run`, `lab audit`, `lab generate` and `lab cases`.
void add_lab_commands(CLI::App& app);

}  // namespace tidegate

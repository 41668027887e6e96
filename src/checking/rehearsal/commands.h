#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace tidegate {

// Adds `rehearse` and `host` to the lab's commands.
void add_rehearsal_commands(CLI::App& lab);

}  // namespace tidegate

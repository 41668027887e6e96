#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's name.
class App;
}

namespace tidegate {

// Adds `completion`, `manual` and the message for an unknown command. They describe whatever commands `app`
// has, so none can fall behind it.
void add_reference_commands(CLI::App& app);

}  // namespace tidegate

#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's name.
class App;
}

namespace tidegate {

// Adds `completion` and `manual`. Both describe whatever commands `app` has, so neither can fall behind it.
void add_reference_commands(CLI::App& app);

}  // namespace tidegate

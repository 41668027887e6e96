#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's name.
class App;
}

namespace tidegate {

// `tidegate override`, which talks to the servers themselves, so that it needs no allocator.
void add_override_command(CLI::App& app);

}  // namespace tidegate

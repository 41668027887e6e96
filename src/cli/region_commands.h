#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's name.
class App;
}

namespace tidegate {

// Adds the commands that start nodes: init, server, allocator and cluster.
void add_region_commands(CLI::App& app);

}  // namespace tidegate

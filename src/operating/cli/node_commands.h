#pragma once

#include <memory>

#include "base/node_id.h"
#include "daemon/supervisor.h"

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's name.
class App;
}

namespace tidegate {

// Gives null for a node that no loopback cluster started.
using FindSupervisor = std::unique_ptr<Supervisor> (*)(NodeId self);

// Adds init, server and allocator. `find_supervisor` may be null.
void add_node_commands(CLI::App& app, FindSupervisor find_supervisor);

}  // namespace tidegate

#pragma once

#include "absl/status/status.h"
#include "cli/node_commands.h"

namespace tidegate {

// What `tidegate-check` has and `tidegate` lacks. Each `add_` is given its own command to fill.
struct CheckingTools {
  void (*add_cluster)(CLI::App&);
  void (*add_lab)(CLI::App&);
  void (*add_sim)(CLI::App&);
  FindSupervisor find_supervisor;
};

// Runs the command, and returns its exit code. Without `tools`, a command that needs them replaces this
// process with the `tidegate-check` beside it.
[[nodiscard]] int run_command_line(int argc, char** argv, const CheckingTools* tools);

// Replaces this process's program by the one of that name beside it, and returns only if that fails. The
// process keeps its id, descriptors and signals.
[[nodiscard]] absl::Status become_program(const char* name, char* const* words);

}  // namespace tidegate

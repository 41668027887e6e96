// The `tidegate-check` program: `tidegate` with the checking tools, and nodes that obey a loopback cluster.
#include "check/cluster_commands.h"
#include "cli/command_line.h"
#include "cluster/harness.h"
#include "lab/commands.h"
#include "rehearsal/commands.h"
#include "sim/commands.h"

namespace {

void add_lab(CLI::App& lab) {
  tidegate::add_lab_commands(lab);
  tidegate::add_rehearsal_commands(lab);
}

}  // namespace

int main(int argc, char** argv) {
  const tidegate::CheckingTools tools{.add_cluster = tidegate::add_cluster_commands,
                                      .add_lab = add_lab,
                                      .add_sim = tidegate::add_sim_commands,
                                      .find_supervisor = tidegate::inherited_supervisor};
  return tidegate::run_command_line(argc, argv, &tools);
}

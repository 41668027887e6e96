// The `tidegate` program. Each component with subcommands adds them here.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <exception>

#include "cli/override_command.h"
#include "cli/reference.h"
#include "cli/region_commands.h"
#include "commands/commands.h"
#include "lab/commands.h"
#include "sim/commands.h"

namespace {

constexpr int kBadUsage = 2;

int run(int argc, char** argv) {
  CLI::App app{"One bandwidth cap for many IP addresses, enforced across many servers.", "tidegate"};
  app.set_version_flag("--version", "tidegate " TIDEGATE_VERSION);
  app.require_subcommand(1);
  tidegate::add_region_commands(app);
  tidegate::add_operator_commands(app);
  tidegate::add_override_command(app);
  tidegate::add_lab_commands(app);
  tidegate::add_sim_commands(app);
  tidegate::add_reference_commands(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadUsage;
  }
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run(argc, argv);
  } catch (const std::exception& error) {
    std::fputs(fmt::format("tidegate: {}\n", error.what()).c_str(), stderr);
    return 1;
  }
}

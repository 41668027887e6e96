#include "cli/command_line.h"

#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <exception>
#include <filesystem>
#include <span>

#include "base/status.h"
#include "cli/override_command.h"
#include "cli/reference.h"
#include "commands/commands.h"
#include "commands/target.h"
#include "net/fd.h"

namespace tidegate {
namespace {

constexpr int kBadUsage = 2;

// No option before the command takes a value.
std::string_view command_in(std::span<char*> words) {
  if (words.empty()) return {};
  const auto found = std::ranges::find_if(words.subspan(1), [](const char* word) { return *word != '-'; });
  return found == words.end() ? "" : *found;
}

void add_commands(CLI::App& app, const CheckingTools& tools) {
  const auto add_tool = [&](const char* name, const char* purpose, void (*fill)(CLI::App&)) {
    CLI::App& command = *app.add_subcommand(name, purpose)->require_subcommand(1);
    if (fill != nullptr) fill(command);
  };
  add_node_commands(app, tools.find_supervisor);
  add_tool("cluster", "Run a whole region on this machine, and make it fail", tools.add_cluster);
  add_operator_commands(app);
  add_override_command(app);
  add_tool("lab", "Check the promises from real packets", tools.add_lab);
  add_tool("sim", "Run a whole region in one process, on a simulated clock", tools.add_sim);
  add_reference_commands(app);
}

int run(int argc, char** argv, const CheckingTools* tools) {
  const std::string_view command = command_in({argv, static_cast<std::size_t>(argc)});
  if (tools == nullptr && (command == "cluster" || command == "lab" || command == "sim")) {
    remark(fmt::format("tidegate: {}\n", message_of(become_program("tidegate-check", argv))));
    return kBadUsage;  // To `lab run`, 1 would mean a broken promise.
  }
  // These describe the tools too, where they are installed.
  if (tools == nullptr && (command == "manual" || command == "completion")) {
    std::ignore = become_program("tidegate-check", argv);
  }

  CLI::App app{"One bandwidth cap for many IP addresses, enforced across many servers.", "tidegate"};
  app.set_version_flag("--version", "tidegate " TIDEGATE_VERSION);
  app.require_subcommand(1);
  add_commands(app, tools == nullptr ? CheckingTools{} : *tools);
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

absl::Status become_program(const char* name, char* const* words) {
  std::error_code error;
  const std::filesystem::path self = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return absl::FailedPreconditionError("cannot read /proc/self/exe: " + error.message());
  const std::string program = self.parent_path() / name;
  const std::string complaint = "cannot run " + program;
  execv(program.c_str(), words);
  return errno_status(complaint);
}

int run_command_line(int argc, char** argv, const CheckingTools* tools) {
  try {
    return run(argc, argv, tools);
  } catch (const std::exception& error) {
    return report_failure(absl::InternalError(error.what()));
  }
}

}  // namespace tidegate

#include "cli/node_commands.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <array>
#include <memory>

#include "base/status.h"
#include "cli/allocator_daemon.h"
#include "cli/command_line.h"
#include "cli/on_run.h"
#include "daemon/attach/attached_server.h"
#include "daemon/daemons.h"
#include "daemon/founding.h"

namespace tidegate {
namespace {

using NodeAction = std::function<absl::Status(const RegionFile& file, NodeId self)>;

struct NodeArguments {
  [[nodiscard]] absl::StatusOr<NodeId> self() const {
    const std::optional<NodeId> parsed = parse_node_id(id);
    if (parsed && parsed->role == role) return *parsed;
    return absl::InvalidArgumentError("--id must be a name such as " + to_string(NodeId{role, 0}));
  }

  Role role = Role::kServer;
  std::string config = "/etc/tidegate/region.json";
  std::string id;
};

std::shared_ptr<const NodeArguments> add_node_options(CLI::App& command, Role role) {
  const auto arguments = std::make_shared<NodeArguments>(NodeArguments{.role = role});
  command.add_option("--config", arguments->config, "The region's configuration file")->capture_default_str();
  command.add_option("--id", arguments->id,
                     "This node's name in that file, such as " + to_string(NodeId{role, 0}));
  return arguments;
}

CLI::App& add_node_command(CLI::App& app, const char* name, const char* purpose, Role role,
                           NodeAction action) {
  CLI::App& command = *app.add_subcommand(name, purpose);
  const auto arguments = add_node_options(command, role);
  command.get_option("--id")->required();
  on_run(command, [=, action = std::move(action)]() -> absl::Status {
    TIDEGATE_ASSIGN(const NodeId self, arguments->self());
    TIDEGATE_ASSIGN(const RegionFile file, load_region_file(arguments->config));
    return action(file, self);
  });
  return command;
}

absl::Status init(const RegionFile& file, NodeId self) {
  TIDEGATE_ASSIGN(const auto created, prepare_founding(file, self));
  for (const std::filesystem::path& secret : created)
    fmt::print("Created {}. Copy it to every allocator.\n", secret.string());
  TIDEGATE_ASSIGN(const std::filesystem::path keys, write_server_keys(file));
  fmt::print("Wrote the servers' keys to {}. Copy each to its own server, beside the region file.\n",
             keys.string());
  fmt::print("{} will create a region of {} server(s) and {} allocator(s) when it starts.\n", to_string(self),
             file.servers.size(), file.allocators.size());
  return absl::OkStatus();
}

absl::Status serve(const RegionFile& file, NodeId self, Supervisor* supervisor) {
  TIDEGATE_ASSIGN(const RegionFile::Server entry, file.server(self));
  if (entry.wire.outside.empty()) return run_server(file, self, supervisor);
  std::array<std::string, 3> words = {"tidegate-wire", file.path, to_string(self)};
  const std::array<char*, 4> arguments = {words[0].data(), words[1].data(), words[2].data(), nullptr};
  return in_context("a server with `wire` needs the package tidegate-wire",
                    become_program("tidegate-wire", arguments.data()));
}

absl::Status detach(const NodeArguments& arguments) {
  std::optional<NodeId> self;
  if (!arguments.id.empty()) {
    TIDEGATE_ASSIGN(self, arguments.self());
  }
  TIDEGATE_ASSIGN(const bool was_attached, attach::detach(arguments.config, self));
  fmt::print("{}\n", was_attached ? "tidegate is detached. This machine now forwards without caps."
                                  : "tidegate is not attached to this machine's devices.");
  return absl::OkStatus();
}

}  // namespace

void add_node_commands(CLI::App& app, FindSupervisor find_supervisor) {
  const auto supervisor_of = [find_supervisor](NodeId self) {
    return find_supervisor == nullptr ? nullptr : find_supervisor(self);
  };
  add_node_command(app, "init", "Prepare one allocator to create a new region, and make the region's secrets",
                   Role::kAllocator, init);
  add_node_command(
      app, "server", "Run one forwarding server", Role::kServer,
      [=](const RegionFile& file, NodeId self) { return serve(file, self, supervisor_of(self).get()); });
  add_node_command(app, "barrier",
                   "Keep an attached server's devices from forwarding until it has started, as at boot",
                   Role::kServer, attach::close_devices);
  add_node_command(app, "reload",
                   "Replace a running attached server by a new process, and wait until that has taken over",
                   Role::kServer, attach::reload);
  CLI::App& detaching = *app.add_subcommand(
      "detach", "Take a stopped server's programs off its devices, which then forward without caps");
  on_run(detaching, [arguments = add_node_options(detaching, Role::kServer)] { return detach(*arguments); });
  const auto consent = std::make_shared<Consent>();
  CLI::App& allocator =
      add_node_command(app, "allocator", "Run one allocator replica", Role::kAllocator,
                       [=](const RegionFile& file, NodeId self) {
                         return run_allocator(file, self, supervisor_of(self).get(), *consent);
                       });
  allocator.add_flag(
      "--trust-disk", consent->trust_disk,
      "After a disaster: serve although nobody can confirm that the running replicas hold every "
      "acknowledged change. Any that they lack are lost");
  allocator.add_flag("--accept-lost-writes", consent->accepts_lost_writes,
                     "After an upgrade from 0.4.0: go on without the writes that the last start printed");
}

}  // namespace tidegate

#include "check/cluster_commands.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "absl/strings/str_join.h"
#include "base/status.h"
#include "base/units.h"
#include "cli/on_run.h"
#include "cluster/cluster.h"
#include "cluster/keeper.h"
#include "cluster/layout.h"
#include "daemon/region_file.h"
#include "scenario/zones.h"

namespace tidegate {
namespace {

void add_dir_option(CLI::App& command, std::filesystem::path& dir) {
  command.add_option("--dir", dir, "The cluster's directory")->required()->type_name("DIR");
}

void add_up(CLI::App& parent) {
  struct Arguments {
    ClusterOptions options;
    std::string next_hop;
    std::string min_cap = to_string(options.min_cap);
  };
  const auto arguments = std::make_shared<Arguments>();
  ClusterOptions& options = arguments->options;
  CLI::App& command =
      *parent.add_subcommand("up", "Start a region on free ports, and wait until it is ready");
  add_dir_option(command, options.dir);
  command.add_option("--servers", options.servers, "Forwarding servers")->capture_default_str();
  command.add_option("--allocators", options.allocators, "Allocator replicas")->capture_default_str();
  command.add_option("--next-hop", arguments->next_hop, "Where the servers send the packets that pass")
      ->required()
      ->type_name("HOST:PORT");
  command.add_option("--threads", arguments->options.threads, "Threads that forward packets in each server")
      ->check(CLI::Range(1U, kMaxThreads))
      ->capture_default_str();
  command.add_option("--min-cap", arguments->min_cap, "The lowest cap that a group may have")
      ->capture_default_str();
  command
      .add_option("--tolerated-dead", options.tolerated_dead,
                  "How many servers may be dead while the rest forward without allocators")
      ->type_name("COUNT|zone");
  command
      .add_option("--zones", options.zones, "Spread the servers and allocators evenly over this many zones")
      ->check(CLI::Range(std::uint16_t{1}, scenario::kMostZones));
  command
      .add_option("--networks", options.networks,
                  "Control networks. A fault with network=1 or 2 strikes just one")
      ->check(CLI::Range(1, 2))
      ->capture_default_str();
  command.add_option("--data-ip", options.data_ip, "Where the data ports listen")->capture_default_str();
  on_run(command, [arguments]() -> absl::Status {
    ClusterOptions& chosen = arguments->options;
    chosen.next_hops = {arguments->next_hop};
    TIDEGATE_ASSIGN(chosen.min_cap, parse_rate(arguments->min_cap));
    TIDEGATE_ASSIGN(const auto cluster, Cluster::up(chosen));
    cluster->detach();
    fmt::print("{} servers and {} allocators are up. Their addresses and the API token are in {}\n",
               chosen.servers, chosen.allocators, ClusterLayout{chosen.dir}.manifest().string());
    return absl::OkStatus();
  });
}

void add_fault(CLI::App& parent) {
  struct Arguments {
    std::filesystem::path dir;
    std::string action;
    std::string target;
    std::vector<std::string> value;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *parent.add_subcommand("fault", "Apply a fault or a repair, and wait until it is in force");
  add_dir_option(command, arguments->dir);
  command
      .add_option("ACTION", arguments->action,
                  "kill, start, stop, pause, resume, wipe, save_disk, rewind, partition, mute, degrade, "
                  "slow_disk or heal")
      ->required();
  command.add_option("TARGET", arguments->target,
                     "Nodes, as one argument: 's3 s10-19 a1', leader, follower, followers, owner or all");
  command.add_option("VALUE", arguments->value,
                     "The far side of a partition or mute; for degrade, 'delay_ms=20 jitter_ms=5 loss=0.02'; "
                     "for slow_disk, 'delay_ms=400'");
  on_run(command, [arguments]() -> absl::Status {
    TIDEGATE_ASSIGN(const scenario::Fault fault, scenario::parse_fault(arguments->action, arguments->target,
                                                                       absl::StrJoin(arguments->value, " ")));
    TIDEGATE_ASSIGN(const auto cluster, Cluster::open(arguments->dir));
    TIDEGATE_ASSIGN(const AppliedFault applied, cluster->apply(fault));
    fmt::print("{}\n", to_string(applied.fault));
    return absl::OkStatus();
  });
}

}  // namespace

void add_cluster_commands(CLI::App& cluster) {
  add_up(cluster);
  add_fault(cluster);

  const auto dir = std::make_shared<std::filesystem::path>();
  CLI::App& down = *cluster.add_subcommand("down", "End all of a cluster's processes");
  add_dir_option(down, *dir);
  on_run(down, [dir] { return Cluster::down(*dir); });

  cluster.add_subcommand("keep", "The parent of a cluster's nodes, which `up` starts")
      ->group("")
      ->callback(run_keeper);
}

}  // namespace tidegate

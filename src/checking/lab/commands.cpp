#include "lab/commands.h"

#include <CLI/CLI.hpp>

#include "base/status.h"
#include "base/units.h"
#include "lab/exit_code.h"
#include "lab/hosts.h"
#include "lab/run.h"
#include "lab/tap.h"
#include "scenario/cases.h"
#include "scenario/files.h"
#include "scenario/schedule.h"
#include "scenario/words.h"
#include "scenario/workload.h"
#include "scenario/zones.h"

namespace tidegate {
namespace {

using lab::exit_with;
using lab::Outcome;

struct GenerateOptions {
  std::string folder;
  scenario::WorkloadOptions workload;
  std::optional<std::uint64_t> members;
  std::string rate = to_string(workload.offered);
  std::uint32_t seconds = 60;
  bool steady = false;
  std::vector<std::string> cases;
  std::string alone;
};

absl::StatusOr<scenario::Scenario> make_scenario(GenerateOptions options) {
  if (!options.alone.empty()) return scenario::case_alone(options.alone, options.workload.seed);
  constexpr std::uint64_t kMembersPerGroup = 50;
  scenario::WorkloadOptions& workload = options.workload;
  TIDEGATE_ASSIGN(workload.offered, parse_rate(options.rate));
  workload.members = options.members.value_or(kMembersPerGroup * workload.groups);
  workload.duration = std::chrono::seconds{options.seconds};
  workload.moving = !options.steady;
  scenario::Scenario made = generate_workload(workload);
  for (const std::string& name : options.cases) {
    TIDEGATE_TRY(add_case(made, name));
  }
  return made;
}

absl::StatusOr<Outcome> generate(const GenerateOptions& options) {
  TIDEGATE_ASSIGN(const scenario::Scenario made, make_scenario(options));
  TIDEGATE_TRY(write_scenario(made, options.folder));
  fmt::print("{}: {} groups, {} rows and {} events; {:.0f} packets a second for {} s\n", options.folder,
             made.groups.size(), made.rows.size(), made.events.size(),
             expected_packets(made) / to_seconds(made.duration), made.duration / 1s);
  return Outcome::kHeld;
}

void add_run(CLI::App& parent) {
  auto options = std::make_shared<lab::RunOptions>();
  CLI::App& app =
      *parent.add_subcommand("run", "Start a region, play a scenario on it, and audit the packets");
  app.footer(
      "Exits with 0 if every promise held, 1 if one broke, and 2 if the input or the run was invalid.");
  app.add_option("scenario", options->scenario,
                 "A folder with scenario.json, groups.csv, traffic.csv and events.csv")
      ->required();
  app.add_option("--out", options->out, "The folder for report.json, report.html and the raw records")
      ->required();
  app.add_flag("--breakdown", options->breakdown, "Also print where the shortfall lies");
  app.add_flag("--quiet", options->quiet, "Show no progress");
  CLI::Option* const region = app.add_option("--region", options->remote.manifest,
                                             "Use the running test region that this cluster.json describes. "
                                             "The scenario's groups are written to it");
  CLI::Option* const sink =
      app.add_option("--sink", options->remote.sink, "The IP:PORT on this host that is its servers' next hop")
          ->needs(region);
  app.add_option("--taps", options->remote.taps,
                 "Leave the traffic to a `lab tap` on each server's host. They connect to this IP:PORT")
      ->needs(region)
      ->excludes(sink);
  app.add_option("--hook", options->remote.hook,
                 "A program that applies each fault, given ACTION TARGET VALUE")
      ->needs(region);
  app.add_option("--ca-file", options->remote.connection.ca_file,
                 "The certificates that its API's must be signed by")
      ->needs(region);
  app.add_flag("--allow-plain-http", options->remote.connection.allow_plain_http,
               "Send its token unencrypted, even beyond loopback")
      ->needs(region);
  app.add_option("--start-at", options->start_unix_ms, "When traffic starts, in Unix milliseconds")
      ->check(CLI::Range(0.0, 9e12).description(""));
  app.callback([options] { exit_with([&] { return lab::run(*options); }); });
}

void add_tap(CLI::App& parent) {
  auto options = std::make_shared<lab::TapOptions>();
  CLI::App& app = *parent.add_subcommand(
      "tap", "Send and record the traffic of this host's servers, for one `lab run --taps`");
  app.add_option("--lab", options->lab, "The HOST:PORT that was given to --taps")->required();
  app.add_option("--servers", options->servers, "The servers on this host, such as s3 or s0-9")->required();
  app.add_option("--sink", options->sink, "The IP:PORT on this host that is their next hop")->required();
  app.callback([options] {
    exit_with([&]() -> absl::StatusOr<Outcome> {
      TIDEGATE_TRY(lab::run_tap(*options));
      return Outcome::kHeld;
    });
  });
}

void add_hosts(CLI::App& parent) {
  auto options = std::make_shared<lab::HostsOptions>();
  CLI::App& app = *parent.add_subcommand(
      "hosts", "Write the files for a test region with many servers on each of a list of hosts");
  app.add_option("folder", options->folder, "A new folder, to be copied to every host")->required();
  app.add_option("--servers", options->servers, "Forwarding servers in all")
      ->required()
      ->check(CLI::Range(1, int{scenario::kMostServers}));
  app.add_option("--server-hosts", options->server_hosts, "The IP addresses that share them equally")
      ->required()
      ->delimiter(',');
  app.add_option("--allocator-hosts", options->allocator_hosts, "An IP address for each allocator")
      ->required()
      ->delimiter(',');
  app.add_option("--lab", options->lab, "The IP:PORT that `lab run --taps` will be given")->required();
  app.add_option("--min-cap", options->min_cap, "The lowest cap that a group may have")
      ->capture_default_str();
  app.add_option("--zones", options->zones, "Spread the servers and allocators evenly over this many zones")
      ->check(CLI::Range(std::uint16_t{1}, scenario::kMostZones));
  app.add_option("--tolerated-dead", options->tolerated_dead, "As in the region's file")
      ->type_name("COUNT|zone");
  app.add_option("--first-port", options->first_port,
                 "Each host uses the ports from here on: three for each server")
      ->capture_default_str()
      ->check(CLI::Range(1, 65535));
  app.add_flag("--allow-plain-http", options->allow_plain_http,
               "Serve the API unencrypted, rather than with the folder's api.crt and api.key");
  app.callback([options] {
    exit_with([&]() -> absl::StatusOr<Outcome> {
      TIDEGATE_TRY(lab::write_hosts(*options));
      fmt::print(
          "{}Copy {} to each host, and there run its `host IP start` and `host IP tap`. Then:\n"
          "  tidegate lab run SCENARIO --out out --region {} --taps {} {}\n",
          options->allow_plain_http ? "" : "Add the allocators' api.crt and api.key. ",
          options->folder.string(), (options->folder / "cluster.json").string(), options->lab,
          options->allow_plain_http ? "--allow-plain-http" : "--ca-file CA");
      return Outcome::kHeld;
    });
  });
}

void add_audit(CLI::App& parent) {
  auto options = std::make_shared<lab::ReauditOptions>();
  CLI::App& app =
      *parent.add_subcommand("audit", "Audit the raw records of a run again, and rewrite its reports");
  app.add_option("dir", options->dir, "The --out folder of the run")->required();
  app.add_option(
      "--faults", options->faults,
      "Faults applied by other means: a CSV file of begun_unix_ms,in_force_unix_ms,action,target,value");
  app.add_flag("--breakdown", options->breakdown, "Also print where the shortfall lies");
  app.callback([options] { exit_with([&] { return lab::reaudit(*options); }); });
}

void add_generate(CLI::App& parent) {
  auto options = std::make_shared<GenerateOptions>();
  scenario::WorkloadOptions& workload = options->workload;
  CLI::App& app = *parent.add_subcommand(
      "generate", "Write the scenario of a realistic region; by default, the peak workload");
  app.option_defaults()->always_capture_default();
  app.add_option("folder", options->folder, "Where to write its four files")->required();
  app.add_option("--seed", workload.seed, "Equal options and seeds give equal files");
  app.add_option("--seconds", options->seconds, "Its length")
      ->check(CLI::Range(1, static_cast<int>(scenario::kLongestRun / 1s)));
  app.add_option("--servers", workload.servers, "Forwarding servers")
      ->check(CLI::Range(1, int{scenario::kMostServers}));
  app.add_option("--allocators", workload.allocators, "Allocator replicas")
      ->check(CLI::Range(1, int{kMaxClusterAllocators}));
  app.add_option("--groups", workload.groups, "Groups, besides those that cases add")
      ->check(CLI::Range(0, 1'200'000));
  app.add_option("--members", options->members, "Addresses and prefixes in all; by default 50 for each group")
      ->check(CLI::Range(0, 50'000'000));
  app.add_option("--rate", options->rate, "What those groups are offered in all");
  app.add_option("--cap-scale", workload.cap_scale,
                 "Multiply their caps, which otherwise run from 10 to 400 Mbps")
      ->check(CLI::Range(1, 1000));
  app.add_flag("--steady", options->steady, "Keep each group on the same servers throughout");
  app.add_option("--case", options->cases, "Lay a case over the workload; `tidegate lab cases` lists them")
      ->allow_extra_args(false)
      ->default_str("");
  CLI::Option* const alone =
      app.add_option("--alone", options->alone, "Write only this case, on a region of its own size");
  for (const char* other : {"--seconds", "--servers", "--allocators", "--groups", "--members", "--rate",
                            "--cap-scale", "--steady", "--case"})
    alone->excludes(other);
  app.callback([options] { exit_with([&] { return generate(*options); }); });
}

}  // namespace

void add_lab_commands(CLI::App& lab) {
  add_run(lab);
  add_tap(lab);
  add_hosts(lab);
  add_audit(lab);
  add_generate(lab);
  lab.add_subcommand("cases", "List the cases that `lab generate --case` knows")->callback([] {
    for (const scenario::Case& known : scenario::all_cases())
      fmt::print("{:<33} {}\n", known.name, known.description);
  });
}

}  // namespace tidegate

#include "rehearsal/commands.h"

#include <CLI/CLI.hpp>

#include "base/status.h"
#include "base/units.h"
#include "lab/exit_code.h"
#include "rehearsal/acts.h"
#include "rehearsal/host.h"
#include "rehearsal/run.h"
#include "scenario/files.h"
#include "scenario/words.h"
#include "tidegate/tidegate.h"

namespace tidegate {
namespace {

constexpr Rate kHighestRate{4'000'000'000'000};
constexpr std::uint64_t kMembersPerGroup = 50;

struct Options {
  rehearsal::RunOptions run;
  scenario::WorkloadOptions workload{.cap_scale = 1000};
  std::string rate = to_string(kHighestRate);
  std::vector<std::string> acts = {"peak", "move", "rack", "partition", "leader"};
  std::uint32_t act_seconds = 6;
  std::string scenario;
};

absl::StatusOr<lab::Outcome> rehearse(Options options) {
  if (!options.scenario.empty()) {
    TIDEGATE_ASSIGN(const scenario::Scenario given, scenario::read_scenario(options.scenario));
    return rehearse(given, {}, options.run);
  }
  scenario::WorkloadOptions& workload = options.workload;
  TIDEGATE_ASSIGN(workload.offered, parse_rate(options.rate));
  if (workload.offered > kHighestRate)
    return scenario::invalid("--rate is at most {}", to_string(kHighestRate));
  workload.members = kMembersPerGroup * workload.groups;
  workload.duration = 1s * options.act_seconds * options.acts.size();
  TIDEGATE_ASSIGN(const scenario::Scenario made, rehearsal::write_acts(workload, options.acts));
  return rehearse(made, options.acts, options.run);
}

void add_rehearse(CLI::App& parent) {
  auto options = std::make_shared<Options>();
  scenario::WorkloadOptions& workload = options->workload;
  lab::RemoteOptions& remote = options->run.remote;
  CLI::App& app = *parent.add_subcommand(
      "rehearse",
      "Run a region at its true rates, on packets that its servers make in memory, and audit their verdicts");
  app.footer(
      "No bytes of those packets cross a wire. Exits with 0 if every promise held, 1 if one broke, and 2 if "
      "the input or the run was invalid.");
  app.add_option("--out", options->run.out, "The folder for report.json, report.html and the scenario")
      ->required();
  const std::vector<CLI::Option*> shaping = {
      app.add_option("--rate", options->rate,
                     "What the peak workload is offered in all; one core carries some 50Gbps"),
      app.add_option("--acts", options->acts,
                     "What to play over it, in order; owner may take the place of leader")
          ->delimiter(','),
      app.add_option("--act-seconds", options->act_seconds, "The length of each act")
          ->check(CLI::Range(1, 60)),
      app.add_option("--servers", workload.servers, "Forwarding servers")
          ->check(CLI::Range(4, int{kMaxClusterServers})),
      app.add_option("--groups", workload.groups, "Groups, with 50 addresses each on average")
          ->check(CLI::Range(1, 1'200'000)),
      app.add_option("--cap-scale", workload.cap_scale, "Caps run from 10 to 400 Mbps times this")
          ->check(CLI::Range(1, 1000)),
      app.add_option("--seed", workload.seed, "Equal options and seeds give equal traffic")};
  CLI::Option* const given =
      app.add_option("--scenario", options->scenario, "Play this scenario's folder instead");
  for (CLI::Option* const option : shaping) option->capture_default_str()->excludes(given);
  app.add_option("--workers", options->run.workers, "The threads that police in each server")
      ->capture_default_str()
      ->check(CLI::Range(1, TIDEGATE_MAX_WORKERS));
  app.add_flag("--breakdown", options->run.breakdown, "Also print where the shortfall lies");
  app.add_flag("--quiet", options->run.quiet, "Show no progress");
  CLI::Option* const region = app.add_option(
      "--region", remote.manifest, "Play on several hosts: the cluster.json that `lab hosts` wrote");
  region->needs(app.add_option("--listen", remote.taps, "The IP:PORT that each host's `lab host` connects to")
                    ->needs(region));
  app.add_option("--ca-file", remote.connection.ca_file, "The certificates that its API's must be signed by")
      ->needs(region);
  app.add_flag("--allow-plain-http", remote.connection.allow_plain_http,
               "Send its token unencrypted, even beyond loopback")
      ->needs(region);
  app.callback([options] { lab::exit_with([&] { return rehearse(*options); }); });
}

void add_host(CLI::App& parent) {
  auto options = std::make_shared<rehearsal::HostOptions>();
  CLI::App& app = *parent.add_subcommand("host", "Run this host's nodes for one `lab rehearse --region`");
  app.add_option("folder", options->folder, "A fresh copy of the folder that `lab hosts` wrote")->required();
  app.add_option("--ip", options->ip, "This host's address, as it was given to `lab hosts`")->required();
  app.add_option("--lab", options->lab, "The HOST:PORT that was given to --listen")->required();
  app.callback([options] {
    lab::exit_with([&]() -> absl::StatusOr<lab::Outcome> {
      TIDEGATE_TRY(rehearsal::run_host(*options));
      return lab::Outcome::kHeld;
    });
  });
}

}  // namespace

void add_rehearsal_commands(CLI::App& lab) {
  add_rehearse(lab);
  add_host(lab);
}

}  // namespace tidegate

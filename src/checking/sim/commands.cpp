#include "sim/commands.h"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <thread>

#include "audit/render.h"
#include "scenario/files.h"
#include "scenario/words.h"
#include "sim/random_plan.h"
#include "sim/render.h"
#include "sim/rival.h"
#include "sim/seed_farm.h"

namespace tidegate::sim {
namespace {

using scenario::from_millis;
using scenario::to_millis;

constexpr int kFailedCheck = 1;
constexpr int kBadInput = 2;
constexpr double kLongestDelayMs = 1000;
constexpr Duration kMessageTime = 5us;  // A system call and authentication, which a simulation leaves out.

struct RunArguments {
  std::filesystem::path scenario;
  std::filesystem::path out;
  Conditions conditions{.meter_cpu = true};
  std::string rival_name;
  Rival rival;
  bool trace = false;
};

const std::map<std::string, Family> kFamilies{
    {"storms", Family::kStorms},    {"loads", Family::kLoads},   {"ceilings", Family::kCeilings},
    {"shapes", Family::kShapes},    {"zones", Family::kZones},   {"downloads", Family::kDownloads},
    {"bills", Family::kBills},      {"quotas", Family::kQuotas}, {"takeovers", Family::kTakeovers},
    {"networks", Family::kNetworks}};

struct Schedules {
  std::string family = "storms";
  bool random_planner = false;
  bool tcp = false;
  Workers workers;
  ShardMap shards;
  SliceCores slice_threads;
  Duration sink_jitter{};
  std::uint32_t age_minutes = 0;

  [[nodiscard]] Plan plan(std::uint64_t seed) const {
    Plan plan = random_plan(seed, kFamilies.at(family));
    plan.conditions.random_planner = random_planner;
    for (scenario::Row& row : plan.scenario.rows) row.tcp |= tcp;
    if (workers.count > 0 || workers.never_hold) plan.conditions.workers = workers;
    plan.conditions.shards = shards;
    if (slice_threads.count > 0) plan.conditions.slice_threads = slice_threads;
    plan.conditions.sink_jitter = sink_jitter;
    plan.age = age_minutes * 1min;
    return plan;
  }
};

struct FuzzArguments {
  Schedules schedules;
  SeedRange seeds{.first = 0, .count = 1000};
  unsigned jobs = std::max(1U, std::thread::hardware_concurrency());
};

struct ReplayArguments {
  Schedules schedules;
  std::uint64_t seed = 0;
  std::vector<double> detail;
};

[[noreturn]] void refuse(const absl::Status& status) {
  fmt::print(stderr, "tidegate: {}\n", std::string(status.message()));
  throw CLI::RuntimeError(kBadInput);
}

// Flushed, so that a trace is whole up to a broken invariant.
void print_line(std::string_view line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

void conclude(const std::vector<Violation>& violations) {
  for (const Violation& violation : violations) print_line("FAILED " + to_string(violation));
  if (!violations.empty()) throw CLI::RuntimeError(kFailedCheck);
}

absl::StatusOr<Outcome> play(const RunArguments& arguments, const Plan& plan) {
  const audit::AuditOptions audit_options{.threads = std::clamp(std::thread::hardware_concurrency(), 1U, 8U)};
  if (arguments.rival_name.empty()) {
    return simulate(plan, audit_options, {.write = arguments.trace ? print_line : nullptr});
  }
  Rival rival = arguments.rival;
  if (arguments.rival_name != "even") rival.poll_interval = arguments.rival_name == "poll-1s" ? 1s : 100ms;
  return simulate_rival(rival, plan.scenario, audit_options);
}

void run(const RunArguments& arguments) {
  absl::StatusOr<scenario::Scenario> scenario = scenario::read_scenario(arguments.scenario);
  if (!scenario.ok()) refuse(scenario.status());
  std::error_code ignored;
  std::filesystem::create_directories(arguments.out, ignored);
  const std::filesystem::path path = arguments.out / "report.json";
  const absl::Status unwritable = absl::PermissionDeniedError("cannot write " + path.string());
  if (!std::ofstream(path, std::ios::app)) refuse(unwritable);

  Plan plan = plan_for(*std::move(scenario));
  plan.conditions = arguments.conditions;
  const absl::StatusOr<Outcome> outcome = play(arguments, plan);
  if (!outcome.ok()) refuse(outcome.status());
  if (!(std::ofstream(path) << to_json(*outcome, plan.scenario.duration).dump(2) << '\n' << std::flush))
    refuse(unwritable);
  fmt::print("{}\n{}\n{}", audit::verdict_text(outcome->report), audit::breakdown_text(outcome->report),
             costs_text(*outcome, plan.scenario.duration));
  conclude(outcome->violations);
}

std::string options_of(const Schedules& schedules) {
  const Workers& workers = schedules.workers;
  std::string options = "--family " + schedules.family;
  if (schedules.random_planner) options += " --random-planner";
  if (schedules.tcp) options += " --tcp";
  if (schedules.shards.count != ShardMap{}.count)
    options += fmt::format(" --shards {}", schedules.shards.count);
  if (schedules.slice_threads.count > 0)
    options += fmt::format(" --slice-threads {}", schedules.slice_threads.count);
  if (schedules.slice_threads.restless) options += " --restless";
  if (workers.count > 0) options += fmt::format(" --workers {}", workers.count);
  if (workers.never_hold) options += " --never-hold";
  if (workers.longest_stall > 0s)
    options += fmt::format(" --worker-stall-ms {}", to_millis(workers.longest_stall));
  if (schedules.sink_jitter > 0s)
    options += fmt::format(" --sink-jitter-ms {}", to_millis(schedules.sink_jitter));
  if (schedules.age_minutes > 0) options += fmt::format(" --age-minutes {}", schedules.age_minutes);
  return options;
}

void fuzz(const FuzzArguments& arguments) {
  Tally tally;
  std::uint64_t failed = 0;
  std::map<std::string, std::uint64_t> failures;
  const auto count = [&](std::uint64_t seed, const Trial& trial) {
    tally += trial.tally;
    failed += trial.violations.empty() ? 0 : 1;
    for (const Violation& violation : trial.violations) {
      ++failures[violation.check];
      print_line(fmt::format("seed {}: {}", seed, to_string(violation)));
    }
    if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "{} of {}\r", tally.schedules, arguments.seeds.count);
  };
  const SeedFarm farm{
      .play = [&](std::uint64_t seed) { return encode(run_trial(arguments.schedules.plan(seed))); },
      .played = [&](std::uint64_t seed, const std::string& result) { count(seed, decode_trial(result)); },
      .crashed =
          [&](std::uint64_t seed, const std::string& cause) {
            count(seed, {.tally = {.schedules = 1}, .violations = {{"crash", cause}}});
          }};
  farm.run(arguments.seeds, arguments.jobs);

  fmt::print("{}{} failed\n", to_string(tally), failed);
  for (const auto& [check, seeds] : failures) fmt::print("{:>8} {}\n", seeds, check);
  if (failed == 0) return;
  fmt::print("To see one again: tidegate sim replay {} SEED\n", options_of(arguments.schedules));
  throw CLI::RuntimeError(kFailedCheck);
}

void replay(const ReplayArguments& arguments) {
  const Plan plan = arguments.schedules.plan(arguments.seed);
  print_line(to_string(plan));
  TraceOptions trace{.write = print_line};
  if (!arguments.detail.empty()) {
    trace.messages_from = from_seconds(arguments.detail.front());
    trace.messages_until = from_seconds(arguments.detail.back());
  }
  const Trial trial = run_trial(plan, trace);
  fmt::print("\n{}", to_string(trial.tally));
  conclude(trial.violations);
}

CLI::Option* add_millis(CLI::App& command, const std::string& name, Duration& target,
                        const std::string& help) {
  const auto store = [&target](double millis) { target = from_millis(millis); };
  return command.add_option_function<double>(name, store, help)
      ->default_str(fmt::format("{}", to_millis(target)))
      ->check(CLI::Range(0.0, kLongestDelayMs));
}

void add_slowdown(CLI::App& command, const std::string& role, CodeTime& target) {
  const auto store = [&target](double slowdown) {
    target = {.message = from_seconds(to_seconds(kMessageTime) * slowdown), .slowdown = slowdown};
  };
  command
      .add_option_function<double>(
          fmt::format("--{}-slowdown", role), store,
          fmt::format("Let the {}s' code take time, this many times as much as it does here", role))
      ->check(CLI::Range(0.0, 1000.0));
}

void add_workers(CLI::App& command, Workers& target) {
  CLI::Option* const count =
      command.add_option("--workers", target.count, "Give each server so many forwarding threads")
          ->check(CLI::Range(1, 64));
  command.add_flag("--never-hold", target.never_hold,
                   "As the library's option. Random schedules then check no floor");
  add_millis(command, "--worker-stall-ms", target.longest_stall,
             "One batch in a thousand takes up to this long to leave. Random schedules then check no floor")
      ->needs(count);
}

void add_shards(CLI::App& command, ShardMap& target) {
  command.add_option("--shards", target.count, "Divide the caps among so many owners")
      ->capture_default_str()
      ->check(CLI::Range(1U, kMaxShards));
}

void add_slice_threads(CLI::App& command, SliceCores& target) {
  CLI::Option* const count =
      command.add_option("--slice-threads", target.count, "Give each allocator so many cores for its shards")
          ->check(CLI::Range(1U, kMostSliceCores));
  command.add_flag("--restless", target.restless, "Keep moving shards between those, and stall them briefly")
      ->needs(count);
}

void add_schedules(CLI::App& command, Schedules& target) {
  command
      .add_option(
          "--family", target.family,
          "storms: many faults. loads: hard traffic, with few faults or none. ceilings: addresses with "
          "ceilings, through one storm. shapes: plain cases that once missed the floor. zones: storms on "
          "zones, while the limits change. downloads: TCP that backs off, on large caps. takeovers: loads, "
          "while standbys keep taking over. bills: storms, after which the bills are checked. quotas: the "
          "same, while quotas run out. networks: loads and storms, while one of two control networks fails")
      ->capture_default_str()
      ->check(CLI::IsMember(kFamilies));
  command.add_flag("--random-planner", target.random_planner,
                   "Divide the caps at random, and check no delay, and no floor but that of even shares");
  command.add_flag("--tcp", target.tcp, "Send the same packets as TCP, which does not back off");
  command
      .add_option("--age-minutes", target.age_minutes,
                  "Let the region run for this long first, with no traffic")
      ->check(CLI::Range(0, 100'000));
  add_workers(command, target.workers);
  add_shards(command, target.shards);
  add_slice_threads(command, target.slice_threads);
  add_millis(command, "--sink-jitter-ms", target.sink_jitter,
             "Also check the strict cap in seconds that are this much longer");
}

void add_run(CLI::App& sim) {
  const auto arguments = std::make_shared<RunArguments>();
  CLI::App& command =
      *sim.add_subcommand("run", "Play a scenario folder on a simulated region, and audit it");
  command.add_option("scenario", arguments->scenario, "The scenario's folder")->required();
  command.add_option("--out", arguments->out, "The folder for report.json")->required();
  add_millis(command, "--delay-ms", arguments->conditions.delay, "Of a control message, one way");
  add_millis(command, "--jitter-ms", arguments->conditions.jitter, "Up to this much more");
  add_millis(command, "--timer-ms", arguments->conditions.timer_lateness, "A timer fires up to this late");
  add_millis(command, "--read-gap-ms", arguments->conditions.read_gap,
             "Servers wake only this often, or for a message, as busy ones do");
  add_millis(command, "--stall-ms", arguments->conditions.longest_stall,
             "Each node stalls about once a second for up to this long, as on a busy host");
  command.add_option("--loss", arguments->conditions.loss, "The share of control messages lost")
      ->check(CLI::Range(0.0, 1.0));
  command
      .add_option("--allocator-messages", arguments->conditions.allocator_messages_per_second,
                  "An allocator's network carries only so many a second, each way")
      ->check(CLI::Range(1000, 100'000'000));
  add_slowdown(command, "allocator", arguments->conditions.allocator_code);
  command
      .add_flag_callback(
          "--allocator-costs",
          [arguments] {
            arguments->conditions.allocator_code = {
                .step = 1us, .message = kMessageTime, .slice_byte = 100ns};
          },
          "Charge the allocators fixed times for their work, so that runs repeat exactly")
      ->excludes("--allocator-slowdown");
  add_slowdown(command, "server", arguments->conditions.server_code);
  add_workers(command, arguments->conditions.workers);
  add_shards(command, arguments->conditions.shards);
  add_slice_threads(command, arguments->conditions.slice_threads);
  command.add_flag("--trace", arguments->trace, "Print each fault, and each change in a node's state");
  CLI::Option* const rival = command
                                 .add_option("--rival", arguments->rival_name,
                                             "Play another kind of limiter on the same packets instead")
                                 ->check(CLI::IsMember({"even", "poll-100ms", "poll-1s"}));
  add_millis(command, "--rival-depth-ms", arguments->rival.depth, "Of its buckets")->needs(rival);
  add_millis(command, "--rival-memory-ms", arguments->rival.memory, "It averages demand over this long")
      ->needs(rival);
  command
      .add_option("--rival-headroom", arguments->rival.headroom, "It grants up to this many times the demand")
      ->capture_default_str()
      ->check(CLI::Range(1.0, 1000.0))
      ->needs(rival);
  command.callback([arguments] { run(*arguments); });
}

void add_fuzz(CLI::App& sim) {
  const auto arguments = std::make_shared<FuzzArguments>();
  CLI::App& command =
      *sim.add_subcommand("fuzz", "Play random schedules of faults, and check every promise in each");
  add_schedules(command, arguments->schedules);
  command.add_option("--from", arguments->seeds.first, "The first seed")->capture_default_str();
  command.add_option("--seeds", arguments->seeds.count, "How many")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  command.add_option("-j,--jobs", arguments->jobs, "How many at a time; by default, one for each core")
      ->check(CLI::Range(1, 512));
  command.callback([arguments] { fuzz(*arguments); });
}

void add_replay(CLI::App& sim) {
  const auto arguments = std::make_shared<ReplayArguments>();
  CLI::App& command = *sim.add_subcommand("replay", "Play one random schedule again, with a trace");
  command.add_option("seed", arguments->seed)->required();
  add_schedules(command, arguments->schedules);
  command
      .add_option("--detail", arguments->detail,
                  "Also trace each message, slice and admin call between two times, in seconds")
      ->expected(2)
      ->check(CLI::Range(-3600.0, 3600.0));
  command.callback([arguments] { replay(*arguments); });
}

}  // namespace
}  // namespace tidegate::sim

namespace tidegate {

void add_sim_commands(CLI::App& sim) {
  sim::add_run(sim);
  sim::add_fuzz(sim);
  sim::add_replay(sim);
}

}  // namespace tidegate

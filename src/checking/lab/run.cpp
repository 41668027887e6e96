#include "lab/run.h"

#include <csignal>
#include <future>
#include <unordered_map>

#include "base/status.h"
#include "csv/groups_file.h"
#include "lab/archive.h"
#include "lab/harness_loss.h"
#include "lab/path_jitter.h"
#include "lab/play.h"
#include "lab/tapped_traffic.h"
#include "scenario/files.h"
#include "scenario/script.h"
#include "scenario/words.h"

namespace tidegate::lab {
namespace {

namespace fs = std::filesystem;
using scenario::Scenario;
using Wall = RunClock::Wall;

constexpr Duration kLargestPathJitter = 10ms;  // As much again as strict mode tolerates.

std::vector<std::uint16_t> all_servers(const Scenario& scenario) {
  return scenario::server_range(0, scenario.servers);
}

// A region of an operator's may have most of them from an earlier run.
absl::StatusOr<std::vector<GroupDefinition>> groups_to_load(const Scenario& scenario, ApiClient& client) {
  TIDEGATE_ASSIGN(const http::Response answer,
                  client.call({.method = "GET", .path = "/v1/export"}, kBulkAttempt));
  std::unordered_map<std::string_view, const GroupDefinition*> wanted;
  for (const GroupDefinition& group : scenario.groups) wanted[group.name] = &group;
  const auto problems =
      csv::for_each_group(answer.body, [&](std::size_t /*line*/, const GroupDefinition& group) {
        if (const auto found = wanted.find(group.name); found != wanted.end() && *found->second == group)
          wanted.erase(found);
      }).problems;
  if (!problems.empty()) return absl::InternalError("the region's export: " + problems.front().cause);
  std::vector<GroupDefinition> groups;
  std::ranges::copy_if(scenario.groups, std::back_inserter(groups),
                       [&](const GroupDefinition& group) { return wanted.contains(group.name); });
  return groups;
}

absl::StatusOr<std::unique_ptr<Traffic>> open_traffic(const Scenario& scenario, const Site& site,
                                                      const std::string& taps, PacketLog& log) {
  const Site::Access& access = site.access();
  if (!taps.empty()) return tapped_traffic(scenario, access.servers, taps, log);
  return local_traffic(
      scenario, {access.servers, all_servers(scenario), *access.sinks, access.sink_for_each_server}, log);
}

absl::StatusOr<Evidence> play_on_site(const Scenario& scenario, const RunOptions& options, PacketLog& log) {
  Notebook notebook(options.quiet);
  const bool local = options.remote.manifest.empty();
  notebook.announce(fmt::format("{} {} servers and {} allocators, and loading {} groups",
                                local ? "Starting" : "Attaching to", scenario.servers, scenario.allocators,
                                scenario.groups.size()));
  const auto begun = RunClock::Steady::now();
  TIDEGATE_ASSIGN(const std::unique_ptr<Site> site, local
                                                        ? start_local_site(scenario, options.out / "cluster")
                                                        : open_remote_site(scenario, options.remote));
  TIDEGATE_TRY(load_groups(scenario, *site));
  const double startup_seconds = to_seconds(RunClock::Steady::now() - begun);
  TIDEGATE_ASSIGN(const std::unique_ptr<Traffic> traffic,
                  open_traffic(scenario, *site, options.remote.taps, log));

  std::optional<Wall::time_point> start;
  if (options.start_unix_ms) start = Wall::time_point{std::chrono::milliseconds{*options.start_unix_ms}};
  if (start && *start < Wall::now())
    return absl::DeadlineExceededError("the time of --start-at passed before the region was ready");
  notebook.announce(fmt::format("Ready after {:.1f} s; playing {:g} s of traffic", startup_seconds,
                                to_seconds(scenario.duration)));
  Evidence evidence = play(scenario, *site, *traffic, notebook, start);
  evidence.startup_seconds = startup_seconds;
  evidence.probed = !options.remote.sink.empty();
  notebook.announce("Auditing");
  return evidence;
}

void allow_for_paths(const Scenario& scenario, std::span<const audit::PacketRecord> packets,
                     Evidence& evidence) {
  const std::optional<Duration> jitter = measure_path_jitter(scenario, evidence.history, packets);
  evidence.history.path_jitter = std::min(jitter.value_or(0s), kLargestPathJitter);
  if (!jitter) evidence.distrust("no probe reached the sink; is --sink every server's next hop?");
  if (jitter > kLargestPathJitter) {
    evidence.distrust(fmt::format("the delay on the way to the sink varied by {} ms, and the limit is {}",
                                  *jitter / 1ms, kLargestPathJitter / 1ms));
  }
}

}  // namespace

absl::Status prepare_folder(const Scenario& scenario, const fs::path& out) {
  std::error_code ignored;
  for (const char* name :
       {"report.json", "report.html", "plot.svg", "records/evidence.json", "records/packets.zst"})
    fs::remove(out / name, ignored);
  return write_scenario(scenario, out / "records");
}

absl::Status load_groups(const Scenario& scenario, Site& site) {
  TIDEGATE_ASSIGN(ApiClient client, ApiClient::create(site.access().api));
  TIDEGATE_ASSIGN(const std::vector<GroupDefinition> groups, groups_to_load(scenario, client));
  const auto version = groups.empty() ? absl::StatusOr<std::uint64_t>(0) : client.load_groups(groups);
  return version.ok() ? site.settle(*version) : in_context("cannot load the groups", version.status());
}

// Two hosts' records can be wrong in opposite directions.
void note_timing_errors(Evidence& evidence) {
  evidence.history.longest_stall =
      scenario::from_millis(std::max(evidence.lateness_max_ms, evidence.core_wait_max_ms));
  std::array<Duration, 2> largest{};
  for (const TapClock& tap : evidence.taps) {
    Duration& smaller = *std::ranges::min_element(largest);
    smaller = std::max(smaller, tap.error);
  }
  evidence.history.clock_error = largest[0] + largest[1];
  if (evidence.history.clock_error > kLargestPathJitter) {
    evidence.distrust(fmt::format("the taps' clocks are known only to {} ms, and the limit is {}",
                                  evidence.history.clock_error / 1ms, kLargestPathJitter / 1ms));
  }
}

absl::StatusOr<Outcome> run(const RunOptions& options) {
  TIDEGATE_ASSIGN(Scenario scenario, scenario::read_scenario(options.scenario));
  if (!options.remote.sink.empty()) add_probes(scenario);
  TIDEGATE_ASSIGN(const std::size_t capacity, records_needed(scenario, all_servers(scenario)));
  TIDEGATE_TRY(prepare_folder(scenario, options.out));
  raise_descriptor_limit();
  // A shell starts background jobs with SIGINT ignored. A local region ends whenever this process does.
  std::signal(SIGINT, SIG_DFL);

  PacketLog log(capacity);
  TIDEGATE_ASSIGN(Evidence evidence, play_on_site(scenario, options, log));
  const std::span<audit::PacketRecord> packets = log.finish();
  mark_overflows(evidence, packets);
  TIDEGATE_TRY(write_evidence(evidence, options.out / "records"));
  auto saved =
      std::async(std::launch::async, [&] { return write_packets(packets, options.out / "records"); });
  if (evidence.probed) allow_for_paths(scenario, packets, evidence);
  note_timing_errors(evidence);
  auto outcome = judge(scenario, evidence, packets, options.out, options.breakdown);
  TIDEGATE_TRY(saved.get());
  return outcome;
}

absl::StatusOr<Outcome> reaudit(const ReauditOptions& options) {
  const fs::path records = options.dir / "records";
  TIDEGATE_ASSIGN(const Scenario scenario, scenario::read_scenario(records));
  TIDEGATE_ASSIGN(Evidence evidence, read_evidence(scenario, records));
  if (!options.faults.empty()) {
    TIDEGATE_TRY(add_outside_faults(scenario, options.faults, evidence));
  }
  TIDEGATE_ASSIGN(const std::vector<audit::PacketRecord> packets, read_packets(scenario, records));
  if (evidence.probed) allow_for_paths(scenario, packets, evidence);
  note_timing_errors(evidence);
  return judge(scenario, evidence, packets, options.dir, options.breakdown);
}

}  // namespace tidegate::lab

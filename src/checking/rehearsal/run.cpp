#include "rehearsal/run.h"

#include <csignal>
#include <future>
#include <nlohmann/json.hpp>

#include "audit/audit.h"
#include "base/status.h"
#include "cluster/files.h"
#include "lab/play.h"
#include "lab/run.h"
#include "net/socket.h"
#include "rehearsal/host.h"
#include "rehearsal/host_links.h"
#include "rehearsal/loads.h"
#include "scenario/lowest_cap.h"
#include "scenario/words.h"

namespace tidegate::rehearsal {
namespace {

using scenario::Scenario;

constexpr const char* kLoopback = "127.0.0.1";
constexpr Duration kFinestStep = 1ms;

struct Played {
  lab::Evidence evidence;
  HostLinks::Results results;
};

// The library takes its ports for itself alone, so they are reserved only while the files are written.
absl::Status lay_out_here(const Scenario& scenario, const ClusterLayout& layout, lab::RemoteOptions& remote) {
  if (scenario.servers > kMaxClusterServers)
    return scenario::invalid("one machine takes at most {} servers", kMaxClusterServers);
  ClusterOptions options{.dir = layout.dir, .servers = scenario.servers, .allocators = scenario.allocators};
  options.min_cap = lowest_cap(scenario, options.min_cap);
  PortReservations ports;
  TIDEGATE_ASSIGN(remote.taps, ports.reserve(kLoopback));
  TIDEGATE_ASSIGN(options.next_hops.emplace_back(), ports.reserve(kLoopback));  // Nothing is sent to it.
  remote.manifest = layout.manifest();
  TIDEGATE_TRY(make_private_directory(layout.dir));
  return lay_out_cluster(options, ports);
}

absl::StatusOr<Played> play_on_hosts(const Scenario& scenario, const std::vector<ServerLoad>& loads,
                                     RunOptions options, const Fd& listener, Fd clock,
                                     lab::Notebook& notebook) {
  const auto begun = lab::RunClock::Steady::now();
  HostLinks hosts(scenario, options.workers, std::move(clock));
  TIDEGATE_TRY(hosts.start_nodes(listener, loads));
  options.remote.apply = std::bind_front(&HostLinks::apply, &hosts);
  TIDEGATE_ASSIGN(const std::unique_ptr<lab::Site> site, open_remote_site(scenario, options.remote));
  TIDEGATE_TRY(load_groups(scenario, *site));
  TIDEGATE_TRY(hosts.await_ready());
  const double startup_seconds = to_seconds(lab::RunClock::Steady::now() - begun);
  notebook.announce(fmt::format("Ready after {:.1f} s; playing {:g} s of traffic", startup_seconds,
                                to_seconds(scenario.duration)));
  lab::Evidence evidence = play(scenario, *site, hosts, notebook, std::nullopt);
  evidence.startup_seconds = startup_seconds;
  return Played{std::move(evidence), hosts.take_results()};
}

absl::StatusOr<Played> play_anywhere(const Scenario& scenario, const std::vector<ServerLoad>& loads,
                                     RunOptions options, lab::Notebook& notebook) {
  lab::RemoteOptions& remote = options.remote;
  const ClusterLayout layout{absolute(options.out / "cluster")};
  const bool here = remote.manifest.empty();
  TIDEGATE_TRY(here ? lay_out_here(scenario, layout, remote) : absl::OkStatus());
  TIDEGATE_ASSIGN(const Endpoint address, Endpoint::resolve(remote.taps));
  TIDEGATE_ASSIGN(const Fd listener, listen_tcp(address));
  TIDEGATE_ASSIGN(Fd clock, bind_udp(address));
  if (!here) return play_on_hosts(scenario, loads, options, listener, std::move(clock), notebook);

  // The host tells the lab of its errors, and ends when the lab hangs up.
  auto host = std::async(std::launch::async, run_host, HostOptions{layout.dir, kLoopback, remote.taps});
  auto played = play_on_hosts(scenario, loads, options, listener, std::move(clock), notebook);
  host.wait();
  std::error_code ignored;
  std::filesystem::remove_all(layout.disks(), ignored);
  return played;
}

lab::Addendum describe(const Scenario& scenario, const std::vector<std::string>& acts,
                       const audit::Report& report, const Spending& spending) {
  const audit::Totals& totals = report.totals;
  const double seconds = to_seconds(scenario.duration);
  const double offered = 8 * static_cast<double>(totals.sent_bytes) / seconds;
  const double packets = static_cast<double>(totals.sent - totals.lost_by_harness) / seconds;
  const auto whole = static_cast<std::size_t>(scenario.duration / 1s);
  const Costs costs = costs_between(spending, 0, whole);
  lab::Addendum more{
      fmt::format(
          "Policed       {:.1f} Gbps in {:.2f} million packets a second, of which {:.1f} Gbps passed\n"
          "No wire       the servers made these packets' headers in memory: no bytes of them crossed a wire\n"
          "Costs         {}\n",
          offered / 1e9, packets / 1e6, 8e-9 * static_cast<double>(totals.received_bytes) / seconds,
          to_string(costs)),
      {{"costs", to_json(costs)},
       {"rehearsal",
        {{"packets_crossed_a_wire", false},
         {"offered_bits_per_second", offered},
         {"offered_packets_per_second", packets}}}}};
  for (std::size_t i = 0; i < acts.size(); ++i) {
    const std::size_t from = whole * i / acts.size();
    const std::size_t until = whole * (i + 1) / acts.size();
    audit::Loss loss;
    for (std::size_t s = from; s < std::min(until, report.shortfall.by_second.size()); ++s)
      loss += report.shortfall.by_second[s];
    const Costs own = costs_between(spending, from, until);
    more.text +=
        fmt::format("  {:<12}shortfall {:.3f}%; {}\n", acts[i], 100 * loss.shortfall(), to_string(own));
    more.json["rehearsal"]["acts"][acts[i]] = {{"shortfall", loss.shortfall()}, {"costs", to_json(own)}};
  }
  return more;
}

}  // namespace

absl::StatusOr<lab::Outcome> rehearse(const Scenario& scenario, const std::vector<std::string>& acts,
                                      const RunOptions& options) {
  TIDEGATE_ASSIGN(const std::vector<ServerLoad> loads, share_out(scenario));
  TIDEGATE_TRY(lab::prepare_folder(scenario, options.out));
  raise_descriptor_limit();
  std::signal(SIGINT, SIG_DFL);  // A shell starts background jobs with it ignored.
  lab::Notebook notebook(options.quiet);
  notebook.announce(fmt::format(
      "Starting {} servers and {} allocators, and loading {} groups. The busiest server gets {:.2f} million "
      "packets a second",
      scenario.servers, scenario.allocators, scenario.groups.size(), highest_packet_rate(loads) / 1e6));
  TIDEGATE_ASSIGN(Played played, play_anywhere(scenario, loads, options, notebook));
  notebook.announce(fmt::format("Auditing {} counts", played.results.counts.size()));

  lab::Evidence& evidence = played.evidence;
  const Costs costs = costs_between(played.results.spending, 0, scenario.duration / 1s);
  evidence.core_wait_max_ms = 1000 * costs.longest_control_wait;
  note_timing_errors(evidence);
  evidence.history.clock_error += kFinestStep;  // A count does not say when in its step a packet passed.
  audit::Report report =
      audit_counts(scenario, evidence.history, played.results.counts, lab::audit_options());
  report.totals.sent += played.results.skipped_packets;
  report.totals.lost_by_harness += played.results.skipped_packets;
  if (auto reason = starvation(costs, report)) evidence.complaints.push_back(*std::move(reason));
  return pronounce(scenario, evidence, report, describe(scenario, acts, report, played.results.spending),
                   options.out, options.breakdown);
}

}  // namespace tidegate::rehearsal

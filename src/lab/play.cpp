#include "lab/play.h"

#include <sched.h>
#include <unistd.h>

#include <deque>
#include <map>

#include "base/units.h"
#include "lab/change_player.h"
#include "lab/fault_player.h"
#include "lab/generator.h"
#include "lab/observer.h"
#include "scenario/words.h"

namespace tidegate::lab {
namespace {

constexpr double kPacketsPerGenerator = 45'000;  // A second. It pays for the kernel's delivery too.
constexpr double kPacketsPerSink = 200'000;
constexpr std::uint32_t kMostGenerators = 64;
constexpr double kBytesPerPacket = 24;  // Its record, and its share of the audit.
constexpr Duration kLeadTime = 100ms;
constexpr Duration kDrainTime = 500ms;  // Longer than a server may hold a packet.
constexpr Duration kLargestClockStep = 2ms;

double peak_packet_rate(const scenario::Scenario& scenario) {
  std::map<Duration, double> steps;
  for (const scenario::Row& row : scenario.rows) {
    steps[row.start] += row.packets_per_second();
    steps[row.end] -= row.packets_per_second();
  }
  double rate = 0;
  double peak = 0;
  for (const auto& [at, step] : steps) peak = std::max(peak, rate += step);
  return peak;
}

std::uint32_t threads_for(double packet_rate, double each, std::size_t most) {
  const auto limit = static_cast<double>(std::min<std::size_t>(most, std::max(1U, usable_cores() / 2)));
  return static_cast<std::uint32_t>(std::clamp(std::ceil(packet_rate / each), 1.0, limit));
}

// The generators and sinks, and their threads.
class Traffic {
 public:
  Traffic(const scenario::Scenario& scenario, const Site& site, PacketLog& log)
      : sinks_(*site.access().sinks), log_(log) {
    const double peak = peak_packet_rate(scenario);
    const std::uint32_t parts =
        threads_for(peak, kPacketsPerGenerator, std::min<std::size_t>(kMostGenerators, scenario.servers));
    for (std::uint32_t part = 0; part < parts; ++part)
      generators_.emplace_back(scenario, part, parts, site.access().servers, log);
    sink_parts_ = threads_for(peak, kPacketsPerSink, sinks_.size());
  }

  void start(const RunClock& clock) {
    for (std::uint32_t part = 0; part < sink_parts_; ++part) {
      threads_.emplace_back([this, part, clock](const std::stop_token& stop) {
        sinks_.run(part, sink_parts_, clock, log_, stop);
      });
    }
    for (Generator& generator : generators_) {
      threads_.emplace_back([&generator, clock](const std::stop_token& stop) { generator.run(clock, stop); });
    }
  }

  // The rates since the call a second ago.
  std::string status() {
    std::uint64_t sent = 0;
    for (const Generator& generator : generators_) sent += generator.bytes_sent();
    const auto rate = [](std::uint64_t bytes, std::uint64_t& before) {
      return format_rate(8 * static_cast<double>(bytes - std::exchange(before, bytes)));
    };
    return fmt::format("offered {}, forwarded {}", rate(sent, sent_),
                       rate(sinks_.bytes_received(), received_));
  }

  void finish(Notebook& notebook, Evidence& evidence) {
    threads_.clear();
    audit::Histogram lateness;
    for (const Generator& generator : generators_) lateness.add(generator.lateness());
    evidence.lateness_p99_ms = scenario::to_millis(lateness.quantiles().p99);
    evidence.lateness_max_ms = scenario::to_millis(lateness.quantiles().max);
    evidence.foreign_packets = sinks_.foreign();
    if (sinks_.spoilt() > 0)
      notebook.complain(
          fmt::format("{} packets reached the sink twice, or with another length", sinks_.spoilt()));
  }

 private:
  Sinks& sinks_;
  PacketLog& log_;
  std::uint32_t sink_parts_ = 1;
  std::deque<Generator> generators_;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
  std::vector<std::jthread> threads_;
};

void observe(const scenario::Scenario& scenario, const Site& site, const RunClock& clock, Traffic& traffic,
             Notebook& notebook, Evidence& evidence) {
  std::this_thread::sleep_until(clock.steady(-1ms));
  Observer observer(scenario, site, clock.now());
  for (Duration at{}; at < scenario.duration;) {
    at = std::min(at + Observer::kPeriod, scenario.duration);
    std::this_thread::sleep_until(clock.steady(at));
    observer.look(clock.now());
    if (at % 1s == 0s)
      notebook.show_status(fmt::format("{:7.1f} s  of {:g}: {}", to_seconds(at),
                                       to_seconds(scenario.duration), traffic.status()));
  }
  evidence.costs = observer.costs();
  std::this_thread::sleep_until(clock.steady(scenario.duration + kDrainTime));
  observer.look(clock.now());
  evidence.overflows = observer.overflows();
}

}  // namespace

unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores)
                                                         : std::thread::hardware_concurrency();
}

absl::StatusOr<std::size_t> records_needed(const scenario::Scenario& scenario) {
  // Chance adds a little to Poisson rows, and any row's last burst may begin just before its end.
  double packets = 1.01 * scenario::expected_packets(scenario) + (kMostGenerators + 64) * PacketLog::kChunk;
  for (const scenario::Row& row : scenario.rows)
    packets += static_cast<double>(row.servers.size()) * row.burst;
  const double memory =
      static_cast<double>(sysconf(_SC_PHYS_PAGES)) * static_cast<double>(sysconf(_SC_PAGESIZE));
  const double most = std::min(0.8 * memory / kBytesPerPacket, double{audit::PacketRecord::kLostByHarness});
  if (packets > most) {
    return absl::ResourceExhaustedError(fmt::format(
        "the scenario sends about {:.0f} million packets, and this machine has memory for {:.0f} million",
        packets / 1e6, most / 1e6));
  }
  return static_cast<std::size_t>(packets);
}

Evidence play(const scenario::Scenario& scenario, Site& site, PacketLog& log, Notebook& notebook,
              std::optional<RunClock::Wall::time_point> start) {
  Evidence evidence;
  Traffic traffic(scenario, site, log);
  const RunClock clock(start.value_or(RunClock::Wall::now() + kLeadTime));
  evidence.started_unix_ns = Duration{clock.wall_start().time_since_epoch()}.count();
  traffic.start(clock);
  ChangePlayer changes(scenario, site.access().api, clock, notebook);
  {
    const std::jthread faults(
        [&](const std::stop_token& stop) { play_faults(scenario, site, clock, notebook, stop); });
    observe(scenario, site, clock, traffic, notebook, evidence);
  }
  traffic.finish(notebook, evidence);
  changes.finish();
  // The least of a few readings, as this thread may be put aside between the two clocks.
  if (std::min({clock.step(), clock.step(), clock.step()}) > kLargestClockStep)
    notebook.complain("the wall clock, which times the packets, was stepped");
  evidence.history = notebook.history();
  evidence.history.tolerated_dead = site.access().tolerated_dead;
  evidence.complaints = notebook.complaints();
  return evidence;
}

}  // namespace tidegate::lab

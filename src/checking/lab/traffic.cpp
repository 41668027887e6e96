#include "lab/traffic.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <deque>
#include <functional>
#include <map>
#include <thread>

#include "base/units.h"
#include "lab/generator.h"
#include "scenario/words.h"

namespace tidegate::lab {
namespace {

using Servers = std::span<const std::uint16_t>;

constexpr double kPacketsPerGenerator = 45'000;  // A second. It pays for the kernel's delivery too.
// A packet that wakes its server costs the generator about twice as much. At a low rate, each one does.
constexpr double kMostWakingsPerServer = 700;
constexpr double kPacketsPerSink = 200'000;
constexpr std::uint32_t kMostGenerators = 64;
constexpr double kBytesPerPacket = 24;  // Its record, and its share of the audit.
constexpr int kNiceness = -10;
constexpr double kSpareRecords = 1 << 19;
constexpr Duration kPlanAhead = 1s;
constexpr Duration kPlanStep = 50ms;
constexpr Duration kLargestClockStep = 2ms;

double lanes_on(const scenario::Row& row, Servers servers) {
  return static_cast<double>(std::ranges::count_if(
      row.servers, [&](std::uint16_t server) { return std::ranges::binary_search(servers, server); }));
}

double packet_rate_on(const scenario::Row& row, Servers servers) {
  return row.packets_per_second() * lanes_on(row, servers) / static_cast<double>(row.servers.size());
}

double peak_packet_rate(const scenario::Scenario& scenario, Servers servers) {
  std::map<Duration, double> steps;
  for (const scenario::Row& row : scenario.rows) {
    const double rate = packet_rate_on(row, servers);
    steps[row.start] += rate;
    steps[row.end] -= rate;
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

class LocalTraffic final : public Traffic {
 public:
  LocalTraffic(const scenario::Scenario& scenario, const Outlet& outlet, PacketLog& log)
      : sinks_(outlet.sinks),
        sink_for_each_server_(outlet.sink_for_each_server),
        log_(log),
        dispatcher_(scenario, outlet.servers, log),
        overflowed_(sinks_.size()) {
    const double peak = peak_packet_rate(scenario, outlet.servers);
    const double wakings = std::min(peak, kMostWakingsPerServer * static_cast<double>(outlet.servers.size()));
    const std::uint32_t generators = threads_for(peak + wakings, kPacketsPerGenerator, kMostGenerators);
    while (generators_.size() < generators)
      generators_.emplace_back(scenario, dispatcher_, outlet.data_ports, log);
    dispatcher_.plan(kPlanAhead);
    sink_parts_ = threads_for(peak, kPacketsPerSink, sinks_.size());
  }

  Duration lead_time() const override { return 100ms; }

  void start(const RunClock& clock) override {
    clock_ = clock;
    for (std::size_t i = 0; i < sinks_.size(); ++i) overflowed_[i] = sinks_.overflowed(i);
    for (std::uint32_t part = 0; part < sink_parts_; ++part) {
      spawn([this, part, clock](const std::stop_token& stop) {
        sinks_.run(part, sink_parts_, clock, log_, stop);
      });
    }
    spawn([this, clock](const std::stop_token& stop) {
      for (Duration at{}; clock.sleep_until(at, stop); at += kPlanStep) dispatcher_.plan(at + kPlanAhead);
    });
    for (Generator& generator : generators_) {
      spawn([&generator, clock](const std::stop_token& stop) { generator.run(clock, stop); });
    }
  }

  void look(Duration now) override {
    for (std::size_t i = 0; i < sinks_.size(); ++i) {
      const std::uint32_t total = sinks_.overflowed(i);
      const std::uint32_t packets = total - std::exchange(overflowed_[i], total);
      const std::int32_t server = sink_for_each_server_ ? static_cast<std::int32_t>(i) : Overflow::kAnyServer;
      if (packets > 0) overflows_.push_back({server, true, looked_at_, now, packets});
    }
    looked_at_ = now;
  }

  std::string status() override {
    std::uint64_t sent = 0;
    for (const Generator& generator : generators_) sent += generator.bytes_sent();
    const auto rate = [](std::uint64_t bytes, std::uint64_t& before) {
      return format_rate(8 * static_cast<double>(bytes - std::exchange(before, bytes)));
    };
    return fmt::format("offered {}, forwarded {}", rate(sent, sent_),
                       rate(sinks_.bytes_received(), received_));
  }

  void finish(Notebook& notebook, Evidence& evidence) override {
    threads_.clear();
    dispatcher_.abandon();
    audit::Histogram lateness;
    for (const Generator& generator : generators_) lateness.add(generator.lateness());
    evidence.lateness_p99_ms = scenario::to_millis(lateness.quantiles().p99);
    evidence.lateness_max_ms = scenario::to_millis(lateness.quantiles().max);
    evidence.foreign_packets = sinks_.foreign();
    evidence.marked_packets = sinks_.marked();
    if (sinks_.spoilt() > 0) {
      evidence.failures.push_back(
          fmt::format("{} packets reached the sink twice, with another length, address or port, or with a "
                      "wrong ECN field",
                      sinks_.spoilt()));
    }
    evidence.overflows.insert(evidence.overflows.end(), overflows_.begin(), overflows_.end());
    std::ranges::stable_sort(evidence.overflows, {}, &Overflow::until);
    // The least of a few readings, as this thread may be put aside between the two clocks.
    if (std::min({clock_.step(), clock_.step(), clock_.step()}) > kLargestClockStep)
      notebook.distrust("the wall clock, which times the packets, was stepped");
  }

 private:
  void spawn(std::function<void(const std::stop_token&)> work) {
    threads_.emplace_back([work = std::move(work)](const std::stop_token& stop) {
      // For this thread alone. It needs privileges, and lateness and losses are measured either way.
      setpriority(PRIO_PROCESS, 0, kNiceness);
      work(stop);
    });
  }

  Sinks& sinks_;
  bool sink_for_each_server_;
  PacketLog& log_;
  Dispatcher dispatcher_;
  RunClock clock_{RunClock::Wall::now()};
  std::uint32_t sink_parts_ = 1;
  std::deque<Generator> generators_;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
  Duration looked_at_{};
  std::vector<std::uint32_t> overflowed_;  // Each sink's counter at that look.
  std::vector<Overflow> overflows_;
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<Traffic> local_traffic(const scenario::Scenario& scenario, const Outlet& outlet,
                                       PacketLog& log) {
  return std::make_unique<LocalTraffic>(scenario, outlet, log);
}

unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores)
                                                         : std::thread::hardware_concurrency();
}

absl::StatusOr<std::size_t> records_needed(const scenario::Scenario& scenario, Servers servers) {
  // Chance adds a little to Poisson rows, and any row's last burst may begin just before its end.
  double packets = kSpareRecords;
  for (const scenario::Row& row : scenario.rows) {
    const Duration length = std::max(Duration{}, std::min(row.end, scenario.duration) - row.start);
    packets += 1.01 * packet_rate_on(row, servers) * to_seconds(length) + lanes_on(row, servers) * row.burst;
  }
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

}  // namespace tidegate::lab

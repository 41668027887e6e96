#include "lab/tap.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/status.h"
#include "lab/archive.h"
#include "lab/clock_exchange.h"
#include "lab/harness_loss.h"
#include "lab/observer.h"
#include "lab/tap_link.h"
#include "lab/traffic.h"
#include "net/socket.h"
#include "scenario/script.h"
#include "scenario/tables.h"
#include "scenario/words.h"

namespace tidegate::lab {
namespace {

using scenario::invalid;
using Servers = std::vector<std::uint16_t>;
using Wall = RunClock::Wall;

constexpr Duration kLabPatience = 30min;  // It may have millions of members to load first.
constexpr Duration kClockPatience = 2min;
constexpr std::size_t kClockAnswers = 25;  // Before the traffic, and again after it.
constexpr std::size_t kMostSinkSockets = 16;

absl::StatusOr<Servers> parse_servers(std::string_view text) {
  Servers servers;
  for (const std::string_view word : scenario::words(text)) {
    const auto range = word.starts_with('s') ? scenario::parse_index_range(word.substr(1)) : std::nullopt;
    if (!range) return invalid("--servers: {} is not like s3 or s0-9", word);
    for (std::uint16_t server = range->first; server <= range->last; ++server) servers.push_back(server);
  }
  std::ranges::sort(servers);
  servers.erase(std::ranges::unique(servers).begin(), servers.end());
  if (servers.empty()) return invalid("--servers: the list is empty");
  return servers;
}

bool is_on_this_host(const Endpoint& endpoint) { return bind_udp(endpoint.with_port(0)).ok(); }

class Tap {
 public:
  Tap(TapLink& link, const Endpoint& lab, Servers servers, Sinks& sinks)
      : link_(link), lab_(lab), servers_(std::move(servers)), sinks_(sinks) {}

  absl::Status run() {
    TIDEGATE_TRY(link_.send({{"format", TapLink::kFormat}, {"servers", servers_}}));
    TIDEGATE_TRY(receive_scenario());
    TIDEGATE_ASSIGN(const std::size_t capacity, records_needed(scenario_, servers_));
    PacketLog log(capacity);
    const std::unique_ptr<Traffic> traffic = local_traffic(scenario_, {data_ports_, servers_, sinks_}, log);
    ClockReader reader(lab_);
    if (!reader.await_answers(kClockAnswers, kClockPatience))
      return absl::UnavailableError("the lab's clock does not answer on UDP " + lab_.to_string());
    TIDEGATE_TRY(link_.send(nlohmann::json::object()));

    TIDEGATE_ASSIGN(const nlohmann::json order, link_.receive(kLabPatience));
    const Wall::time_point lab_start{Duration{order.at("start_unix_ns").get<std::int64_t>()}};
    const RunClock clock(lab_start - reader.offset());
    Evidence evidence = play(*traffic, clock);

    const bool in_touch = reader.await_answers(kClockAnswers, kClockPatience);
    const auto fit = fit_clock(reader.exchanges(clock.wall_start(), lab_start), {}, scenario_.duration);
    if (!in_touch || !fit)
      return absl::UnavailableError("the lab's clock was not read on both sides of the run");
    evidence.taps = {{scenario::server_names(servers_), clock.wall_start() - lab_start - fit->offset,
                      -1e6 * fit->drift, fit->error}};
    return send_records(evidence, *fit, log.finish());
  }

 private:
  absl::Status receive_scenario() {
    TIDEGATE_ASSIGN(const nlohmann::json plan, link_.receive(kLabPatience));
    for (const auto& port : plan.at("data_ports")) {
      TIDEGATE_ASSIGN(data_ports_.emplace_back(), Endpoint::parse(port.get<std::string>()));
    }
    scenario_.servers = static_cast<std::uint16_t>(data_ports_.size());
    scenario_.duration =
        std::min<Duration>(1ms * plan.at("duration_ms").get<std::uint32_t>(), scenario::kLongestRun);
    scenario_.seed = plan.at("seed");
    TIDEGATE_ASSIGN(const std::string rows, link_.receive_bytes(kLabPatience));
    if (const auto problems = read_traffic(rows, scenario_); !problems.empty())
      return invalid("the lab's traffic: {}", problems.front().cause);
    for (const std::uint16_t server : servers_) {
      if (server >= scenario_.servers) return invalid("the scenario has no s{}", server);
      if (!is_on_this_host(data_ports_[server]))
        return invalid("s{}'s data port, {}, is not on this host", server, data_ports_[server].to_string());
    }
    return absl::OkStatus();
  }

  Evidence play(Traffic& traffic, const RunClock& clock) const {
    Notebook notebook(false);
    notebook.announce(fmt::format("Traffic starts at {:.3f} Unix ms by this host's clock",
                                  scenario::to_millis(clock.wall_start().time_since_epoch())));
    traffic.start(clock);
    for (Duration at{}; at < scenario_.duration + Traffic::kDrainTime;) {
      at += Observer::kPeriod;
      std::this_thread::sleep_until(clock.steady(at));
      traffic.look(clock.now());
    }
    Evidence evidence;
    traffic.finish(notebook, evidence);
    notebook.add_complaints(evidence);
    return evidence;
  }

  absl::Status send_records(const Evidence& evidence, const ClockFit& fit,
                            std::span<audit::PacketRecord> packets) {
    const auto unused = std::ranges::remove(packets, 0, &audit::PacketRecord::bytes);
    packets = packets.first(packets.size() - unused.size());
    mark_overflows(evidence, packets);
    fit.correct(packets);
    std::ostringstream packed;
    TIDEGATE_TRY(write_packets(packets, packed));
    TIDEGATE_TRY(link_.send(evidence_json(evidence)));
    return link_.send_bytes(packed.view());
  }

  TapLink& link_;
  Endpoint lab_;
  Servers servers_;
  Sinks& sinks_;
  scenario::Scenario scenario_{.allocators = 1};  // Only its traffic.
  std::vector<Endpoint> data_ports_;
};

}  // namespace

absl::Status run_tap(const TapOptions& options) {
  TIDEGATE_ASSIGN(const Servers servers, parse_servers(options.servers));
  TIDEGATE_ASSIGN(const Endpoint lab, Endpoint::resolve(options.lab));
  TIDEGATE_ASSIGN(const Endpoint sink, Endpoint::resolve(options.sink));
  TIDEGATE_ASSIGN(const auto sinks, Sinks::open(sink, std::min(servers.size(), kMostSinkSockets)));
  TIDEGATE_ASSIGN(TapLink link, TapLink::connect(lab, kLabPatience));
  const absl::Status outcome = Tap(link, lab, servers, *sinks).run();
  if (!outcome.ok()) link.send_error(outcome);
  return outcome;
}

}  // namespace tidegate::lab

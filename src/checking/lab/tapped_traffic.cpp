#include "lab/tapped_traffic.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/status.h"
#include "lab/archive.h"
#include "lab/clock_exchange.h"
#include "lab/tap_link.h"
#include "net/socket.h"
#include "scenario/script.h"
#include "scenario/tables.h"
#include "scenario/words.h"

namespace tidegate::lab {
namespace {

using scenario::invalid;
using Steady = RunClock::Steady;

constexpr Duration kGatherPatience = 1min;
constexpr Duration kHelloPatience = 2s;
constexpr Duration kTapPatience = 3min;  // Longer than a tap waits for the lab's clock.

struct RemoteTap {
  TapLink link;
  std::vector<std::uint16_t> servers;  // Sorted.

  [[nodiscard]] absl::Status blame(const absl::Status& status) const {
    return status.ok() ? status : in_context("the tap of " + scenario::server_names(servers), status);
  }
};

// Takes the tap's servers out of `missing`.
absl::Status greet(RemoteTap& tap, std::vector<std::uint16_t>& missing) try {
  TIDEGATE_ASSIGN(const nlohmann::json hello, tap.link.receive(kHelloPatience));
  if (hello.at("format") != TapLink::kFormat) return invalid("the lab is of another version");
  hello.at("servers").get_to(tap.servers);
  if (tap.servers.empty() || !std::ranges::is_sorted(tap.servers) ||
      !std::ranges::includes(missing, tap.servers))
    return invalid("one of its servers has a tap already, or is not in the scenario");
  std::erase_if(missing,
                [&](std::uint16_t server) { return std::ranges::binary_search(tap.servers, server); });
  return absl::OkStatus();
} catch (const nlohmann::json::exception& error) {
  return invalid("{}", error.what());
}

class TappedTraffic final : public Traffic {
 public:
  TappedTraffic(const scenario::Scenario& scenario, Fd clock, PacketLog& log)
      : scenario_(scenario), log_(log), clock_server_(serve_clock(std::move(clock))) {}

  absl::Status gather(const Fd& listener) {
    std::vector<std::uint16_t> missing = scenario::server_range(0, scenario_.servers);
    for (const auto deadline = Steady::now() + kGatherPatience; !missing.empty();) {
      auto link = TapLink::accept(listener, deadline - Steady::now());
      if (!link.ok())
        return in_context("waiting for the taps of " + scenario::server_names(missing), link.status());
      RemoteTap tap{*std::move(link)};
      if (const absl::Status refusal = greet(tap, missing); !refusal.ok()) {
        tap.link.send_error(refusal);
      } else {
        taps_.push_back(std::move(tap));
      }
    }
    std::ranges::sort(taps_, {}, &RemoteTap::servers);
    return absl::OkStatus();
  }

  absl::Status prepare(std::span<const Endpoint> data_ports) {
    nlohmann::json plan = {{"duration_ms", scenario_.duration / 1ms}, {"seed", scenario_.seed}};
    for (const Endpoint& port : data_ports) plan["data_ports"].push_back(port.to_string());
    const std::string rows = write_traffic(scenario_);
    for (RemoteTap& tap : taps_) {
      TIDEGATE_TRY(tap.blame(tap.link.send(plan)));
      TIDEGATE_TRY(tap.blame(tap.link.send_bytes(rows)));
    }
    for (RemoteTap& tap : taps_) {
      TIDEGATE_TRY(tap.blame(tap.link.receive(kTapPatience).status()));
    }
    return absl::OkStatus();
  }

  Duration lead_time() const override { return 1s; }

  // A tap that cannot be told is found out in finish().
  void start(const RunClock& clock) override {
    const Duration start = clock.wall_start().time_since_epoch();
    for (RemoteTap& tap : taps_) tap.link.send({{"start_unix_ns", start.count()}}).IgnoreError();
  }

  void look(Duration /*now*/) override {}
  std::string status() override { return fmt::format("{} taps are sending", taps_.size()); }

  // One lost tap makes the run invalid, so the rest get little time to answer.
  void finish(Notebook& notebook, Evidence& evidence) override {
    Duration patience = kTapPatience;
    for (RemoteTap& tap : taps_) {
      const absl::Status collected = collect(tap, patience, notebook, evidence);
      if (!collected.ok()) notebook.complain(message_of(tap.blame(collected)));
      if (absl::IsDeadlineExceeded(collected)) patience = kHelloPatience;
    }
  }

 private:
  absl::Status collect(RemoteTap& tap, Duration patience, Notebook& notebook, Evidence& evidence) {
    TIDEGATE_ASSIGN(const nlohmann::json message, tap.link.receive(patience));
    TIDEGATE_ASSIGN(const Evidence own, parse_evidence(scenario_, message));
    TIDEGATE_ASSIGN(std::string bytes, tap.link.receive_bytes(patience));
    std::istringstream packed(std::move(bytes));
    TIDEGATE_ASSIGN(const std::vector<audit::PacketRecord> packets,
                    read_packets(scenario_, packed, packed.view().size()));
    if (own.taps.size() != 1 || !log_.append(packets)) return invalid("its records do not fit the scenario");
    for (const std::string& complaint : own.complaints)
      notebook.complain(message_of(tap.blame(absl::AbortedError(complaint))));
    evidence.taps.push_back(own.taps.front());
    evidence.lateness_p99_ms = std::max(evidence.lateness_p99_ms, own.lateness_p99_ms);
    evidence.lateness_max_ms = std::max(evidence.lateness_max_ms, own.lateness_max_ms);
    evidence.foreign_packets += own.foreign_packets;
    evidence.marked_packets += own.marked_packets;
    std::ranges::copy(own.failures, std::back_inserter(evidence.failures));
    evidence.misleading |= own.misleading;
    return absl::OkStatus();
  }

  const scenario::Scenario& scenario_;
  PacketLog& log_;
  std::vector<RemoteTap> taps_;
  std::jthread clock_server_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Traffic>> tapped_traffic(const scenario::Scenario& scenario,
                                                        std::span<const Endpoint> data_ports,
                                                        const std::string& address, PacketLog& log) {
  TIDEGATE_ASSIGN(const Endpoint local, Endpoint::resolve(address));
  TIDEGATE_ASSIGN(const Fd listener, listen_tcp(local));
  TIDEGATE_ASSIGN(Fd clock, bind_udp(local));
  auto traffic = std::make_unique<TappedTraffic>(scenario, std::move(clock), log);
  TIDEGATE_TRY(traffic->gather(listener));
  TIDEGATE_TRY(traffic->prepare(data_ports));
  return traffic;
}

}  // namespace tidegate::lab

#include "rehearsal/host.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/status.h"
#include "cluster/patience.h"
#include "lab/archive.h"
#include "lab/clock_exchange.h"
#include "lab/tap_link.h"
#include "rehearsal/nodes.h"
#include "scenario/script.h"
#include "scenario/words.h"

namespace tidegate::rehearsal {
namespace {

using Json = nlohmann::json;
using lab::RunClock;
using lab::TapLink;

constexpr Duration kLabPatience = 30min;
constexpr Duration kNodePatience = 1min;
constexpr std::size_t kClockAnswers = 25;

absl::StatusOr<std::vector<NodeId>> nodes_at(const RegionFile& file, const std::string& ip) {
  TIDEGATE_ASSIGN(const Address own, parse_address(ip));
  std::vector<NodeId> nodes;
  const auto add_own = [&](const auto& entries) {
    for (const auto& entry : entries) {
      const auto control = Endpoint::resolve(entry.control);
      if (control.ok() && control->host() == own) nodes.push_back(entry.id);
    }
  };
  add_own(file.allocators);
  add_own(file.servers);
  if (nodes.empty()) return scenario::invalid("no node of the region is on {}", ip);
  std::ranges::sort(nodes);
  return nodes;
}

class Host {
 public:
  Host(TapLink& link, const Endpoint& lab, Nodes& nodes) : link_(link), nodes_(nodes), reader_(lab) {}

  absl::Status run(const std::vector<NodeId>& ids) {
    TIDEGATE_TRY(start_nodes(ids));
    TIDEGATE_TRY(link_.receive(kLabPatience).status());
    TIDEGATE_TRY(await_servers(&Board::Notes::ready, "is not ready"));
    TIDEGATE_TRY(nodes_.check_alive());
    TIDEGATE_TRY(await_clock());
    TIDEGATE_TRY(link_.send(Json::object()));

    TIDEGATE_ASSIGN(const Json order, link_.receive(kLabPatience));
    const RunClock::Wall::time_point lab_start{Duration{order.at("start_unix_ns").get<std::int64_t>()}};
    const RunClock clock(lab_start - reader_.offset());
    for (const Nodes::Node& node : nodes_.all()) {
      for (const Board& board : node.boards)
        board.notes().start = Duration{clock.steady({}).time_since_epoch()}.count();
    }
    {
      std::list<std::jthread> samplers;  // One for each node, so that a slow one delays no other's samples.
      for (const Nodes::Node& node : nodes_.all()) {
        Json& samples = spent_[to_string(node.id)] = Json::array();
        samplers.emplace_back([&](const std::stop_token& stop) { sample_costs(node, clock, stop, samples); });
      }
      TIDEGATE_TRY(obey_faults());
    }
    TIDEGATE_TRY(await_servers(&Board::Notes::finished, "has not finished"));
    TIDEGATE_TRY(await_clock());
    const absl::Status alive = nodes_.check_alive();
    nodes_.end();
    TIDEGATE_ASSIGN(const lab::TapClock own, relate(clock, lab_start));
    return send_results(own, alive);
  }

 private:
  absl::Status start_nodes(const std::vector<NodeId>& ids) {
    name_ = to_string(scenario::NodeList{ids});
    TIDEGATE_TRY(link_.send({{"format", kFormat}, {"nodes", name_}}));
    TIDEGATE_ASSIGN(const Json plan, link_.receive(kLabPatience));
    duration_ = std::min<Duration>(1ms * plan.at("duration_ms").get<std::uint32_t>(), scenario::kLongestRun);
    for (const NodeId id : ids) {
      if (id.role == Role::kAllocator) {
        TIDEGATE_TRY(nodes_.start_allocator(id));
        continue;
      }
      TIDEGATE_ASSIGN(const std::string bytes, link_.receive_bytes(kLabPatience));
      TIDEGATE_ASSIGN(const ServerLoad load, decode(bytes));
      TIDEGATE_TRY(nodes_.start_server(
          id, load, std::clamp<std::uint32_t>(plan.at("workers"), 1, TIDEGATE_MAX_WORKERS)));
    }
    return link_.send(Json::object());
  }

  absl::Status await_servers(std::atomic<bool> Board::Notes::* flag, std::string_view otherwise) const {
    for (const Nodes::Node& node : nodes_.all()) {
      const auto settled = [&] {
        return std::ranges::all_of(node.boards,
                                   [&](const Board& board) -> bool { return board.notes().*flag; }) ||
               !nodes_.check_alive().ok();
      };
      if (!node.struck && !wait_until(kNodePatience, settled))
        return absl::DeadlineExceededError(fmt::format("{} {}", to_string(node.id), otherwise));
    }
    return absl::OkStatus();
  }

  absl::Status await_clock() {
    if (reader_.await_answers(kClockAnswers, kNodePatience)) return absl::OkStatus();
    return absl::UnavailableError("the lab's clock does not answer on UDP");
  }

  absl::Status obey_faults() {
    while (true) {
      TIDEGATE_ASSIGN(const Json order, link_.receive(duration_ + kLabPatience));
      if (order.empty()) return absl::OkStatus();
      TIDEGATE_ASSIGN(
          const scenario::Fault fault,
          scenario::parse_fault(order.at("action").get<std::string>(), order.at("target").get<std::string>(),
                                order.at("value").get<std::string>()));
      nodes_.apply({fault.action, fault.target.nodes, fault.others.nodes});
      TIDEGATE_TRY(link_.send(Json::object()));
    }
  }

  // At each whole second. A node that does not answer keeps its last figures.
  void sample_costs(const Nodes::Node& node, const RunClock& clock, const std::stop_token& stop,
                    Json& samples) const {
    Spent last;
    for (Duration at{}; at <= duration_ && clock.sleep_until(at, stop); at += 1s) {
      last = nodes_.spent(node, last);
      samples.push_back(
          {last.control_bytes, last.cpu_seconds, last.control_seconds, last.control_wait_seconds});
    }
  }

  // The counts keep their own times, as a correction for drift would put 1,001 steps into some seconds. So
  // whatever it would have corrected adds to the error.
  absl::StatusOr<lab::TapClock> relate(const RunClock& clock, RunClock::Wall::time_point lab_start) {
    const auto fit = lab::fit_clock(reader_.exchanges(clock.wall_start(), lab_start), {}, duration_);
    if (!fit) return absl::UnavailableError("the lab's clock was not read on both sides of the run");
    const Duration uncorrected =
        std::max(std::chrono::abs(fit->offset), std::chrono::abs(fit->on_lab_clock(duration_) - duration_));
    return lab::TapClock{name_, clock.wall_start() - lab_start - fit->offset, -1e6 * fit->drift,
                         fit->error + uncorrected + clock.step()};
  }

  absl::Status send_results(const lab::TapClock& clock, const absl::Status& alive) {
    lab::Evidence evidence;
    if (!alive.ok()) evidence.failures.emplace_back(message_of(alive));
    audit::Histogram lateness;
    std::uint64_t skipped = 0;
    std::vector<std::string> packed;
    for (const Nodes::Node& node : nodes_.all()) {
      for (const Board& board : node.boards) {
        const Board::Notes& notes = board.notes();
        evidence.taps = {clock};
        lateness.add(notes.lateness);
        skipped += notes.skipped_packets;
        if (notes.overflowed)
          evidence.complaints.push_back(to_string(node.id) + " ran out of room for its counts");
        std::ostringstream stream;
        TIDEGATE_TRY(lab::write_counts(board.counts(), stream));
        packed.push_back(std::move(stream).str());
      }
    }
    evidence.lateness_p99_ms = scenario::to_millis(lateness.quantiles().p99);
    evidence.lateness_max_ms = scenario::to_millis(lateness.quantiles().max);
    TIDEGATE_TRY(
        link_.send({{"evidence", evidence_json(evidence)}, {"skipped_packets", skipped}, {"spent", spent_}}));
    for (const std::string& bytes : packed) {
      TIDEGATE_TRY(link_.send_bytes(bytes));
    }
    return absl::OkStatus();
  }

  TapLink& link_;
  Nodes& nodes_;
  lab::ClockReader reader_;
  std::string name_;
  Duration duration_{};
  Json spent_ = Json::object();
};

}  // namespace

absl::Status run_host(const HostOptions& options) try {
  const ClusterLayout layout{absolute(options.folder)};
  TIDEGATE_ASSIGN(RegionFile file, load_region_file(layout.region_file()));
  TIDEGATE_ASSIGN(const std::vector<NodeId> ids, nodes_at(file, options.ip));
  TIDEGATE_ASSIGN(const Endpoint lab, Endpoint::resolve(options.lab));
  TIDEGATE_TRY(make_private_directory(layout.logs()));
  raise_descriptor_limit();
  TIDEGATE_ASSIGN(TapLink link, TapLink::connect(lab, kLabPatience));
  Nodes nodes(layout, std::move(file));
  const absl::Status outcome = Host(link, lab, nodes).run(ids);
  if (!outcome.ok()) link.send_error(outcome);
  return outcome;
} catch (const std::exception& error) {
  return absl::InternalError(error.what());
}

}  // namespace tidegate::rehearsal

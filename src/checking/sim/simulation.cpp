#include "sim/simulation.h"

#include <algorithm>
#include <map>
#include <utility>

#include "audit/terms.h"
#include "node/worker.h"
#include "scenario/schedule.h"
#include "sim/admin.h"
#include "sim/bill_check.h"
#include "sim/callers.h"
#include "sim/event_player.h"
#include "sim/excuses.h"
#include "sim/fleet.h"
#include "sim/ledger_check.h"
#include "sim/mishaps.h"
#include "sim/owed_check.h"
#include "sim/quota_check.h"
#include "sim/version_check.h"

namespace tidegate::sim {
namespace {

constexpr std::size_t kLedgerCaps = 8;
constexpr Duration kLongestHold = audit::kLongestHugeWait + 100ms;
constexpr Duration kSettleStep = 100ms;

// A server that is drained and added again waits 2 s twice, and may be absent for some seconds in between.
constexpr Duration kLongestSettling = 15s;

// Long enough for a cold start, the loading of the groups, and a new owner's wait before any overdraft.
Duration warm_up(const Plan& plan) {
  const Duration round_trip =
      2 * (plan.conditions.delay + plan.conditions.jitter + plan.conditions.disk_latency);
  const auto rounds = static_cast<std::int64_t>(30 + plan.scenario.groups.size() / 100);
  return (plan.heals ? 2s : 4s) + rounds * round_trip;
}

class Simulation {
 public:
  Simulation(const Plan& plan, TraceOptions trace)
      : plan_(plan),
        world_(-warm_up(plan) - plan.age, plan.scenario.seed, plan.conditions, std::move(trace)),
        ledger_(world_),
        fleet_(world_, plan, [this](const ServerProcess& server) { ledger_.stepped(server); }),
        admin_(world_, fleet_),
        player_(world_, fleet_, admin_, plan.scenario),
        mishaps_(world_, fleet_, admin_, plan),
        versions_(world_, fleet_, admin_, plan.scenario),
        excuses_(world_, fleet_),
        callers_(world_, admin_),
        quotas_(world_, fleet_, admin_, plan.scenario) {}

  Outcome run(const audit::AuditOptions& audit_options);

 private:
  [[nodiscard]] bool come_up();
  void grow_old();
  void clear_costs();
  void watch_busiest_caps(const ConfigMachine& state);
  void play_traffic();
  std::uint32_t offer(const scenario::TimedPacket& packet);
  void start_downloads();
  void sample_slice_traffic();
  void collect_costs();
  void settle();
  [[nodiscard]] std::optional<std::string> what_is_unsettled() const;
  [[nodiscard]] std::uint64_t count_faults() const;

  const Plan& plan_;
  World world_;
  LedgerCheck ledger_;
  Fleet fleet_;
  Admin admin_;
  EventPlayer player_;
  Mishaps mishaps_;
  VersionCheck versions_;
  Excuses excuses_;
  Callers callers_;
  QuotaCheck quotas_;
  std::optional<Senders> senders_;
  Outcome outcome_;
};

Outcome Simulation::run(const audit::AuditOptions& audit_options) {
  if (come_up()) {
    player_.start();
    mishaps_.start();
    if (plan_.age > 0ns) grow_old();
    excuses_.start();
    versions_.start();
    callers_.start(plan_.callers, plan_.time_between_calls, plan_.scenario.duration);
    if (plan_.import_at) world_.events.call_at(*plan_.import_at, [this] { callers_.import_bystanders(); });
    if (plan_.sells_quotas) quotas_.start();
    sample_slice_traffic();
    if (!plan_.downloads.empty()) start_downloads();
    play_traffic();
    collect_costs();
    settle();
    callers_.check();
    if (plan_.conditions.wall_clock && plan_.heals) {
      const BillTally tally = check_bills(world_, fleet_, plan_.scenario);
      outcome_.bills = tally.bills;
      outcome_.exact_bills = tally.exact;
      if (plan_.sells_quotas) outcome_.slowest_quota = quotas_.check();
    }
    outcome_.report = audit::audit(plan_.scenario, world_.history, world_.packets, audit_options);
    outcome_.report.totals.marked = world_.marked_packets;
    for (Violation& violation : broken_promises(outcome_.report)) world_.report(std::move(violation));
    for (const Owed& owed : plan_.owed) check_owed(owed, plan_.scenario, world_);
  }
  outcome_.violations = world_.violations();
  outcome_.packets = std::move(world_.packets);
  outcome_.steps = world_.events.steps();
  outcome_.faults = count_faults();
  outcome_.admin_calls = callers_.calls();
  outcome_.highest_ledger_sum = ledger_.highest_sum();
  return std::move(outcome_);
}

bool Simulation::come_up() {
  player_.load_groups(
      [this] { admin_.read([this](const ConfigMachine& state) { watch_busiest_caps(state); }); });
  world_.events.run_until(-plan_.age);
  if (const std::optional<std::string> cause = what_is_unsettled()) {
    world_.report({"start", "the region did not come up: " + *cause, world_.now()});
  }
  clear_costs();
  return world_.violations().empty();
}

// The story's own faults, from time zero on, must find the checks running.
void Simulation::grow_old() {
  const auto leases = [&] {
    std::vector<std::uint64_t> held;
    for (const ServerProcess* server : fleet_.servers())
      held.push_back(server->node() == nullptr ? 0 : server->node()->terms().lease);
    return held;
  };
  const auto is_early = [](const auto& trouble) { return trouble.at < 0ns; };
  const bool calm = plan_.conditions.loss == 0 && plan_.conditions.longest_stall == 0ns &&
                    std::ranges::none_of(plan_.scenario.events, is_early) &&
                    std::ranges::none_of(plan_.mishaps, is_early);
  const std::vector<std::uint64_t> first_leases = leases();
  world_.events.run_until(-1ns);
  if (calm && leases() != first_leases)
    world_.report({"age", "a server lost its lease, though nothing had failed", world_.now()});
  clear_costs();
}

void Simulation::clear_costs() {
  for (Process* server : fleet_.servers()) server->costs = {};
  for (Process* allocator : fleet_.allocators()) allocator->costs = {};
}

void Simulation::watch_busiest_caps(const ConfigMachine& state) {
  std::map<CapId, double> loads;
  std::map<CapId, std::string> names;
  for (const scenario::Row& row : plan_.scenario.rows) {
    for (const auto& [address, direction] :
         {std::pair(row.source, Direction::kEgress), std::pair(row.destination, Direction::kIngress)}) {
      const GroupPtr group = state.find(address);
      if (!group) continue;
      const auto count = [&, way = direction](GroupId holder, const GroupLimits& limits,
                                              const std::string& name) {
        const CapId cap = cap_id(holder, way);
        names.try_emplace(cap, describe({name, way}));
        loads[cap] += static_cast<double>(row.rate.bits_per_second) * to_seconds(row.end - row.start) /
                      static_cast<double>(limits.cap(way).bits_per_second);
      };
      count(group->id, group->limits, group->name);
      if (const PlacedCeiling* const ceiling = group->ceiling_over(Prefix::single(address)))
        count(ceiling->id, group->limits_of(*ceiling), group->name + " " + to_string(ceiling->member));
    }
  }
  std::vector<std::pair<CapId, double>> caps(loads.begin(), loads.end());
  std::ranges::stable_sort(caps, std::greater{}, &std::pair<CapId, double>::second);
  caps.resize(std::min(caps.size(), kLedgerCaps));
  for (const auto& [cap, load] : caps) ledger_.watch(cap, names.at(cap));
}

// Packets that reach a server at one instant make one batch.
void Simulation::play_traffic() {
  const scenario::Scenario& scenario = plan_.scenario;
  world_.packets.reserve(static_cast<std::size_t>(scenario::expected_packets(scenario) * 1.05));
  for (scenario::Schedule schedule(scenario); !schedule.done();) {
    const scenario::TimedPacket packet = schedule.packet();
    schedule.advance();
    world_.events.run_until(packet.at);
    offer(packet);
    if (schedule.done() || schedule.packet().at != packet.at || schedule.packet().server != packet.server) {
      fleet_.server(packet.server).notice_packets();
    }
  }
  world_.events.run_until(scenario.duration);
}

std::uint32_t Simulation::offer(const scenario::TimedPacket& packet) {
  const auto record = static_cast<std::uint32_t>(world_.packets.size());
  world_.packets.push_back(record_of(packet));
  PacketHeader header = plan_.scenario.rows[packet.row].header(packet.bytes);
  if (header.is_tcp() && senders_) header.tcp_flow += packet.row;
  fleet_.server(packet.server).offer(record, header);
  return record;
}

void Simulation::start_downloads() {
  // A simulated thread carries any rate, so it may hold as much as several of a router's.
  for (ServerProcess* const server : fleet_.servers()) {
    for (std::size_t i = 0; i < plan_.conditions.workers.count; ++i)
      server->node()->worker(i).hold_up_to(SIZE_MAX);
  }
  senders_.emplace(world_.events, plan_.scenario, plan_.downloads,
                   [this](const scenario::TimedPacket& packet) {
                     const std::uint32_t record = offer(packet);
                     fleet_.server(packet.server).notice_packets();
                     return record;
                   });
  world_.deliver = [this](std::uint32_t record, bool is_marked) {
    senders_->deliver(world_.packets[record].row, record, is_marked);
  };
}

void Simulation::sample_slice_traffic() {
  world_.slice_traffic = {};
  if (world_.now() + 1s > plan_.scenario.duration) return;
  world_.events.call_after(1s, [this] {
    outcome_.slice_traffic.push_back(world_.slice_traffic);
    sample_slice_traffic();
  });
}

void Simulation::collect_costs() {
  for (const Process* server : fleet_.servers()) outcome_.servers.push_back(server->costs);
  for (const ServerProcess* server : fleet_.servers()) {
    if (server->node() != nullptr)
      outcome_.leases_lost += server->node()->status(server->now()).counters.leases_lost;
  }
  for (const Process* allocator : fleet_.allocators()) outcome_.allocators.push_back(allocator->costs);
}

// Lets held packets leave and open calls end, and reads back what was changed.
void Simulation::settle() {
  player_.read_changed_groups();
  if (plan_.callers > 0) callers_.read_all();
  world_.events.run_until(world_.now() + kLongestHold);
  if (!plan_.heals) return;
  const TrueTime limit = world_.now() + kLongestSettling;
  while (what_is_unsettled() && world_.now() < limit) world_.events.run_until(world_.now() + kSettleStep);
  if (const std::optional<std::string> cause = what_is_unsettled()) {
    world_.report({"recovery", "long after every repair, " + *cause, world_.now()});
  }
}

std::optional<std::string> Simulation::what_is_unsettled() const {
  if (std::optional<std::string> cause = fleet_.what_is_unsettled(admin_.newest_version())) return cause;
  if (mishaps_.unfinished() > 0) return "a change to the fleet has not finished";
  if (admin_.open_calls() > 0) return "an admin call has no answer";
  return std::nullopt;
}

std::uint64_t Simulation::count_faults() const {
  const auto breaks = [](const audit::FaultRecord& record) { return !is_repair(record.fault.action); };
  return plan_.mishaps.size() +
         static_cast<std::uint64_t>(std::ranges::count_if(world_.history.faults, breaks));
}

}  // namespace

Outcome simulate(const Plan& plan, const audit::AuditOptions& audit_options, TraceOptions trace) {
  return Simulation(plan, std::move(trace)).run(audit_options);
}

std::string describe(const audit::Place& place) {
  return place.group + (place.direction == Direction::kIngress ? " in" : " out");
}

std::vector<Violation> broken_promises(const audit::Report& report) {
  std::vector<Violation> violations;
  violations.reserve(report.breaches.size());
  for (const audit::Breach& breach : report.breaches) {
    const std::string_view check = breach.headless ? "headless floor" : to_string(breach.promise);
    violations.push_back({std::string(breach.huge_trains ? kHugeTrainsCheck : check),
                          describe(breach.place) + ": " + breach.detail, breach.place.at,
                          breach.promise == audit::Promise::kFloor ? breach.measured / breach.limit : 0});
  }
  return violations;
}

}  // namespace tidegate::sim

#include "rehearsal/loads.h"

#include <map>
#include <numeric>
#include <set>

#include "audit/contract.h"
#include "audit/terms.h"
#include "base/status.h"
#include "scenario/words.h"

namespace tidegate::rehearsal {
namespace {

using audit::kNone;
using scenario::Fault;
using scenario::FaultAction;
using scenario::NodeList;
using scenario::Scenario;

constexpr double kQuietLoad = 0.05;  // 100 ms of this fill half of the ideal policer's bucket.

// The highest sum of rates that overlap.
class Overlaps {
 public:
  void add(Duration from, Duration until, double rate) {
    changes_[from] += rate;
    changes_[until] -= rate;
  }
  [[nodiscard]] double highest() const {
    double sum = 0;
    double highest = 0;
    for (const auto& [at, change] : changes_) highest = std::max(highest, sum += change);
    return highest;
  }

 private:
  std::map<Duration, double> changes_;
};

bool names(const NodeList& list, Role role) {
  return (role == Role::kAllocator && list.names_a_role()) ||
         std::ranges::count(list.nodes, role, &NodeId::role) > 0;
}

bool is_cut(const Fault& fault) {
  return fault.action == FaultAction::kPartition || fault.action == FaultAction::kMute;
}

// The library has no way to inject a fault, so cuts are made in the allocators.
absl::Status check_playable(const Fault& fault) {
  if (is_cut(fault) && names(fault.target, Role::kServer) &&
      (fault.others.empty() || names(fault.others, Role::kServer)))
    return scenario::invalid(
        "a rehearsal cannot cut one server from another; name the allocators as the other side");
  if (is_cut(fault) || fault.action == FaultAction::kKill || fault.action == FaultAction::kPause ||
      fault.action == FaultAction::kHeal)
    return absl::OkStatus();
  return scenario::invalid("a rehearsal cannot play {}; it knows kill, pause, partition, mute and heal",
                           to_string(fault.action));
}

// By server, whether it may forward without a lease.
absl::StatusOr<std::vector<bool>> find_exposed(const Scenario& scenario) {
  std::vector<bool> exposed(scenario.servers);
  std::size_t allocators_lost = 0;
  for (const scenario::Event& event : scenario.events) {
    const auto* const fault = std::get_if<Fault>(&event.what);
    if (fault == nullptr) continue;
    TIDEGATE_TRY(check_playable(*fault));
    if (is_cut(*fault) && names(fault->target, Role::kServer) && !names(fault->target, Role::kAllocator)) {
      for (const NodeId server : fault->target.nodes) exposed.at(server.index) = true;
      continue;
    }
    const NodeList& lost = fault->target;
    allocators_lost += std::ranges::count(lost.nodes, Role::kAllocator, &NodeId::role) +
                       (lost.leader ? 1 : 0) + (lost.owner ? 1 : 0) + (lost.follower ? 1 : 0) +
                       (lost.followers ? scenario.allocators : 0);
  }
  if (2 * allocators_lost >= scenario.allocators) exposed.assign(scenario.servers, true);
  return exposed;
}

// An earlier change may have moved an address, so the scenario's own changes are all taken as made.
audit::History planned_changes(const Scenario& scenario) {
  audit::History history;
  for (std::uint32_t i = 0; i < scenario.events.size(); ++i) {
    const scenario::Event& event = scenario.events[i];
    if (std::holds_alternative<scenario::Change>(event.what))
      history.changes.push_back({i, event.at, event.at});
  }
  return history;
}

AddressBytes bytes_of(const Address& address) {
  AddressBytes bytes{};
  store_address(address, bytes.data());
  return bytes;
}

class Sharer {
 public:
  Sharer(const Scenario& scenario, std::vector<bool> exposed)
      : scenario_(scenario),
        exposed_(std::move(exposed)),
        history_(planned_changes(scenario)),
        fleet_(replay_fleet(scenario, history_)),
        contract_(scenario, history_, fleet_),
        loads_(scenario.servers),
        lists_(scenario.servers) {
    for (const audit::TimedChange& timed : contract_.changes()) {
      watched_.insert(timed.change->group);
      moves_members_ |= !timed.change->members.empty();
    }
    for (std::uint32_t row = 0; row < scenario.rows.size(); ++row) note_demand(row);
    for (const auto& [cap, demand] : demands_) {
      const Rate limit = scenario.groups[group_of(cap)].limits.cap(direction_of(cap));
      peak_loads_[cap] =
          watched_.contains(group_of(cap)) ? 1 : demand.highest() / audit::bytes_per_second(limit);
    }
  }

  std::vector<ServerLoad> share_out() && {
    for (std::uint32_t row = 0; row < scenario_.rows.size(); ++row) add_lanes(row);
    for (std::uint16_t server = 0; server < scenario_.servers; ++server) {
      loads_[server].seed = scenario_.seed;
      loads_[server].server = server;
      std::ranges::stable_sort(loads_[server].lanes, {}, &Lane::start);
    }
    return std::move(loads_);
  }

 private:
  void note_demand(std::uint32_t index) {
    const scenario::Row& row = scenario_.rows[index];
    for (const Direction direction : audit::kDirections) {
      const audit::Tenures& tenures = contract_.tenures(index, direction);
      for (const audit::Tenure& tenure : tenures) {
        if (tenure.group == kNone) continue;
        demands_[cap_id(tenure.group, direction)].add(row.start, row.end, audit::bytes_per_second(row.rate));
        if (tenures.size() > 1 || tenure.ceiling != kNone) watched_.insert(tenure.group);
      }
    }
  }

  [[nodiscard]] double peak_load(std::uint32_t row) const {
    double load = 0;
    for (const Direction direction : audit::kDirections) {
      for (const audit::Tenure& tenure : contract_.tenures(row, direction)) {
        if (tenure.group != kNone) load = std::max(load, peak_loads_.at(cap_id(tenure.group, direction)));
      }
    }
    return load;
  }

  [[nodiscard]] Duration step(double load, std::uint16_t server) const {
    if (load >= audit::kBusyLoad || (exposed_[server] && load >= audit::kBusyLoad / scenario_.servers))
      return 1ms;
    return load >= kQuietLoad ? 10ms : 100ms;
  }

  void add_lanes(std::uint32_t index) {
    const scenario::Row& row = scenario_.rows[index];
    if (row.rate.bits_per_second == 0 || row.start >= scenario_.duration) return;
    const std::uint32_t sender = contract_.tenures(index, Direction::kEgress).front().group;
    const std::uint32_t receiver = contract_.tenures(index, Direction::kIngress).front().group;
    Lane lane{.start = row.start,
              .end = std::min(row.end, scenario_.duration),
              .gap_ns = 1e9 * static_cast<double>(row.servers.size()) * row.burst / row.packets_per_second(),
              .row = index,
              .burst = row.burst,
              .header = {.length = row.bytes, .is_ipv6 = row.source.family == Family::kIpv6},
              .poisson = static_cast<std::uint8_t>(row.pacing == scenario::Pacing::kPoisson),
              .varies_source = static_cast<std::uint8_t>(receiver == kNone)};
    store_address(row.source, lane.header.source);
    store_address(row.destination, lane.header.destination);
    const bool spreads = !moves_members_ && (sender == kNone || receiver == kNone);
    const double load = peak_load(index);
    for (const std::uint16_t server : row.servers) {
      lane.step_us = static_cast<std::uint32_t>(to_micros(step(load, server)));
      std::tie(lane.first_address, lane.addresses) =
          list_addresses(server, receiver == kNone ? row.source : row.destination,
                         spreads ? std::min(sender, receiver) : kNone);
      loads_[server].lanes.push_back(lane);
    }
  }

  using List = std::pair<std::uint32_t, std::uint32_t>;  // Its first address and its length.

  // The last address of each of the group's members that is of the same family as `own`; or without a group,
  // `own`.
  List list_addresses(std::uint16_t server, const Address& own, std::uint32_t group) {
    std::vector<AddressBytes>& addresses = loads_[server].addresses;
    const auto first = static_cast<std::uint32_t>(addresses.size());
    if (group == kNone || !scenario_.groups[group].ceilings.empty()) {
      addresses.push_back(bytes_of(own));
      return {first, 1};
    }
    const auto [entry, added] = lists_[server].try_emplace({group, own.family});
    if (!added) return entry->second;
    for (const Prefix& member : scenario_.groups[group].members) {
      if (member.base.family == own.family) addresses.push_back(bytes_of(member.last()));
    }
    return entry->second = {first, addresses.size() - first};
  }

  const Scenario& scenario_;
  std::vector<bool> exposed_;
  audit::History history_;
  audit::Fleet fleet_;
  audit::Contract contract_;
  std::set<std::uint32_t> watched_;  // Groups that are counted by the millisecond, whatever their load.
  bool moves_members_ = false;
  std::map<CapId, Overlaps> demands_;
  std::map<CapId, double> peak_loads_;
  std::vector<ServerLoad> loads_;
  std::vector<std::map<std::pair<std::uint32_t, Family>, List>> lists_;  // By server.
};

}  // namespace

absl::StatusOr<std::vector<ServerLoad>> share_out(const Scenario& scenario) {
  TIDEGATE_ASSIGN(std::vector<bool> exposed, find_exposed(scenario));
  return Sharer(scenario, std::move(exposed)).share_out();
}

double highest_packet_rate(const std::vector<ServerLoad>& loads) {
  double highest = 0;
  for (const ServerLoad& load : loads) {
    Overlaps rates;
    for (const Lane& lane : load.lanes) rates.add(lane.start, lane.end, 1e9 * lane.burst / lane.gap_ns);
    highest = std::max(highest, rates.highest());
  }
  return highest;
}

}  // namespace tidegate::rehearsal

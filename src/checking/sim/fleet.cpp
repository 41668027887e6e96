#include "sim/fleet.h"
#include "scenario/lowest_cap.h"

#include <algorithm>
#include <utility>
#include "base/check.h"
#include "config/state/region_limits.h"
#include "scenario/zones.h"
#include "sim/monitors.h"

namespace tidegate::sim {
namespace {

using scenario::FaultAction;
using scenario::ProcessState;

constexpr Duration kPollInterval = 1ms;

}  // namespace

Fleet::Fleet(World& world, const Plan& plan, ServerProcess::Observer server_stepped)
    : world_(world),
      plan_(plan),
      server_stepped_(std::move(server_stepped)),
      network_(world, plan.scenario.servers, plan.scenario.allocators),
      seated_servers_(plan.scenario.servers),
      seated_allocators_(plan.scenario.allocators),
      shut_(plan.scenario.servers) {
  for (std::uint16_t i = 0; i < plan.scenario.allocators; ++i) {
    seeds_.push_back({allocator_id(i), to_string(allocator_id(i))});
  }
  const Region region = founding_region();
  world_.history.tolerances = {{region.tolerated_dead, static_cast<std::uint16_t>(region.zones.size())}};
  for (const ReplicaEntry& entry : region.replicas) {
    give_seat(add_allocator({entry.id, entry.id, entry.address}, region));
  }
  for (const RosterEntry& entry : region.servers) give_seat(add_server(entry.id));
  for (AllocatorProcess* allocator : seated_allocators_) allocator->start();
  for (ServerProcess* server : seated_servers_) {
    world_.events.call_after(world_.up_to(100ms), [server] { server->start(); });
  }
}

Region Fleet::founding_region() const {
  Region region{{.max_servers = plan_.max_servers, .tolerated_dead = plan_.tolerated_dead}};
  region.min_cap = lowest_cap(plan_.scenario, region.min_cap);
  for (std::uint16_t i = 0; i < plan_.scenario.servers; ++i) {
    region.servers.push_back(
        {.id = server_id(i), .address = to_string(server_id(i)), .zone = zone_of(server_id(i))});
  }
  if (plan_.scenario.tolerates_zone) check(!tolerate_a_zone(region, region), "the scenario has three zones");
  region.replicas = seeds_;
  region.level = plan_.level;
  region.outage_policy = plan_.outage_policy;
  return region;
}

std::string Fleet::zone_of(NodeId seat) const {
  return scenario::zone_name(seat, plan_.scenario.servers, plan_.scenario.zones);
}

// An address is the node's name, with a mark for each earlier process that had it.
Identity Fleet::new_identity(NodeId name, NodeId seat) const {
  std::string address = to_string(name);
  while (network_.find(address) != nullptr) address += '\'';
  return {name, seat, address};
}

ServerProcess& Fleet::add_server(NodeId seat) {
  std::vector<ReplicaEntry> seeds = seeds_;
  for (std::uint16_t i = 0; i < plan_.scenario.servers; ++i) {
    const ServerProcess* const peer = seated_servers_[i];
    if (i != seat.index)
      seeds.push_back({server_id(i), peer ? peer->identity().address : to_string(server_id(i))});
  }
  servers_.push_back(std::make_unique<ServerProcess>(world_, network_, new_identity(seat, seat),
                                                     std::move(seeds), server_stepped_));
  if (world_.conditions.wall_clock) servers_.back()->companion = monitor_for(world_, *servers_.back());
  return *servers_.back();
}

AllocatorProcess& Fleet::add_allocator(NodeId name, NodeId seat) {
  Identity identity = new_identity(name, seat);
  if (std::ranges::count(seeds_, name, &ReplicaEntry::id) == 0) seeds_.push_back({name, identity.address});
  return add_allocator(std::move(identity), std::nullopt);
}

AllocatorProcess& Fleet::add_allocator(Identity identity, const std::optional<Region>& founding) {
  consensus::ReplicaOptions options;
  if (founding) options.bootstrap = bootstrap_of(*founding);
  options.snapshot_after_bytes = plan_.snapshot_bytes.value_or(options.snapshot_after_bytes);
  options.snapshot_chunk_bytes = plan_.snapshot_bytes.value_or(options.snapshot_chunk_bytes);
  allocators_.push_back(
      std::make_unique<AllocatorProcess>(world_, network_, std::move(identity), seeds_, std::move(options)));
  if (world_.conditions.wall_clock) allocators_.back()->companion = monitor_for(world_, *allocators_.back());
  return *allocators_.back();
}

void Fleet::give_seat(ServerProcess& server) {
  ServerProcess*& holder = seated_servers_[server.identity().seat.index];
  if (holder != nullptr) holder->seated = false;
  holder = &server;
  server.seated = true;
}

void Fleet::give_seat(AllocatorProcess& allocator) {
  AllocatorProcess*& holder = seated_allocators_[allocator.identity().seat.index];
  if (holder != nullptr) holder->seated = false;
  holder = &allocator;
  allocator.seated = true;
}

Process& Fleet::process(NodeId seat) const {
  if (seat.role == Role::kServer) return server(seat.index);
  return allocator(seat.index);
}

std::optional<std::string> Fleet::what_is_unsettled(std::uint64_t version) const {
  for (const AllocatorProcess* allocator : seated_allocators_) {
    if (!allocator->serving()) return allocator->identity().address + " is not serving";
  }
  for (const ServerProcess* server : seated_servers_) {
    if (server->node() == nullptr) return server->identity().address + " is down";
    const ServerStatus status = server->node()->status(server->now());
    if (status.lease_state != LeaseState::kLeased || !status.ready || !status.vouched ||
        status.applied_version < version) {
      return fmt::format("{} is {}{}{}, at version {} of {}", server->identity().address,
                         to_string(status.lease_state), status.ready ? "" : ", not ready",
                         status.vouched ? "" : ", not vouched for", status.applied_version, version);
    }
  }
  return std::nullopt;
}

scenario::FleetState Fleet::state() const {
  const auto state_of = [](const Process* process) {
    return process->stopping() ? ProcessState::kDown : process->state();
  };
  scenario::FleetState fleet;
  std::ranges::transform(seated_servers_, std::back_inserter(fleet.servers), state_of);
  std::ranges::transform(seated_allocators_, std::back_inserter(fleet.allocators), state_of);
  const AllocatorProcess* const leader =
      std::ranges::max(seated_allocators_, {}, &AllocatorProcess::leader_term);
  if (leader->leader_term() != 0) fleet.leader = leader->identity().seat;
  const AllocatorProcess* const owner =
      std::ranges::max(seated_allocators_, {}, [](const AllocatorProcess* process) {
        return std::pair(process->owned_shards(), process->state() == ProcessState::kRunning);
      });
  if (owner->owned_shards() != 0) fleet.owner = owner->identity().seat;
  return fleet;
}

void Fleet::apply(scenario::ResolvedFault fault, const std::function<void()>& in_force) {
  const bool of_network = fault.action >= FaultAction::kPartition;
  if (!of_network) {
    std::erase_if(fault.target, [&](NodeId seat) { return seat.role == Role::kServer && shut_[seat.index]; });
    if (fault.target.empty()) return in_force();
  }
  if (fault.action == FaultAction::kStop) resume_paused(fault.target);
  world_.trace("FAULT {}", to_string(fault));
  world_.history.faults.push_back({world_.now(), world_.now(), fault});
  if (of_network) {
    network_.apply(fault);
    slow_disks(fault);
  } else {
    for (const NodeId seat : fault.target) apply_to(seat, fault.action);
  }
  await_force(world_.history.faults.size() - 1, in_force);
}

void Fleet::slow_disks(const scenario::ResolvedFault& fault) {
  if (fault.action == FaultAction::kHeal) {
    for (const auto& each : servers_) each->disk.delay = 0s;
    for (const auto& each : allocators_) each->disk.delay = 0s;
  }
  if (fault.action != FaultAction::kSlowDisk) return;
  for (const NodeId seat : fault.target) {
    Duration& delay =
        seat.role == Role::kServer ? server(seat.index).disk.delay : allocator(seat.index).disk.delay;
    delay = fault.degradation.delay;
  }
}

// A process must wake to stop, and may answer heartbeats meanwhile, so the auditor must know.
void Fleet::resume_paused(const std::vector<NodeId>& seats) {
  scenario::ResolvedFault resume{.action = FaultAction::kResume};
  for (const NodeId seat : seats) {
    if (process(seat).state() == ProcessState::kPaused) resume.target.push_back(seat);
  }
  const std::size_t record = world_.history.faults.size();
  apply(std::move(resume));
  // Code takes no time here, and the auditor would not see a waking that lasted none.
  if (record < world_.history.faults.size()) world_.history.faults[record].begun -= 1ns;
}

void Fleet::apply_to(NodeId seat, FaultAction action) {
  Process& target = process(seat);
  switch (action) {
    case FaultAction::kKill:
      return target.kill();
    case FaultAction::kStart:
      return target.start();
    case FaultAction::kStop:
      return target.stop();
    case FaultAction::kPause:
      return pause(seat);
    case FaultAction::kResume:
      return target.resume();
    case FaultAction::kSaveDisk:
      return save_disk(seat);
    default:
      return replace_disk(seat, action == FaultAction::kRewind);
  }
}

void Fleet::pause(NodeId seat) {
  if (seat.role == Role::kAllocator || world_.random.chance(0.25)) return process(seat).pause();
  server(seat.index).pause_in_next_batch(plan_.pause_patience);
}

void Fleet::save_disk(NodeId seat) const {
  if (process(seat).companion) process(seat).companion->save_disk();
  if (seat.role == Role::kAllocator) {
    allocator(seat.index).saved_disk = allocator(seat.index).disk.contents;
  } else {
    server(seat.index).saved_disk = server(seat.index).disk.contents;
  }
}

void Fleet::replace_disk(NodeId seat, bool with_saved_copy) const {
  process(seat).kill();
  if (process(seat).companion) process(seat).companion->replace_disk(with_saved_copy);
  if (seat.role == Role::kAllocator) {
    AllocatorProcess& replica = allocator(seat.index);
    replica.disk.contents =
        with_saved_copy && replica.saved_disk ? *replica.saved_disk : consensus::DiskContents{};
    replica.lost_disk = true;
  } else {
    server(seat.index).disk.contents =
        with_saved_copy ? server(seat.index).saved_disk : RecordDisk::Contents{};
    server(seat.index).disk_lost_at = world_.now();
  }
  process(seat).start();
}

void Fleet::await_force(std::size_t record, const std::function<void()>& in_force) {
  audit::FaultRecord& entry = world_.history.faults[record];
  entry.in_force = world_.now();
  const auto lingers = [&](NodeId seat) {
    if (entry.fault.action == FaultAction::kStop) return process(seat).stopping();
    return entry.fault.action == FaultAction::kPause && world_.now() <= entry.begun + plan_.pause_patience &&
           process(seat).state() == ProcessState::kRunning;
  };
  if (std::ranges::none_of(entry.fault.target, lingers)) return in_force();
  world_.events.call_after(kPollInterval, [=, this] { await_force(record, in_force); });
}

}  // namespace tidegate::sim

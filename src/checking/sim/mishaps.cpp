#include "sim/mishaps.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "config/state/region_limits.h"
#include "sim/event_player.h"

namespace tidegate::sim {
namespace {

using scenario::FaultAction;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kFaultPollInterval = 5ms;

void set_nodes(const std::vector<ReplicaEntry>& replicas,
               google::protobuf::RepeatedPtrField<wire::NodeSpec>& out) {
  for (const ReplicaEntry& replica : replicas) {
    wire::NodeSpec& spec = *out.Add();
    spec.set_index(replica.id.index);
    spec.set_address(replica.address);
  }
}

}  // namespace

void Mishaps::start() {
  for (const NewLimits& limits : plan_.new_limits)
    world_.events.call_at(limits.at, [this, &limits] { change_limits(limits); });
  for (const Mishap& mishap : plan_.mishaps) {
    const auto act = [this, &mishap](std::optional<scenario::ResolvedFault> resolved) {
      if (resolved) begin(mishap, resolved->target);
    };
    world_.events.call_at(mishap.at, [this, &mishap, act] {
      resolve_soon(world_, fleet_, {.action = FaultAction::kKill, .target = mishap.target}, act, mishap.at);
    });
  }
}

void Mishaps::begin(const Mishap& mishap, const std::vector<NodeId>& seats) {
  world_.trace("MISHAP {} {} for {:.3f} s", to_string(mishap.kind),
               to_string(scenario::NodeList{.nodes = seats}), to_seconds(mishap.length));
  using enum Mishap::Kind;
  for (const NodeId seat : seats) {
    if (mishap.kind == kSlowDisk) trouble_disk(seat, Disk::Trouble::kSlow, mishap.length);
    if (mishap.kind == kStuckDisk) trouble_disk(seat, Disk::Trouble::kStuck, mishap.length);
    if (mishap.kind == kFullDisk) trouble_disk(seat, Disk::Trouble::kFull, mishap.length);
    if (mishap.kind == kLostFeed) lose_feed(seat, mishap.length);
    if (mishap.kind == kSlowLog) slow_log(seat, mishap.length);
    if (mishap.kind == kWallStep) fleet_.server(seat.index).step_wall_clock();
    if (mishap.kind == kTakeover && fleet_.process(seat).state() == Process::State::kRunning) {
      fleet_.server(seat.index).leave_will();
      for (const FaultAction action : {FaultAction::kKill, FaultAction::kStart})
        fleet_.apply({.action = action, .target = {seat}});
    }
    if (mishap.kind == kTwin) start_twin(seat, mishap.length);
    if (mishap.kind == kDrainServers || mishap.kind == kDeclareOff) remove_server(seat, mishap);
    if (mishap.kind == kReplaceReplica) replace_replica(seat);
  }
  if (mishap.kind == kStoppedClock || mishap.kind == kStoppedClockInBatch) stop_clocks(seats, mishap);
  if (mishap.kind == kLostNetwork) lose_network(seats, mishap);
  if (mishap.kind == kFewCores) share_cores(seats, mishap);
  if (mishap.kind == kDrainServers || mishap.kind == kDeclareOff) {
    const auto smallest = static_cast<std::uint32_t>(plan_.scenario.servers - seats.size());
    world_.history.rosters.push_back({world_.now(), plan_.scenario.duration, smallest});
  }
}

// Leases need no disk, so the floor is owed throughout.
void Mishaps::trouble_disk(NodeId seat, Disk::Trouble trouble, Duration length) {
  fleet_.allocator(seat.index).disk.suffer(trouble, world_.now() + length);
}

// The server drops out whenever the next change comes, so each second of the spell counts as a disturbance.
void Mishaps::lose_feed(NodeId seat, Duration length) {
  Process& server = fleet_.process(seat);
  server.feed_lost_until = std::max(server.feed_lost_until, world_.now() + length);
  for (Duration from = 0s; from < length; from += 1s) {
    world_.events.call_after(
        from, [=, this] { world_.events.call_after(std::min<Duration>(1s, length - from), doubt({seat})); });
  }
}

void Mishaps::slow_log(NodeId seat, Duration length) {
  Process& replica = fleet_.process(seat);
  replica.log_slow_from = world_.now();
  replica.log_slow_until = world_.now() + length;
}

void Mishaps::stop_clocks(const std::vector<NodeId>& seats, const Mishap& mishap) {
  for (const NodeId seat : seats) {
    Process& process = fleet_.process(seat);
    if (process.state() != Process::State::kRunning) continue;
    if (mishap.kind == Mishap::Kind::kStoppedClockInBatch && seat.role == Role::kServer) {
      fleet_.server(seat.index).pause_machine_in_next_batch(mishap.length / 2);
    } else {
      process.pause_machine();
    }
    record(FaultAction::kPause, seat);
    world_.events.call_after(
        mishap.length, [this, seat] { fleet_.apply({.action = FaultAction::kResume, .target = {seat}}); });
  }
}

// The auditor is not told, so it excuses nothing.
void Mishaps::share_cores(const std::vector<NodeId>& seats, const Mishap& mishap) {
  SharedCores& cores = shared_cores_.emplace_back(world_, mishap.cores);
  for (const NodeId seat : seats) fleet_.process(seat).share(cores);
  world_.events.call_after(mishap.length, [&cores] { cores.end_shortage(); });
}

void Mishaps::lose_network(const std::vector<NodeId>& seats, const Mishap& mishap) {
  for (const NodeId seat : seats) {
    Network::Blackout& blackout = fleet_.network().blackout(seat, mishap.network);
    if (mishap.loses_sent) blackout.mute_until = world_.now() + mishap.length;
    if (mishap.loses_received) blackout.deaf_until = world_.now() + mishap.length;
  }
}

// The twin of a replica starts on a copy of its disk, as a cloned machine would.
void Mishaps::start_twin(NodeId seat, Duration length) {
  Process* twin = nullptr;
  if (seat.role == Role::kServer) {
    twin = &fleet_.add_server(seat);
  } else {
    const AllocatorProcess& original = fleet_.allocator(seat.index);
    AllocatorProcess& replica = fleet_.add_allocator(original.identity().name, seat);
    replica.disk.contents = original.disk.contents;
    twin = &replica;
  }
  twin->start();
  world_.events.call_after(length, [twin] { twin->kill(); });
}

// A drained server is left running after its removal, and must stay harmless.
void Mishaps::remove_server(NodeId seat, const Mishap& mishap) {
  ++unfinished_;
  const bool declared_off = mishap.kind == Mishap::Kind::kDeclareOff;
  if (declared_off) {
    fleet_.apply({.action = FaultAction::kKill, .target = {seat}});
    fleet_.shut_seat(seat, true);
  }
  const Then removed = [this, seat, end_doubt = doubt({seat}), length = mishap.length] {
    world_.trace("{} is out of the roster", to_string(seat));
    fleet_.give_seat(fleet_.add_server(seat));
    fleet_.shut_seat(seat, true);
    record(FaultAction::kKill, seat);
    end_doubt();
    world_.events.call_after(length, [this, seat] { rejoin_server(seat); });
  };
  const auto absent = [seat](const Region& region) {
    return std::ranges::count(region.servers, seat, &RosterEntry::id) == 0;
  };
  change_server(seat, declared_off ? wire::ServerChange::MARK_STOPPED : wire::ServerChange::DRAIN,
                [=, this] { when_region(absent, removed); });
}

void Mishaps::rejoin_server(NodeId seat) {
  const Then joined = [this, end_doubt = doubt({seat})] {
    end_doubt();
    --unfinished_;
  };
  fleet_.shut_seat(seat, false);
  fleet_.apply({.action = FaultAction::kStart, .target = {seat}});
  const auto ready = [&server = fleet_.server(seat.index)] {
    return server.node() != nullptr && server.node()->ready(server.now());
  };
  change_server(seat, wire::ServerChange::ADD, [=, this] { when(ready, joined); });
}

void Mishaps::change_server(NodeId seat, wire::ServerChange::Step step, Then then) {
  wire::Command command;
  command.mutable_server()->set_step(step);
  command.mutable_server()->set_index(seat.index);
  command.mutable_server()->set_zone(fleet_.zone_of(seat));
  if (step == wire::ServerChange::ADD)
    command.mutable_server()->set_address(fleet_.server(seat.index).identity().address);
  admin_.submit(std::move(command), [this, then = std::move(then)](const wire::CommandResult& result) {
    const absl::Status status = to_status(result);
    if (!status.ok()) world_.report({"refused call", status.ToString(), world_.now()});
    then();
  });
}

void Mishaps::change_limits(const NewLimits& limits) {
  ++unfinished_;
  Region wanted = fleet_.founding_region();
  wire::Command command;
  wire::LimitsChange& change = *command.mutable_limits();
  change.set_min_cap(
      std::max(kLowestCap.bits_per_second, wanted.min_cap.bits_per_second / limits.min_cap_divisor));
  change.set_max_servers(limits.max_servers);
  if (limits.tolerated_dead) {
    change.set_tolerated_dead(*limits.tolerated_dead);
    world_.history.tolerances.push_back({*limits.tolerated_dead});
  } else {
    change.set_tolerates_zone(true);
    check(!tolerate_a_zone(wanted, wanted), "the scenario has three zones");
    world_.history.tolerances.push_back({wanted.tolerated_dead, plan_.scenario.zones});
  }
  world_.trace("MISHAP new limits: min_cap {}, max_servers {}, tolerated_dead {}", change.min_cap(),
               change.max_servers(), limits.tolerated_dead ? std::to_string(*limits.tolerated_dead) : "zone");
  admin_.submit(std::move(command), [this](const wire::CommandResult& result) {
    if (const absl::Status status = to_status(result); !status.ok())
      world_.report({"refused call", status.ToString(), world_.now()});
    when_region([](const Region& region) { return !region.next_limits; }, [this] { --unfinished_; });
  });
}

// The auditor knows only the founding number of replicas. While there is one more, the others make a majority
// only with one of the seat's two processes, so all are in doubt once a fault has struck that seat.
void Mishaps::doubt_all_once_struck(NodeId seat, const std::shared_ptr<Then>& end_doubt) {
  if (!*end_doubt) return;
  const auto is_apart = [&](const Process* other) {
    return !fleet_.network().is_prompt(seat, other->identity().seat);
  };
  if (fleet_.process(seat).state() == Process::State::kRunning &&
      std::ranges::none_of(fleet_.allocators(), is_apart) &&
      std::ranges::none_of(fleet_.servers(), is_apart)) {
    world_.events.call_after(kFaultPollInterval, [=, this] { doubt_all_once_struck(seat, end_doubt); });
    return;
  }
  std::vector<NodeId> seats;
  for (const AllocatorProcess* replica : fleet_.allocators()) seats.push_back(replica->identity().seat);
  *end_doubt = doubt(seats);
}

// The old replica is left running after its removal.
void Mishaps::replace_replica(NodeId seat) {
  ++unfinished_;
  const auto end_doubt_of_all = std::make_shared<Then>([] {});
  doubt_all_once_struck(seat, end_doubt_of_all);
  const NodeId old_name = fleet_.allocator(seat.index).identity().name;
  const auto new_name = allocator_id(static_cast<std::uint16_t>(fleet_.every_allocator().size()));
  AllocatorProcess& newcomer = fleet_.add_allocator(new_name, seat);
  newcomer.start();

  const Then replaced = [this, seat, &newcomer, end_doubt_of_all, end_doubt = doubt({seat})] {
    world_.trace("{} has the seat of {}", newcomer.identity().address, to_string(seat));
    fleet_.process(seat).resume();
    fleet_.give_seat(newcomer);
    record(FaultAction::kKill, seat);
    record(FaultAction::kStart, seat);
    if (newcomer.serving()) world_.history.readies.push_back({world_.now(), seat});
    end_doubt();
    std::exchange(*end_doubt_of_all, nullptr)();
    --unfinished_;
  };
  const auto add = [entry = ReplicaEntry{new_name, newcomer.identity().address}](Replicas& replicas) {
    if (std::ranges::count(replicas, entry) == 0) replicas.push_back(entry);
  };
  const auto remove = [old_name](Replicas& replicas) {
    std::erase_if(replicas, [&](const ReplicaEntry& replica) { return replica.id == old_name; });
  };
  change_replicas(add, [=, this] { change_replicas(remove, replaced); });
}

// Does what the admin API does, over and over, until `edit` has nothing left to change.
void Mishaps::change_replicas(const std::function<void(Replicas&)>& edit, const Then& then) {
  const Then again = [=, this] {
    world_.events.call_after(kPollInterval, [=, this] { change_replicas(edit, then); });
  };
  admin_.call([=, this](AllocatorNode& node, Instant start, const Admin::Outcome& accept) {
    node.read(start, [=, this, &node](Instant now, const absl::Status& status) {
      if (!accept(status)) return;
      const Region& region = node.region();
      if (!region.next_replicas.empty()) return again();
      Replicas next = region.replicas;
      edit(next);
      if (next == region.replicas) return world_.events.call_after(0ns, then);
      std::vector<NodeId> names(next.size());
      std::ranges::transform(next, names.begin(), &ReplicaEntry::id);
      if (!node.check_replica_change(now, names).ok()) return again();

      wire::Command command;
      set_nodes(region.replicas, *command.mutable_replicas()->mutable_replicas());
      set_nodes(next, *command.mutable_replicas()->mutable_next_replicas());
      command.mutable_replicas()->set_if_region_version(node.config().region_version());
      doubt({allocator_id(0)})();  // For no time: each step is a disturbance, as it may unseat the owner.
      admin_.submit(std::move(command), [again](const wire::CommandResult&) { again(); });
    });
  });
}

void Mishaps::when_region(const std::function<bool(const Region&)>& holds, const Then& then) {
  admin_.read([=, this](const ConfigMachine& state) {
    if (holds(state.region())) return world_.events.call_after(0ns, then);
    world_.events.call_after(kPollInterval, [=, this] { when_region(holds, then); });
  });
}

void Mishaps::when(const std::function<bool()>& holds, const Then& then) {
  if (holds()) return then();
  world_.events.call_after(kPollInterval, [=, this] { when(holds, then); });
}

void Mishaps::record(FaultAction action, NodeId seat) {
  world_.history.faults.push_back({world_.now(), world_.now(), {.action = action, .target = {seat}}});
}

Mishaps::Then Mishaps::doubt(const std::vector<NodeId>& seats) {
  std::vector<audit::DoubtRecord>& doubts = world_.history.doubts;
  const std::size_t first = doubts.size();
  for (const NodeId seat : seats) doubts.push_back({seat, world_.now(), scenario::kLongestRun});
  return [this, &doubts, first, last = doubts.size()] {
    for (std::size_t i = first; i < last; ++i) doubts[i].until = world_.now();
  };
}

}  // namespace tidegate::sim

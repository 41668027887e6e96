#include "sim/excuses.h"

#include <algorithm>

namespace tidegate::sim {
namespace {

constexpr Duration kPollInterval = 20ms;

// How long sound replicas may take to have a leader and all its changes, and the leader to enlist a witness.
constexpr Duration kTimeToLead = 2s;
constexpr Duration kTimeToEnlist = 1s;

// How long an orderly restart must lie after any other fault, and how soon its start must follow its stop.
constexpr Duration kCalmBeforeStop = 2s;
constexpr Duration kLongestRestart = 4min;

bool runs(const Process& process) { return process.state() == Process::State::kRunning; }

}  // namespace

Excuses::Excuses(World& world, const Fleet& fleet)
    : world_(world),
      fleet_(fleet),
      servers_(fleet.servers().size(), {.in_touch_since = world.now()}),
      replicas_(fleet.allocators().size()) {}

void Excuses::wake(std::uint32_t /*tag*/) {
  const auto votes = [](const AllocatorProcess* replica) {
    return runs(*replica) && replica->has_been_ready();
  };
  const bool may_be_led = is_majority(std::ranges::count_if(fleet_.allocators(), votes));
  follow_replicas(may_be_led);
  follow_servers(may_be_led);
  for (const AllocatorProcess* replica : fleet_.allocators())
    set(replicas_[replica->identity().seat.index].doubt, *replica, is_excused(*replica));
  for (const ServerProcess* server : fleet_.servers())
    set(servers_[server->identity().seat.index].doubt, *server, is_excused(*server));
  world_.events.wake_at(world_.now() + kPollInterval, *this);
}

void Excuses::follow_replicas(bool may_be_led) {
  const TrueTime now = world_.now();
  for (const AllocatorProcess* replica : fleet_.allocators()) {
    ReplicaSeat& seat = replicas_[replica->identity().seat.index];
    const auto is_apart = [&](const AllocatorProcess* other) {
      return runs(*other) && !linked(*replica, *other);
    };
    const bool sound = must_serve(*replica) && !replica->disk.is_troubled() &&
                       std::ranges::none_of(fleet_.allocators(), is_apart);
    if (!sound || replica->lost_disk) seat.sound_since = now;
    if ((!sound && may_be_led) || replica->lost_disk) seat.holds_all = false;
    if (runs(*replica) && replica->has_been_ready()) seat.last_ready = now;
  }
  const auto is_settled = [&](const ReplicaSeat& seat) { return seat.sound_since + kTimeToLead <= now; };
  if (!is_majority(std::ranges::count_if(replicas_, is_settled))) return;
  last_led_ = now;
  for (ReplicaSeat& seat : replicas_) seat.holds_all |= is_settled(seat);
}

void Excuses::follow_servers(bool may_be_led) {
  for (const ServerProcess* server : fleet_.servers()) {
    ServerSeat& seat = servers_[server->identity().seat.index];
    const auto is_cut_off = [&](const AllocatorProcess* replica) {
      return !fleet_.network().is_prompt(server->identity().seat, replica->identity().seat);
    };
    seat.in_touch = runs(*server) && std::ranges::none_of(fleet_.allocators(), is_cut_off);
    if (!seat.in_touch || !server->has_been_ready()) {
      seat.in_touch_since = world_.now();
      seat.listed &= !may_be_led;
    }
    if (seat.in_touch_since + kTimeToEnlist >= last_led_) continue;
    seat.enlisted_at = last_led_;
    seat.enlisted = server;
    seat.listed = true;
  }
}

void Excuses::set(std::optional<std::size_t>& doubt, const Process& process, bool excused) {
  if (excused == doubt.has_value()) return;
  world_.trace("{} is {}", process.identity().address, excused ? "excused" : "no longer excused");
  std::vector<audit::DoubtRecord>& doubts = world_.history.doubts;
  if (excused) {
    doubt = doubts.size();
    doubts.push_back({process.identity().seat, world_.now(), scenario::kLongestRun});
  } else {
    doubts[*std::exchange(doubt, std::nullopt)].until = world_.now();
  }
}

bool Excuses::is_excused(const ServerProcess& server) const {
  if (!runs(server) || server.has_been_ready()) return false;
  const auto renews = [&](const AllocatorProcess* replica) {
    return must_serve(*replica) && linked(server, *replica);
  };
  return !is_majority(std::ranges::count_if(fleet_.allocators(), renews));
}

bool Excuses::is_excused(const AllocatorProcess& replica) const {
  if (!runs(replica) || replica.has_been_ready()) return false;
  const std::vector<AllocatorProcess*>& replicas = fleet_.allocators();
  const auto can_help = [&](const AllocatorProcess* other) {
    return linked(replica, *other) && !other->disk.has_mishap();
  };
  if (std::ranges::all_of(replicas, can_help)) return false;
  if (was_restarted_in_order(replica)) return false;
  const auto can_teach = [&](const AllocatorProcess* other) {
    return seat_of(*other).holds_all && can_help(other);
  };
  return !has_witnesses() || (std::ranges::any_of(replicas, &AllocatorProcess::lost_disk) &&
                              std::ranges::none_of(replicas, can_teach));
}

bool Excuses::must_serve(const AllocatorProcess& replica) const {
  return runs(replica) && !seat_of(replica).doubt;
}

// Its stop and its start are the last two faults, its disk is quick, and every other replica that runs is
// ready and in its reach.
bool Excuses::was_restarted_in_order(const AllocatorProcess& replica) const {
  const std::vector<audit::FaultRecord>& faults = world_.history.faults;
  if (faults.size() < 3 || replica.disk.delay > 0s) return false;
  const auto is = [&](const audit::FaultRecord& record, scenario::FaultAction action) {
    return record.fault.action == action && record.fault.target == std::vector{replica.identity().seat};
  };
  const audit::FaultRecord& before = faults.end()[-3];
  const audit::FaultRecord& stop = faults.end()[-2];
  const audit::FaultRecord& start = faults.back();
  if (!is(stop, scenario::FaultAction::kStop) || !is(start, scenario::FaultAction::kStart) ||
      stop.begun < before.in_force + kCalmBeforeStop || start.begun > stop.begun + kLongestRestart ||
      seat_of(replica).last_ready + kPollInterval < stop.begun) {
    return false;
  }
  const auto is_dead = [](const Process* other) { return other->state() == Process::State::kDown; };
  const auto can_sponsor = [&](const AllocatorProcess* other) {
    return other->has_been_ready() && linked(replica, *other);
  };
  const auto is_linked = [&](const ServerProcess* server) { return linked(replica, *server); };
  const std::vector<AllocatorProcess*>& replicas = fleet_.allocators();
  const std::ptrdiff_t sponsors = std::ranges::count_if(replicas, can_sponsor);
  return sponsors > 0 && sponsors + std::ranges::count_if(replicas, is_dead) + 1 == std::ssize(replicas) &&
         std::ranges::any_of(fleet_.servers(), is_linked);
}

// The list of witnesses may be anything from those surely on it to the whole fleet. More than half must
// testify, without the quarter that may be on old disks. One that has run under a leader since is on none.
bool Excuses::has_witnesses() const {
  const std::ptrdiff_t all = std::ssize(servers_);
  std::ptrdiff_t marked = 0;
  std::ptrdiff_t listed = 0;
  std::ptrdiff_t informed = 0;
  for (const ServerProcess* server : fleet_.servers()) {
    const ServerSeat& seat = servers_[server->identity().seat.index];
    if (!seat.in_touch || seat.enlisted != server || seat.enlisted_at <= server->disk_lost_at) continue;
    ++marked;
    listed += seat.listed ? 1 : 0;
    informed += seat.in_touch_since + kTimeToEnlist < last_led_ ? 1 : 0;
  }
  return marked == all || 2 * std::max(informed, listed - (all + 1) / 4) > all;
}

bool Excuses::linked(const Process& one, const Process& other) const {
  return runs(one) && runs(other) && fleet_.network().is_prompt(one.identity().seat, other.identity().seat);
}

bool Excuses::is_majority(std::ptrdiff_t replicas) const {
  return 2 * replicas > std::ssize(fleet_.allocators());
}

}  // namespace tidegate::sim

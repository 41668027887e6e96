#include "sim/excuses.h"

#include <algorithm>

#include "consensus/witness_quorum.h"

namespace tidegate::sim {
namespace {

constexpr Duration kPollInterval = 20ms;

// How long a leader may take to enlist a server as a witness.
constexpr Duration kTimeToEnlist = 1s;

// How long an orderly restart must lie after any other fault, and how soon its start must follow its stop.
constexpr Duration kCalmBeforeStop = 2s;
constexpr Duration kLongestRestart = 4min;

}  // namespace

Excuses::Excuses(World& world, const Fleet& fleet)
    : world_(world),
      fleet_(fleet),
      in_touch_since_(fleet.servers().size(), world.now()),
      reachable_(fleet.servers().size()),
      enlisted_(fleet.servers().size()),
      last_served_(fleet.allocators().size(), -kForever),
      server_doubts_(fleet.servers().size()),
      replica_doubts_(fleet.allocators().size()) {}

void Excuses::wake(std::uint32_t /*tag*/) {
  const std::vector<AllocatorProcess*>& replicas = fleet_.allocators();
  for (const AllocatorProcess* leader : replicas) {
    if (!leader->leads()) continue;
    const auto follows = [&](const AllocatorProcess* replica) {
      return replica->serving() && linked(*leader, *replica);
    };
    if (is_majority(std::ranges::count_if(replicas, follows))) last_led_ = world_.now();
  }
  for (std::size_t seat = 0; seat < fleet_.servers().size(); ++seat) {
    const ServerProcess& server = *fleet_.servers()[seat];
    const auto is_cut_off = [&](const AllocatorProcess* replica) {
      return !fleet_.network().is_prompt(server.identity().seat, replica->identity().seat);
    };
    reachable_[seat] =
        server.state() == Process::State::kRunning && std::ranges::none_of(replicas, is_cut_off);
    if (!reachable_[seat] || !server.has_been_ready()) in_touch_since_[seat] = world_.now();
    if (in_touch_since_[seat] + kTimeToEnlist < last_led_) enlisted_[seat] = {last_led_, &server};
    set(server_doubts_[seat], server, is_excused(server));
  }
  for (std::size_t seat = 0; seat < replicas.size(); ++seat) {
    if (replicas[seat]->serving()) last_served_[seat] = world_.now();
    set(replica_doubts_[seat], *replicas[seat], is_excused(*replicas[seat]));
  }
  world_.events.wake_at(world_.now() + kPollInterval, *this);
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
  if (server.state() != Process::State::kRunning || server.has_been_ready()) return false;
  const auto renews = [&](const AllocatorProcess* replica) {
    return replica->serving() && linked(server, *replica);
  };
  return !is_majority(std::ranges::count_if(fleet_.allocators(), renews));
}

bool Excuses::is_excused(const AllocatorProcess& replica) const {
  if (replica.state() != Process::State::kRunning || replica.has_been_ready()) return false;
  const std::vector<AllocatorProcess*>& replicas = fleet_.allocators();
  if (std::ranges::all_of(replicas, [&](const AllocatorProcess* other) { return linked(replica, *other); }))
    return false;
  if (was_restarted_in_order(replica)) return false;
  return !has_witnesses() || std::ranges::any_of(replicas, &AllocatorProcess::lost_disk);
}

// Its stop and its start are the last two faults, its disk is quick, and every other replica that runs serves
// and is in its reach.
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
      last_served_[replica.identity().seat.index] + kPollInterval < stop.begun) {
    return false;
  }
  const auto is_dead = [](const Process* other) { return other->state() == Process::State::kDown; };
  const auto can_sponsor = [&](const AllocatorProcess* other) {
    return other->serving() && linked(replica, *other);
  };
  const auto is_linked = [&](const ServerProcess* server) { return linked(replica, *server); };
  const std::vector<AllocatorProcess*>& replicas = fleet_.allocators();
  const std::ptrdiff_t sponsors = std::ranges::count_if(replicas, can_sponsor);
  return sponsors > 0 && sponsors + std::ranges::count_if(replicas, is_dead) + 1 == std::ssize(replicas) &&
         std::ranges::any_of(fleet_.servers(), is_linked);
}

// The list of witnesses may be anything from those surely on it to the whole fleet.
bool Excuses::has_witnesses() const {
  const auto has_mark = [&](std::uint32_t seat) {
    const ServerProcess* const server = fleet_.servers()[seat];
    return reachable_[seat] && enlisted_[seat].server == server && enlisted_[seat].at > server->disk_lost_at;
  };
  const auto is_listed = [&](std::uint32_t seat) {
    return has_mark(seat) && enlisted_[seat].at == last_led_;
  };
  const auto is_informed = [&](std::uint32_t seat) {
    return in_touch_since_[seat] + kTimeToEnlist < last_led_;
  };
  wire::WitnessSet fleet;
  for (std::uint32_t seat = 0; seat < enlisted_.size(); ++seat) fleet.add_current(seat);
  return std::ranges::all_of(fleet.current(), has_mark) || consensus::most_of(fleet, is_listed, is_informed);
}

bool Excuses::linked(const Process& one, const Process& other) const {
  return one.state() == Process::State::kRunning && other.state() == Process::State::kRunning &&
         fleet_.network().is_prompt(one.identity().seat, other.identity().seat);
}

bool Excuses::is_majority(std::ptrdiff_t replicas) const {
  return 2 * replicas > std::ssize(fleet_.allocators());
}

}  // namespace tidegate::sim

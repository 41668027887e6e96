#include "sim/version_check.h"

#include <algorithm>

#include "audit/terms.h"
#include "datapath/policer.h"
#include "lease/server_quorum.h"
#include "session/service.h"

namespace tidegate::sim {
namespace {

constexpr Duration kSampleGap = 100ms;
constexpr std::size_t kLeasedLag = audit::kTimeToBind / kSampleGap;
constexpr std::size_t kHeadlessLag = 1s / kSampleGap;
constexpr std::size_t kUncappedLag = 1s / kSampleGap;

}  // namespace

VersionCheck::VersionCheck(World& world, const Fleet& fleet, const Admin& admin,
                           const scenario::Scenario& scenario)
    : world_(world), fleet_(fleet), admin_(admin), scenario_(scenario) {
  for (const scenario::Event& event : scenario.events) {
    if (const auto* const change = std::get_if<scenario::Change>(&event.what))
      changed_groups_.insert(scenario.groups[change->group].name);
  }
}

void VersionCheck::wake(std::uint32_t /*tag*/) {
  Sample& sample = samples_.emplace_front(Sample{.acknowledged = admin_.newest_version()});
  for (const ServerProcess* server : fleet_.servers()) {
    sample.applied.push_back(server->has_been_ready() ? server->node()->status(server->now()).applied_version
                                                      : 0);
    sample.in_touch.push_back(is_in_touch(*server, sample.applied.back()));
  }
  note_spread();
  for (AllocatorProcess* replica : fleet_.allocators()) check_caps(*replica);
  if (samples_.size() > kLeasedLag) {
    for (const ServerProcess* server : fleet_.servers()) {
      if (server->node() != nullptr) check(*server);
    }
    samples_.pop_back();
  }
  world_.events.wake_at(world_.now() + kSampleGap, *this);
}

// Whether a majority of replicas could tell it now that it lacks no change. The server is not asked.
bool VersionCheck::is_in_touch(const ServerProcess& server, std::uint64_t version) const {
  const auto runs = [](const Process& process) {
    return process.state() == Process::State::kRunning && !process.stopping();
  };
  const auto is_listed = [&](const RosterEntry& entry) {
    return entry.address == server.identity().address && entry.state == ServerState::kActive;
  };
  const auto could_tell = [&](AllocatorProcess* replica) {
    return runs(*replica) && replica->serving() && replica->node()->config().version() == version &&
           fleet_.network().is_prompt(server.identity().seat, replica->identity().seat) &&
           std::ranges::any_of(replica->node()->region().servers, is_listed);
  };
  return runs(server) &&
         2 * std::ranges::count_if(fleet_.allocators(), could_tell) > std::ssize(fleet_.allocators());
}

// A version counts once enough servers to vouch have held it from one sample to the next, which is time to
// sync a disk.
void VersionCheck::note_spread() {
  if (samples_.size() < 2) return;
  std::vector<std::uint64_t> held;
  std::ranges::transform(samples_[0].applied, samples_[1].applied, std::back_inserter(held),
                         std::ranges::min);
  samples_[0].spread = samples_[1].spread;
  for (const std::uint64_t version : held) {
    if (version <= samples_[0].spread) continue;
    std::vector<bool> holders(held.size());
    for (std::size_t server = 0; server < held.size(); ++server) holders[server] = held[server] >= version;
    if (world_.history.can_vouch(holders)) samples_[0].spread = version;
  }
}

void VersionCheck::check_caps(AllocatorProcess& replica) {
  // A change that its disk has just completed reaches the accounts with the next tick.
  if (replica.node() == nullptr || replica.node()->next_deadline() == kLongAgo) return;
  for (const std::string& name : changed_groups_) {
    const GroupPtr group = replica.node()->config().find(name);
    if (!group) continue;
    for (const Direction direction : audit::kDirections) {
      check_cap(replica, *group, direction);
      check_raises(*group, direction);
    }
  }
}

// Of the replica, and of each server that has its version.
void VersionCheck::check_cap(AllocatorProcess& replica, const Group& group, Direction direction) {
  const std::uint64_t version = replica.node()->config().version();
  const Rate due = group.limits.cap(direction);
  const CapId cap = cap_id(group.id, direction);
  const auto compare = [&](const Process& process, Rate used, Rate owed) {
    if (used == owed) return;
    world_.report(
        {"stale cap",
         fmt::format("{} holds {} to {} bit/s at version {}, which says {}", process.identity().address,
                     group.name, used.bits_per_second, version, due.bits_per_second),
         world_.now()});
  };
  if (const Account* const account = replica.node()->slices().account(cap))
    compare(replica, account->rate() == Rate{} ? kUnlimited : account->rate(), due);
  for (std::size_t seat = 0; seat < fleet_.servers().size(); ++seat) {
    if (samples_[0].applied[seat] != version) continue;
    const ServerProcess& server = *fleet_.servers()[seat];
    const GateTable& gates = server.node()->policer().gates();
    const Rate in_force = gates.rate_of(cap);
    const Rate owed = in_force < due && may_keep(seat, group, direction) ? in_force : due;
    compare(server, in_force, owed);
    if (const Gate* const gate = gates.find(cap)) compare(server, gate->allowance.cap(), owed);
  }
}

// Whether a server may be below its table's cap. Its own word can only take that right from it.
bool VersionCheck::may_keep(std::size_t seat, const Group& group, Direction direction) const {
  const ServerProcess& server = *fleet_.servers()[seat];
  const ServerNode& node = *server.node();
  if (std::ranges::all_of(samples_, [&](const Sample& sample) { return sample.in_touch[seat]; }))
    return false;
  if (server.now() < std::max(node.terms().lease_until, node.current_until())) return false;
  const CapId cap = cap_id(group.id, direction);
  const Rate rate = node.policer().gates().rate_of(cap);
  if (const Sample* const last = samples_.size() > 1 ? &samples_[1] : nullptr;
      last != nullptr && last->in_force.contains(cap) && last->applied[seat] >= group.version)
    return rate == last->in_force.at(cap)[seat];

  // It has applied changes to the group since, so any cap that the group has had will do.
  const auto spec =
      std::ranges::find_if(scenario_.groups, [&](const auto& one) { return one.name == group.name; });
  const auto has_set_it = [&](const scenario::Event& event) {
    const auto* const change = std::get_if<scenario::Change>(&event.what);
    return change != nullptr && event.at <= world_.now() &&
           change->group == spec - scenario_.groups.begin() &&
           change->caps[static_cast<std::size_t>(direction)] == rate;
  };
  return spec->limits.cap(direction) == rate || std::ranges::any_of(scenario_.events, has_set_it);
}

void VersionCheck::check_raises(const Group& group, Direction direction) {
  const CapId cap = cap_id(group.id, direction);
  const auto [rates, is_new] = samples_[0].in_force.try_emplace(cap, fleet_.servers().size());
  if (!is_new) return;
  for (std::size_t seat = 0; seat < fleet_.servers().size(); ++seat) {
    const std::uint64_t version = samples_[0].applied[seat];
    if (version == 0) continue;
    const ServerProcess& server = *fleet_.servers()[seat];
    const Rate rate = rates->second[seat] = server.node()->policer().gates().rate_of(cap);
    if (samples_.size() <= kLeasedLag || !samples_[1].in_force.contains(cap)) continue;
    const Rate before = samples_[1].in_force[cap][seat];
    const std::uint64_t due = samples_[kLeasedLag].acknowledged;
    if (before == Rate{} || rate <= before || version >= due) continue;
    world_.report(
        {"stale raise",
         fmt::format("{} raised {} to {} bit/s at version {}, but version {} was acknowledged 2 s ago",
                     server.identity().address, group.name, rate.bits_per_second, version, due),
         world_.now()});
  }
}

void VersionCheck::check(const ServerProcess& server) {
  const ServerStatus status = server.node()->status(server.now());
  const auto complain = [&](const std::string& cause) {
    world_.report({"stale server",
                   fmt::format("{} is {} at version {}, but {}", server.identity().address,
                               to_string(status.lease_state), status.applied_version, cause),
                   world_.now()});
  };
  const std::uint64_t due = samples_[kLeasedLag].acknowledged;
  if (status.lease_state == LeaseState::kLeased && status.applied_version < due) {
    complain(fmt::format("version {} was acknowledged 2 s ago", due));
  }
  const bool unproved =
      status.lease_state == LeaseState::kAlone || status.lease_state == LeaseState::kStarting;
  if (const std::uint64_t saved = samples_[kUncappedLag].acknowledged;
      unproved && status.current && status.applied_version < saved) {
    complain(fmt::format("passes unknown addresses, and version {} was acknowledged 1 s ago", saved));
  }
  if (status.lease_state != LeaseState::kHeadless) return;
  if (const std::uint64_t spread = samples_[kHeadlessLag].spread; status.applied_version < spread) {
    complain(fmt::format("enough servers to vouch had version {} over a second ago", spread));
  }
  const Region& region = server.node()->region();
  const auto is_ahead = [&](const RosterEntry& entry) {
    return samples_[kHeadlessLag].applied[entry.id.index] > status.applied_version;
  };
  if (lease::are_enough_to_vouch(region, is_ahead))
    complain("enough servers to vouch had a later one a second ago");
}

}  // namespace tidegate::sim

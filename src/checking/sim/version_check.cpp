#include "sim/version_check.h"

#include <algorithm>

#include "audit/terms.h"

namespace tidegate::sim {
namespace {

constexpr Duration kSampleGap = 100ms;
constexpr std::size_t kLeasedLag = audit::kTimeToBind / kSampleGap;
constexpr std::size_t kHeadlessLag = 1s / kSampleGap;
constexpr std::size_t kUncappedLag = 1s / kSampleGap;

}  // namespace

void VersionCheck::wake(std::uint32_t /*tag*/) {
  Sample& sample = samples_.emplace_front(Sample{.acknowledged = admin_.newest_version()});
  for (const ServerProcess* server : fleet_.servers()) {
    sample.applied.push_back(server->has_been_ready() ? server->node()->status(server->now()).applied_version
                                                      : 0);
  }
  note_spread();
  if (samples_.size() > kLeasedLag) {
    for (const ServerProcess* server : fleet_.servers()) {
      if (server->node() != nullptr) check(*server);
    }
    samples_.pop_back();
  }
  world_.events.wake_at(world_.now() + kSampleGap, *this);
}

// A version counts once K + 1 servers have held it from one sample to the next, which is time to sync a disk.
void VersionCheck::note_spread() {
  if (samples_.size() < 2) return;
  std::vector<std::uint64_t> held;
  std::ranges::transform(samples_[0].applied, samples_[1].applied, std::back_inserter(held),
                         std::ranges::min);
  std::ranges::sort(held, std::greater{});
  samples_[0].spread = std::max(samples_[1].spread, held.at(world_.history.tolerated_dead));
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
    complain(fmt::format("K + 1 servers had version {} over a second ago", spread));
  }
  const Region& region = server.node()->region();
  const auto ahead = std::ranges::count_if(region.servers, [&](const RosterEntry& entry) {
    return samples_[kHeadlessLag].applied[entry.id.index] > status.applied_version;
  });
  if (ahead > region.tolerated_dead) complain(fmt::format("{} servers had a later one a second ago", ahead));
}

}  // namespace tidegate::sim

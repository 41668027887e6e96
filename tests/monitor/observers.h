// The replicas' observers on a fake region, in simulated time.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "telemetry/events/cap_watch.h"
#include "telemetry/fake_region.h"
#include "telemetry/true_history.h"
#include "watch/observer.h"
#include "wire/levels.h"

namespace tidegate::telemetry {

inline void PrintTo(const Episode& episode, std::ostream* out) {  // NOLINT(readability-identifier-naming)
  *out << episode.from / 1000 - FakeRegion::kStart << " to " << episode.until / 1000 - FakeRegion::kStart;
}

}  // namespace tidegate::telemetry

namespace tidegate::monitor {

using telemetry::Episode;
using testing::ElementsAre;

inline constexpr NodeId kSurvivor = allocator_id(0);
inline constexpr telemetry::Line kFlood{.key = telemetry::key_of(1, Direction::kIngress),
                                        .offered = 2000,
                                        .forwarded = 1000,
                                        .dropped = {1000},
                                        .cap = Rate{8000}};
inline constexpr ConditionId kFull = condition_id(wire::Condition::CAP_FULL, kFlood.key);
inline constexpr ConditionId kAllUnknown = condition_id(wire::Condition::ALL_TRAFFIC_UNKNOWN, 0);

constexpr ConditionId traffic_unknown(std::uint16_t server) {
  return condition_id(wire::Condition::SERVER_TRAFFIC_UNKNOWN, server);
}

class Observers : public testing::Test {
 protected:
  Observers() {
    roster_.level = newest_level();
    for (std::uint16_t index = 0; index < 3; ++index) {
      roster_.servers.push_back({.id = server_id(index)});
      roster_.replicas.push_back({.id = allocator_id(index)});
      start_observer(allocator_id(index));
    }
    run(30s + 200ms);
  }

  void kill(NodeId node) {
    region.kill(node);
    observers_.erase(node);
  }

  void start(NodeId node) {
    region.start(node);
    if (node.role == Role::kAllocator) start_observer(node);
  }

  void cut(NodeId node, bool is_cut) {
    region.cut_off(node, is_cut);
    is_cut ? unheard.insert(node).second : unheard.erase(node);
  }

  void run(Duration span) {
    for (; span > 0s; span -= 100ms) {
      region.run(100ms);
      for (const bool is_slow = random() % 3 == 0; !is_slow && !unsaved_.empty(); unsaved_.pop_front()) {
        log.add_observations(unsaved_.front().first, log.newest().version, roster_);
        unsaved_.front().second();
        ++reports;
      }
      for (auto& [replica, observer] : observers_) {
        if (is_survivor_late && replica == kSurvivor) continue;
        const Look seen = look_of(replica);
        region.hub(replica.index).set_silent(silent_nodes(seen.fleet));
        observer.watch(seen, region.hub(replica.index));
      }
    }
  }

  std::vector<Episode> logged(ConditionId id) { return telemetry::episodes_after({}, log)[id]; }

  telemetry::FakeRegion region{3, 3};
  std::optional<NodeId> leader = allocator_id(1);
  std::set<NodeId> unheard;
  bool is_survivor_late = false;
  EventLog log;
  int reports = 0;
  std::minstd_rand random;

 private:
  void start_observer(NodeId replica) {
    observers_.try_emplace(replica, [this](const wire::Command& command, const std::function<void()>& done) {
      wire::Observations report;
      ASSERT_TRUE(report.ParseFromString(command.observations()));
      unsaved_.emplace_back(report, done);
    });
  }

  Look look_of(NodeId replica) {
    const auto heard = [&](NodeId node) {
      return Duration(region.is_up(node) && (node == replica || !unheard.contains(node)) ? 0s : 60s);
    };
    Look seen{.at = region.time_at(replica),
              .serving = true,
              .region = roster_,
              .events = log.share(),
              .leads = leader == replica};
    seen.fleet.self = replica;
    seen.fleet.leader = seen.fleet.owner = leader;
    for (const RosterEntry& server : roster_.servers) {
      FleetServer& entry =
          seen.fleet.servers.emplace_back(FleetServer{.id = server.id, .state = ServerState::kActive});
      entry.last_heard = heard(server.id);
      entry.leased = leader && region.is_up(server.id);
    }
    for (const ReplicaEntry& other : roster_.replicas)
      seen.fleet.replicas.push_back({.id = other.id, .last_heard = heard(other.id)});
    return seen;
  }

  Region roster_;
  std::deque<std::pair<wire::Observations, std::function<void()>>> unsaved_;
  std::map<NodeId, Observer> observers_;
};

}  // namespace tidegate::monitor

// The replicas' observers through outages and changes of leader, in simulated time.
#include "monitor/observer.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "support/known_issue.h"
#include "telemetry/fake_region.h"
#include "telemetry/rates/episodes.h"

namespace tidegate::telemetry {

void PrintTo(const Episode& episode, std::ostream* out) {  // NOLINT(readability-identifier-naming)
  *out << episode.from / 1000 - FakeRegion::kStart << " to " << episode.until / 1000 - FakeRegion::kStart;
}

}  // namespace tidegate::telemetry

namespace tidegate::monitor {
namespace {

using telemetry::Episode;
using testing::ElementsAre;

constexpr NodeId kSurvivor = allocator_id(0);
constexpr telemetry::Line kFlood{.key = telemetry::key_of(1, Direction::kIngress),
                                 .offered = 2000,
                                 .forwarded = 1000,
                                 .dropped = {1000},
                                 .cap = Rate{8000}};
constexpr ConditionId kFull = condition_id(wire::Condition::CAP_FULL, kFlood.key);

class Observers : public testing::Test {
 protected:
  Observers() {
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

  void run(Duration span) {
    for (; span > 0s; span -= 100ms) {
      region.run(100ms);
      for (const bool is_slow = random() % 3 == 0; !is_slow && !unsaved_.empty(); unsaved_.pop_front()) {
        log.add_observations(unsaved_.front().first, log.newest().version, roster_);
        unsaved_.front().second();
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

// A cap has been full for a minute: on s1, and then on s0.
class NewLeader : public Observers {
 protected:
  NewLeader() {
    for (const std::uint16_t index : {1, 0}) {
      region.stop_traffic();
      region.offer(server_id(index), kFlood);
      run(30s);
    }
  }

  void elect() {
    kill(allocator_id(1));
    leader = allocator_id(2);
  }

  void expect_that_it_stays_full_on(NodeId server) {
    region.offer(server, kFlood);
    run(30s);
    EXPECT_THAT(logged(kFull), ElementsAre(Episode{began * 1000}));
  }

  const telemetry::Second began = region.now();
};

TEST_F(NewLeader, EndsNothingThatADeadServerMayHaveCarried) {
  kill(server_id(0));
  elect();
  run(4s);
  expect_that_it_stays_full_on(server_id(2));
}

TEST_F(NewLeader, NorOneThatHasLostItsDisk) {
  region.wipe(server_id(0));
  start(server_id(0));
  run(5s);
  elect();
  expect_that_it_stays_full_on(server_id(0));
}

TEST_F(NewLeader, NorOneThatHasLeft) {
  region.drain(server_id(0));
  run(3s);
  region.remove_server(server_id(0));
  elect();
  expect_that_it_stays_full_on(server_id(2));
}

TEST_F(NewLeader, NorOneWhoseBeginningTheLogHasForgotten) {
  wire::Event change;
  change.set_unix_ms(1000 * (began + 1));
  change.set_group(std::string(EventLog::kMostBytes / 2, 'x'));
  for (const std::uint64_t version : {1, 2}) log.add_change(version, change);
  elect();
  run(30s);
  EXPECT_THAT(logged(kFull), ElementsAre());
}

TEST_F(NewLeader, NorAfterAllReplicasWereCutOff) {
  const auto cut = [&](NodeId node, bool is_cut) {
    region.cut_off(node, is_cut);
    is_cut ? unheard.insert(node).second : unheard.erase(node);
  };
  leader.reset();
  for (const std::uint16_t index : {0, 1, 2}) cut(server_id(index), true);
  run(25s);
  for (const std::uint16_t index : {2, 1, 0}) {
    cut(server_id(index), false);
    run(300ms);
  }
  leader = allocator_id(1);
  expect_that_it_stays_full_on(server_id(0));
  EXPECT_THAT(logged(condition_id(server_id(0))), ElementsAre());
}

TEST_F(NewLeader, NorIfItWasOnTheDeadServerOnlyBriefly) {
  for (const std::uint16_t index : {2, 0}) {
    region.stop_traffic();
    region.offer(server_id(index), kFlood);
    run(15s);
  }
  kill(server_id(0));
  elect();
  expect_that_it_stays_full_on(server_id(2));
}

TEST_F(NewLeader, StillDatesAnEndThatTheOthersShow) {
  region.stop_traffic();
  run(6s);
  kill(server_id(2));
  elect();
  run(30s);
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{began * 1000, (began + 60) * 1000}));
}

TEST_F(NewLeader, KeepsApartEpisodesBetweenWhichAServerWasStoppedInOrder) {
  region.stop_traffic();
  run(6s);
  region.stop(server_id(2));
  run(3s);
  start(server_id(2));
  kill(allocator_id(1));
  run(6s);
  region.offer(server_id(0), kFlood);
  run(3s);
  leader = allocator_id(2);
  run(30s);
  EXPECT_THAT(logged(kFull),
              ElementsAre(Episode{began * 1000, (began + 60) * 1000}, Episode{(began + 75) * 1000}));
}

TEST_F(NewLeader, KnownIssueDatesAnEndThatOnlyADeadServerShowed) {
  region.stop_traffic();
  run(6s);
  kill(server_id(0));
  elect();
  run(30s);
  const std::vector<Episode> told = logged(kFull);
  const Episode whole{began * 1000, (began + 60) * 1000};
  ASSERT_THAT(told, testing::SizeIs(1));
  ASSERT_EQ(told[0].from, whole.from);
  ASSERT_THAT(told[0].until - whole.until, testing::AllOf(testing::Ge(0), testing::Le(12'000)));
  known_issue::fails("new-leader-ends-a-full-cap", [&] { EXPECT_EQ(told[0], whole); });
}

TEST_F(NewLeader, KnownIssueKeepsApartEpisodesBetweenWhichADeadServerRan) {
  region.stop_traffic();
  run(6s);
  kill(server_id(0));
  elect();
  run(6s);
  region.offer(server_id(2), kFlood);
  run(5s);
  region.stop_traffic();
  run(30s);
  const std::vector<Episode> told = logged(kFull);
  const Episode first{began * 1000, (began + 60) * 1000};
  const Episode second{(began + 72) * 1000, (began + 77) * 1000};
  ASSERT_FALSE(told.empty());
  ASSERT_EQ((Episode{told.front().from, told.back().until}), (Episode{first.from, second.until}));
  known_issue::fails("new-leader-ends-a-full-cap", [&] { EXPECT_THAT(told, ElementsAre(first, second)); });
}

TEST_F(Observers, ThatAllRestartLookBackNoFurtherThanTheyMust) {
  run(1800s);
  for (const std::uint16_t index : {0, 1, 2}) kill(allocator_id(index));
  const telemetry::Second from = region.now();
  region.offer(server_id(0), kFlood);
  run(12s);
  for (const std::uint16_t index : {0, 1, 2}) start(allocator_id(index));
  run(3s);
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{from * 1000}));
}

TEST_F(Observers, NorThroughHoursInWhichNoServerRan) {
  for (const std::uint16_t index : {0, 1, 2}) {
    index == 0 ? region.kill(server_id(index)) : region.stop(server_id(index));
    kill(allocator_id(index));
  }
  region.run(5h);
  region.offer(server_id(0), kFlood);
  leader.reset();
  for (const std::uint16_t index : {0, 1, 2}) {
    for (const NodeId node : {server_id(index), allocator_id(index)}) region.start(node);
  }
  run(12s);
  for (const std::uint16_t index : {0, 1, 2}) start(allocator_id(index));
  leader = allocator_id(0);
  run(3s);
  EXPECT_THAT(logged(kFull), testing::SizeIs(1));
}

TEST_F(Observers, KnownIssueAnEpisodeThatWaitsForALaterOneOutlastsItsLeader) {
  for (const std::uint16_t index : {0, 1, 2}) kill(allocator_id(index));
  for (const Duration pause : {2s, 16s}) {
    region.stop_traffic();
    run(pause);
    region.offer(server_id(0), kFlood);
    run(5s);
  }
  for (const std::uint16_t index : {0, 1, 2}) start(allocator_id(index));
  run(12s);
  kill(allocator_id(1));
  leader = allocator_id(2);
  region.stop_traffic();
  run(30s);
  std::int64_t told_ms = 0;
  for (const Episode& episode : logged(kFull)) told_ms += episode.until - episode.from;
  ASSERT_GE(told_ms, 5000);
  known_issue::fails("outage-garbles-events", [&] { EXPECT_EQ(told_ms, 10'000); });
}

// For 25 s no replica hears s0, which forwards on. The leader stays.
class CutServer : public Observers {
 protected:
  std::vector<Episode> episodes_through_the_cut() {
    region.cut_off(server_id(0), true);
    unheard.insert(server_id(0));
    region.offer(server_id(0), kFlood);
    run(25s);
    region.cut_off(server_id(0), false);
    unheard.clear();
    run(5s);
    region.stop_traffic();
    run(30s);
    kill(allocator_id(1));
    leader = allocator_id(2);
    run(30s);
    std::vector<Episode> told = logged(kFull);
    std::ranges::sort(told, {}, &Episode::from);
    return told;
  }

  void expect_each_second_once(const std::vector<Episode>& told, telemetry::Second seconds) const {
    std::int64_t reached = began * 1000;
    for (const Episode& episode : told) EXPECT_EQ(std::exchange(reached, episode.until), episode.from);
    EXPECT_EQ(reached, (began + seconds) * 1000);
  }

  const telemetry::Second began = region.now();
};

TEST_F(CutServer, HasItsTimeToldThoughTheCapIsStillFullAsItReturns) {
  expect_each_second_once(episodes_through_the_cut(), 30);
}

TEST_F(CutServer, KnownIssueSplitsNoEpisode) {
  region.offer(server_id(0), kFlood);
  run(10s);
  const std::vector<Episode> told = episodes_through_the_cut();
  expect_each_second_once(told, 40);
  ASSERT_LE(told.size(), 3);
  known_issue::fails("cut-denies-an-episode", [&] { EXPECT_THAT(told, testing::SizeIs(1)); });
}

// Only a0 runs.
class Survivor : public Observers {
 protected:
  Survivor() {
    leader.reset();
    kill(allocator_id(1));
    kill(allocator_id(2));
    run(10s);
  }

  Episode lose_a_server_for_a_while() {
    const telemetry::Second from = region.now();
    kill(server_id(2));
    run(10s);
    start(server_id(2));
    run(10s);
    return {from * 1000, (from + 10) * 1000};
  }

  void end_outage(NodeId next_leader) {
    start(allocator_id(1));
    start(allocator_id(2));
    leader = next_leader;
    run(60s);
  }
};

// By then a new leader's usual look back does not reach it.
TEST_F(Survivor, ThatRestartsTellsOfACapThatWasFullLongBefore) {
  const telemetry::Second from = region.now();
  region.offer(server_id(0), kFlood);
  run(5s);
  region.stop_traffic();
  run(400s);
  kill(kSurvivor);
  start(kSurvivor);
  end_outage(kSurvivor);
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{from * 1000, (from + 5) * 1000}));
}

TEST_F(Survivor, ThatRestartsTwiceTellsOfNodes) {
  std::vector<Episode> episodes;
  for (int restart = 0; restart < 2; ++restart) {
    episodes.push_back(lose_a_server_for_a_while());
    kill(kSurvivor);
    start(kSurvivor);
    run(5s);
  }
  end_outage(kSurvivor);
  kill(kSurvivor);
  start(kSurvivor);
  run(10s);
  EXPECT_EQ(logged(condition_id(server_id(2))), episodes);
  EXPECT_THAT(logged(condition_id(allocator_id(2))),
              ElementsAre(testing::Field(&Episode::until, testing::Lt(Episode::kOpen))));
}

TEST_F(Survivor, DatesAReturnThoughAnotherReplicaLeads) {
  std::vector<Episode> episodes(6);
  for (Episode& episode : episodes) episode = lose_a_server_for_a_while();
  end_outage(allocator_id(1));
  EXPECT_EQ(logged(condition_id(server_id(2))), episodes);
}

class SurvivorAndNewLeader : public Survivor, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, SurvivorAndNewLeader, testing::Range(1, 41));

TEST_P(SurvivorAndNewLeader, TellOfEachEpisodeOnce) {
  random.seed(GetParam());
  std::vector<Episode> episodes(1 + random() % 4);
  for (Episode& episode : episodes) {
    run(1s * (12 + random() % 5));
    episode.from = 1000 * region.now();
    region.offer(server_id(0), kFlood);
    run(1s * (1 + random() % 12));
    region.stop_traffic();
    episode.until = 1000 * region.now();
  }
  run(100ms * (random() % 150));
  for (const std::uint16_t index : {1, 2}) start(allocator_id(index));
  leader = allocator_id(1);
  is_survivor_late = true;
  run(100ms * (random() % 15));
  is_survivor_late = false;
  run(30s);
  std::vector<Episode> told = logged(kFull);
  std::ranges::sort(told, {}, &Episode::from);
  ASSERT_EQ(told.size(), episodes.size());
  // See Conditions.KnownIssueABeginningThatWasUnheardKeepsItsTime.
  if (told.back().from < told.back().until)
    told.back().from = std::min(told.back().from, episodes.back().from);
  EXPECT_EQ(told, episodes);
}

TEST_F(Survivor, KnownIssueTellsOfNodesThoughTheOthersAreBackFirst) {
  const Episode episode = lose_a_server_for_a_while();
  kill(kSurvivor);
  end_outage(allocator_id(1));
  start(kSurvivor);
  run(30s);
  const std::vector<Episode> told = logged(condition_id(server_id(2)));
  ASSERT_THAT(told, testing::IsSubsetOf({episode})) << "it invents nothing";
  known_issue::fails("restarted-survivor-loses-events", [&] { EXPECT_THAT(told, ElementsAre(episode)); });
}

}  // namespace
}  // namespace tidegate::monitor

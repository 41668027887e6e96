// The replicas' observers through outages and changes of leader, in simulated time.
#include "watch/observer.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "support/known_issue.h"
#include "telemetry/events/cap_watch.h"
#include "telemetry/fake_region.h"
#include "telemetry/true_history.h"
#include "wire/levels.h"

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
constexpr ConditionId kAllUnknown = condition_id(wire::Condition::ALL_TRAFFIC_UNKNOWN, 0);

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

TEST_F(Observers, TellOfAFullCapWithinThreeSecondsAndOfItsEndTenLater) {
  const telemetry::Second from = region.now();
  region.offer(server_id(0), kFlood);
  run(2500ms);
  EXPECT_TRUE(log.is_open(kFull));
  run(2500ms);
  region.stop_traffic();
  run(11500ms);
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{from * 1000, (from + 5) * 1000}));
  EXPECT_EQ(log.observed(), 2);
}

TEST_F(Observers, WriteTwiceAMinuteWhileNothingChanges) {
  region.offer(server_id(0), kFlood);
  run(10s);
  reports = 0;
  run(300s);
  EXPECT_EQ(reports, 10);
}

TEST_F(Observers, KeepACapFullThatLosesMostOfItsRoomInAnOutage) {
  const telemetry::Second from = region.now();
  region.offer(server_id(0), kFlood);
  run(5s);
  telemetry::Line starved{.key = kFlood.key, .offered = 1500, .forwarded = 125, .cap = kFlood.cap};
  starved.dropped[static_cast<std::size_t>(DropCause::kNoLease)] = 1375;
  region.offer(server_id(0), starved);
  run(30s);
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{from * 1000}));
  EXPECT_THAT(logged(condition_id(wire::Condition::PROVIDER_DROPS, kFlood.key)),
              ElementsAre(Episode{(from + 5) * 1000}));
}

TEST_F(Observers, MissNothingOfAServerThatIsRestartedInOrder) {
  const telemetry::Second from = region.now();
  region.offer(server_id(0), kFlood);
  region.stop(server_id(2));
  run(15s);
  start(server_id(2));
  run(20s);
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{from * 1000}));
  EXPECT_THAT(logged(traffic_unknown(2)), ElementsAre());
}

TEST_F(Observers, KnownIssueNorOfAnIdleOneThatIsBackAtOnce) {
  for (int tenth = 0; tenth < 10; ++tenth) {
    region.stop(server_id(2));
    run(100ms);
    start(server_id(2));
    run(15s);
  }
  known_issue::fails("maintenance-looks-unknown",
                     [&] { EXPECT_THAT(logged(traffic_unknown(2)), ElementsAre()); });
}

TEST_F(Observers, MissNothingOfARemovedServerWhoseProcessStartsAgain) {
  region.drain(server_id(2));
  run(10s);
  region.remove_server(server_id(2));
  run(3s);
  region.stop(server_id(2));
  run(20s);
  const auto before = logged(traffic_unknown(2));
  start(server_id(2));
  region.offer(server_id(2), kFlood);
  run(20s);
  EXPECT_EQ(logged(traffic_unknown(2)), before);
}

TEST_F(Observers, TellOfTheLastSecondsOfAServerThatStaysStopped) {
  const telemetry::Second from = region.now();
  region.offer(server_id(2), kFlood);
  run(1s);
  region.stop(server_id(2));
  run(40s);
  EXPECT_THAT(logged(traffic_unknown(2)), ElementsAre());
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{from * 1000, (from + 2) * 1000}));
  EXPECT_FALSE(log.after(log.before_last(1), 1).at(0)->event().condition().uncertain());
}

TEST_F(Observers, MissOnlyTheLastSecondsOfAVeryBusyServerThatStaysStopped) {
  for (telemetry::Serial serial = 1; serial <= 5000; ++serial)
    region.offer(server_id(2), telemetry::passing(telemetry::key_of(serial, Direction::kIngress), 1000));
  run(10s);
  const telemetry::Second stopped = region.now();
  region.stop(server_id(2));
  run(40s);
  EXPECT_THAT(logged(traffic_unknown(2)), ElementsAre(Episode{(stopped - 1) * 1000, (stopped + 1) * 1000}));
}

TEST_F(Observers, WaitForACrashedServerOnlyUntilItIsBack) {
  const telemetry::Second from = region.now();
  kill(server_id(2));
  region.offer(server_id(0), kFlood);
  run(4s);
  start(server_id(2));
  run(4s);
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{from * 1000}));
  run(12s);
  EXPECT_THAT(logged(traffic_unknown(2)), ElementsAre(Episode{from * 1000, (from + 5) * 1000}));
}

// Until then it may be cut off, and have records that date the beginning earlier.
TEST_F(Observers, KnownIssueAreNotDelayedByADeadServer) {
  kill(server_id(2));
  region.offer(server_id(0), kFlood);
  Duration delay{};
  for (; !log.is_open(kFull) && delay < 40s; delay += 100ms) run(100ms);
  ASSERT_LE(delay, 32s);
  known_issue::fails("maintenance-looks-unknown", [&] { EXPECT_LE(to_seconds(delay), 5); });
}

TEST_F(Observers, ArePromptAgainOnceTheyHaveGivenADeadServerUp) {
  kill(server_id(2));
  run(40s);
  kill(allocator_id(1));
  leader = allocator_id(2);
  region.offer(server_id(0), kFlood);
  run(3s);
  EXPECT_TRUE(log.is_open(kFull));
  EXPECT_TRUE(log.is_open(traffic_unknown(2)));
}

TEST_F(Observers, EndNothingWhileARunningServersDiskIsFull) {
  const telemetry::Second from = region.now();
  region.offer(server_id(0), kFlood);
  run(5s);
  region.fill_disk(server_id(0), true);
  run(90s);
  kill(allocator_id(1));
  leader = allocator_id(2);
  run(60s);
  region.fill_disk(server_id(0), false);
  run(30s);
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{from * 1000}));
  EXPECT_THAT(logged(traffic_unknown(0)), testing::SizeIs(1));
}

TEST_F(Observers, KeepToTheLimitAndCatchUpWhenThousandsOfCapsFlap) {
  for (int second = 0; second < 700; ++second) {
    region.stop_traffic();
    telemetry::Line line = kFlood;
    for (telemetry::Serial serial = 1 + second % 15; serial <= 3000; serial += 15) {
      line.key = telemetry::key_of(serial, Direction::kIngress);
      region.offer(server_id(0), line);
    }
    run(1s);
  }
  EXPECT_LE(log.observed(), kObservationBurst + 700 * kObservationsPerSecond);
  EXPECT_GT(log.final_until(), region.now() - 320);
  EXPECT_THAT(logged(kAllUnknown), testing::Not(testing::IsEmpty()));
  kill(server_id(2));
  run(2s);
  EXPECT_TRUE(log.is_open(condition_id(server_id(2)))) << "events about nodes go first";
  start(server_id(2));
  region.stop_traffic();
  run(400s);
  EXPECT_THAT(log.open_conditions(), ElementsAre());
}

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
    run(60s);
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
  run(45s);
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

TEST_F(NewLeader, CallsAnEndUncertainThatOnlyADeadServerCouldDate) {
  region.stop_traffic();
  run(6s);
  kill(server_id(0));
  elect();
  run(45s);
  EXPECT_THAT(logged(kFull), ElementsAre(testing::Field(&Episode::until, testing::Le((began + 60) * 1000))));
  EXPECT_TRUE(log.after(log.before_last(1), 1).at(0)->event().condition().uncertain());
  EXPECT_THAT(logged(traffic_unknown(0)),
              ElementsAre(testing::Field(&Episode::from, testing::Le(logged(kFull).at(0).until))));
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

TEST_F(Observers, TellAnOutagesEpisodesThoughTheFirstLeaderAfterItLeaves) {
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
  EXPECT_EQ(told_ms, 5000 + 17'000);
}

// For a while no replica hears s0, which forwards on. The leader stays.
class CutServer : public Observers {
 protected:
  void flood_through_a_cut_of(Duration length) {
    cut(server_id(0), true);
    region.offer(server_id(0), kFlood);
    run(length);
    cut(server_id(0), false);
    run(5s);
    region.stop_traffic();
    run(30s);
    kill(allocator_id(1));
    leader = allocator_id(2);
    run(30s);
  }

  const telemetry::Second began = region.now();
};

TEST_F(CutServer, HasItsTimeToldThoughTheCapIsStillFullAsItReturns) {
  flood_through_a_cut_of(25s);
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{began * 1000, (began + 30) * 1000}));
}

TEST_F(CutServer, SplitsNoEpisode) {
  region.offer(server_id(0), kFlood);
  run(10s);
  flood_through_a_cut_of(25s);
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{began * 1000, (began + 40) * 1000}));
  EXPECT_THAT(logged(traffic_unknown(0)), ElementsAre());
}

TEST_F(CutServer, ThatStaysAwayLongHasItsTrafficCalledUnknown) {
  flood_through_a_cut_of(60s);
  EXPECT_THAT(logged(traffic_unknown(0)), ElementsAre(Episode{(began - 1) * 1000, (began + 59) * 1000}));
  EXPECT_THAT(logged(kFull), ElementsAre(Episode{began * 1000, (began + 65) * 1000}));
}

TEST_F(CutServer, ThatStaysAwayLongHasItsDropsToldAsItReturns) {
  telemetry::Line starved{.key = kFlood.key, .offered = 500, .cap = kFlood.cap};
  starved.dropped[static_cast<std::size_t>(DropCause::kNoLease)] = starved.offered;
  cut(server_id(0), true);
  region.offer(server_id(0), starved);
  run(5s);
  region.stop_traffic();
  run(200s);
  cut(server_id(0), false);
  run(3s);
  EXPECT_THAT(logged(condition_id(wire::Condition::PROVIDER_DROPS, kFlood.key)),
              ElementsAre(Episode{began * 1000, (began + 5) * 1000}));
}

TEST_F(CutServer, ThatStaysAwayThroughAnElectionHasItsDropsToldAsItReturns) {
  telemetry::Line starved{.key = kFlood.key, .offered = 500, .cap = kFlood.cap};
  starved.dropped[static_cast<std::size_t>(DropCause::kNoLease)] = starved.offered;
  cut(server_id(0), true);
  region.offer(server_id(0), starved);
  run(5s);
  region.stop_traffic();
  run(100s);
  leader = allocator_id(2);
  run(100s);
  cut(server_id(0), false);
  run(3s);
  EXPECT_THAT(logged(condition_id(wire::Condition::PROVIDER_DROPS, kFlood.key)),
              ElementsAre(Episode{began * 1000, (began + 5) * 1000}));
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
  EXPECT_EQ(logged(kFull), episodes);
}

TEST_F(Survivor, TellsOfNodesThoughTheOthersAreBackFirst) {
  const Episode episode = lose_a_server_for_a_while();
  kill(kSurvivor);
  end_outage(allocator_id(1));
  start(kSurvivor);
  run(30s);
  EXPECT_THAT(logged(condition_id(server_id(2))), ElementsAre(episode));
}

TEST_F(Survivor, ThatComesBackLastTellsOfNoNodeWhoseReturnItMissed) {
  kill(server_id(2));
  run(10s);
  kill(kSurvivor);
  start(server_id(2));
  end_outage(allocator_id(1));
  start(kSurvivor);
  run(30s);
  EXPECT_THAT(logged(condition_id(server_id(2))), ElementsAre());
}

TEST_F(Survivor, OrNoneAtAllHasTheOutageLoggedAsUnwatched) {
  const telemetry::Second from = region.now() - 10;
  kill(kSurvivor);
  const telemetry::Second until = lose_a_server_for_a_while().until / 1000 + 10;
  end_outage(allocator_id(1));
  ASSERT_THAT(logged(telemetry::kNodesUnknown), testing::SizeIs(1));
  const Episode span = logged(telemetry::kNodesUnknown)[0];
  EXPECT_THAT(from - span.from / 1000, testing::AllOf(testing::Ge(0), testing::Le(telemetry::kMarkStep + 2)));
  EXPECT_THAT(span.until / 1000 - until, testing::AllOf(testing::Ge(0), testing::Le(2)));
}

TEST_F(Observers, LogNoUnwatchedTimeForAnOrdinaryElection) {
  kill(allocator_id(1));
  leader.reset();
  run(3s);
  leader = allocator_id(2);
  run(30s);
  EXPECT_THAT(logged(telemetry::kNodesUnknown), ElementsAre());
}

TEST_F(Observers, LogNoUnwatchedTimeAsTheyAreRestartedInTurn) {
  run(50s);
  kill(allocator_id(2));
  start(allocator_id(2));
  run(3s);
  leader = allocator_id(2);
  run(10s);
  ASSERT_FALSE(log.is_open(telemetry::kNodesUnknown));
  EXPECT_THAT(logged(telemetry::kNodesUnknown), ElementsAre());
}

TEST_F(Observers, DoNotWaitForAnIdleServerThatWasStoppedInOrder) {
  run(10s);
  region.stop(server_id(2));
  region.offer(server_id(0), kFlood);
  run(5s);
  EXPECT_TRUE(log.is_open(kFull));
}

// Three caps fill and ease at random on all servers, while nodes fail. With even seeds, records are lost too.
class RandomFaults : public Observers, public testing::WithParamInterface<int> {
 protected:
  void play(int seconds) {
    for (; seconds > 0; --seconds) {
      region.stop_traffic();
      for (std::uint16_t cap = 0; cap < 3; ++cap) {
        telemetry::Line line = kFlood;
        line.key = telemetry::key_of(1 + cap, Direction::kIngress);
        if (random() % 12 == 0) places_[cap] = random() % 6;
        if (places_[cap] >= 3 || !region.is_up(server_id(places_[cap]))) continue;
        region.offer(server_id(places_[cap]), line);
        history.note(condition_id(wire::Condition::CAP_FULL, line.key), region.now());
      }
      run(1s);
    }
  }

  void take_away(const std::vector<NodeId>& nodes, int seconds) {
    for (const NodeId node : nodes) kill(node);
    if (leader && !region.is_up(*leader)) leader.reset();
    play(1 + seconds);
    for (const NodeId node : nodes) start(node);
    play(3);
    leader = allocator_id(random() % 3);
  }

  void inject_a_fault(bool loses_records) {
    const NodeId server = server_id(random() % 3);
    const int seconds = static_cast<int>(random() % (loses_records ? 60 : 20));
    switch (random() % (loses_records ? 6 : 4)) {
      case 0:
        return take_away({*leader}, 1);
      case 1:
        return take_away({allocator_id(0), allocator_id(1), allocator_id(2)}, 5 * seconds);
      case 2:
      case 3:
        cut(server, true);
        random() % 2 == 0 ? play(seconds) : take_away({*leader}, seconds);
        return cut(server, false);
      case 4:
        return take_away({server}, seconds);
      default:
        return take_away({server, *leader}, seconds);
    }
  }

  telemetry::TrueHistory history;

 private:
  std::array<std::uint16_t, 3> places_{0, 1, 5};  // A server, or none.
};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaults, testing::Range(1, 31));

TEST_P(RandomFaults, LeaveEveryEventTrueOrSaidToBeUncertain) {
  random.seed(GetParam());
  const bool loses_records = GetParam() % 2 == 0;
  for (int fault = 0; fault < 12; ++fault) {
    inject_a_fault(loses_records);
    play(static_cast<int>(2 + random() % 30));
  }
  region.stop_traffic();
  run(60s);
  history.check(log, /*may_be_unknown=*/loses_records);
}

}  // namespace
}  // namespace tidegate::monitor

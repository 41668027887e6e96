// The replicas' observers through outages and changes of leader.
#include "monitor/observers.h"

namespace tidegate::monitor {
namespace {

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

TEST_F(NewLeader, EndsNothingThatAServerWithALostDiskMayHaveCarried) {
  region.wipe(server_id(0));
  start(server_id(0));
  run(5s);
  elect();
  expect_that_it_stays_full_on(server_id(0));
}

TEST_F(NewLeader, EndsNothingThatAServerWhichHasLeftMayHaveCarried) {
  region.drain(server_id(0));
  run(3s);
  region.remove_server(server_id(0));
  elect();
  expect_that_it_stays_full_on(server_id(2));
}

TEST_F(NewLeader, EndsNoEpisodeWhoseBeginningTheLogHasForgotten) {
  wire::Event change;
  change.set_unix_ms(1000 * (began + 1));
  change.set_group(std::string(EventLog::kMostBytes / 2, 'x'));
  for (const std::uint64_t version : {1, 2}) log.add_change(version, change);
  elect();
  run(30s);
  EXPECT_THAT(logged(kFull), ElementsAre());
}

TEST_F(NewLeader, EndsNothingAfterAllReplicasWereCutOff) {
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

TEST_F(NewLeader, EndsNothingThatWasOnADeadServerOnlyBriefly) {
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

TEST_F(Observers, DoNotLookBackThroughHoursInWhichNoServerRan) {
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

TEST_F(Survivor, AnOutageWithoutOneIsLoggedAsUnwatched) {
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

}  // namespace
}  // namespace tidegate::monitor

// The replicas' observers while servers fail.
#include "monitor/observers.h"
#include "support/known_issue.h"

namespace tidegate::monitor {
namespace {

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

TEST_F(Observers, KnownIssueMissNothingOfAnIdleServerThatIsBackAtOnce) {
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

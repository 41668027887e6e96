// Writers that would outrun the servers' links.
#include <fmt/format.h>

#include <set>

#include "node/small_region.h"
#include "support/known_issue.h"

namespace tidegate::test {
namespace {

struct Path {
  Duration round_trip = 2ms;
  double mbps = 10'000;  // Of the feed to one server. Heartbeats do not queue behind it.
  double loss = 0;       // Of whole messages of the feed.
};

class BusyWriters : public SmallRegion {
 protected:
  // Each replaces a group of its own again and again, as soon as it has an answer.
  struct Writer {
    std::size_t members = 0;
    bool waits = false;
  };

  void SetUp() override {
    found();
    filter = [this](NodeId from, NodeId to, const wire::Envelope& message) {
      if (from.role != to.role) carry(from, to, message);
      return from.role == to.role;
    };
  }

  void carry(NodeId from, NodeId to, const wire::Envelope& message) {
    const NodeId server = to.role == Role::kServer ? to : from;
    const Path& path = paths.at(server.index);
    Instant leaves = now;
    if (message.has_feed() && to == server) {
      if (std::bernoulli_distribution(path.loss)(random)) return;
      const Duration takes = from_seconds(8e-6 * static_cast<double>(message.ByteSizeLong()) / path.mbps);
      leaves = link_free_at[to] = std::max(now, link_free_at[to]) + takes;
    }
    in_flight.emplace(leaves + path.round_trip / 2, [=, this] {
      hosts.at(to).visit([&](auto& node) {
        if (node.admits(now, from, message)) node.receive(now, from, message);
      });
    });
  }

  void add_writers(std::size_t count, std::size_t members) {
    writers.insert(writers.end(), count, {members});
  }

  void write(std::size_t index) {
    writers[index].waits = true;
    const std::size_t members = writers[index].members;
    const auto done = [=, this](Instant, const auto& result) {
      writers[index].waits = false;
      if (!result.ok()) return ++refused[members];
      acknowledged.emplace(result->version(), now);
      return ++saved[members];
    };
    const wire::GroupChange change = put_scattered(fmt::format("w{}", index), members, random());
    a(static_cast<int>(index % 3)).allocator->submit(now, batch({change}), done);
  }

  void play(Duration span) {
    for (const Instant end = now + span; now < end; run(kStep)) {
      while (!in_flight.empty() && in_flight.begin()->first <= now)
        in_flight.extract(in_flight.begin()).mapped()();
      for (std::size_t i = 0; i < writers.size(); ++i) {
        if (!writers[i].waits) write(i);
      }
      watch_servers();
    }
  }

  void watch_servers() {
    for (const int server : watched) {
      const ServerStatus status = s(server).server->status(now);
      if (status.lease_state != LeaseState::kLeased) unleased += kStep;
      const auto lacked = acknowledged.upper_bound(status.applied_version);
      if (lacked != acknowledged.end()) slowest_to_bind = std::max(slowest_to_bind, now - lacked->second);
    }
  }

  std::array<Path, 3> paths;
  std::set<int> watched{0, 1, 2};
  std::vector<Writer> writers;
  std::map<std::size_t, int> saved;  // By the number of members.
  std::map<std::size_t, int> refused;
  std::map<ConfigVersion, Instant> acknowledged;
  Duration slowest_to_bind{};
  Duration unleased{};
  std::map<NodeId, Instant> link_free_at;
  std::multimap<Instant, std::function<void()>> in_flight;
};

struct Flood {
  Path path;
  std::size_t writers = 0;  // Of each size.
  std::vector<std::size_t> members;
};

class WriteFlood : public BusyWriters, public testing::WithParamInterface<Flood> {};

TEST_P(WriteFlood, EndsNoLeaseAndEveryAcknowledgedWriteBindsInTime) {
  paths.fill(GetParam().path);
  play(1s);
  for (const std::size_t members : GetParam().members) add_writers(GetParam().writers, members);
  play(5s);
  EXPECT_EQ(unleased / 1ms, 0);
  EXPECT_LT(slowest_to_bind / 1ms, 1000);
  for (const std::size_t members : GetParam().members) EXPECT_GE(saved[members], 5) << members;
}

// Groups of over 1,000 of these members are heavy.
INSTANTIATE_TEST_SUITE_P(Paths, WriteFlood,
                         testing::Values(Flood{{40ms, 100}, 9, {400}}, Flood{{2ms, 5}, 300, {400}},
                                         Flood{{100ms, 20}, 30, {100}}, Flood{{20ms, 1}, 30, {5}},
                                         Flood{{40ms, 20, 0.05}, 9, {400}}, Flood{{10ms, 20}, 6, {3000}},
                                         Flood{{40ms, 10}, 9, {1, 400, 2000}}));

TEST_F(BusyWriters, AWriteThatTakesSecondsToFetchIsAcknowledgedOnlyThen) {
  paths.fill({20ms, 4});
  add_writers(1, 100'000);
  play(6s);
  EXPECT_EQ(saved[100'000], 1);
  EXPECT_LT(slowest_to_bind / 1ms, 1000);
}

TEST_F(BusyWriters, AHeavyChangeIsRefusedRatherThanOverrunAServerThatMakesRoom) {
  filter = [this](NodeId from, NodeId to, wire::Envelope message) {
    if (from != server_id(0) || !message.lease().has_heartbeat()) return true;
    message.mutable_lease()->mutable_heartbeat()->set_unprepared(1);
    carry(from, to, message);
    return false;
  };
  add_writers(1, 100'000);
  play(3s);
  EXPECT_EQ(saved[100'000], 0);
  EXPECT_EQ(refused[100'000], 1);
}

TEST_F(BusyWriters, ThousandsOfSmallWritesASecondPassOnALongPath) {
  paths.fill({100ms});
  play(1s);
  add_writers(9, 1);
  play(2s);
  EXPECT_GT(saved[1], 4000);
  EXPECT_EQ(refused[1], 0);
}

TEST_F(BusyWriters, OneSlowServerSlowsWritesAndKeepsItsLease) {
  paths[0] = {40ms, 5};
  add_writers(9, 400);
  play(5s);
  EXPECT_GT(saved[400], 50);
  EXPECT_EQ(unleased / 1ms, 0);
}

TEST_F(BusyWriters, OneServerThatGetsNothingDoesNotStopWrites) {
  paths[0].loss = 1;
  watched = {1, 2};
  add_writers(3, 400);
  add_writers(3, 1);
  play(2s);
  saved.clear();
  play(2s);
  EXPECT_GE(saved[400], 10);
  EXPECT_GT(saved[1], 1000);
  EXPECT_LT(slowest_to_bind / 1ms, 1000);
}

TEST_F(BusyWriters, KnownIssueAServerWithoutALeaseGetsNewChangesOnlyAfterThoseThatItMissed) {
  paths[0] = {10ms, 5, /*loss=*/1};
  watched = {0};
  add_writers(9, 400);
  play(10s);
  writers.assign(9, {0});
  paths[0].loss = 0;
  acknowledged.clear();
  slowest_to_bind = {};
  play(10s);
  EXPECT_EQ(s(0).server->status(now).lease_state, LeaseState::kLeased);
  EXPECT_LT(slowest_to_bind / 1ms, 8000);
  known_issue::fails("unleased-server-binds-late", [&] { EXPECT_LT(slowest_to_bind / 1ms, 2000); });
}

TEST_F(BusyWriters, RestartedServersCatchUpOnSlowLinks) {
  paths.fill({10ms, 5});
  add_writers(90, 400);
  play(3s);
  start({server_id(0), server_id(1)});
  play(12s);
  unleased = 0s;
  play(3s);
  EXPECT_EQ(unleased / 1ms, 0);
}

TEST_F(BusyWriters, ARestartedServerCatchesUpOnALinkSlowerThanTheOthers) {
  paths = {Path{10ms, 5}, Path{10ms, 20}, Path{10ms, 20}};
  add_writers(90, 400);
  play(3s);
  start({server_id(0)});
  play(20s);
  unleased = 0s;
  play(3s);
  EXPECT_EQ(unleased / 1ms, 0);
}

}  // namespace
}  // namespace tidegate::test

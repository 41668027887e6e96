// Books that each hold something that the other lacks.
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

constexpr Second kStart = FakeRegion::kStart;

class MergingTest : public UsageTest {
 protected:
  // Only this replica hears the server, and no replica hears another, for the server's last 20 s.
  void lose_after_it_alone_heard(NodeId replica, NodeId server) {
    for (const NodeId other : {kA0, kA1, kA2}) region.cut_link(server, other, other != replica);
    region.run(20s);
    region.wipe(server);
    for (const NodeId other : {kA0, kA1, kA2}) region.cut_link(server, other, false);
  }

  void part_replicas(bool parted) {
    for (const auto& [one, other] : {std::pair{kA0, kA1}, {kA0, kA2}, {kA1, kA2}})
      region.cut_link(one, other, parted);
  }

  // Statements are 10 s long, and each lost disk takes at most one with it.
  void expect_the_union_everywhere(Duration still_parted = 20s) {
    region.run(still_parted);
    part_replicas(false);
    run_into_next_interval(130);
    settle();
    const UsageReport first = report(0);
    EXPECT_LE(ingress(first).total_bytes, region.forwarded(kAcme));
    EXPECT_GE(ingress(first).total_bytes + 2 * 10'000, region.forwarded(kAcme));
    for (std::uint16_t replica = 1; replica < 3; ++replica) {
      EXPECT_EQ(ingress(report(replica)).bytes, ingress(first).bytes) << "a" << replica;
      EXPECT_EQ(report(replica).intervals.at(0).gaps, first.intervals.at(0).gaps) << "a" << replica;
    }
  }

  void restart_with_no_room_for_spares(std::initializer_list<NodeId> replicas) {
    region.limit_spares(0);
    for (const NodeId replica : replicas) {
      region.kill(replica);
      region.start(replica);
      region.run(10s);
    }
  }

  std::int64_t spares_of(NodeId replica) {
    return region.disk(replica).integer("SELECT count(*) FROM spares WHERE start = ?", kStart);
  }
};

TEST_F(MergingTest, TwoReplicasThatEachAloneHeardAServerThatIsGoneAgree) {
  part_replicas(true);
  for (const auto& [replica, server] : {std::pair{kA0, server_id(0)}, {kA1, kS1}}) {
    lose_after_it_alone_heard(replica, server);
    region.remove_server(server);
  }
  expect_the_union_everywhere();
}

TEST_F(MergingTest, SoTheyDoIfTheyMeetAtOnce) {
  part_replicas(true);
  for (const auto& [replica, server] : {std::pair{kA0, server_id(0)}, {kA1, kS1}}) {
    lose_after_it_alone_heard(replica, server);
    region.remove_server(server);
  }
  expect_the_union_everywhere(0s);
}

TEST_F(MergingTest, SoTheyDoIfTheOtherReplicasWereCutOffFromEveryNode) {
  for (const auto& [replica, server] : {std::pair{kA0, server_id(0)}, {kA1, kS1}}) {
    region.run(15s);
    for (const NodeId other : {kA0, kA1, kA2}) region.cut_off(other, other != replica);
    region.run(15s);
    region.kill(server);
    region.remove_server(server);
    region.cut_off(replica, true);
    region.cut_off(kA1, false);
  }
  for (const NodeId replica : {kA0, kA1, kA2}) region.cut_off(replica, false);
  run_into_next_interval(100);
  EXPECT_THAT(gaps(report(0)), testing::ContainerEq(gaps(report(1))));
}

TEST_F(MergingTest, SoTheyDoWhileTheServersAreDeadAndInTheRoster) {
  part_replicas(true);
  lose_after_it_alone_heard(kA0, server_id(0));
  lose_after_it_alone_heard(kA1, kS1);
  expect_the_union_everywhere();
}

TEST_F(MergingTest, SoTheyDoIfOneServerLostTwoDisks) {
  part_replicas(true);
  for (const NodeId replica : {kA0, kA1}) {
    lose_after_it_alone_heard(replica, kS1);
    region.start(kS1);
  }
  expect_the_union_everywhere();
}

TEST_F(MergingTest, SoTheyDoIfBothHaveMoreSparesThanTheirLimit) {
  part_replicas(true);
  lose_after_it_alone_heard(kA0, server_id(0));
  lose_after_it_alone_heard(kA1, kS1);
  run_into_next_interval(100);
  restart_with_no_room_for_spares({kA0, kA1, kA2});
  expect_the_union_everywhere();
}

TEST_F(MergingTest, SparesOverTheLimitGoOnceAMajorityHasTheSameSums) {
  region.kill(kA2);
  run_into_next_interval(100);
  restart_with_no_room_for_spares({kA0, kA1});
  for (const NodeId replica : {kA0, kA1}) EXPECT_EQ(spares_of(replica), 0);
}

TEST_F(MergingTest, SparesAreKeptUntilEveryReplicaHasTheSameSums) {
  region.kill(kA2);
  run_into_next_interval(100);
  EXPECT_GT(spares_of(kA0), 0);
  region.start(kA2);
  region.run(100s);
  for (const NodeId replica : {kA0, kA1, kA2}) EXPECT_EQ(spares_of(replica), 0);
}

wire::Spare spare_of(std::uint16_t server, Span span) {
  wire::Spare spare;
  spare.set_server(server);
  spare.mutable_statement()->set_from(span.from);
  spare.mutable_statement()->set_until(span.until);
  *spare.mutable_statement()->mutable_tallies() = to_wire(Tallies{{kAcme, 1000}});
  return spare;
}

TEST(SparesTest, TheOldestGoWhenThereAreTooMany) {
  Database database(":memory:");
  SpareStatements spares(database);
  for (const Second start : {kStart, kStart + kInterval, kStart + 2 * kInterval})
    spares.keep(0, spare_of(0, {start, start + 10}).statement());
  spares.trim(spares.intervals(), database.integer("SELECT sum(length(spare)) FROM spares") - 1);
  EXPECT_THAT(spares.intervals(), testing::ElementsAre(kStart + kInterval, kStart + 2 * kInterval));
}

TEST(SparesTest, BooksWithAsManySecondsOfDifferentServersHaveDifferentDigests) {
  std::array<Coverage, 2> coverages;
  for (std::uint16_t server = 0; server < 2; ++server)
    ASSERT_TRUE(coverages[server].admit(server, {.span = {kStart, kStart + kInterval}}));
  EXPECT_NE(coverages[0].digest(), coverages[1].digest());
}

// It has 20 of the first 35 seconds, and does not say which.
TEST(SparesTest, NoneIsAddedToSecondsThatAnEarlierReleaseMayHaveBooked) {
  Database database(":memory:");
  UsageBook book(database);
  wire::Answer::Interval old;
  old.mutable_coverage()->add_servers(1);
  old.mutable_coverage()->add_reached(35);
  old.mutable_coverage()->add_covered(20);
  old.mutable_coverage()->add_stopped(false);
  old.mutable_tallies();
  book.adopt(kStart, old);
  EXPECT_TRUE(book.merge(spare_of(1, {kStart + 35, kStart + 45})));
  EXPECT_FALSE(book.merge(spare_of(1, {kStart + 35, kStart + 45})));
  EXPECT_FALSE(book.merge(spare_of(1, {kStart + 25, kStart + 35})));
}

}  // namespace
}  // namespace tidegate::telemetry

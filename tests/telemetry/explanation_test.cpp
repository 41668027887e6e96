#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/state/members.h"
#include "support/known_issue.h"
#include "telemetry/explain/ceilings.h"
#include "telemetry/fake_region.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Key kAcme = key_of(1, Direction::kIngress);
constexpr std::uint64_t kCapBytes = 10'000'000;

Line dropping(std::uint64_t forwarded, DropCause cause, std::uint64_t dropped) {
  Line line = passing(kAcme, forwarded);
  line.offered += dropped;
  line.dropped[static_cast<std::size_t>(cause)] = dropped;
  return line;
}

TEST(AttributeTest, OnlyWhatTheCapHadRoomForIsTheProvidersFault) {
  const Traffic traffic = attribute(dropping(kCapBytes - 100, DropCause::kNoLease, 5000), 0, false);
  EXPECT_EQ(traffic.dropped_by(Cause::kNoLease), 100);
  EXPECT_EQ(traffic.dropped_by(Cause::kOverCap), 4900);
  EXPECT_EQ(traffic.main_cause(), Cause::kOverCap);
}

TEST(AttributeTest, HalfASecondOverTheCapIsNobodysFault) {
  EXPECT_EQ(attribute(dropping(kCapBytes / 2, DropCause::kOverCap, kCapBytes), 0, false).dropped_below_cap(),
            0);
}

TEST(AttributeTest, AStrandedShareExplainsDropsEvenOverTheCap) {
  const Traffic traffic = attribute(dropping(kCapBytes / 2, DropCause::kOverCap, 2 * kCapBytes), 0, true);
  EXPECT_EQ(traffic.dropped_by(Cause::kStrandedShare), kCapBytes / 2);
  EXPECT_EQ(traffic.all_dropped(), 2 * kCapBytes);
}

TEST(AttributeTest, ShadowModeJudgesByWhatEnforcingWouldHavePassed) {
  Line line = dropping(kCapBytes / 2, DropCause::kBurst, kCapBytes);
  line.shadow = true;
  line.forwarded = line.offered;
  EXPECT_EQ(attribute(line, 0, false).dropped_by(Cause::kBurst), kCapBytes / 2);
}

TEST(AttributeTest, AFullSocketsEstimateIsNeitherOfferedNorOverTheCap) {
  const Traffic traffic = attribute(passing(kAcme, kCapBytes - 100), 300, false);
  EXPECT_EQ(traffic.offered, kCapBytes - 100);
  EXPECT_EQ(traffic.all_dropped(), 100);
  EXPECT_EQ(traffic.main_cause(), Cause::kFullSocket);
}

TEST(AttributeTest, AShadowGroupReallyLosesAFullSocketsBytesEvenOverItsCap) {
  Line line = dropping(kCapBytes, DropCause::kOverCap, 1000);
  line.shadow = true;
  line.forwarded = line.offered;
  const Traffic traffic = attribute(line, 300, false);
  EXPECT_EQ(traffic.dropped_by(Cause::kFullSocket), 300);
  EXPECT_EQ(traffic.dropped_by(Cause::kOverCap), 1000);
  EXPECT_TRUE(hits_shadow(Cause::kFullSocket));
}

TEST(AttributeTest, UnsentAndOversizedBytesAreBelowTheCapOnlyAsFarAsItHadRoom) {
  for (const auto loss : {&Line::unsent, &Line::too_big}) {
    Line line = passing(kAcme, kCapBytes - 100);
    line.*loss = 5000;
    line.offered += 5000;
    const Traffic traffic = attribute(line, 0, false);
    EXPECT_EQ(traffic.dropped_below_cap(), 100);
    EXPECT_EQ(traffic.all_dropped(), 5000);
  }
}

TEST(LinesTest, SurviveBeingPackedAndRefuseDamage) {
  std::mt19937_64 random(1);
  std::vector<Line> lines;
  for (Key key = 0; lines.size() < 500; key += 1 + random() % 9) {
    lines.push_back({key, random(), random(), {random(), 0, random(), 1}, 7, Rate{random()}, key % 2 == 0});
    lines.back().waited_byte_millis = random();
    lines.back().longest_wait_micros = key % 3;
  }
  const std::string packed = pack(lines);
  EXPECT_EQ(unpack(packed), lines);
  for (std::size_t size = 0; size < packed.size(); size += 97) EXPECT_FALSE(unpack(packed.substr(0, size)));
}

class ExplainTest : public testing::Test {
 protected:
  // Runs for a while, and returns the seconds that passed.
  Span run(Second seconds) {
    const Second from = region.now();
    region.run(seconds * 1s);
    return {from, region.now()};
  }

  void SetUp() override { region.run(500ms); }

  FakeRegion region{4, 3};
};

TEST_F(ExplainTest, LinesUpServersSecondsAnHourLater) {
  region.step_wall_clock(server_id(1), 1h);
  region.offer(server_id(0), passing(kAcme, 1000));
  const Span first = run(5);
  region.stop_traffic();
  region.offer(server_id(1), dropping(900, DropCause::kSliceLag, 100));
  const Span second = run(5);
  region.stop_traffic();
  run(3600);

  const Explanation explanation = region.explain(2, 1, {first.from, second.until});
  const ExplainedDirection& ingress = explanation.directions[0];
  ASSERT_EQ(ingress.seconds.size(), 10);
  for (const ExplainedSecond& each : ingress.seconds) EXPECT_EQ(each.traffic.offered, 1000);
  EXPECT_EQ(ingress.total.dropped_by(Cause::kSliceLag), 500);
  ASSERT_EQ(ingress.carriers.size(), 2);
  EXPECT_EQ(ingress.carriers[1].last.slice_ppm, 250'000);
  EXPECT_THAT(explanation.directions[1].carriers, IsEmpty());
  EXPECT_THAT(explanation.blanks, IsEmpty());
}

TEST_F(ExplainTest, FindsBothDirectionsWhereverThePagesBreak) {
  for (Key key = 3; key < 600; ++key) region.offer(server_id(0), passing(key, key));
  const Span span = run(1);
  for (Serial serial = 2; serial < 300; ++serial) {
    const Explanation explanation = region.explain(0, serial, span);
    ASSERT_EQ(explanation.directions[0].total.offered, serial * 2);
    ASSERT_EQ(explanation.directions[1].total.offered, serial * 2 + 1);
  }
}

TEST_F(ExplainTest, NamesTheServerThatAnotherReplicaSawAShareStrandedOn) {
  region.offer(server_id(0), dropping(1000, DropCause::kSliceLag, 500));
  const Second from = run(1).from;
  const std::vector<Stranding> strandings = {{kAcme, 3}, {key_of(2, Direction::kIngress), 2}};
  region.hub(1).note_strandings(region.time_at(allocator_id(1)), strandings);
  const Span span{from, run(2).until};

  const ExplainedDirection ingress = region.explain(0, 1, span).directions[0];
  EXPECT_THAT(ingress.stranded_on, ElementsAre(3));
  EXPECT_EQ(ingress.total.dropped_by(Cause::kStrandedShare), 500);
  EXPECT_EQ(ingress.total.dropped_by(Cause::kSliceLag), 1000);
}

// A server stalls for seconds 100 and 101, and wakes just before the end of 102. It reads 100 packets at
// once, and holds them into 103.
ExplainedDirection explain_a_stall(Span span) {
  Database database(":memory:");
  ServerLog log(database);
  const std::vector<Line> backlog = {passing(key_of(103, Direction::kIngress), 25'000)};
  log.append(100, {.averaged = true, .received_packets = 32, .socket_dropped_packets = 500}, {});
  log.append(101, {.averaged = true, .received_packets = 32, .socket_dropped_packets = 500}, {});
  log.append(102, {.received_packets = 36}, {});
  log.append(103, {}, backlog);
  log.append(104, {.received_packets = 5000}, {});
  Answers answers;
  wire::Answer::Detail& detail = *answers[server_id(0)].answer.mutable_detail();
  detail.set_lines(pack(backlog));
  for (const wire::Spell& spell : log.spells(span)) *detail.add_spells() = spell;
  return explain(span, {server_id(0)}, answers, {}).directions[0];
}

TEST(SocketDropsTest, AreSharedOutByTheBacklogThatIsReadAfterThem) {
  const ExplainedDirection ingress = explain_a_stall({100, 105});
  EXPECT_EQ(ingress.seconds.at(0).traffic.dropped_by(Cause::kFullSocket), 125'000);
  EXPECT_EQ(ingress.total.dropped_by(Cause::kFullSocket), 250'000);
  EXPECT_EQ(ingress.carriers.at(0).socket_dropped_packets, 1000);
}

TEST(SocketDropsTest, ShowInAWindowThatEndsBeforeTheStallDoes) {
  const ExplainedDirection ingress = explain_a_stall({100, 101});
  EXPECT_EQ(ingress.total.all_dropped(), 125'000);
  EXPECT_EQ(ingress.total.dropped_by(Cause::kFullSocket), 125'000);
  EXPECT_EQ(ingress.carriers.at(0).socket_dropped_packets, 500);
}

TEST_F(ExplainTest, AnOverloadedGroupThatGetsTooLittleIsTheProvidersFault) {
  region.offer(server_id(0), dropping(kCapBytes * 7 / 10, DropCause::kOverCap, kCapBytes));
  const Span span = run(5);
  EXPECT_EQ(region.explain(0, 1, span).directions[0].total.dropped_by(Cause::kSliceLag),
            3 * kCapBytes * 3 / 10);

  // The rest may have gone through a server that cannot say so.
  region.kill(server_id(1));
  EXPECT_EQ(region.explain(0, 1, span).directions[0].total.dropped_below_cap(), 0);
}

// Without leases, two servers each pass a quarter of a ceiling that is a tenth of the cap.
class CeilingRoomTest : public ExplainTest {
 protected:
  static constexpr std::uint64_t kCeiling = kCapBytes / 10;

  void offer(std::uint16_t server, std::uint64_t forwarded, std::uint64_t dropped, Serial ceilings = 1) {
    for (Serial serial = 2; serial < 2 + ceilings; ++serial) {
      Line line = dropping(forwarded, DropCause::kNoLease, dropped);
      line.cap = Rate{8 * kCeiling};
      line.ceiling = serial;
      region.offer_ceiling(server_id(server), line);
    }
    Line group = dropping(ceilings * forwarded, DropCause::kNoLease, ceilings * dropped);
    group.cap = kUnlimited;
    region.offer(server_id(server), group);
  }
};

TEST_F(CeilingRoomTest, IsWhatAllServersTogetherLeftOfIt) {
  offer(0, kCeiling / 4, kCeiling);
  offer(1, kCeiling / 4, kCeiling);
  offer(2, kCeiling / 10, 0);
  const ExplainedDirection ingress = region.explain(0, 1, run(5)).directions[0];
  EXPECT_EQ(ingress.total.dropped_by(Cause::kNoLease), 5 * kCeiling * 4 / 10);
  EXPECT_EQ(ingress.total.dropped_by(Cause::kOverCeiling), 5 * kCeiling * 16 / 10);
  ASSERT_EQ(ingress.talkers.ceilings.size(), 1);
  EXPECT_EQ(ingress.talkers.ceilings[0].dropped, 5 * kCeiling * 16 / 10);
  EXPECT_EQ(region.busiest(0).dropped_below_cap, kCeiling * 4 / 10);
  EXPECT_EQ(region.busiest(0).caps.at(0).traffic.main_cause(), Cause::kOverCeiling);
}

TEST_F(CeilingRoomTest, ExplainsWhatWasDroppedWhileASilentServerHeldPartOfIt) {
  Line ceiling = dropping(kCeiling / 2, DropCause::kOverCap, kCeiling * 4 / 10);
  ceiling.cap = Rate{8 * kCeiling};
  ceiling.ceiling = 2;
  Line group = passing(kAcme, ceiling.forwarded);
  group.offered = ceiling.offered;
  group.over_ceiling = ceiling.all_dropped();
  region.offer_ceiling(server_id(0), ceiling);
  region.offer(server_id(0), group);
  region.offer(server_id(0), Talker{.key = kAcme, .ceiling = 2, .dropped = group.over_ceiling});
  const std::vector<Stranding> strandings = {{kAcme, 3}};
  region.hub(1).note_strandings(region.time_at(allocator_id(1)), strandings);

  const ExplainedDirection ingress = region.explain(0, 1, run(1)).directions[0];
  EXPECT_EQ(ingress.total.dropped_by(Cause::kStrandedShare), kCeiling * 4 / 10);
  EXPECT_EQ(ingress.total.dropped_by(Cause::kOverCeiling), 0);
  EXPECT_THAT(ingress.talkers.ceilings, IsEmpty());
}

TEST_F(CeilingRoomTest, IsJudgedByEachServerAmongThousandsInBoundedSpace) {
  offer(0, kCeiling / 4, kCeiling, 2000);
  const Span span = run(200);
  const std::uint64_t sent = region.bytes_sent();
  EXPECT_EQ(region.explain(0, 1, span).directions[0].total.dropped_below_cap(),
            200 * 2000 * kCeiling * 3 / 4);
  EXPECT_LT(region.bytes_sent() - sent, 20'000);
}

// A server that does not know the time keeps none, and does not count them against its memory.
TEST(ThinCeilings, KeepsTheLimitForEachOfSeveralCaps) {
  for (const std::size_t limit : {0, 1, 2}) {
    std::vector<Line> groups;
    std::vector<Line> ceilings;
    for (Key key = 2; key < 6; ++key) {
      groups.push_back({.key = key});
      for (Serial serial = 10; serial < 15; ++serial) ceilings.push_back({.key = key, .ceiling = serial});
    }
    thin_ceilings(ceilings, limit, groups);
    EXPECT_EQ(ceilings.size(), 4 * limit);
  }
}

TEST_F(ExplainTest, SaysWhoseDataIsMissing) {
  const Second from = run(15).from;
  region.kill(server_id(0));
  region.kill(server_id(1));
  region.drain(server_id(2));
  region.stop(server_id(2));
  region.remove_server(server_id(2));
  region.pause(server_id(3), true);
  run(5);
  region.start(server_id(1));
  region.pause(server_id(3), false);
  const Second until = run(5).until;

  using Kind = Blank::Kind;
  EXPECT_THAT(
      region.explain(0, 1, {from, until}).blanks,
      ElementsAre(Blank{server_id(0), Kind::kNoAnswer, 25}, Blank{server_id(1), Kind::kNotRecorded, 6},
                  Blank{server_id(3), Kind::kAveraged, 5}, Blank{server_id(2), Kind::kRemoved, 16}));
}

TEST_F(ExplainTest, MarksJustTheSecondsThatLackAServer) {
  const Second from = run(2).from;
  region.kill(server_id(1));
  run(2);
  region.start(server_id(1));  // It cannot know that its crash was not in this second.
  EXPECT_THAT(region.explain(0, 1, {from, run(2).until}).lacking,
              ElementsAre(false, false, true, true, true, false));
}

TEST_F(ExplainTest, WeighsDelayByBytesOverServers) {
  for (const auto& [server, bytes, millis] : {std::array{0, 3000, 2}, {1, 1000, 10}}) {
    Line line = passing(kAcme, bytes);
    line.marked = 100;
    line.waited_byte_millis = bytes * millis;
    line.longest_wait_micros = 2000 * millis;
    region.offer(server_id(server), line);
  }
  const Traffic total = region.explain(0, 1, run(5)).directions[0].total;
  EXPECT_EQ(mean_wait_millis(total), 4);
  EXPECT_EQ(total.longest_wait_micros, 20'000);
  EXPECT_EQ(total.marked, 1000);
  EXPECT_EQ(mean_wait_millis(region.busiest(0).caps.at(0).traffic), 4);
}

TEST_F(ExplainTest, FindsATalkerAmongThousandsInBoundedSpaceAndInventsNone) {
  for (std::uint16_t server = 0; server < 4; ++server) {
    region.offer(server_id(server), passing(kAcme, 2'000'000));
    for (std::uint32_t host = 0; host < 2000; ++host) {
      const Address address = Address::ipv4(host < 100 ? 7 : 10'000 * (server + 1) + host);
      region.offer(server_id(server),
                   Talker{.key = kAcme, .address = address, .forwarded = 1100, .dropped = 500, .samples = 1});
    }
  }
  const Span span = run(10);
  const std::uint64_t sent = region.bytes_sent();
  const std::vector<Talker> talkers = region.explain(0, 1, span).directions[0].talkers.addresses;
  ASSERT_EQ(talkers.size(), 1);
  EXPECT_EQ(talkers[0].address, Address::ipv4(7));
  EXPECT_NEAR(talkers[0].forwarded, 4'000'000, 4000);
  EXPECT_EQ(talkers[0].dropped, 2'000'000);
  EXPECT_LT(region.bytes_sent() - sent, 8000);
}

TEST_F(ExplainTest, TheRegionsDropsAreSplitAsEachCapsAreHoweverManyCapsLose) {
  for (Serial serial = 1; serial <= 1000; ++serial) {
    // Without leases, all get a fifth of their caps. Half are offered 30% of it, and half 120%.
    Line line =
        dropping(kCapBytes / 20, DropCause::kNoLease, serial % 2 == 0 ? kCapBytes / 40 : kCapBytes / 4);
    line.key = key_of(serial, Direction::kIngress);
    for (std::uint16_t server = 0; server < 4; ++server) region.offer(server_id(server), line);
  }
  run(2);
  const double below = 500 * (0.1 + 0.8) * kCapBytes;
  EXPECT_NEAR(region.busiest(0).dropped_below_cap, below, 0.02 * below);
}

TEST_F(ExplainTest, TheRegionsDropsIncludeAFullSocketWhichStaysInSightForAWhile) {
  region.offer(server_id(2), passing(kAcme, 3000));
  region.set_condition(server_id(2), {.received_packets = 3, .socket_dropped_packets = 1});
  run(2);
  EXPECT_EQ(region.busiest(0).dropped_below_cap, 1000);
  region.set_condition(server_id(2), {});
  run(3);
  EXPECT_EQ(region.busiest(0).dropped_below_cap, 0);
  EXPECT_EQ(region.busiest(0).servers.at(2).socket_dropped_packets, 2);
}

TEST_F(ExplainTest, TheRegionsDropsOverTheCapLeaveOutAStallsBacklog) {
  region.offer(server_id(2), passing(kAcme, kCapBytes / 2));
  run(3);
  region.stop_traffic();
  region.pause(server_id(2), true);
  region.run(3s);
  region.set_condition(server_id(2), {.lease_state = LeaseState::kAlone, .stalled = true});
  region.pause(server_id(2), false);
  region.run(1ms);
  region.set_condition(server_id(2), {});
  region.offer(server_id(2), dropping(kCapBytes / 2, DropCause::kOverCap, kCapBytes * 3 / 2));
  region.run(1s);
  const Busiest busiest = region.busiest(0);
  ASSERT_EQ(busiest.total.forwarded, kCapBytes / 2);
  EXPECT_EQ(busiest.total.all_dropped(), busiest.dropped_below_cap);
}

TEST_F(ExplainTest, AWindowThatBeginsLateInAStallGetsOnlyItsPartOfTheBacklog) {
  run(3);
  region.pause(server_id(2), true);
  region.run(29s);
  region.set_condition(server_id(2), {.lease_state = LeaseState::kAlone, .stalled = true});
  region.pause(server_id(2), false);
  region.run(1ms);
  region.set_condition(server_id(2), {});
  region.offer(server_id(2), dropping(0, DropCause::kOverCap, 15 * kCapBytes));
  const Span woke = run(1);
  EXPECT_EQ(region.busiest(0).total.offered, kCapBytes / 2);
  EXPECT_EQ(region.explain(0, 1, woke).directions[0].total.offered, kCapBytes / 2);
}

TEST_F(ExplainTest, NamesAServerThatDroppedPacketsWhileOutOfService) {
  run(2);
  region.set_condition(server_id(0), {.lease_state = LeaseState::kStarting, .received_packets = 1000});
  region.set_condition(server_id(1), {.lease_state = LeaseState::kStarting});
  const Span span = run(6);
  const Explanation explanation = region.explain(0, 1, span);
  EXPECT_THAT(explanation.blanks, ElementsAre(Blank{server_id(0), Blank::Kind::kNotRecorded, 6}));
  EXPECT_THAT(explanation.lacking, testing::Each(true));
}

TEST_F(ExplainTest, SaysWhoseFullSocketMakesItsTotalsAnEstimate) {
  region.offer(server_id(2), dropping(kCapBytes, DropCause::kOverCap, kCapBytes));
  region.set_condition(server_id(2), {.received_packets = 3, .socket_dropped_packets = 1});
  const Explanation explanation = region.explain(0, 1, run(3));
  ASSERT_EQ(explanation.directions[0].total.dropped_by(Cause::kFullSocket), 0);
  EXPECT_THAT(explanation.blanks, testing::ElementsAre(Blank{server_id(2), Blank::Kind::kEstimated, 3}));
}

TEST_F(ExplainTest, AFullSocketThatLostOnlyOthersPacketsAddsNoOfferedBytes) {
  region.stop_traffic();
  region.offer(server_id(2), dropping(100'000, DropCause::kOverCap, 0));
  region.set_condition(server_id(2), {.received_packets = 1000, .socket_dropped_packets = 27});
  const Explanation explanation = region.explain(0, 1, run(3));
  const Traffic& total = explanation.directions[0].total;
  ASSERT_THAT(explanation.blanks, testing::ElementsAre(Blank{server_id(2), Blank::Kind::kEstimated, 3}));
  EXPECT_EQ(total.offered, total.forwarded);
  EXPECT_THAT(explanation.lacking, testing::Each(true));
}

TEST_F(ExplainTest, KnownIssueAFullSocketThatLostOnlyOthersPacketsAddsNoDrops) {
  region.offer(server_id(2), passing(kAcme, 100'000));
  region.set_condition(server_id(2), {.received_packets = 1000, .socket_dropped_packets = 27});
  const Traffic total = region.explain(0, 1, run(3)).directions[0].total;
  ASSERT_LE(total.all_dropped(), total.forwarded * 27 / 1000);
  known_issue::fails("explain-blames-wrongly", [&] { EXPECT_EQ(total.all_dropped(), 0); });
}

TEST_F(ExplainTest, RealDropsInTheSecondOfASwitchToShadowModeLeaveTheCapNoRoom) {
  const Line before = dropping(kCapBytes / 2, DropCause::kOverCap, kCapBytes);
  Line after = dropping(kCapBytes * 3 / 2, DropCause::kOverCap, kCapBytes);
  after.offered = after.forwarded;
  after.shadow = true;
  EXPECT_EQ(sorted_and_merged({before, after}).at(0).all_dropped(), kCapBytes);

  region.offer(server_id(0), before);
  region.offer(server_id(1), after);
  const Traffic total = region.explain(0, 1, run(3)).directions[0].total;
  EXPECT_EQ(total.dropped_below_cap(), 0);
  EXPECT_EQ(total.offered, total.forwarded + total.all_dropped());
}

TEST_F(ExplainTest, AnAddressesEarlierGroupComesFromTheReplicasThatSawItMoveInTime) {
  const auto packed = [](const char* text) { return pack_members(std::array{parse_prefix(text).value()}); };
  const auto move = [&](std::uint16_t replica, std::uint64_t version, Serial from, Serial to) {
    const std::vector<MemberChange> changes = {{.serial = to, .arrived = packed("10.0.0.0/30")},
                                               {.serial = from, .departed = packed("10.0.0.0/24")}};
    region.hub(replica).note_member_changes(region.time_at(allocator_id(replica)), version, changes);
  };
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    region.hub(replica).begin_member_changes(region.time_at(allocator_id(replica)), 1);
  }
  const Second first = run(10).from + 5;
  move(1, 2, 7, 8);
  const Second second = run(10).from + 5;
  move(0, 2, 7, 8);                                                        // It was cut off.
  region.hub(2).begin_member_changes(region.time_at(allocator_id(2)), 2);  // It was down.
  run(10);
  for (std::uint16_t replica = 0; replica < 3; ++replica) move(replica, 3, 8, 9);
  const Second third = run(10).from + 5;

  wire::Question::Holder question;
  question.set_prefix(packed("10.0.0.1"));
  for (const auto& [at, serial] : {std::pair{first, 7}, {second, 8}, {third, 0}}) {
    question.set_second(at);
    for (std::uint16_t replica = 0; replica < 3; ++replica)
      EXPECT_EQ(region.holder(replica, question).serial(), serial);
  }
}

TEST_F(ExplainTest, NothingIsMissingFromBeforeTheRegionBegan) {
  const Second until = run(5).until;
  const Explanation explanation = region.explain(0, 1, {until - 60, until});
  EXPECT_THAT(explanation.blanks, IsEmpty());
  EXPECT_EQ(explanation.span.from, FakeRegion::kStart);
}

TEST_F(ExplainTest, TheBusiestIncludeAGroupThatIsNoServersBusiest) {
  region.name({1, "acme"});
  for (std::uint16_t server = 0; server < 4; ++server) {
    region.offer(server_id(server), passing(kAcme, 500));
    for (Key key = 0; key < 200; ++key)
      region.offer(server_id(server), passing(1000 * (server + 1) + key, key < 30 ? 900 : 1));
  }
  run(2);
  const Busiest busiest = region.busiest(0);
  ASSERT_EQ(busiest.caps.size(), kBusiestShown);
  EXPECT_EQ(busiest.caps[0].name, "acme");
  EXPECT_EQ(busiest.caps[0].traffic.offered, 2000);
  EXPECT_EQ(busiest.total.offered, 4 * (500 + 30 * 900 + 170));
}

}  // namespace
}  // namespace tidegate::telemetry

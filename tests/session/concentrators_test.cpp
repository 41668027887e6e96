#include "session/concentrators.h"

#include <gmock/gmock.h>

#include <set>

#include "wire/joiner.h"

namespace tidegate {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Instant kStart{1h};

Region region_of(std::uint16_t servers, Level level = kThirdLevel) {
  Region region;
  region.level = level;
  for (std::uint16_t i = 0; i < servers; ++i)
    region.servers.push_back({.id = server_id(i), .zone = std::string(1, static_cast<char>('a' + i % 3))});
  return region;
}

TEST(Cells, ASmallRegionAndOneThatIsNotUpgradedHaveNone) {
  EXPECT_THAT(cell_of(region_of(767), server_id(5)), IsEmpty());
  EXPECT_THAT(cell_of(region_of(1000, kSecondLevel), server_id(5)), IsEmpty());
  EXPECT_THAT(cell_of(region_of(1000), server_id(1000)), IsEmpty());
}

TEST(Cells, MembersAgreeAndShareAZone) {
  const Region region = region_of(780);
  std::set<std::vector<Concentrator>> cells;
  for (const RosterEntry& server : region.servers) {
    const std::vector<Concentrator> cell = cell_of(region, server.id);
    EXPECT_THAT(cell, testing::Contains(server.id.index + 1));
    for (const Concentrator member : cell) EXPECT_EQ(region.servers[member - 1].zone, server.zone);
    cells.insert(cell);
  }
  EXPECT_EQ(cells.size(), 12);
}

struct Chooser : ConcentratorChoice {
  Chooser() {
    set_cell(cell_of(region_of(780), server_id(0)), server_id(0), allocator_id(0));
    ways = probes(kStart - 1min);
  }

  std::vector<Concentrator> probes(Instant now) {
    std::vector<Concentrator> sent;
    FrameGap gap;
    gap.set_longest(35ms);
    race(now, gap, [&](Concentrator through) { sent.push_back(through); });
    return sent;
  }

  std::vector<Concentrator> ways;
};

TEST(ConcentratorChoice, TakesTheFirstCandidateThatKeepsUp) {
  Chooser choice;
  ASSERT_EQ(choice.ways.size(), 4);
  choice.note_probe(kStart + 1ms, kDirect, kStart);
  choice.note_probe(kStart + 2ms, choice.ways[2], kStart);
  choice.note_probe(kStart + 4ms, choice.ways[1], kStart);
  choice.note_probe(kStart + 30ms, choice.ways[0], kStart);
  EXPECT_EQ(choice.get(kStart + 30ms), choice.ways[1]);
  EXPECT_TRUE(choice.could_be_better(kStart + 2s, 4ms));
}

TEST(ConcentratorChoice, KeepsItsWayToAnAllocatorThatHasStalled) {
  Chooser choice;
  choice.note_probe(kStart + 3ms, choice.ways[0], kStart);
  ASSERT_EQ(choice.get(kStart + 3ms), choice.ways[0]);
  choice.note_probe(kStart + 1090ms, kDirect, kStart + 1s);
  EXPECT_EQ(choice.get(kStart + 1091ms), choice.ways[0]);
  choice.note_probe(kStart + 1092ms, choice.ways[0], kStart + 1s);
  EXPECT_EQ(choice.get(kStart + 2s), choice.ways[0]);
}

TEST(ConcentratorChoice, FollowsAnAllocatorThatHasLeftTheWay) {
  Chooser choice;
  choice.note_probe(kStart + 3ms, choice.ways[0], kStart);
  ASSERT_EQ(choice.get(kStart + 3ms), choice.ways[0]);
  choice.note_answer(kDirect);  // It was on its way.
  choice.note_answer(choice.ways[0]);
  EXPECT_EQ(choice.get(kStart + 1s), choice.ways[0]);
  choice.note_answer(kDirect);
  EXPECT_EQ(choice.get(kStart + 1s), kDirect);
}

TEST(ConcentratorChoice, RacesEverLessOftenAndDirectlyOnlyAfterAWhile) {
  Chooser choice;
  choice.note_probe(kStart, choice.ways[0], kStart);
  ASSERT_EQ(choice.get(kStart), choice.ways[0]);
  std::vector<std::size_t> sizes;
  for (Instant now = kStart; now < kStart + 2s; now += 1ms) {
    if (const std::size_t size = choice.probes(now).size(); size > 0) sizes.push_back(size);
  }
  EXPECT_THAT(sizes, ElementsAre(3, 3, 4, 4, 4, 4, 4, 4));
}

struct JoiningNode {
  explicit JoiningNode(NodeId self)
      : joiner(self, [this](NodeId to, const wire::Envelope& message) { sent.emplace_back(to, message); }) {}

  bool carry(Instant now, NodeId to, const std::string& sealed, Concentrator through = 8) {
    wire::Envelope message;
    message.mutable_slice()->set_concentrator(through);
    return joiner.carry(now, to, message, sealed);
  }

  std::vector<std::string> receive(Instant now, NodeId from, const wire::Envelope& message) {
    std::vector<std::string> taken;
    joiner.receive(now, from, message.slice(), [&](std::string_view sealed) { taken.emplace_back(sealed); });
    joiner.flush(now);
    return taken;
  }

  std::vector<std::pair<NodeId, wire::Envelope>> sent;
  Joiner joiner;
};

TEST(Joiner, AnAllocatorsThreadsFillOneDatagramThatTheConcentratorHandsOut) {
  JoiningNode thread(allocator_id(0));
  JoiningNode other_thread(allocator_id(0));
  other_thread.joiner.share_with(thread.joiner);
  EXPECT_TRUE(thread.carry(kStart, server_id(3), "three"));
  EXPECT_TRUE(other_thread.carry(kStart, server_id(7), "seven"));
  other_thread.joiner.flush(kStart);
  thread.joiner.flush(kStart);
  EXPECT_THAT(other_thread.sent, IsEmpty());
  ASSERT_EQ(thread.sent.size(), 1);
  EXPECT_EQ(thread.sent[0].first, server_id(7));

  JoiningNode concentrator(server_id(7));
  EXPECT_THAT(concentrator.receive(kStart, allocator_id(0), thread.sent[0].second), ElementsAre("seven"));
  ASSERT_EQ(concentrator.sent.size(), 1);
  EXPECT_EQ(concentrator.sent[0].first, server_id(3));
  EXPECT_THAT(JoiningNode(server_id(3)).receive(kStart, server_id(7), concentrator.sent[0].second),
              ElementsAre("three"));

  JoiningNode bystander(server_id(9));  // It passes nothing on between servers.
  EXPECT_THAT(bystander.receive(kStart, server_id(7), concentrator.sent[0].second), IsEmpty());
  EXPECT_THAT(bystander.sent, IsEmpty());
}

TEST(Joiner, SpacesDatagramsOutUnlessTheyAreFull) {
  JoiningNode concentrator(server_id(7));
  for (Instant now = kStart; now < kStart + 10ms; now += 100us) {
    EXPECT_TRUE(concentrator.carry(now, allocator_id(0), "short"));
    concentrator.joiner.flush(now);
  }
  EXPECT_EQ(concentrator.sent.size(), 10);

  concentrator.sent.clear();
  for (int i = 0; i < 100; ++i)
    EXPECT_TRUE(concentrator.carry(kStart + 1s, allocator_id(4095), std::string(134, 'x')));
  concentrator.joiner.flush(kStart + 1s);
  EXPECT_EQ(concentrator.sent.size(), 10);
  for (const auto& [to, message] : concentrator.sent) EXPECT_LE(message.ByteSizeLong(), 1400);
}

TEST(Joiner, LeavesAloneWhatNamesNoConcentratorOrIsFull) {
  JoiningNode server(server_id(3));
  EXPECT_FALSE(server.carry(kStart, allocator_id(0), "short", kDirect));
  EXPECT_FALSE(server.carry(kStart, allocator_id(0), "short", kMaxNodeIndex + 1));
  EXPECT_FALSE(server.carry(kStart, allocator_id(0), std::string(1400, 'x')));
  EXPECT_EQ(server.joiner.next_deadline(), kNever);
}

}  // namespace
}  // namespace tidegate

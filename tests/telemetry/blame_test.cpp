// `explain`, rates, events and the region's totals agree on whose loss a drop is.
#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "telemetry/fake_region.h"

namespace tidegate::telemetry {
namespace {

constexpr Key kAcme = key_of(1, Direction::kIngress);
constexpr std::uint64_t kPercent = 100'000;  // Of the cap.

// A lull of an eighth of a second, as when BBR measures its round trip.
constexpr Profile::Packed kWithLull = 0xffff'ff00'ffff'ffff;
// Nothing for three eighths of a second, and then a sender's first climb past the cap.
constexpr Profile::Packed kOvershoot = 0x6666'ffa5'2100'0000;
constexpr Profile::Packed kFourLumps = 0x000f'000f'000f'000f;

Line second_of(std::uint64_t forwarded, std::uint64_t dropped, DropCause label = DropCause::kOverCap,
               Profile::Packed profile = 0) {
  Line line = passing(kAcme, forwarded * kPercent);
  line.dropped[static_cast<std::size_t>(label)] = dropped * kPercent;
  line.offered += line.all_dropped();
  line.profile = profile;
  line.slice_ppm = 1'000'000;
  return line;
}

class WhoseLoss : public testing::Test {
 protected:
  WhoseLoss() { region.run(3500ms); }

  // The part of the cap that the provider lost in the middle one of five seconds.
  std::uint64_t providers_percent(const Line& before, const Line& middle, const Line& after) {
    const Second second = region.now() + 2;
    std::uint64_t early = 0;
    for (const Line* const line : {&before, &before, &middle, &after, &after}) {
      offer(*line);
      region.run(1s);
      if (region.now() == second + 1) early = region.losing_caps(second).caps.at(0).dropped_below_cap;
    }
    region.run(1s);
    const Traffic explained = region.explain(0, 1, {second, second + 1}).directions[0].total;
    const CapRate listed = region.rates(1, {.limit = 1}, second).groups.at(0).directions[0];
    EXPECT_LE(early, listed.dropped_below_cap);  // An event may have gone by that.
    EXPECT_EQ(listed.dropped, middle.all_dropped());
    EXPECT_EQ(listed.dropped_below_cap, explained.dropped_below_cap());
    return (explained.dropped_below_cap() + kPercent / 2) / kPercent;
  }

  std::uint64_t providers_percent(const Line& steady) {
    const std::uint64_t percent = providers_percent(steady, steady, steady);
    EXPECT_NEAR(region.busiest(2).dropped_below_cap, percent * kPercent, kPercent / 2.0);
    return percent;
  }

  void offer(Line line) {
    region.stop_traffic(server_id(0));
    if (at_ceiling) {
      line.ceiling = 2;
      region.offer_ceiling(server_id(0), line);
      line.ceiling = 0;
      line.cap = kUnlimited;
      line.over_ceiling = std::exchange(line.dropped[static_cast<std::size_t>(DropCause::kOverCap)], 0);
    }
    region.offer(server_id(0), line);
  }

  FakeRegion region{2, 3};
  bool at_ceiling = false;
};

TEST_F(WhoseLoss, WhatAFloodLacksOfItsCapIsTheProviders) {
  for (const bool ceiling : {false, true}) {
    at_ceiling = ceiling;
    EXPECT_EQ(providers_percent(second_of(60, 190)), 40);
    EXPECT_EQ(providers_percent(second_of(60, 190, DropCause::kOverCap, kFourLumps)), 40);
    EXPECT_EQ(providers_percent(second_of(60, 38)), 38);
    EXPECT_EQ(providers_percent(second_of(12, 238, DropCause::kNoLease)), 88);
    EXPECT_EQ(providers_percent(second_of(99, 151)), 0);
  }
}

TEST_F(WhoseLoss, AFloodsShortfallIsTheProvidersWhileAServerIsDead) {
  region.kill(server_id(1));
  region.hub(2).set_silent({server_id(1)});
  EXPECT_EQ(providers_percent(second_of(60, 190)), 40);
}

TEST_F(WhoseLoss, ASenderThatOvershootsAsItFillsItsCapLosesByItsOwnFault) {
  for (const bool ceiling : {false, true}) {
    at_ceiling = ceiling;
    for (const DropCause label : {DropCause::kBurst, DropCause::kSliceLag})
      EXPECT_EQ(providers_percent({.key = kAcme}, second_of(53, 33, label, kOvershoot), second_of(100, 7)),
                0);
  }
}

TEST_F(WhoseLoss, AnOvershootAtTheVeryEndOfASecondIsTheSendersFault) {
  const Line start = second_of(16, 2, DropCause::kBurst, 0xcf60'0000'0000'0000);
  EXPECT_EQ(providers_percent({.key = kAcme}, start, second_of(100, 7)), 0);
}

// As BBR may when it starts. The sums are those of any burst that a cap had room for.
TEST_F(WhoseLoss, KnownIssueAnOvershootThatFallsBackBeforeItFillsASecondIsTheSendersFault) {
  const Line start = second_of(20, 12, DropCause::kBurst, 0x4fa5'2100'0000'0000);
  const std::uint64_t percent = providers_percent({.key = kAcme}, start, second_of(56, 0));
  ASSERT_LE(percent, 12);
  known_issue::fails("early-overshoot-is-a-burst", [&] { EXPECT_EQ(percent, 0); });
}

// As a stream that opens with a key frame. It never backs off, and stays far under its cap.
TEST_F(WhoseLoss, ABurstThatOpensALightStreamIsTheProvidersLoss) {
  const Line start = second_of(10, 10, DropCause::kBurst, 0x111f'0000'0000'0000);
  EXPECT_EQ(providers_percent({.key = kAcme}, start, second_of(25, 0)), 10);
}

TEST_F(WhoseLoss, AFirstSecondThatGetsTheFloorIsNotTheProvidersFault) {
  EXPECT_EQ(providers_percent(second_of(12, 0), second_of(92, 32, DropCause::kBurst), second_of(90, 0)), 0);
}

TEST_F(WhoseLoss, ALullInAFullCapIsNotTheProvidersFault) {
  for (const DropCause label : {DropCause::kOverCap, DropCause::kBurst})
    EXPECT_EQ(providers_percent(second_of(99, 4), second_of(87, 14, label, kWithLull), second_of(99, 4)), 0);
}

TEST_F(WhoseLoss, ASenderThatJustFillsItsCapLosesByItsOwnFault) {
  for (const DropCause label : {DropCause::kOverCap, DropCause::kBurst})
    EXPECT_EQ(providers_percent(second_of(99, 0), second_of(97, 2, label), second_of(99, 0)), 0);
}

TEST_F(WhoseLoss, ASliceThatLagsIsTheProvidersFaultOverTheCapOrUnderIt) {
  EXPECT_EQ(providers_percent({.key = kAcme}, second_of(50, 100, DropCause::kSliceLag), second_of(100, 50)),
            50);
  EXPECT_EQ(providers_percent({.key = kAcme}, second_of(68, 2, DropCause::kSliceLag), second_of(70, 0)), 2);
}

TEST_F(WhoseLoss, ExplainIsCompleteWithoutAReplica) {
  region.kill(allocator_id(2));
  EXPECT_THAT(region.explain(0, 1, {region.now() - 2, region.now() - 1}).blanks, testing::IsEmpty());
}

TEST_F(WhoseLoss, EveryReplicaKnowsWhichServersWereFarFromTheOwnerThen) {
  for (const NodeId server : {server_id(0), server_id(1)}) region.offer(server, second_of(50, 10));
  const auto run = [&](const std::vector<NodeId>& far) {
    for (int second = 0; second < 25; ++second) {
      region.hub(1).note_far_servers(region.time_at(allocator_id(1)), far);
      region.run(1s);
    }
    return Span{region.now() - 2, region.now() - 1};
  };
  const Span while_far = run({server_id(1)});
  const Span afterwards = run({});
  const auto far_in = [&](Span span) {
    const ExplainedDirection ingress = region.explain(0, 1, span).directions[0];
    EXPECT_THAT(ingress.stranded_on, testing::IsEmpty());
    return std::pair(ingress.carriers.at(0).is_far, ingress.carriers.at(1).is_far);
  };
  EXPECT_EQ(far_in(while_far), std::pair(false, true));
  EXPECT_EQ(far_in(afterwards), std::pair(false, false));

  region.set_level(kSecondLevel);  // A replica of that level would take it for a stranded share.
  EXPECT_EQ(far_in(while_far), std::pair(false, false));
}

}  // namespace
}  // namespace tidegate::telemetry

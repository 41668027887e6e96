#include <gmock/gmock.h>

#include "telemetry/explain/ceilings.h"
#include "telemetry/fake_region.h"

namespace tidegate::telemetry {
namespace {

constexpr Key kAcme = key_of(1, Direction::kIngress);
constexpr std::uint64_t kPercent = 100'000;  // Of the cap.

// The owner calls a cap full within a burst of a tenth of a second, and servers label their drops by that.
class BurstTest : public testing::Test {
 protected:
  struct Percent {
    std::uint64_t forwarded = 0;
    std::uint64_t dropped = 0;
    Profile::Packed profile = 0;
  };

  BurstTest() { region.run(500ms); }

  static Line labelled_over_cap(Percent second) {
    Line line = passing(kAcme, second.forwarded * kPercent);
    line.dropped[static_cast<std::size_t>(DropCause::kOverCap)] = second.dropped * kPercent;
    line.offered += line.all_dropped();
    line.profile = second.profile;
    return line;
  }

  // With quiet seconds on either side.
  Span play(const std::vector<Percent>& seconds, Serial ceiling = 0) {
    region.run(3s);
    const Second from = region.now();
    for (const Percent second : seconds) {
      Line line = labelled_over_cap(second);
      if (ceiling != 0) {
        line.ceiling = ceiling;
        region.offer_ceiling(server_id(0), line);
        region.offer(server_id(0), Talker{.key = kAcme, .ceiling = ceiling, .dropped = line.all_dropped()});
        line = {.key = kAcme,
                .offered = line.offered,
                .forwarded = line.forwarded,
                .cap = kUnlimited,
                .over_ceiling = line.all_dropped()};
      }
      region.offer(server_id(0), line);
      region.run(1s);
      region.stop_traffic(server_id(0));
    }
    const Second until = region.now();
    region.run(3s);
    return {from, until};
  }

  ExplainedDirection ingress(Span span) { return region.explain(0, 1, span).directions[0]; }
  std::uint64_t percent(Span span, Cause cause) { return ingress(span).total.dropped_by(cause) / kPercent; }

  FakeRegion region{4, 3};
};

TEST_F(BurstTest, ALoneBurstUnderTheCapIsNotOverIt) {
  EXPECT_EQ(percent(play({{30, 30}}), Cause::kBurst), 30);
  EXPECT_EQ(percent(play({{15, 20}, {15, 10}}), Cause::kBurst), 30);
}

TEST_F(BurstTest, NorIsOneInTheNewestSecond) {
  region.offer(server_id(0), labelled_over_cap({30, 30}));
  region.run(1s);
  EXPECT_EQ(percent({region.now() - 1, region.now()}, Cause::kBurst), 30);
}

TEST_F(BurstTest, NorAreBurstsInEverySecond) {
  EXPECT_EQ(percent(play({{30, 15}, {30, 15}, {30, 15}, {30, 15}}), Cause::kBurst), 60);
}

TEST_F(BurstTest, NorIsOneOnTopOfASteadyLoad) {
  EXPECT_EQ(percent(play({{60, 0}, {60, 0}, {80, 10}, {60, 0}, {60, 0}}), Cause::kBurst), 10);
}

// Pulses of 1.6 caps every other second, each across the start of a second.
TEST_F(BurstTest, RepeatedFloodsThatTwoSecondsShareAreOverTheCap) {
  EXPECT_EQ(percent(play(std::vector<Percent>(6, {40, 40})), Cause::kOverCap), 240);
}

// A profile's last digit is the start of its second.
TEST_F(BurstTest, TheirProfilesDoNotExcuseThem) {
  constexpr Percent kStart{40, 40, 0xffff'ff00'0000'0000};
  constexpr Percent kEnd{40, 40, 0x0000'0000'00ff'ffff};
  EXPECT_EQ(percent(play({kStart, kEnd, kStart, kEnd, kStart, kEnd}), Cause::kOverCap), 240);
}

// Their seconds have the same sums as those floods'.
TEST_F(BurstTest, BurstsOfOverHalfTheCapInEverySecondAreNotOverIt) {
  for (const Profile::Packed profile : {0x0000'0000'0ff0'0000UL, 0xf000'0000'0000'000fUL}) {
    EXPECT_EQ(percent(play(std::vector<Percent>(6, {40, 40, profile})), Cause::kBurst), 240);
    EXPECT_EQ(percent(play(std::vector<Percent>(6, {40, 40, profile}), /*ceiling=*/2), Cause::kBurst), 240);
  }
}

TEST_F(BurstTest, NorWithALittleJitter) {
  EXPECT_EQ(percent(play({{40, 40, 0xf000}, {40, 40, 0x0f00}, {40, 40, 0xf000}}), Cause::kBurst), 120);
}

TEST_F(BurstTest, TwoSuchBurstsWithinASecondAreOverTheCap) {
  EXPECT_EQ(percent(play({{40, 40, 0xf000}, {40, 40, 0x00f0}}), Cause::kOverCap), 80);
}

TEST_F(BurstTest, SoAreTheyOnTopOfAnotherServersSteadyLoad) {
  region.offer(server_id(1), passing(kAcme, 30 * kPercent));
  EXPECT_EQ(percent(play(std::vector<Percent>(6, {40, 40, 0xff00})), Cause::kBurst), 0);
}

TEST_F(BurstTest, TheFirstAndLastSecondsOfAFloodAreOverTheCapInAWindowOfTheirOwn) {
  const Span flood = play({{30, 30}, {100, 100}, {30, 30}});
  EXPECT_EQ(percent(flood, Cause::kOverCap), 160);
  EXPECT_EQ(percent({flood.from, flood.from + 1}, Cause::kOverCap), 30);
  EXPECT_EQ(percent({flood.until - 1, flood.until}, Cause::kOverCap), 30);
  EXPECT_EQ(ingress({flood.from, flood.from + 1}).total.offered, 60 * kPercent);
}

TEST_F(BurstTest, AFloodThatTwoSecondsShareIsOverTheCap) {
  EXPECT_EQ(percent(play({{50, 25}, {50, 25}}), Cause::kOverCap), 50);
}

TEST_F(BurstTest, SoIsASenderThatKeepsTheCapFullAndBacksOff) {
  EXPECT_EQ(percent(play({{95, 2}, {85, 2}, {95, 2}, {95, 2}}), Cause::kOverCap), 8);
  EXPECT_EQ(percent(play(std::vector<Percent>(4, {85, 2, 0xfedc'ba98'fedc'ba98})), Cause::kOverCap), 8);
}

TEST_F(BurstTest, TheLabelStandsIfAServerThatMayHaveHadTheRestIsMissing) {
  const Span burst = play({{30, 30}});
  region.kill(server_id(1));
  EXPECT_EQ(percent(burst, Cause::kOverCap), 30);
}

TEST_F(BurstTest, ACeilingIsJudgedLikeACap) {
  const Span burst = play({{30, 30}}, /*ceiling=*/2);
  EXPECT_EQ(percent(burst, Cause::kBurst), 30);
  EXPECT_THAT(ingress(burst).talkers.ceilings, testing::IsEmpty());
  EXPECT_EQ(percent(play({{30, 30}, {100, 100}, {30, 30}}, /*ceiling=*/2), Cause::kOverCeiling), 160);
}

TEST_F(BurstTest, ACeilingsLabelStandsIfAServerMayHaveLeftItOut) {
  for (Serial ceiling = 2; ceiling <= 2 + kMostCeilingLines; ++ceiling) {
    Line line = passing(kAcme, (50 + ceiling) * kPercent);
    line.ceiling = ceiling;
    region.offer_ceiling(server_id(1), line);
  }
  EXPECT_EQ(percent(play({{30, 30}}, /*ceiling=*/2), Cause::kOverCeiling), 30);
}

TEST_F(BurstTest, TheRegionsTotalsExcuseABurstToo) {
  region.offer(server_id(0), labelled_over_cap({30, 15}));
  region.run(8s);
  ASSERT_EQ(percent({region.now() - 4, region.now() - 3}, Cause::kBurst), 15);
  const Busiest totals = region.busiest(0);
  ASSERT_EQ(totals.total.all_dropped(), 15 * kPercent);
  EXPECT_EQ(totals.dropped_below_cap, 15 * kPercent);
}

TEST_F(BurstTest, SoDoRates) {
  region.offer(server_id(0), labelled_over_cap({30, 15}));
  region.run(8s);
  const RatePage page = region.rates(0, {.limit = 1});
  EXPECT_EQ(page.groups.at(0).directions[0].cause, Cause::kBurst);
  region.run(5s);
  EXPECT_EQ(region.rates(1, {}, page.second).digest, page.digest);
}

TEST_F(BurstTest, SoDoEventsButNotTheEdgesOfAFlood) {
  for (const Serial ceiling : {0, 2}) {
    EXPECT_EQ(region.losing_caps(play({{30, 30}}, ceiling).from).caps.at(0).dropped_below_cap, 30 * kPercent);
    const Span flood = play({{30, 30}, {100, 100}, {30, 30}}, ceiling);
    for (Second second = flood.from; second < flood.until; ++second)
      EXPECT_EQ(region.losing_caps(second).caps.at(0).dropped_below_cap, 0);
  }
}

TEST_F(BurstTest, AsAFloodBeginsNoListingExcusesItOrGoesBack) {
  std::vector<Second> listed;
  std::vector<Second> totalled;
  for (const Percent second : {Percent{10, 0}, {10, 0}, {10, 0}, {30, 30}, {100, 90}, {100, 90}, {100, 90}}) {
    region.offer(server_id(0), labelled_over_cap(second));
    region.run(980ms);
    const RatePage page = region.rates(0, {.limit = 1});
    for (const GroupRate& group : page.groups) EXPECT_EQ(group.directions[0].dropped_below_cap, 0);
    listed.push_back(page.second);
    const Busiest totals = region.busiest(0);
    EXPECT_EQ(totals.dropped_below_cap, 0);
    totalled.push_back(totals.second);
  }
  EXPECT_TRUE(std::ranges::is_sorted(listed) && std::ranges::is_sorted(totalled));
  EXPECT_GE(std::min(listed.back(), totalled.back()), region.now() - 2);
}

TEST_F(BurstTest, BurstsOfNearlyTheWholeCapAreNotOverIt) {
  EXPECT_EQ(percent(play(std::vector<Percent>(6, {49, 49, 0x0ff0'0000})), Cause::kBurst), 6 * 49);
}

}  // namespace
}  // namespace tidegate::telemetry

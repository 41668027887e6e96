#include <gmock/gmock.h>

#include "telemetry/fake_region.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;

constexpr RateQuery kAll{.limit = 1'000'000};
constexpr std::uint64_t kCapBytes = 10'000'000;  // As in passing().

Line dropping(Serial serial, std::uint64_t forwarded, std::uint64_t dropped, DropCause cause) {
  Line line = passing(key_of(serial, Direction::kIngress), forwarded);
  line.offered += dropped;
  line.dropped[static_cast<std::size_t>(cause)] = dropped;
  return line;
}

std::vector<Serial> serials_in(const RatePage& page) {
  std::vector<Serial> serials;
  std::ranges::transform(page.groups, std::back_inserter(serials), &GroupRate::serial);
  return serials;
}

// Servers differ in how many caps they carry, and the busiest needs several rounds. Returns the offered
// bytes.
std::map<Key, std::uint64_t> offer_unevenly(FakeRegion& region, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::map<Key, std::uint64_t> offered;
  region.stop_traffic();
  for (std::uint16_t server = 0; server < 3; ++server) {
    for (Key key = 2; key < 14'000; ++key) {
      if (random() % (1 + 9 * server) != 0) continue;
      Line line = dropping(0, 1 + random() % 50, random() % 2, DropCause::kSliceLag);
      line.key = key;
      offered[key] += line.offered;
      region.offer(server_id(server), line);
    }
  }
  return offered;
}

TEST(Rates, ASecondInWhichAServerLostItsDiskNamesIt) {
  FakeRegion region(2, 3);
  region.run(5s + 400ms);
  const Second second = region.now();
  region.wipe(server_id(1));
  region.start(server_id(1));
  region.run(4s);
  EXPECT_THAT(region.losing_caps(second).missing, ElementsAre(server_id(1)));
  EXPECT_THAT(region.losing_caps(second + 1).missing, ElementsAre());
}

TEST(Rates, SoDoSecondsThatShareOneLateSample) {
  FakeRegion region(2, 3);
  region.run(5s + 400ms);
  const Second first = region.now();
  region.pause(server_id(1), true);
  region.run(3s);
  region.pause(server_id(1), false);
  region.run(4s);
  for (Second second = first - 1; second <= first + 4; ++second)
    EXPECT_EQ(region.losing_caps(second).missing.size(), second >= first && second <= first + 3)
        << second - first;
}

TEST(Rates, AListingAlsoNamesAServerThatStoodStill) {
  FakeRegion region(2, 3);
  region.run(5s + 400ms);
  const Second second = region.now() + 1;
  region.set_condition(server_id(1), {.stalled = true});
  region.pause(server_id(1), true);
  region.run(3s);
  region.pause(server_id(1), false);
  region.run(2s);
  EXPECT_THAT(region.rates(0, {}, second).missing, ElementsAre(server_id(1)));
  EXPECT_THAT(region.losing_caps(second).missing, ElementsAre());
}

TEST(Rates, PagesFromAnyReplicaListEachGroupOnceThoughRatesChange) {
  FakeRegion region(3, 3);
  region.run(5s);
  const std::map<Key, std::uint64_t> offered = offer_unevenly(region, 1);
  region.run(3s);
  const RatePage first = region.rates(0, {.limit = 1});
  offer_unevenly(region, 2);
  region.run(2s);

  std::map<Key, std::uint64_t> listed;
  std::vector<std::uint64_t> order;
  for (std::uint16_t page_number = 0; page_number < 7; ++page_number) {
    const RatePage page =
        region.rates(page_number % 3, {.offset = order.size(), .limit = 1000}, first.second);
    EXPECT_EQ(page.digest, first.digest);
    EXPECT_EQ(page.more, page_number < 6);
    for (const GroupRate& group : page.groups) {
      for (const CapRate& cap : group.directions) EXPECT_TRUE(listed.emplace(cap.key, cap.offered).second);
      order.push_back(std::max(group.directions[0].offered, group.directions[1].offered));
    }
  }
  EXPECT_EQ(listed, offered);
  EXPECT_TRUE(std::ranges::is_sorted(order, std::greater{}));
  EXPECT_NE(region.rates(0, {.limit = 1}).digest, first.digest);
}

TEST(Rates, TheSweepForLossesAgreesWithTheWholeOne) {
  FakeRegion region(3, 1);
  region.run(5s);
  offer_unevenly(region, 3);
  region.run(3s);
  const RatePage whole = region.rates(0, {.order = RateOrder::kSerial, .limit = kAll.limit});
  std::vector<CapRate> losing;
  for (const GroupRate& group : whole.groups)
    std::ranges::copy_if(group.directions, std::back_inserter(losing), &CapRate::dropped);
  ASSERT_GT(losing.size(), 5000);
  EXPECT_EQ(region.losing_caps(whole.second).caps, losing);
}

TEST(Rates, NameADeadServerAndDifferInTheirDigest) {
  FakeRegion region(2, 2);
  for (const std::uint16_t server : {0, 1}) region.offer(server_id(server), passing(2, 100));
  region.run(10s);
  const RatePage whole = region.rates(0, kAll);
  region.kill(server_id(1));
  const RatePage part = region.rates(1, kAll, whole.second);
  EXPECT_THAT(whole.missing, ElementsAre());
  EXPECT_THAT(part.missing, ElementsAre(server_id(1)));
  EXPECT_NE(part.digest, whole.digest);
  EXPECT_EQ(region.rates(0, kAll, whole.second).digest, whole.digest);
}

TEST(Rates, TellAFullCapFromOtherLosses) {
  FakeRegion region(2, 1);
  const auto offer = [&](const Line& line) { region.offer(server_id(0), line); };
  offer(passing(key_of(1, Direction::kEgress), kCapBytes - 1));
  offer(dropping(2, 4000, 1000, DropCause::kSliceLag));
  // Only the other server's traffic shows that this cap had no room.
  offer(dropping(3, 1000, 1000, DropCause::kSliceLag));
  region.offer(server_id(1), passing(key_of(3, Direction::kIngress), kCapBytes - 1000));
  Line shadow = dropping(4, kCapBytes, kCapBytes, DropCause::kOverCap);
  shadow.forwarded = shadow.offered;
  shadow.shadow = true;
  offer(shadow);
  Line blocked = dropping(5, 0, 1000, DropCause::kOverCap);
  blocked.cap = kBlocked;
  blocked.blocked = 1000;
  offer(blocked);
  region.run(10s);

  const RatePage by_loss = region.rates(0, {.order = RateOrder::kLoss, .limit = 9});
  ASSERT_THAT(serials_in(by_loss), ElementsAre(2, 3, 1, 4, 5));
  EXPECT_EQ(by_loss.losing, 2);
  EXPECT_EQ(by_loss.groups[0].directions[0].dropped_below_cap, 1000);
  EXPECT_EQ(by_loss.groups[1].directions[0].dropped_below_cap, 0);
  EXPECT_EQ(by_loss.groups[3].directions[0].shadow_dropped, kCapBytes);
  EXPECT_THAT(serials_in(region.rates(0, {.only_full = true, .limit = 9})), ElementsAre(4, 3));
  EXPECT_THAT(serials_in(region.rates(0, {.order = RateOrder::kFill, .limit = 9})),
              ElementsAre(4, 3, 1, 2, 5));
}

TEST(Rates, ReadersShareSweepsAndLargeOnesAreRarer) {
  std::vector<Swept> sweeps;
  RateCache cache([&](Instant, Second, Swept done) { sweeps.push_back(std::move(done)); });
  std::vector<Second> seen;
  const auto read = [&](Second second) {
    cache.latest(Instant{second * 1s}, second,
                 [&](Instant, const Rates& rates) { seen.push_back(rates.second); });
  };
  read(10);
  read(11);
  sweeps.at(0)(Instant{11s}, {.second = 10}, 1'000'000);
  read(14);
  EXPECT_THAT(seen, ElementsAre(10, 10, 10));
  EXPECT_EQ(sweeps.size(), 1);
  read(16);
  EXPECT_EQ(sweeps.size(), 2);
}

TEST(Rates, ALaterPageComesFromNoSweepThatWasTooEarlyToJudgeBursts) {
  std::vector<Swept> sweeps;
  RateCache cache([&](Instant, Second, Swept done) { sweeps.push_back(std::move(done)); });
  cache.latest(Instant{11s}, 10, [](Instant, const Rates&) {});
  Swept(sweeps.at(0))(Instant{11s}, {.second = 10, .is_early = true}, 1);
  Swept(sweeps.at(1))(Instant{11s}, {.second = 10 - kSecondsAround}, 1);
  cache.exactly(Instant{14s}, 10, [](Instant, const Rates& rates) { EXPECT_FALSE(rates.is_early); });
  EXPECT_EQ(sweeps.size(), 3);
}

TEST(Rates, ACapThatOnlyDelaysPacketsIsFullOnceItForwardsItsRate) {
  FakeRegion region(4, 1);
  for (std::uint16_t server = 0; server < 4; ++server) {
    for (const auto& [serial, percent] : {std::pair{1, 99}, {2, 92}}) {
      Line line = passing(key_of(serial, Direction::kIngress), kCapBytes * percent / 400);
      line.waited_byte_millis = 5 * line.forwarded;
      region.offer(server_id(server), line);
    }
  }
  region.run(10s);
  EXPECT_THAT(serials_in(region.rates(0, {.only_full = true, .limit = 9})), ElementsAre(1));
  EXPECT_THAT(region.losing_caps(region.now() - 3).caps, ElementsAre(testing::Field(&CapRate::full, true)));
}

}  // namespace
}  // namespace tidegate::telemetry

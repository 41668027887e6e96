#include "slices/till.h"

#include <gtest/gtest.h>

#include <random>

#include "slices/shard.h"
#include "slices/shares.h"

namespace tidegate {
namespace {

constexpr Rate kCap{10'000'000};

Region region_of(std::uint16_t servers) {
  Region region;
  for (std::uint16_t i = 0; i < servers; ++i) region.servers.push_back({.id = server_id(i)});
  return region;
}

// An owner that has long known server 0.
struct Shop {
  explicit Shop(std::uint16_t servers = 1000) : peers(region_of(servers), stats) {
    peers.known_since = peers.vouched_since = now - 10s;
    peers.vouched_until = now + 1h;
    Peer& peer = peers[0];
    peer.state = Peer::State::kLive;
    peer.welcomed = true;
    peer.link.emplace(1ms, Spelling::kPacked);
  }

  bool ask(std::uint32_t length, Demand demand = {}) {
    Report report{.cap = cap_id(1, Direction::kIngress), .demand = demand};
    report.ask.add(1, length, kLongestHold);
    return till.settle(now, peers, 0, report, kCap);
  }

  Instant now{100s};
  SliceServiceStats stats;
  Peers peers;
  Till till;
};

TEST(Till, PaysForTheOddPacketAtOnce) {
  Shop shop;
  ASSERT_TRUE(shop.ask(1500));
  shop.peers.post();
  const SliceBatch& batch = shop.peers.batch(0);
  ASSERT_EQ(batch.tokens.size(), 1);
  EXPECT_EQ(batch.tokens[0].tokens.bytes, 1500);
  EXPECT_EQ(batch.tokens[0].tokens.wait, 0s);
}

TEST(Till, LeavesSteadyTrafficAndLargeDefaultSlicesToAnAccount) {
  EXPECT_FALSE(Shop().ask(1500, {.rate = 150'000, .lump = 1500, .arrivals = 10}));
  EXPECT_FALSE(Shop(8).ask(1500));
}

TEST(Till, SpendsNothingOfATimeThatOthersMayHaveUsed) {
  Shop fresh;
  fresh.peers.known_since = fresh.now - 5ms;
  EXPECT_FALSE(fresh.ask(1500));
  Shop unvouched;
  unvouched.peers.vouched_until = unvouched.now + 5ms;
  EXPECT_FALSE(unvouched.ask(1500));
}

// Whenever an account opens, it may hand out all that the till does not name as its debt.
TEST(Till, EveryWindowIsCoveredByTheDebtThatItLeaves) {
  Shop shop;
  std::mt19937 random(1);
  std::vector<std::pair<Instant, std::uint32_t>> paid;
  for (int i = 0; i < 5000; ++i) {
    shop.now += micros(random() % (i % 500 == 0 ? 2'000'000 : 10'000));
    const std::uint32_t length = 64 + random() % 9000;
    if (!shop.ask(length)) continue;
    paid.emplace_back(shop.now + shop.peers[0].token_life(), length);
    const std::optional<Holding> debt = shop.till.debt(shop.now);
    ASSERT_TRUE(debt);
    Area spent = 0;
    for (auto first = paid.rbegin(); first != paid.rend() && first->first > shop.now - kWindow; ++first) {
      spent += first->second * area_per_byte(kCap);
      ASSERT_LE(spent, area(debt->owed, std::min(kWindow, debt->owed_until - first->first)));
    }
  }
  EXPECT_GT(paid.size(), 500);
  EXPECT_LT(paid.size(), 4000);
}

struct NoDesks final : Desks {
  TokenDesk* find_desk(CapId /*cap*/) override { return nullptr; }
  bool hand_over(Instant /*now*/, CapId /*cap*/, const AskedPacket& /*packet*/) override { return false; }
};

TEST(Till, ItsDebtPassesToTheAccountThatFollowsIt) {
  Shop shop;
  NoDesks desks;
  const std::vector<GroupLimits> limits(2, GroupLimits{{kCap, kCap}});
  const CapId cap = cap_id(1, Direction::kIngress);
  Shard shard(shard_of(cap), shop.peers, desks, limits, kNever);
  ReportEntry entry{.report = {.cap = cap}};
  entry.report.ask.add(1, 9000, kLongestHold);
  shard.queue(shop.now, 0, entry);
  shard.take_reports();
  ASSERT_EQ(shard.find(cap), nullptr);

  // This slice fits beside the default ones, but not beside the till's share as well.
  Account& account = shard.open(shop.now, cap);
  account.adopt(shop.now, 0, {.terms = {.slice = to_share(0.3), .regime = Regime::kRoomy}});
  EXPECT_FALSE(account.fits_since(shop.now + 30ms));
  EXPECT_TRUE(account.fits_since(shop.now + 250ms));
}

}  // namespace
}  // namespace tidegate

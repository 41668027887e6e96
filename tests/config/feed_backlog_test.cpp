#include "config/feed/feed_backlog.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

constexpr std::size_t kMegabyte = 1'000'000;

class Backlog : public testing::Test {
 protected:
  Backlog() { run(10ms); }

  void append(std::size_t work) { log.append({"x"}, work); }
  void catch_up(std::size_t first_server = 0) {
    for (std::size_t i = first_server; i < servers.size(); ++i) servers[i].version = log.newest();
  }
  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 10ms) backlog.observe(now, servers);
  }

  Instant now{1h};
  DeltaLog log{kMegabyte};
  FeedBacklog backlog{log};
  std::vector<FeedBacklog::Server> servers{{0, 0, true}, {1, 0, true}, {2, 0, true}};
};

TEST_F(Backlog, TheWindowFollowsTheSpeedAtWhichWorkWasApplied) {
  for (const Duration took : {Duration{100ms}, Duration{5s}}) {
    append(kMegabyte);
    run(took);
    EXPECT_FALSE(backlog.has_room(0));
    EXPECT_FALSE(backlog.is_within_reach(log.newest()));
    catch_up();
    run(10ms);
    EXPECT_TRUE(backlog.has_room(0));
    EXPECT_EQ(backlog.has_room(kMegabyte / 2), took == 100ms);
  }
}

TEST_F(Backlog, AServerThatIsStuckHoldsUpTheFleetUntilItsLeaseEndsAndIsThenGivenUp) {
  append(kMegabyte);
  catch_up(1);
  run(1s);
  EXPECT_FALSE(backlog.has_room(0));
  servers[0].leased = false;
  run(20s);
  EXPECT_TRUE(backlog.has_room(0));
  EXPECT_TRUE(backlog.has_straggler());
  run(20s);
  EXPECT_FALSE(backlog.has_straggler());
}

TEST_F(Backlog, AThousandServersLeaveRoomForTwoThousandSmallChangesASecond) {
  servers.clear();
  for (std::uint16_t i = 0; i < 1000; ++i) servers.push_back({i, 0, true});
  for (std::size_t step = 0; step < 300; ++step, run(10ms)) {
    for (int i = 0; i < 20; ++i) append(50);
    // Each reports every 100 ms, and names the version of 150 ms ago.
    for (std::size_t i = step % 10; i < servers.size(); i += 10)
      servers[i].version = log.newest() - std::min<ConfigVersion>(log.newest(), 300);
    ASSERT_TRUE(backlog.has_room(0)) << step;
  }
}

TEST_F(Backlog, MostOfTheServersAreNeverGivenUp) {
  append(kMegabyte);
  catch_up(2);
  servers[0].leased = servers[1].leased = false;
  run(60s);
  EXPECT_FALSE(backlog.has_room(0));
}

}  // namespace
}  // namespace tidegate

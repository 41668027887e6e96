#include "net/routes.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

class RoutesTest : public testing::Test {
 protected:
  RoutesTest() { routes.state(node, in_file); }

  [[nodiscard]] std::vector<Endpoint> targets() const {
    const Routes::Route route = routes.find(now, node).value_or(Routes::Route{});
    return route.perhaps ? std::vector{route.address, *route.perhaps} : std::vector{route.address};
  }

  Instant now{1h};
  NodeId node = allocator_id(1);
  Endpoint in_file = Endpoint::loopback(1);
  Endpoint in_roster = Endpoint::loopback(2);
  Endpoint third = Endpoint::loopback(3);
  Routes routes;
};

TEST_F(RoutesTest, TakeASecondAddressOnlyFromTheProcessAtTheFirst) {
  const auto second = [&] { return routes.find(now, node).value_or(Routes::Route{}).second; };
  const Endpoint fourth = Endpoint::loopback(4);
  routes.pair(node, in_file, third);
  EXPECT_EQ(second(), third);
  routes.list(node, in_roster);
  EXPECT_FALSE(routes.hear_pair(now, node, in_file, third, /*came_on_first=*/true));
  EXPECT_EQ(second(), std::nullopt);

  EXPECT_TRUE(routes.hear_pair(now, node, in_roster, fourth, /*came_on_first=*/true));
  routes.pair(node, in_roster, third);
  EXPECT_FALSE(routes.hear_pair(now, node, in_roster, third, /*came_on_first=*/false));
  EXPECT_EQ(second(), fourth);
  EXPECT_TRUE(routes.hear_pair(now + 1min, node, in_roster, third, /*came_on_first=*/false));
  EXPECT_EQ(second(), third);
}

TEST_F(RoutesTest, FollowANodeThatSpeaksFromTheFilesAddress) {
  EXPECT_EQ(targets(), std::vector{in_file});
  routes.list(node, in_roster);
  EXPECT_FALSE(routes.hear(now, node, third));
  EXPECT_EQ(targets(), (std::vector{in_roster, in_file}));
  EXPECT_TRUE(routes.hear(now, node, in_file));
  EXPECT_FALSE(routes.hear(now, node, in_file));
  routes.list(node, in_roster);
  EXPECT_EQ(targets(), std::vector{in_file});

  routes.list(node, third);
  EXPECT_EQ(targets(), (std::vector{third, in_file}));
}

TEST_F(RoutesTest, NeverReturnToTheFileOnceTheNodeHasSpokenFromTheRostersAddress) {
  routes.list(node, in_roster);
  routes.hear(now, node, in_file);
  routes.hear(now, node, in_roster);
  now += 1min;
  EXPECT_FALSE(routes.hear(now, node, in_file));
  EXPECT_EQ(targets(), std::vector{in_roster});
}

// As when every file is changed, and this node restarts before the one that moves.
TEST_F(RoutesTest, FollowANodeThatMovesOnlyLater) {
  routes.list(node, in_roster);
  routes.hear(now, node, in_roster);
  EXPECT_EQ(targets(), std::vector{in_roster});
  now += 1s;
  EXPECT_EQ(targets(), (std::vector{in_roster, in_file}));
  EXPECT_TRUE(routes.hear(now, node, in_file));
  EXPECT_EQ(targets(), std::vector{in_file});
}

// The file is out of date, and the process that was replaced still runs.
TEST_F(RoutesTest, NeverTurnToAProcessThatSpeaksBesideTheRostersOwn) {
  routes.list(node, in_roster);
  routes.hear(now, node, in_roster);
  now += 200ms;
  EXPECT_FALSE(routes.hear(now, node, in_file));
  EXPECT_EQ(targets(), std::vector{in_roster});
  routes.hear(now, node, in_roster);
  now += 1min;
  EXPECT_FALSE(routes.hear(now, node, in_file));
  EXPECT_EQ(targets(), std::vector{in_roster});
}

TEST_F(RoutesTest, NeverReturnToAnAddressThatTheRosterHasLeft) {
  routes.list(node, in_file);
  routes.list(node, in_roster);
  EXPECT_FALSE(routes.hear(now, node, in_file));
  EXPECT_EQ(targets(), std::vector{in_roster});
}

}  // namespace
}  // namespace tidegate

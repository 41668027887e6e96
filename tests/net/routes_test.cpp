#include "net/routes.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

class RoutesTest : public testing::Test {
 protected:
  RoutesTest() { routes.state(node, in_file); }

  [[nodiscard]] std::vector<Endpoint> targets() const {
    const Routes::Route route = routes.find(node).value_or(Routes::Route{});
    return route.perhaps ? std::vector{route.address, *route.perhaps} : std::vector{route.address};
  }

  NodeId node = allocator_id(1);
  Endpoint in_file = Endpoint::loopback(1);
  Endpoint in_roster = Endpoint::loopback(2);
  Endpoint third = Endpoint::loopback(3);
  Routes routes;
};

TEST_F(RoutesTest, FollowANodeThatSpeaksFromTheFilesAddress) {
  EXPECT_EQ(targets(), std::vector{in_file});
  routes.list(node, in_roster);
  EXPECT_FALSE(routes.hear(node, third));
  EXPECT_EQ(targets(), (std::vector{in_roster, in_file}));
  EXPECT_TRUE(routes.hear(node, in_file));
  EXPECT_FALSE(routes.hear(node, in_file));
  routes.list(node, in_roster);
  EXPECT_EQ(targets(), std::vector{in_file});

  routes.list(node, third);
  EXPECT_EQ(targets(), (std::vector{third, in_file}));
}

TEST_F(RoutesTest, NeverReturnToTheFileOnceTheNodeHasSpokenFromTheRostersAddress) {
  routes.list(node, in_roster);
  routes.hear(node, in_file);
  routes.hear(node, in_roster);
  EXPECT_FALSE(routes.hear(node, in_file));
  EXPECT_EQ(targets(), std::vector{in_roster});
}

TEST_F(RoutesTest, NeverReturnToAnAddressThatTheRosterHasLeft) {
  routes.list(node, in_file);
  routes.list(node, in_roster);
  EXPECT_FALSE(routes.hear(node, in_file));
  EXPECT_EQ(targets(), std::vector{in_roster});
}

}  // namespace
}  // namespace tidegate

#include "daemon/attach/exits.h"

#include <gtest/gtest.h>

namespace tidegate::attach {
namespace {

TEST(AttachedDevices, MayBeBondsOrPortsOfBridgesButNotPortsOfBonds) {
  const std::vector<Device> devices = {{.name = "eth0", .index = 2, .master = 3},
                                       {.name = "bond0", .index = 3, .kind = "bond", .master = 4},
                                       {.name = "br0", .index = 4, .kind = "bridge"}};
  EXPECT_TRUE(check_attachable(devices, {"bond0"}).ok());
  EXPECT_EQ(check_attachable(devices, {"eth0"}).message(), "eth0 is a port of bond0: name that instead");
}

TEST(AttachedDevices, MayBeMacvlansButNotTheirTaps) {
  const std::vector<Device> devices = {{.name = "own", .index = 2, .kind = "macvlan"},
                                       {.name = "guest0", .index = 3, .kind = "macvtap"},
                                       {.name = "guest1", .index = 4, .kind = "ipvtap"}};
  EXPECT_TRUE(check_attachable(devices, {"own"}).ok());
  EXPECT_FALSE(check_attachable(devices, {"own", "guest0"}).ok());
  EXPECT_FALSE(check_attachable(devices, {"guest1"}).ok());
}

}  // namespace
}  // namespace tidegate::attach

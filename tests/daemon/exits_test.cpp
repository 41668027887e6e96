#include "daemon/attach/exits.h"

#include <gtest/gtest.h>

namespace tidegate::attach {
namespace {

TEST(AttachedDevices, MayBeBondsOrPortsOfBridgesButNotPortsOfBonds) {
  const std::vector<Device> devices = {{.name = "eth0", .index = 2, .master = 3},
                                       {.name = "bond0", .index = 3, .kind = "bond", .master = 4},
                                       {.name = "br0", .index = 4, .kind = "bridge"}};
  EXPECT_TRUE(check_no_bond_ports(devices, {"bond0"}).ok());
  EXPECT_EQ(check_no_bond_ports(devices, {"eth0"}).message(), "eth0 is a port of bond0: name that instead");
}

}  // namespace
}  // namespace tidegate::attach

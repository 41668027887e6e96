#include "daemon/attach/shortcuts.h"

#include <gtest/gtest.h>

namespace tidegate::attach {
namespace {

using Uppers = std::map<Underside, int>;

Shortcuts find(const std::set<int>& in_flowtables, const std::vector<std::string>& attached) {
  return find_shortcuts(in_flowtables,
                        {{.name = "wan", .index = 1},
                         {.name = "trunk", .index = 2},
                         {.name = "vlan7", .index = 3, .kind = "vlan", .lower = 2, .master = 5, .vlan = 7},
                         {.name = "vlan8", .index = 4, .kind = "vlan", .lower = 2, .vlan = 8},
                         {.name = "br0", .index = 5, .kind = "bridge"},
                         {.name = "port", .index = 6, .master = 5}},
                        attached);
}

TEST(Shortcuts, LeadPastBridgesAndVlans) {
  EXPECT_EQ(find({1, 2}, {"vlan8"}).uppers, (Uppers{{{2, 8}, 4}}));
  EXPECT_EQ(find({1, 2}, {"br0"}).uppers, (Uppers{{{2, 7}, 5}, {{3, 0}, 5}, {{6, 0}, 5}}));
  EXPECT_EQ(find({1, 2}, {"br0"}).starts, (std::set{1, 2}));
}

TEST(Shortcuts, LeaveOutAVlanDeviceOnAPort) {
  const std::vector<Device> devices = {{.name = "br0", .index = 1, .kind = "bridge"},
                                       {.name = "port", .index = 2, .master = 1},
                                       {.name = "uplink", .index = 3, .kind = "vlan", .lower = 2, .vlan = 9}};
  EXPECT_EQ(find_shortcuts({2}, devices, {"br0"}).uppers, (Uppers{{{2, 0}, 1}, {{2, 9}, 0}}));
}

TEST(Shortcuts, OpenOnlyBelowAnAttachedDeviceButAreWatchedWhileAFlowtableRemains) {
  EXPECT_TRUE(find({}, {"br0"}).uppers.empty());
  EXPECT_TRUE(find({1, 2}, {"br0"}).are_open);
  EXPECT_FALSE(find({1, 5}, {"br0"}).are_open);
  EXPECT_EQ(find({1}, {"br0"}).starts, std::set{1});
  EXPECT_TRUE(find({1, 2}, {"trunk"}).starts.empty());
}

}  // namespace
}  // namespace tidegate::attach

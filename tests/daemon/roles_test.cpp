#include "daemon/attach/roles.h"

#include <gmock/gmock.h>

#include "daemon/made_up_layout.h"

namespace tidegate::attach {
namespace {

using testing::ElementsAre, testing::IsEmpty;

std::vector<std::string> those_with(Trait trait, const std::vector<std::string>& lines) {
  const Layout layout = made_up_layout(lines);
  std::vector<std::string> names;
  for (const auto& [place, facts] : describe_devices(layout)) {
    if (place.vlan == 0 && (facts.traits & trait) != 0) names.push_back(layout[place.device].name);
  }
  return names;
}

TEST(Roles, OnlyDevicesThatKeepPacketsInTheNamespaceAreInner) {
  EXPECT_THAT(
      those_with(kInner, {"card card", "tap tun", "box veth far", "a veth peer b", "b veth peer a",
                          "vlan vlan on card", "moved vxlan far", "vxlan vxlan", "wg wireguard bare"}),
      ElementsAre("a", "b", "vlan", "vxlan"));
}

TEST(Roles, ADeviceWithoutAKindIsACardOnlyIfABusHasIt) {
  EXPECT_THAT(those_with(kOpaque, {"lo loopback", "eth0 card", "l2tpeth0 l2tp"}), ElementsAre("l2tpeth0"));
}

TEST(Roles, WatchesUnlistedGuestsAndTunnelsForMembersButNoCardOrDefaultWay) {
  EXPECT_THAT(those_with(kMayHideMember, {"br0 bridge", "eno1 card in br0", "tap0 tun in br0 attach",
                                          "tap1 tun in br0", "box veth far in br0", "wan veth far",
                                          "wg0 wireguard bare", "wg1 wireguard bare default"}),
              ElementsAre("tap1", "box", "wg0"));
}

TEST(Roles, WatchesAContainerOnABridgeOfItsOwnThoughNoPortExists) {
  EXPECT_THAT(those_with(kMayHideMember, {"box veth far in fwbr", "fwbr bridge", "in veth peer out in fwbr",
                                          "out veth peer in in br0", "br0 bridge", "eno1 card in br0"}),
              ElementsAre("box"));
}

TEST(Roles, WatchesNoGuestBehindAnUplinkOrUnderAnAttachedBridge) {
  EXPECT_THAT(those_with(kMayHideMember, {"br0 bridge", "eno1 card in br0 uplink", "tap0 tun in br0"}),
              IsEmpty());
  EXPECT_THAT(those_with(kMayHideMember, {"br0 bridge attach", "tap0 tun in br0"}), IsEmpty());
}

TEST(Roles, WatchesTunnelsThatHideTheirPacketsFromAnUplink) {
  EXPECT_THAT(
      those_with(kMayHideMember, {"wan0 card uplink", "wg0 wireguard bare", "vpn tun bare", "vx0 vxlan"}),
      ElementsAre("wg0", "vpn"));
}

TEST(Roles, ABridgesPortHasTheLinkAddressByWhichTheMachineSpeaksThere) {
  EXPECT_EQ(describe_devices(made_up_layout({"a card in br0", "br0 bridge"}))[{1}].link_address, 2);
  EXPECT_EQ(describe_devices(made_up_layout({"a card in br0", "br0 bridge", "m macvlan on br0 attach"}))[{1}]
                .link_address,
            3);
}

TEST(Roles, OnlyAPortsOwnFramesAreWatchedBelowItAndOnlyBesideAFlowtable) {
  std::vector<std::string> lines = {"a card in br0", "b card", "b.7 vlan id 7 on b in br0",
                                    "br0 bridge attach", "a.9 vlan id 9 on a"};
  EXPECT_THAT(those_with(kUnderPort, lines), IsEmpty());
  lines.emplace_back("wan0 card flowtable");
  EXPECT_THAT(those_with(kUnderPort, lines), ElementsAre("a", "b", "b.7"));
  const std::map<Place, DeviceFacts> facts = describe_devices(made_up_layout(lines));
  EXPECT_EQ(facts.at({1, Place::kAnyVlan}),
            (DeviceFacts{.link_address = 4, .traits = kUnderPort | kBridged}));
  EXPECT_EQ(facts.at({1, 9}), DeviceFacts());
  EXPECT_TRUE(facts.contains({2, 7}) && !facts.contains({2, Place::kAnyVlan}));
}

}  // namespace
}  // namespace tidegate::attach

#include "daemon/attach/port_table.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "daemon/made_up_layout.h"

namespace tidegate::attach {
namespace {

using testing::AllOf, testing::EndsWith, testing::HasSubstr;

// One line for each, which ends with the devices that it closes.
std::string flaws_of(const std::vector<std::string>& lines) {
  const Layout layout = made_up_layout(lines);
  std::vector<std::string> texts;
  for (const Flaw& flaw : find_flaws(layout)) {
    std::vector<std::string> closed;
    for (const int index : flaw.closed) closed.push_back(layout[index].name);
    texts.push_back(fmt::format("{} [{}]", flaw.text, fmt::join(closed, " ")));
  }
  return fmt::format("{}", fmt::join(texts, "\n"));
}

TEST(PortTable, TakesARoutersCardsBondsVlansAndTunnelsOnEitherSide) {
  for (const std::string side : {"attach", "uplink default"}) {
    for (const char* const kind : {"card", "veth far", "tun", "vxlan", "wireguard bare", "gre bare on eth0",
                                   "ppp bare", "vlan on eth0", "macvlan on eth0", "macsec on eth0"})
      EXPECT_EQ(flaws_of({"eth0 card", fmt::format("port {} {}", kind, side)}), "") << kind;
    EXPECT_EQ(
        flaws_of({"eth0 card in bond0", "eth1 card in bond0", "bond0 bond " + side, "bond0.7 vlan on bond0"}),
        "");
  }
}

TEST(PortTable, TakesTwoVlansOfOneCard) {
  EXPECT_EQ(
      flaws_of({"eth0 card", "a vlan on eth0 attach", "b vlan on eth0 attach", "c vlan on eth0 default"}),
      "");
}

TEST(PortTable, TakesARoutedBridgeOrAVlanOfIt) {
  EXPECT_EQ(flaws_of({"a card in br0", "b tun in br0", "br0 bridge attach addressed", "wan0 card default"}),
            "");
  EXPECT_EQ(flaws_of({"a card in br0", "b tun in br0", "br0 bridge attach", "v vlan on br0 addressed"}), "");
  EXPECT_EQ(flaws_of({"a card in br0", "b card in br0", "br0 bridge", "lan vlan on br0 attach addressed",
                      "wan vlan on br0 default addressed"}),
            "");
}

TEST(PortTable, TakesABridgeWithADefaultRouteOfAnotherTableOrWithOnePort) {
  EXPECT_EQ(flaws_of({"a card in br0", "b card in br0", "br0 bridge attach addressed other-table"}), "");
  EXPECT_EQ(flaws_of({"a card in br0", "br0 bridge attach addressed default"}), "");
}

TEST(PortTable, TakesAHypervisorByItsGuestsOrByItsUplink) {
  EXPECT_EQ(flaws_of({"eno1 card in br0", "tap0 tun in br0 attach", "tap1 tun in br0 attach",
                      "br0 bridge default"}),
            "");
  EXPECT_EQ(flaws_of({"eno1 card in br0 uplink", "tap0 tun in br0", "br0 bridge default"}), "");
  EXPECT_EQ(flaws_of({"eno1 card uplink default guests", "vm macvtap on eno1", "box ipvlan on eno1"}), "");
  EXPECT_EQ(flaws_of({"eno1 card in ovs-system uplink", "ovs-system openvswitch", "br0 openvswitch default"}),
            "");
}

TEST(PortTable, RefusesABridgeThatHasTheUplinkAndSaysWhatToName) {
  const auto says_what_to_name =
      AllOf(HasSubstr("the bridge br0"), HasSubstr("`tap*`"), HasSubstr("`uplinks`"));
  for (const char* const bridge :
       {"br0 bridge attach", "br0 bridge attach addressed default", "br0 bridge uplink default"})
    EXPECT_THAT(flaws_of({"eno1 card in br0", "tap0 tun in br0", bridge}), says_what_to_name) << bridge;
  EXPECT_THAT(flaws_of({"eno1 card in br0", "tap0 tun in br0", "br0 bridge",
                        "v vlan on br0 attach addressed default"}),
              says_what_to_name);
}

TEST(PortTable, RefusesAndClosesKindsThatPacketsGetRound) {
  EXPECT_THAT(flaws_of({"eno1 card", "vm macvtap on eno1 attach"}), EndsWith("name eno1 in `uplinks` [vm]"));
  EXPECT_THAT(flaws_of({"br-int openvswitch attach"}),
              AllOf(HasSubstr("Open vSwitch"), EndsWith("[br-int]")));
  EXPECT_THAT(flaws_of({"lo loopback attach"}), HasSubstr("not an Ethernet device"));
  for (const std::string kind : {"vrf", "ifb", "batadv"})
    EXPECT_THAT(flaws_of({"port " + kind + " attach"}), HasSubstr("the kind " + kind));
}

TEST(PortTable, RefusesAPortOfABond) {
  EXPECT_THAT(flaws_of({"eth0 card in bond0 attach", "bond0 bond"}), HasSubstr("a port of bond0: name that"));
}

TEST(PortTable, RefusesPortsThatWouldChargeTwice) {
  const auto twice = HasSubstr("would pay twice");
  EXPECT_THAT(flaws_of({"eth0 card attach", "v vlan on eth0 attach"}), twice);
  EXPECT_THAT(flaws_of({"eth0 card uplink", "v vlan on eth0", "m macvlan on v uplink"}), twice);
  EXPECT_THAT(flaws_of({"tap0 tun in br0 attach", "br0 bridge attach addressed"}), twice);
  EXPECT_THAT(flaws_of({"a veth peer b attach", "b veth peer a attach"}), twice);
}

TEST(PortTable, RefusesACardUnderMacsecAndClosesOnlyTheMacsecDevice) {
  EXPECT_THAT(flaws_of({"eth0 card attach", "sec macsec on eth0"}),
              EndsWith("of sec: name that instead [sec]"));
}

TEST(PortTable, TakesAFlowtableAtAPortOrBelowABridgeOrOneVlan) {
  EXPECT_EQ(flaws_of({"lan0 card attach flowtable", "wan0 card flowtable"}), "");
  EXPECT_EQ(flaws_of({"lan0 card flowtable", "v vlan id 7 on lan0 in br0", "br0 bridge attach addressed"}),
            "");
}

TEST(PortTable, RefusesAFlowtableThatTheProgramsCannotFollow) {
  const auto names_the_card = HasSubstr("name lan0 instead");
  EXPECT_THAT(flaws_of({"lan0 card flowtable", "a vlan id 5 on lan0", "b vlan id 7 on a attach"}),
              names_the_card);
  EXPECT_THAT(
      flaws_of({"lan0 card in br0 flowtable", "br0 bridge filtering", "v vlan id 7 on br0 attach addressed"}),
      names_the_card);
  EXPECT_THAT(flaws_of({"lan0 card flowtable", "v vlan id 7 on lan0 attach timed"}), names_the_card);
  EXPECT_THAT(flaws_of({"lan0 card flowtable", "v vlan id 7 on lan0 uplink"}), names_the_card);
  EXPECT_THAT(flaws_of({"lan0 card flowtable", "ppp0 ppp bare attach"}), HasSubstr("name the card below"));
  EXPECT_THAT(flaws_of({"lan0 card attach flowtable offloaded"}), HasSubstr("flags offload"));
}

TEST(PortTable, RefusesTheCardOfMacvlanGuestsAsAMembersPortIfItLeadsOutside) {
  EXPECT_THAT(flaws_of({"eno1 card attach guests default"}), HasSubstr("name it in `uplinks`"));
  EXPECT_EQ(flaws_of({"lan0 card attach guests", "wan0 card default"}), "");
}

TEST(PortTable, RefusesAndClosesAForgottenUplink) {
  EXPECT_THAT(flaws_of({"wan0 card uplink default", "wan1 card default"}),
              EndsWith("name it in `uplinks` too, or use `attach` [wan1]"));
  EXPECT_THAT(flaws_of({"wan0 card uplink", "vpn gre bare on wan0 default"}), EndsWith("[vpn]"));
  EXPECT_THAT(flaws_of({"wan0 card uplink", "wan1 card in br1", "br1 bridge default"}),
              EndsWith("[wan1 br1]"));
  EXPECT_EQ(flaws_of({"lan0 card attach", "wan0 card default", "wan1 card default"}), "");
}

TEST(PortTable, RefusesAFurtherCardInAnUplinksBridge) {
  EXPECT_THAT(flaws_of({"eno1 card in br0 uplink", "eno2 card in br0", "br0 bridge"}),
              HasSubstr("eno2 is a further card in br0"));
  EXPECT_THAT(flaws_of({"eno1 card uplink", "a vlan on eno1 in br0", "eno2 card", "b vlan on eno2 in br0",
                        "br0 bridge"}),
              HasSubstr("b is a further card in br0"));
  EXPECT_EQ(
      flaws_of({"eno1 card in br0 uplink", "eno2 card in br0 uplink", "box veth far in br0", "br0 bridge"}),
      "");
  EXPECT_EQ(flaws_of({"a card in bond0", "b card in bond0", "bond0 bond in br0 uplink", "br0 bridge"}), "");
}

TEST(PortTable, RefusesUplinksOnARouterThatMayTradeWithOneThatHasAttach) {
  EXPECT_THAT(flaws_of({"wan0 card uplink default gateway beside-attach", "link0 card gateway"}),
              HasSubstr("another router by link0"));
  EXPECT_EQ(flaws_of({"wan0 card uplink default gateway beside-attach", "lan0 card addressed"}), "");
  EXPECT_EQ(flaws_of({"wan0 card uplink default gateway", "link0 card gateway"}), "");
}

TEST(PortTable, AForgottenUplinkNeverClosesTheCardOfANamedOne) {
  EXPECT_THAT(flaws_of({"eth0 card", "a vlan on eth0 uplink", "b vlan on eth0 default"}), EndsWith("[b]"));
  EXPECT_THAT(flaws_of({"eth0 card default", "a vlan on eth0 uplink"}), EndsWith("[]"));
}

TEST(PortTable, ADefaultRouteMayReachTheUplinkThroughAVethAndABridge) {
  EXPECT_EQ(
      flaws_of({"eno1 card in br0 uplink", "br0 bridge", "a veth peer b in br0", "b veth peer a default"}),
      "");
}

TEST(PortTable, RefusesOpenVswitchsUserspaceDatapath) {
  EXPECT_THAT(flaws_of({"guest veth far attach", "ovs-netdev tun"}), HasSubstr("userspace datapath"));
}

TEST(PortTable, AMemberThatGetsRoundClosesOnlyAnUnlistedGuestsTap) {
  const Layout guests =
      made_up_layout({"vnet0 tun in br0", "box veth far in br0", "tap0 tun in br0 attach", "br0 bridge"});
  EXPECT_EQ(flaw_of_stray(guests, 1).closed, DeviceSet{1});
  EXPECT_EQ(flaw_of_stray(guests, 2).closed, DeviceSet());
  const Flaw flaw = flaw_of_stray(made_up_layout({"tap0 tun in br0", "br0 bridge attach"}), 1);
  EXPECT_THAT(flaw.text, HasSubstr("across the bridge br0"));
  EXPECT_EQ(flaw.closed, DeviceSet());
}

}  // namespace
}  // namespace tidegate::attach

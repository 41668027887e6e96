"""One table of the ways to wire a machine, under the one judge of judge.py.

Usage: test_attach_layouts.py TIDEGATE_PROGRAM NO_TCX_LIBRARY [PART | -k PATTERN]

A row skips if the kernel lacks one of its parts. scripts/run-on-kernel runs those on Debian's.
"""
import sys
import unittest

import layouts as lay
import module_layouts as mod
from attached_router import skip_without_bpf
from judge import Judge
from layouts import attach, later, recipe, uplinks
from network import enter_own_namespaces
from router_test import RouterTest

POLICED = Judge.expect_policed
CARD, UPLINK, TAPS = attach("lan0"), uplinks("wan0"), attach("tap*")


def refused(advice):
    return lambda judge: judge.expect_refusal(advice)


def marked(cause):
    return lambda judge: judge.expect_marked(cause)


TABLE = {
    "Routers": [
        (POLICED, CARD),
        (POLICED, CARD, lay.ipv6),
        (POLICED, CARD, lay.clsact),
        (POLICED, CARD, lay.xdp),
        (POLICED, recipe("A router"), lay.masquerading),
        (POLICED, CARD, lay.destination_nat, lay.masquerading),
        (POLICED, CARD, lay.one_to_one_nat),
        (POLICED, attach("lan0", "wan0"), lay.peer_is_member),
        (POLICED, attach("lan0", "wan0"), lay.peer_is_member, lay.floating_address, lay.wan_bridge,
         lay.bridge_queue),
        (POLICED, CARD, lay.vxlan_to_peer),
        (POLICED, CARD, lay.vxlan_to_member, lay.outer_address_is_member),
        (POLICED, attach("vx0"), lay.vxlan_to_member),
        (POLICED, attach("vx0"), lay.vxlan_by_routes),
    ],
    "Bridges": [
        (POLICED, attach("br0"), lay.lan_bridge, lay.no_bridge_firewall),
        (POLICED, attach("br0"), lay.lan_bridge, lay.bridge_firewall, lay.masquerading),
        (POLICED, attach("br0"), lay.lan_bridge, lay.bridge_firewall, lay.destination_nat),
        (POLICED, attach("br0"), lay.lan_bridge, lay.clsact),
        (POLICED, CARD, lay.lan_bridge),
        (POLICED, CARD, lay.lan_bridge, lay.flooding),
        (POLICED, attach("lan0", "br0"), lay.wan_bridge, lay.peer_is_member),
        (POLICED, attach("upper"), lay.lan_macvlan),
        (POLICED, CARD, lay.lan_macvlan),
        (POLICED, attach("upper"), lay.macvlan_on_a_bridge, lay.floating_address),
    ],
    "Filters": [
        (POLICED, CARD, lay.mirror),
        (POLICED, CARD, lay.vxlan_to_peer, lay.mirror, lay.clsact),
        (POLICED, CARD, lay.accepting_programs, lay.masquerading),
        (POLICED, CARD, lay.incoming_ifb, lay.masquerading),
        (POLICED, CARD, lay.outgoing_ifbs),
        (POLICED, CARD, lay.outgoing_ifbs, lay.clsact),
        (POLICED, CARD, lay.outgoing_redirect),
        (POLICED, CARD, later(lay.program_in_front)),
    ],
    "Uplinks": [
        (POLICED, UPLINK),
        (POLICED, UPLINK, lay.ipv6, lay.clsact),
        (POLICED, UPLINK, lay.xdp),
        (POLICED, UPLINK, lay.one_to_one_nat),
        (POLICED, UPLINK, lay.destination_nat),
        (POLICED, UPLINK, lay.vxlan_to_member),
        (POLICED, uplinks("wan0", "wan1"), lay.second_uplink),
        (POLICED, UPLINK, lay.masquerading),
        (POLICED, UPLINK, later(lay.masquerading)),
        (POLICED, UPLINK, lay.container_on_a_bridge),
        (POLICED, recipe("Containers"), lay.container_on_a_bridge, lay.masquerading),
        (POLICED, UPLINK, lay.routed_container),
        (POLICED, UPLINK, lay.macvlan_container),
    ],
    "Hosts": [
        (POLICED, UPLINK, lay.hypervisor),
        (POLICED, UPLINK, lay.hypervisor, lay.guests_firewall),
        (POLICED, recipe("A hypervisor"), lay.hypervisor),
        (POLICED, TAPS, lay.hypervisor, lay.guests_firewall),
        (POLICED, TAPS, lay.hypervisor, lay.guest_as_peer),
        (POLICED, TAPS, lay.hypervisor, lay.other_guest, later(lay.other_guest_goes)),
        (POLICED, TAPS, lay.hypervisor, later(lay.new_guest, lay.GUEST)),
        (POLICED, TAPS, lay.hypervisor, lay.clsact, later(lay.new_guest, lay.GUEST)),
        (POLICED, UPLINK, lay.hypervisor, later(lay.new_guest, lay.GUEST)),
        (POLICED, attach("tap100i0"), lay.hypervisor, lay.stopped_guest),
        (POLICED, attach("cali*"), lay.routed_container),
    ],
    "Refusals": [
        (refused("pay twice: keep one"), UPLINK, lay.and_attach_lan0),
        (refused("vmbr0.*name its guests' ports"), attach("vmbr0"), lay.hypervisor),
        (refused("vmbr0.*name its guests' ports"), uplinks("vmbr0"), lay.hypervisor),
        (refused("br0.*lan0|lan0.*br0"), attach("br0", "lan0"), lay.lan_bridge),
        (refused("left.*right|right.*left"), attach("left", "right"), lay.veth_pair),
        (refused("macvtap0.*name wan0 in `uplinks`"), attach("macvtap0"), lay.guest_on_a_macvtap),
        (refused("wan1"), UPLINK, lay.second_uplink),
        (refused("Open vSwitch"), UPLINK, lay.hypervisor, lay.ovs_in_userspace),
        (marked("vmbr0|tap100i0"), attach("vmbr0"), lay.hypervisor, lay.managed_elsewhere),
        (marked("wan1"), UPLINK, later(lay.second_uplink)),
        (marked("Open vSwitch"), UPLINK, lay.hypervisor, later(lay.ovs_in_userspace)),
        (marked("veth101i0"), TAPS, lay.hypervisor, lay.guest_on_another_kind_of_port),
        (marked("tap101i0"), attach("tap100i0"), lay.hypervisor, lay.new_guest),
        (marked("tap100i0"), attach("wan0"), lay.hypervisor),
    ],
    "Modules": [
        (POLICED, attach("bond0"), mod.lan_bond),
        (refused("bond0"), CARD, mod.lan_bond),
        (POLICED, uplinks("bond0"), mod.wan_bond),
        (POLICED, attach("vlan7"), mod.lan_vlan),
        (POLICED, CARD, mod.lan_vlan),
        (POLICED, attach("vlan7"), mod.vlan_that_keeps_its_tags),
        (POLICED, attach("vlan7"), mod.both_sides_on_one_trunk),
        (POLICED, uplinks("vlan8"), mod.wan_vlan),
        (POLICED, CARD, mod.vrf),
        (POLICED, CARD, mod.fq_queues),
        (POLICED, attach("br0"), lay.lan_bridge, mod.fq_on_ifbs, lay.masquerading),
        (POLICED, CARD, mod.srv6_to_peer),
        (POLICED, CARD, mod.flowtable, lay.masquerading),
        (POLICED, attach("br0"), lay.lan_bridge, mod.flowtable, lay.masquerading),
        (POLICED, attach("vlan7"), mod.lan_vlan, mod.flowtable),
        (POLICED, attach("br0"), mod.lan_vlan, mod.bridge_over_vlan, mod.flowtable),
        (refused("flowtable"), attach("vlan7"), mod.vlan_in_a_vlan, mod.flowtable),
        (refused("flowtable"), attach("vlan7"), mod.vlan_on_a_filtering_bridge, mod.flowtable),
        (marked("flowtable"), attach("vlan7"), mod.vlan_on_a_filtering_bridge, later(mod.flowtable)),
        (POLICED, CARD, lay.lan_bridge, mod.flowtable, lay.masquerading),
        (POLICED, UPLINK, lay.lan_bridge, mod.flowtable, lay.masquerading),
        (POLICED, UPLINK, mod.vlan_on_a_filtering_bridge, mod.flowtable),
        (POLICED, CARD, mod.pppoe),
        (POLICED, CARD, mod.pppoe, mod.downloads_from_the_routers_address),
        (POLICED, UPLINK, mod.pppoe),
        (POLICED, attach("secret"), mod.macsec),
        (POLICED, UPLINK, mod.macsec),
        (refused("secret"), CARD, mod.macsec),
        (marked("secret"), CARD, later(mod.macsec)),
        (POLICED, UPLINK, mod.wireguard),
        (POLICED, attach("wg0"), mod.wireguard),
        (marked("wg0"), CARD, mod.wireguard),
        (POLICED, UPLINK, mod.xfrm_device),
        (POLICED, attach("secret"), mod.xfrm_device),
        (marked("secret"), CARD, mod.xfrm_device),
        (POLICED, CARD, mod.l2tp_from_member),
        (POLICED, CARD, mod.ipsec_to_peer),
        (POLICED, UPLINK, mod.ipsec_to_member),
        (POLICED, UPLINK, mod.gre_to_member),
        (POLICED, UPLINK, mod.ipvlan_container),
        (POLICED, UPLINK, mod.ipvlan_container_in_mode_l3s),
        (POLICED, UPLINK, lay.hypervisor, mod.ovs_in_the_kernel),
        (POLICED, TAPS, lay.hypervisor, mod.ovs_in_the_kernel),
    ],
}


def test_of(verdict, *steps):
    def test(self):
        self.wire(steps)
        verdict(self)
    return "test_" + "__".join(step.__name__ for step in steps), test


for part, rows in TABLE.items():
    globals()[part] = type(part, (Judge,), dict(test_of(*row) for row in rows))

if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, Judge.no_tcx = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()

"""An attached bridge that calls the firewall, so that NAT comes before the server's program.

Usage: test_attach_bridges.py TIDEGATE_PROGRAM [TEST]
"""
import select
import socket
import sys
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, AttachedRouter, attach_program, skip_without_bpf
from flows import CAP, STRICT, Flow, fullest_second, socket_on
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from wiring import bridge_over, on_router

FRONT, BACK = 80, 8080  # NAT turns the one port into the other.
REFUSED = 9  # The firewall translates this one too, and then drops its packets.


class Translated(RouterTest):
    def setUp(self):
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        on_router(f"ip address add {GATEWAYS[1]}/64 dev br0 nodad",
                  "sysctl -e -w net.bridge.bridge-nf-call-iptables=1 net.bridge.bridge-nf-call-ip6tables=1")
        run(["nft", "table inet front { chain in { type nat hook prerouting priority -100; "
             f"udp dport {FRONT} dnat to :{BACK}; udp dport {REFUSED} dnat to :10; }}; "
             "chain wall { type filter hook forward priority 0; udp dport 10 drop; }; }"], "router")
        self.router.write_region(["br0"])

    def expect_a_session_beside_a_direct_flow(self, family=0, size=100, refused=0):
        self.start()
        near = self.enterContext(socket_on("customer", MEMBERS[family], socket.SOCK_DGRAM))
        far = self.enterContext(socket_on("internet", OUTSIDE[family], socket.SOCK_DGRAM, BACK))
        ports = []

        def has_had(count):
            near.sendto(bytes(size), (OUTSIDE[family], FRONT))
            while select.select([far], [], [], 0)[0]:
                ports.append(far.recvfrom(size)[1][1])
            return len(ports) >= count
        eventually(lambda: has_had(1))
        with Flow(MEMBERS[family], 1.2 * CAP) as direct:
            eventually(lambda: direct.sent > len(direct.times) + 200)
            for _ in range(refused):
                near.sendto(direct.padding, (OUTSIDE[family], REFUSED))
            eventually(lambda: has_had(15), 20)
        self.assertEqual(set(ports), {near.getsockname()[1]})
        self.assertLessEqual(fullest_second(direct), STRICT * CAP)
        self.expect_order(direct)

    def test_a_session_keeps_its_port_beside_a_direct_flow_that_fills_the_cap(self):
        self.expect_a_session_beside_a_direct_flow()

    def test_a_session_in_fragments_keeps_its_port(self):
        self.expect_a_session_beside_a_direct_flow(size=2000)

    def test_an_ipv6_session_keeps_its_port_where_only_the_bridges_own_setting_calls_the_firewall(self):
        on_router("sysctl -e -w net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0",
                  "ip link set br0 type bridge nf_call_ip6tables 1")
        self.expect_a_session_beside_a_direct_flow(family=1, size=2000)

    def test_a_session_keeps_its_port_beside_a_macvlan_and_packets_that_the_firewall_drops(self):
        on_router("ip link add spare link br0 up type macvlan", "sysctl -w net.ipv4.conf.all.arp_ignore=1")
        self.expect_a_session_beside_a_direct_flow(refused=200)

    def test_a_session_keeps_its_port_beside_another_program_and_packets_that_the_firewall_drops(self):
        attach_program("br0", "ingress", "b7000000ffffffff 9500000000000000")  # return TCX_NEXT
        self.expect_a_session_beside_a_direct_flow(size=1300, refused=200)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    AttachedRouter.has_standby = True
    RouterTest.program = sys.argv.pop(1)
    unittest.main()

"""An attached bridge that calls the firewall, so that NAT comes before the server's program.

Usage: test_attach_bridges.py TIDEGATE_PROGRAM [TEST]
"""
import re
import select
import socket
import sys
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, attach_program, skip_without_bpf
from flows import CAP, LENGTH, STRICT, Flow, fullest_second, socket_on
from layouts import bridge_over, filter_all, on_router, spare_port
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest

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

    def test_so_does_one_in_fragments(self):
        self.expect_a_session_beside_a_direct_flow(size=2000)

    def test_so_does_one_in_ipv6_fragments_where_only_the_bridges_own_setting_calls_the_firewall(self):
        on_router("sysctl -e -w net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0",
                  "ip link set br0 type bridge nf_call_ip6tables 1")
        self.expect_a_session_beside_a_direct_flow(family=1, size=2000)

    def test_so_does_one_beside_a_macvlan_and_packets_that_the_firewall_drops(self):
        on_router("ip link add spare link br0 up type macvlan", "sysctl -w net.ipv4.conf.all.arp_ignore=1")
        self.expect_a_session_beside_a_direct_flow(refused=200)

    def test_so_does_one_beside_another_program_and_such_packets(self):
        attach_program("br0", "ingress", "b7000000ffffffff 9500000000000000")  # return TCX_NEXT
        self.expect_a_session_beside_a_direct_flow(size=1300, refused=200)

    def test_packets_that_have_waited_come_by_their_port_again_and_skip_its_filters(self):
        """iptables' `physdev` needs that. Here the bridge's own firewall counts them."""
        filter_all("lan0", "ingress", f"mirred egress mirror dev {spare_port('mon0')}")
        run(["nft", "table bridge count { chain in { type filter hook input priority 0; "
             f"iif lan0 ip length {LENGTH} counter; }}; }}"], "router")
        on_router("ip neighbour add 198.51.100.9 lladdr 02:00:00:00:00:09 dev wan0",
                  "nft table ip tap { chain in { type filter hook prerouting priority 0; "
                  "iif br0 dup to 198.51.100.9 device wan0; }; }")  # Such copies must not take their place.
        self.start()
        with Flow(MEMBERS[0], 1.2 * CAP) as flow:
            eventually(lambda: len(flow.times) > 4000, 20)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)
        by_port = int(re.search(r"packets (\d+)", run("nft list table bridge count", "router"))[1])
        self.assertGreater(by_port, flow.sent + len(flow.times) / 2)
        self.assertLess(int(run("cat /sys/class/net/mon0/statistics/tx_packets", "router")), flow.sent + 100)

    def test_none_waits_whose_port_is_not_known(self):
        """As in a reload, until the ports have the new programs."""
        self.start()
        attach_program("lan0", "ingress",  # bpf_skb_set_tstamp(1, BPF_SKB_TSTAMP_DELIVERY_MONO)
                       "b702000001000000 b703000001000000 85000000c0000000 b7000000ffffffff 9500000000000000")
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            eventually(lambda: flow.sent > 2000)
        self.assertLess(self.router.handed_over(), 100)  # The router sends a few to each device.


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()

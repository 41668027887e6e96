"""A flowtable below a port that is a bridge or a VLAN. The tests skip on a kernel without flowtables.

Usage: test_attach_flowtables.py TIDEGATE_PROGRAM [TEST]
"""
import os
import socket
import sys
import time
import unittest
import unittest.mock

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, AttachedRouter, masquerade, skip_without_bpf
from flows import Flow, answers, socket_on
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from wiring import bridge_over, on_router, run_or_skip

CAP = 2_000_000  # An emulator can fill this.


def lay_vlan():
    """Moves the customer's subnet to vlan7."""
    run_or_skip("ip link add vlan7 link lan0 up type vlan id 7")
    on_router("ip address flush dev lan0", f"ip address add {GATEWAYS[0]}/24 dev vlan7")
    for step in ("link add vlan7 link eth0 up type vlan id 7", "address flush dev eth0",
                 f"address add {MEMBERS[0]}/24 dev vlan7", f"route add default via {GATEWAYS[0]}"):
        run(f"ip {step}", "customer")


def flow_between(sender, receiver, rate=CAP / 10):
    """Each is a host, an address and perhaps a port."""
    ends = [socket_on(host, address, socket.SOCK_DGRAM, *port) for host, address, *port in (sender, receiver)]
    return Flow(MEMBERS[0], rate, sockets=ends)


class Flowtables(RouterTest):
    def setUp(self):
        self.enterContext(unittest.mock.patch.object(AttachedRouter, "min_cap", f"{CAP}bps"))
        self.lay(cap=None)

    def expect_own_packets_pass(self):
        with flow_between(("customer", MEMBERS[0]), ("router", GATEWAYS[0])) as own:
            eventually(lambda: len(own.times) > 20, 10)

    def start_with_flowtable(self, attached):
        run_or_skip(["nft", "table inet fast { "
                     "flowtable f { hook ingress priority 0; devices = { lan0, wan0 }; }; "
                     "chain c { type filter hook forward priority 0; flow add @f; }; "
                     "chain slow { type filter hook forward priority 1; quota over 200 kbytes drop; }; }"])
        masquerade()
        self.router.write_region([attached])
        self.start(f"{CAP}bps")

    @staticmethod
    def talk(direction, rate=2 * CAP, customer=MEMBERS[0]):
        """One conversation through NAT, which an upload must begin."""
        port = 9000 + socket.inet_aton(customer)[-1]
        ends = [("customer", customer, port), ("internet", OUTSIDE[0], port)]
        if direction == "egress":
            return flow_between(*ends, rate)
        flow = flow_between(*reversed(ends), rate)
        flow.target = "198.51.100.1", port
        return flow

    def offload(self, customer=MEMBERS[0]):
        flows = {"egress": [], "ingress": []}
        for direction in 2 * list(flows):
            with self.talk(direction, CAP / 10, customer) as flow:
                eventually(lambda: len(flow.times) > 5, 10)
            flows[direction].append(flow)
        return flows

    def passes(self, direction):
        with self.talk(direction, CAP / 2) as flow:
            eventually(lambda: flow.sent > 50)
        return bool(flow.times)

    def expect_policed(self, attached):
        self.start_with_flowtable(attached)
        # Linux finds the way down only if it knows the link address already.
        eventually(lambda: answers("router", MEMBERS[0]), 10)
        self.offload(customer=self.stranger())
        for direction, first in self.offload().items():
            with self.talk(direction) as flow:
                eventually(lambda: len(flow.times) > 500, 20)
            self.expect_full_cap(flow, cap=CAP)
            self.expect_bill(direction, flow, *first)
        self.assertEqual(self.gap_seconds(), 0)
        self.expect_own_packets_pass()
        self.router.nodes["s0"].kill()
        time.sleep(1.5)
        self.assertFalse(self.passes("egress") or self.passes("ingress"))
        self.expect_own_packets_pass()

    @staticmethod
    def stranger():
        run("ip address add 100.64.0.77 dev lo", "customer")
        return "100.64.0.77"

    def test_polices_what_a_flowtable_takes_past_a_bridge(self):
        bridge_over("lan0", GATEWAYS[0])
        self.expect_policed("br0")

    @unittest.skipUnless(os.path.exists("/proc/sys/net/bridge"), "it takes br_netfilter")
    def test_or_one_that_calls_the_firewall(self):
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link set br0 type bridge nf_call_iptables 1")
        self.expect_policed("br0")

    def test_or_a_vlan(self):
        lay_vlan()
        self.expect_policed("vlan7")

    def test_or_a_bridge_over_a_vlan(self):
        lay_vlan()
        bridge_over("vlan7", GATEWAYS[0])
        self.expect_policed("br0")

    def expect_block_to_stop(self, direction):
        """Requires an offloaded flow."""
        time.sleep(1)  # For the daemon to see the last change.
        self.assertTrue(self.passes(direction))
        self.router.tidegate("group set acme --cap blocked --wait")
        self.assertFalse(self.passes(direction))
        self.router.nodes["s0"].kill()
        time.sleep(1.5)
        self.assertFalse(self.passes(direction))

    def offload_past_a_bridge(self):
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link set br0 address 02:00:00:00:00:01")
        self.start_with_flowtable("br0")
        self.offload()

    def test_also_frames_for_another_link_address(self):
        self.offload_past_a_bridge()
        run(f"ip neighbour replace {GATEWAYS[0]} lladdr 02:00:00:00:00:99 dev eth0", "customer")
        self.expect_block_to_stop("egress")

    def test_or_from_one_that_the_bridge_has_lost(self):
        self.offload_past_a_bridge()
        on_router("ip link set br0 address 02:00:00:00:00:02")
        self.expect_block_to_stop("ingress")

    def test_or_of_a_flow_whose_port_has_left_the_flowtable(self):
        self.offload_past_a_bridge()
        on_router(["nft", "delete flowtable inet fast f { devices = { lan0 }; }"])
        self.expect_block_to_stop("ingress")

    def test_but_not_what_the_bridge_passes_between_its_ports(self):
        self.offload_past_a_bridge()
        on_router("sysctl -e -w net.bridge.bridge-nf-call-iptables=0",  # Or NAT takes them.
                  "ip link add lan1 up master br0 type veth peer name eth1 netns internet")
        for step in "link set eth1 up", "address add 100.64.0.9/24 dev eth1":
            run(f"ip {step}", "internet")
        self.router.tidegate("group set acme --cap blocked --wait")
        eventually(lambda: answers("customer", "100.64.0.9"), 10)
        self.router.nodes["s0"].kill()
        time.sleep(1.5)
        self.assertTrue(answers("customer", "100.64.0.9"))

    def test_but_not_another_vlan_of_the_same_card(self):
        lay_vlan()
        on_router("ip link add vlan8 link lan0 up type vlan id 8")
        self.start_with_flowtable("vlan8")
        self.router.tidegate("group set acme --cap blocked --wait")
        self.offload()


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()

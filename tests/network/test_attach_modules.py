"""An attached router beside parts of Linux that a small kernel lacks. A test skips if its part is missing.

Usage: test_attach_modules.py TIDEGATE_PROGRAM [TEST]
"""
import socket
import sys
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, attach_program, masquerade, skip_without_bpf
from flows import CAP, Flow, socket_on
from layouts import bridge_over, filter_all, on_router
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest

# As `fq` does: return skb->tstamp_type != 0 && skb->tstamp >> 62 != 0 ? TCX_DROP : TCX_NEXT
DROP_FAR_TIMES = ("b7000000ffffffff 7112b40000000000 1502040000000000 7912980000000000"
                  "770200003e000000 1502010000000000 b700000002000000 9500000000000000")


def run_or_skip(command):
    try:
        run(command, "router")
    except AssertionError as error:
        raise unittest.SkipTest(str(error)) from None


def shape(device, side, ifb):
    on_router(f"ip link add {ifb} up type ifb")
    filter_all(device, side, f"mirred egress redirect dev {ifb}")


def lay_vlan(settings=""):
    """Moves the customer's subnet to vlan7."""
    run_or_skip(f"ip link add vlan7 link lan0 up type vlan id 7 {settings}")
    on_router("ip address flush dev lan0", f"ip address add {GATEWAYS[0]}/24 dev vlan7")
    for step in ("link add vlan7 link eth0 up type vlan id 7", "address flush dev eth0",
                 f"address add {MEMBERS[0]}/24 dev vlan7", f"route add default via {GATEWAYS[0]}"):
        run(f"ip {step}", "customer")


def flow_between(sender, receiver, rate=CAP / 10):
    """Each is a host, an address and perhaps a port."""
    ends = [socket_on(host, address, socket.SOCK_DGRAM, *port) for host, address, *port in (sender, receiver)]
    return Flow(MEMBERS[0], rate, sockets=ends)


class ModuleTest(RouterTest):
    def expect_own_packets_pass(self):
        with flow_between(("customer", MEMBERS[0]), ("router", GATEWAYS[0])) as own:
            eventually(lambda: len(own.times) > 20, 10)

    def expect_caps_and_bills(self):
        for direction in "egress", "ingress":
            with Flow(MEMBERS[0], 2 * CAP, inwards=direction == "ingress") as flow:
                eventually(lambda: len(flow.times) > 4000, 20)
            self.expect_full_cap(flow)
            self.expect_bill(direction, flow)
        self.expect_own_packets_pass()


class TimedQueues(ModuleTest):
    def test_packets_pass_ifb_devices_with_fq(self):
        self.lay(cap=None)
        masquerade()
        bridge_over("lan0", GATEWAYS[0])
        for side in "ingress", "egress":
            shape("br0", side, f"ifb-{side}")
            run_or_skip(f"tc qdisc add dev ifb-{side} root fq")
        self.router.write_region(["br0"])
        self.start()
        self.expect_caps_and_bills()

    def test_the_routers_own_pass_such_a_queue_that_comes_while_no_daemon_runs(self):
        self.lay(cap=None)
        shape("lan0", "ingress", "entrance")
        self.start()
        self.stop()
        time.sleep(1)
        attach_program("entrance", "egress", DROP_FAR_TIMES)
        with Flow(MEMBERS[0], CAP / 10) as forwarded:
            self.expect_own_packets_pass()
        self.assertEqual(forwarded.times, [])


class Vlans(ModuleTest):
    def test_polices_a_vlan_that_leaves_its_tags_in_the_frames(self):
        self.lay(cap=None)
        lay_vlan("reorder_hdr off")
        self.router.write_region(["vlan7"])
        self.start()
        self.expect_caps_and_bills()


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()

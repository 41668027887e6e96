"""Packets that NAT or another program might take round an attached server's caps or bills.

Usage: test_attach_leaks.py TIDEGATE_PROGRAM NO_TCX_LIBRARY [TEST]
"""
import os
import select
import sys
import threading
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, is_soon_back_in_front, put_in_front, skip_without_bpf
from flows import CAP, Flow
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from wiring import open_tun


def translated_flow(to, member=MEMBERS[0]):
    """The member sends it to the router's own address, and it leaves with both addresses changed."""
    family = "ip6" if ":" in member else "ip"
    run(["nft", f"table {family} nat {{ "
         f"chain in {{ type nat hook prerouting priority -100; iif lan0 meta l4proto udp dnat to {to}; }}; "
         "chain out { type nat hook postrouting priority 100; ct status dnat masquerade; }; }"], "router")
    flow = Flow(member, 2 * CAP)
    flow.target = (GATEWAYS[":" in member], flow.target[1])
    return flow


class Leaks(RouterTest):
    def test_caps_what_is_translated_from_the_routers_own_address(self):
        self.lay()
        with translated_flow(OUTSIDE[0]) as ipv4, translated_flow(OUTSIDE[1], MEMBERS[1]) as ipv6:
            time.sleep(2)
        self.expect_full_cap(ipv4, ipv6)
        self.expect_bill("egress", ipv4, ipv6)

    def test_a_packet_that_is_translated_to_a_member_pays_both_ends(self):
        self.lay(cap=None)
        self.router.write_region(["lan0", "wan0"])
        self.router.start_server()
        self.router.tidegate(f"group set acme --cap 20Mbps --members {MEMBERS[0]} --wait")
        self.router.tidegate(f"group set shop --cap 1Gbps --members {OUTSIDE[0]} --wait")
        with translated_flow(OUTSIDE[0]) as flow:
            time.sleep(2)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)
        self.assertEqual(self.billed("ingress", "shop"), self.billed("egress"))

    def test_caps_what_is_translated_into_a_new_device_without_ethernet_headers(self):
        self.lay()
        with open_tun("router") as near, open_tun("internet") as far:
            run("ip address add 192.0.2.1/32 dev tun0", "router")
            run(f"ip route add {OUTSIDE[0]} dev tun0", "router")
            run("ip route add 192.0.2.1 dev tun0", "internet")
            flow = translated_flow(OUTSIDE[0])

            def carry():
                while (ready := select.select([near], [], [], 0.5)[0]) or flow.running:
                    if ready:
                        far.write(os.read(near.fileno(), 2000))
            flow.threads.append(threading.Thread(target=carry))
            time.sleep(0.5)  # For the daemon to see the device.
            with flow:
                time.sleep(2)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_caps_what_is_translated_after_a_tc_filter_has_accepted_it(self):
        self.lay()
        run("tc qdisc add dev lan0 clsact", "router")
        run("tc filter add dev lan0 ingress u32 match u32 0 0 classid :1", "router")
        with translated_flow(OUTSIDE[0]) as flow:
            time.sleep(1.2)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_gets_back_in_front_of_another_program(self):
        for environment in (None, {"LD_PRELOAD": no_tcx}):
            with self.subTest(environment):
                self.lay(environment=environment)
                for side, inwards in (("ingress", False), ("egress", True)):
                    eventually(lambda: is_soon_back_in_front(side, at_tcx=not environment))
                    with Flow(MEMBERS[0], 2 * CAP, inwards) as flow:
                        time.sleep(1.5)
                    self.expect_full_cap(flow)
                    self.expect_bill("ingress" if inwards else "egress", flow)
                self.doCleanups()

    def expect_a_gap_and_then_the_cap(self, side, pause):
        self.lay()
        time.sleep(3)  # Until the gap of the start has closed.
        with pause:
            put_in_front(side)
            began = time.time()
            with Flow(MEMBERS[0], 2 * CAP, inwards=side == "egress") as leak:
                time.sleep(3)
        eventually(self.router.is_leased)
        if leak.times:
            eventually(lambda: self.gap_seconds() >= int(leak.times[-1] - began), 20)
        with Flow(MEMBERS[0], 2 * CAP, inwards=side == "egress") as flow:
            time.sleep(2.5)
        self.expect_full_cap(flow, since=flow.times[0] + 0.5)

    def test_the_whole_time_in_which_it_was_slow_to_notice_an_incoming_program_in_front_is_a_gap(self):
        self.expect_a_gap_and_then_the_cap("ingress", self.thread_paused("devices"))

    def test_the_whole_pause_in_which_an_outgoing_program_got_in_front_is_a_gap(self):
        self.expect_a_gap_and_then_the_cap("egress", self.server_paused())


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, no_tcx = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()

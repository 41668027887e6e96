"""Packets between two members of one attached router, which pay two caps there.

Usage: test_attach_members.py TIDEGATE_PROGRAM [TEST]
"""
import json
import signal
import socket
import struct
import sys
import time
import unittest

from attached_router import (GATEWAYS, MEMBERS, NEIGHBOUR, OUTSIDE, attach_program, masquerade,
                             skip_without_bpf)
from flows import CAP, STRICT, Flow, OffloadedFlow, answers, course_of, fullest_second, socket_on
from host import floor
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from wiring import count_forwarded

STRANGER = "198.51.100.3"  # In no group.
MOST_WITH_WAITS = 1.6  # In caps of the source. The destination's cap keeps a second below that.


class BetweenMembers(RouterTest):
    def lay_members(self, source_cap, destination_cap):
        self.lay(cap=None)
        self.router.write_region(["lan0", "wan0"])
        self.start(source_cap)
        self.router.tidegate(f"group set shop --cap {destination_cap} --members {' '.join(OUTSIDE)} --wait")

    def test_packets_that_keep_waiting_for_the_destination_pay_the_source_once(self):
        self.lay_members("24Mbps", "20Mbps")
        crossed = count_forwarded()
        with Flow(MEMBERS[1], 1.1 * CAP) as flow:
            eventually(lambda: flow.sent > len(flow.times) + 300)
            since = time.time()
            eventually(lambda: fullest_second(flow, since=since) > 0.9 * CAP, 20)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)
        self.expect_order(flow)
        self.expect_bill("ingress", flow, group="shop")
        eventually(lambda: self.billed("egress") == crossed(), 20)

    def pause_allocator(self, seconds, meanwhile=lambda: None):
        self.router.nodes["a0"].send_signal(signal.SIGSTOP)
        meanwhile()
        time.sleep(seconds)
        self.router.nodes["a0"].send_signal(signal.SIGCONT)

    def flow_that_turns_to_an_idle_member(self, pause_s, later_pause_s=0):
        """Its packets pay the source's cap, and leave on top of later ones once the other cap has a slice."""
        run(f"ip address add {STRANGER}/24 dev eth0", "internet")
        self.assertTrue(all(answers("router", address) for address in (STRANGER, OUTSIDE[0])))
        ends = ("customer", MEMBERS[0]), ("internet", "0.0.0.0")
        flow = Flow(MEMBERS[0], 2 * CAP, sockets=[socket_on(*end, socket.SOCK_DGRAM) for end in ends])
        flow.target = (STRANGER, flow.target[1])
        with flow:
            time.sleep(1.5)
            self.pause_allocator(pause_s, lambda: setattr(flow, "target", (OUTSIDE[0], flow.target[1])))
            if later_pause_s:
                time.sleep(0.01)
                self.pause_allocator(later_pause_s)
            time.sleep(1.5)
        return flow

    def test_packets_that_have_waited_for_the_destination_do_not_pass_the_sources_cap(self):
        self.lay_members("20Mbps", "24Mbps")
        flow = self.flow_that_turns_to_an_idle_member(0.08)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP, course_of(flow))
        with floor(self):
            self.assertGreater(fullest_second(flow), 0.8 * CAP)

    def test_known_issue_nor_do_they_if_the_router_masquerades(self):
        self.lay_members("20Mbps", "24Mbps")
        masquerade()
        self.expect_known_excess(fullest_second(self.flow_that_turns_to_an_idle_member(0.2)), MOST_WITH_WAITS)

    def test_known_issue_nor_if_the_allocator_then_stalls_again(self):
        self.lay_members("20Mbps", "24Mbps")
        flow = self.flow_that_turns_to_an_idle_member(0.2, later_pause_s=0.9)
        self.expect_known_excess(fullest_second(flow), MOST_WITH_WAITS)

    def test_known_issue_nor_in_an_outage_when_a_queue_at_the_destination_empties(self):
        self.lay_members("20Mbps", "30Mbps")
        self.router.tidegate(f"group set acme --members {MEMBERS[0]} --wait")
        self.router.nodes["a0"].kill()
        eventually(lambda: self.router.ask("readyz") == (200, "headless\n"))
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(1)
            with Flow(NEIGHBOUR, 0.6 * CAP):
                time.sleep(1.5)
            time.sleep(1)
        self.expect_known_excess(fullest_second(flow), MOST_WITH_WAITS)

    def test_packets_keep_their_order_when_the_first_have_waited_for_arp(self):
        self.lay_members("20Mbps", "10Gbps")
        address = json.loads(run("ip -json link show eth0", "internet"))[0]["address"]
        run("sysctl -w net.ipv4.conf.eth0.arp_ignore=8", "internet")
        self.assertTrue(answers("customer", GATEWAYS[0]))

        def first_ones_arrive():
            """Not if the pause has cost the server its lease."""
            run("ip neighbour flush dev wan0 nud all", "router")
            flow = Flow(MEMBERS[0], CAP)
            with self.server_paused():
                time.sleep(0.03)
                for number in range(12):
                    flow.send(struct.pack("q", number))
                    if number == 7:
                        run(f"ip neighbour replace {OUTSIDE[0]} lladdr {address} dev wan0", "router")
            flow.running = False
            with flow:
                pass
            self.assertEqual(flow.numbers, sorted(flow.numbers))
            return len(flow.numbers) >= 8
        eventually(first_ones_arrive)

    def test_packets_keep_their_order_as_they_begin_to_wait_for_both_caps_after_destination_nat(self):
        self.lay_members("20Mbps", "20Mbps")
        run(["nft", "table ip floating { chain in { type nat hook prerouting priority -100; "
             f"ip daddr 203.0.113.9 dnat to {OUTSIDE[0]}; }}; }}"], "router")
        self.assertTrue(answers("customer", OUTSIDE[0]))
        for _ in range(4):
            flow = Flow(MEMBERS[0], 2 * CAP)
            flow.target = ("203.0.113.9", flow.target[1])
            with flow:
                time.sleep(0.3)
                self.pause_server(0.01)
                time.sleep(0.5)
            self.expect_order(flow)
            time.sleep(2)  # The cap then pays at the entry again.

    def redirect_past_every_outgoing_hook(self):
        self.lay_members("20Mbps", "10Gbps")
        self.assertTrue(answers("customer", GATEWAYS[0]))
        lan, wan = (json.loads(run(f"ip -json link show {name}", "router"))[0] for name in ("lan0", "wan0"))
        run(f"ip link set eth0 address {lan['address']}", "internet")
        attach_program("lan0", "ingress",  # return bpf_redirect_peer(wan0, 0)
                       f"b7010000{wan['ifindex']:02x}000000 b702000000000000 850000009b000000 "
                       "9500000000000000")

    def test_a_source_pays_for_what_another_program_takes_past_every_outgoing_hook(self):
        self.redirect_past_every_outgoing_hook()
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            eventually(lambda: len(flow.times) > 4000)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_known_issue_a_stopped_server_passes_nothing_that_another_program_takes_past_the_hooks(self):
        self.redirect_past_every_outgoing_hook()
        self.stop()
        time.sleep(1.1)
        with Flow(MEMBERS[0], CAP) as flow:
            eventually(lambda: len(flow.times) > 100, 10)  # If not, the known issue has gone.

    def test_a_flow_that_comes_in_a_drivers_batches_fills_its_cap_in_order(self):
        self.lay_members("20Mbps", "10Gbps")
        run("ethtool -K eth0 tso off tx-udp-segmentation off", "customer")
        run("ethtool -K lan0 gro on", "router")
        with OffloadedFlow(MEMBERS[0], 2 * CAP) as flow:
            since = time.time() + 1
            eventually(lambda: fullest_second(flow, since=since) > 0.9 * CAP, 15)
        self.expect_full_cap(flow)

    def test_packets_keep_their_order_when_their_peer_becomes_exempt_or_a_member(self):
        self.lay()
        for terms in 3 * ("--mode exempt", "--cap 1Gbps"):
            with Flow(MEMBERS[0], 2 * CAP) as flow:
                time.sleep(0.02)
                self.router.tidegate(f"group set peer {terms} --members {OUTSIDE[0]} --wait")
                time.sleep(0.1)
            self.expect_order(flow)
            self.router.tidegate("group delete peer --wait")

    def test_packets_of_an_address_that_changes_group_keep_their_order(self):
        self.lay()
        self.router.tidegate("group set shop --cap 10Gbps")
        with Flow(MEMBERS[0], 3 * CAP) as flow:
            for _ in range(5):
                for group in "shop", "acme":
                    time.sleep(0.2)
                    self.router.tidegate(f"member move {group} {MEMBERS[0]} --wait")
        self.expect_order(flow)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
